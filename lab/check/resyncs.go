package check

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// onlyResyncing fails if an agent at any other place meets a gap in its stream during the play.
func onlyResyncing(place string, play func(context.Context, *Run) error) func(context.Context, *Run) error {
	return func(ctx context.Context, r *Run) error {
		gaps := func(s rig.Server) int {
			return strings.Count(r.Lab.LogTail("agent:"+s.Name, 1<<30), "the stream has a gap")
		}
		before := map[string]int{}
		for _, s := range r.Lab.Servers() {
			before[s.Name] = gaps(s)
		}
		if err := play(ctx, r); err != nil {
			return err
		}
		for _, s := range r.Lab.Servers() {
			if placeOf(s) != place && gaps(s) > before[s.Name] {
				return fmt.Errorf("%s had to resync", s.Name)
			}
		}
		return nil
	}
}

// holdResync keeps a resync on a standby's server from getting to its first table, until release.
func holdResync(ctx context.Context, server rig.Server) (release func(), err error) {
	conn, err := pgx.Connect(ctx, server.AdminConninfo)
	if err != nil {
		return nil, err
	}
	release = func() { conn.Close(ctx) }
	if _, err := conn.Exec(ctx, `BEGIN; LOCK tidemark.resync_parts IN ACCESS SHARE MODE`); err != nil {
		release()
		return nil, err
	}
	return release, nil
}

func awaitTrue(ctx context.Context, server rig.Server, what, sql string) error {
	return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		if holds, err := trial.Ask[bool](ctx, server.AdminConninfo, sql); err != nil || !holds {
			return errors.Join(err, fmt.Errorf("%s: not yet on %s", what, server.Name))
		}
		return nil
	})
}

// A resyncMoment is how far a resync has come when the primary's region is lost.
type resyncMoment string

const (
	whileComparing resyncMoment = "while the twins compare"
	// Another node's twin is away, so no sync point can be reached beyond the gap.
	whenStaged resyncMoment = "with the difference staged, and of no use"
	// Another node cannot apply, so the batch is rolled back and applied again by the failover.
	whenApplied resyncMoment = "with the difference applied, and not published"
)

// failoverAmidResync has no archive to fall back on, so the resyncing node can be promoted only from its own tables.
func failoverAmidResync(moment resyncMoment) func(context.Context, *Run) error {
	return func(ctx context.Context, r *Run) error {
		defer r.HoldReads()()
		lost := r.Primary()
		sources, heirs := r.Lab.Leaders(lost), r.Lab.Leaders(r.Standby())
		holds, err := stillHolds(ctx, heirs[0])
		if err != nil {
			return err
		}
		release, err := holdResync(ctx, heirs[0])
		if err != nil {
			return err
		}
		defer release()
		r.Fault("drop-slot", fmt.Sprintf("%s, and a failover %s", sources[0].Name, moment))
		if moment == whenStaged {
			if err := r.Lab.Kill(ctx, "agent:"+sources[1].Name); err != nil {
				return err
			}
		}
		if err := r.Lab.DropSlot(ctx, sources[0].Name); err != nil {
			return err
		}
		if err := awaitTrue(ctx, heirs[0], "the resync has begun", `SELECT EXISTS (SELECT FROM tidemark.resync WHERE plan IS NOT NULL)`); err != nil {
			return err
		}
		least := r.Points.Newest().U
		switch moment {
		case whenStaged:
			release()
			err = awaitTrue(ctx, heirs[0], "the difference is staged", `SELECT staged FROM tidemark.resync`)
		case whenApplied:
			unlock, lockErr := r.lockApply(ctx, heirs[1].Node)
			defer unlock()
			release()
			err = errors.Join(lockErr, awaitTrue(ctx, heirs[0], "the difference is applied", `SELECT (SELECT max(u) FROM tidemark.batches) > from_u FROM tidemark.resync`))
			if err == nil {
				least, err = r.awaitSecured(ctx)
			}
		}
		if err != nil {
			return err
		}
		r.Fault("region-loss", lost)
		if err := r.Lab.Kill(ctx, lost); err != nil {
			return err
		}
		release()
		result, err := r.handOver(ctx, "failover")
		if err != nil {
			return err
		}
		if result.SyncPoint.U < least {
			return fmt.Errorf("the failover promoted %d, though %d was safe", result.SyncPoint.U, least)
		}
		if err := errors.Join(holds(ctx), r.Mend(ctx)); err != nil {
			return err
		}
		if _, err := r.rejoinWithReport(ctx, "--discard-unreported"); err != nil {
			return err
		}
		if err := expectResynced(ctx, sources[0]); err != nil {
			return err
		}
		return r.Recover(ctx)
	}
}

// expectResynced fails if a former primary has had a whole copy in its present reign. Only such a copy is made of pieces.
func expectResynced(ctx context.Context, server rig.Server) error {
	if err := awaitTrue(ctx, server, "it follows its twin", `SELECT EXISTS (SELECT FROM tidemark.batches) AND NOT EXISTS (SELECT FROM tidemark.resync)`); err != nil {
		return err
	}
	copied, err := trial.Ask[bool](ctx, server.AdminConninfo, `SELECT EXISTS (SELECT FROM tidemark.copy_pieces, tidemark.copy JOIN tidemark.node USING (reign))`)
	if copied {
		return fmt.Errorf("%s was emptied and copied", server.Name)
	}
	return err
}
