package check

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/tidemark-db/tidemark/lab/trial"
)

// playArchiveOutages takes the archive away, and then a standby node's disk. In the end the archive must have every sync point.
func playArchiveOutages(ctx context.Context, r *Run) error {
	for r.More() {
		if err := r.checkArchive(ctx); err != nil {
			return err
		}
		if err := r.loseADiskWithoutTheArchive(ctx); err != nil {
			return err
		}
	}
	return r.checkArchive(ctx)
}

func (r *Run) loseADiskWithoutTheArchive(ctx context.Context) error {
	node := r.Random.IntN(r.Layout.Nodes)
	victim, twin := r.Lab.Leaders(r.Standby())[node], r.Lab.Leaders(r.Primary())[node]
	folder := filepath.Join(r.options.Dir, "archive")
	r.Fault("archive-away", "then the disk of "+victim.Name)
	if err := errors.Join(os.Rename(folder, folder+".away"), r.Linger(ctx, time.Second, 3*time.Second)); err != nil {
		return err
	}
	exposed, err := r.AwaitFresh(ctx)
	if err != nil {
		return err
	}
	written, err := trial.Ask[string](ctx, twin.AdminConninfo, `SELECT pg_current_wal_lsn()::text`)
	if err != nil {
		return err
	}
	// Either agent may lose what it knows of the second spool.
	if err := r.Lab.Restart(ctx, "agent:"+[]string{victim.Name, twin.Name}[r.Random.IntN(2)]); err != nil {
		return err
	}
	if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		passed, err := trial.Ask[bool](ctx, twin.AdminConninfo,
			`SELECT confirmed_flush_lsn > $1::pg_lsn FROM pg_replication_slots WHERE slot_name = 'tidemark'`, written)
		if err == nil && !passed {
			err = errors.New("the primary's slot does not move while the archive is away")
		}
		return err
	}); err != nil {
		return err
	}

	if err := copying(placeOf(victim), func(ctx context.Context, r *Run) error {
		return errors.Join(r.Lab.EmptyDisk(ctx, "server:"+victim.Name), r.Linger(ctx, 0, 5*time.Second), os.Rename(folder+".away", folder))
	})(ctx, r); err != nil {
		return err
	}
	return r.CaptureRestored(ctx, exposed)
}

// playMissingBases copies a standby node while the archive is away, and then takes its disk and restarts its twin's agent.
func playMissingBases(ctx context.Context, r *Run) error {
	folder := filepath.Join(r.options.Dir, "archive")
	for r.More() {
		if err := r.checkArchive(ctx); err != nil {
			return err
		}
		node := r.Random.IntN(r.Layout.Nodes)
		victim, twin := r.Lab.Leaders(r.Standby())[node], r.Lab.Leaders(r.Primary())[node]
		r.Fault("archive-away", "then a copy of "+victim.Name+", and its disk")
		if err := copying(placeOf(victim), func(ctx context.Context, r *Run) error {
			if err := os.Rename(folder, folder+".away"); err != nil {
				return err
			}
			_, err := r.Lab.Output(ctx, "recopy", "--node", victim.Node, "--yes", "--accept-unarchived")
			return err
		})(ctx, r); err != nil {
			return err
		}
		exposed, err := r.AwaitFresh(ctx)
		if err != nil {
			return err
		}
		if err := copying(placeOf(victim), func(ctx context.Context, r *Run) error {
			return errors.Join(r.Lab.EmptyDisk(ctx, "server:"+victim.Name), os.Rename(folder+".away", folder),
				r.Linger(ctx, 0, 3*time.Second), r.Lab.Restart(ctx, "agent:"+twin.Name))
		})(ctx, r); err != nil {
			return err
		}
		if err := r.CaptureRestored(ctx, exposed); err != nil {
			return err
		}
	}
	return r.checkArchive(ctx)
}
