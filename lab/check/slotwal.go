package check

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// takeSlotWAL leaves a leader's replica as a new base backup and Patroni would: with the slot, and with no WAL from before
// its last checkpoint. Both agents are left down, so that the slot stays where it is. It gives the files that it removed.
func (r *Run) takeSlotWAL(ctx context.Context, leader rig.Server) (replica rig.Server, removed []string, err error) {
	servers := r.Lab.Servers()
	replica = servers[slices.IndexFunc(servers, func(s rig.Server) bool { return placeOf(s) == placeOf(leader) && !s.Leader })]
	if err := r.Lab.Kill(ctx, "agent:"+leader.Name, "agent:"+replica.Name); err != nil {
		return replica, nil, err
	}
	const slot = ` FROM pg_replication_slots WHERE slot_name = 'tidemark' AND NOT active`
	var first, kept string // positions: what follows the timeline in a segment's name
	if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		if err := errors.Join(trial.Exec(ctx, leader.AdminConninfo, `SELECT pg_switch_wal()`, `CHECKPOINT`), trial.Exec(ctx, replica.AdminConninfo, `CHECKPOINT`)); err != nil {
			return err
		}
		confirmed, err := trial.Ask[string](ctx, leader.AdminConninfo, `SELECT confirmed_flush_lsn::text`+slot)
		if err != nil {
			return err
		}
		restart, err := trial.Ask[string](ctx, replica.AdminConninfo, `SELECT restart_lsn::text`+slot+` AND confirmed_flush_lsn >= '`+confirmed+`'`)
		if err != nil {
			return fmt.Errorf("the slot of %s is still moving: %w", replica.Name, err)
		}
		if first, err = trial.Ask[string](ctx, leader.AdminConninfo, `SELECT right(pg_walfile_name('`+restart+`'::pg_lsn + 1), 16)`); err != nil {
			return err
		}
		if kept, err = trial.Ask[string](ctx, replica.AdminConninfo, `SELECT right(redo_wal_file, 16) FROM pg_control_checkpoint()`); err == nil && kept <= first {
			err = fmt.Errorf("%s has no checkpoint in a later segment than its slot's", replica.Name)
		}
		return err
	}); err != nil {
		return replica, nil, err
	}
	files, _ := filepath.Glob(filepath.Join(replica.DataDir, "pg_wal", strings.Repeat("[0-9A-F]", 24)))
	for _, file := range files {
		if position := filepath.Base(file)[8:]; position < kept && os.Remove(file) == nil && position >= first {
			removed = append(removed, file)
		}
	}
	if len(removed) == 0 {
		return replica, nil, fmt.Errorf("%s had no WAL that its slot needs", replica.Name)
	}
	return replica, removed, nil
}

// fetchedWAL lets the replica's agent run before the move, and so allows no copy.
func fetchedWAL(ctx context.Context, r *Run) error {
	leader := r.pickLeader(r.Primary())
	r.Fault("slot-without-wal", placeOf(leader)+", agent runs")
	return copying(nothing, func(ctx context.Context, r *Run) error {
		replica, removed, err := r.takeSlotWAL(ctx, leader)
		if err != nil {
			return err
		}
		if err := r.Lab.Start(ctx, "agent:"+replica.Name); err != nil {
			return err
		}
		if err := trial.Until(ctx, trial.Patience, func(context.Context) error {
			for _, file := range removed {
				if found, _ := filepath.Glob(filepath.Join(filepath.Dir(file), "????????"+filepath.Base(file)[8:])); len(found) == 0 {
					return fmt.Errorf("the agent of %s has not fetched %s", replica.Name, filepath.Base(file))
				}
			}
			return nil
		}); err != nil {
			return err
		}
		return r.Lab.MoveLeader(ctx, placeOf(leader), rig.Move{How: rig.Killed})
	})(ctx, r)
}

// promoteWithoutWAL starts the replica's agent only when there is no leader to fetch from. The move ends once the old leader
// has a copy of a slot that can be read.
func (r *Run) promoteWithoutWAL(ctx context.Context, leader rig.Server) error {
	replica, _, err := r.takeSlotWAL(ctx, leader)
	if err != nil {
		return err
	}
	if err := errors.Join(r.Lab.Kill(ctx, "server:"+leader.Name), r.Lab.Start(ctx, "agent:"+replica.Name)); err != nil {
		return err
	}
	return r.Lab.MoveLeader(ctx, placeOf(leader), rig.Move{How: rig.Killed})
}

// lostWALOnPrimary costs a copy of the twin. The link stays slow until status has said why.
func lostWALOnPrimary(ctx context.Context, r *Run) error {
	leader := r.pickLeader(r.Primary())
	r.Fault("slot-without-wal", placeOf(leader))
	return copying(r.Standby()+"-"+leader.Node, func(ctx context.Context, r *Run) error {
		if err := r.Lab.SetLink(ctx, r.setup.Lab.RTT, 200_000); err != nil {
			return err
		}
		return r.amid(ctx, func() error { return r.promoteWithoutWAL(ctx, leader) }, func() error {
			seen, err := r.awaitStatus(ctx, "why "+leader.Node+" is copied", func(s fleetStatus) bool {
				return slices.ContainsFunc(s.HoldingBack, func(h holdup) bool {
					return h.Node == leader.Node && h.Code == "copying" && strings.Contains(h.Cause, "lacks WAL that its slot needs")
				})
			})
			r.Logf("status says: %+v", seen.HoldingBack)
			return errors.Join(err, r.Lab.SetLink(ctx, r.setup.Lab.RTT, r.setup.Lab.Bandwidth))
		})
	})(ctx, r)
}

// lostWALOnStandby costs nothing, if the slot is made anew before the node becomes a primary.
func lostWALOnStandby(ctx context.Context, r *Run) error {
	leader := r.pickLeader(r.Standby())
	r.Fault("slot-without-wal", placeOf(leader))
	return copying(nothing, func(ctx context.Context, r *Run) error { return r.promoteWithoutWAL(ctx, leader) })(ctx, r)
}
