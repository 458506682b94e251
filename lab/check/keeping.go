package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// These scenarios are about keeping a standby that a failover can use.

// awaitNamed asks from the standby's region until a holdup or a warning with this code says all of these words.
func (r *Run) awaitNamed(ctx context.Context, code string, meanwhile func(context.Context) error, words ...string) error {
	var failure error
	err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		if failure = meanwhile(ctx); failure != nil {
			return nil
		}
		var v verdict
		err := r.Tidemark(ctx, r.Standby(), &v, "status")
		var texts []string
		for _, h := range v.HoldingBack {
			texts = append(texts, h.Code+" "+h.Cause+" "+h.Hint)
		}
		for _, w := range v.Warnings {
			texts = append(texts, w.Code+" "+w.Fact+" "+w.Hint)
		}
		for _, text := range texts {
			if strings.HasPrefix(text, code+" ") && !slices.ContainsFunc(words, func(w string) bool { return !strings.Contains(text, w) }) {
				return nil
			}
		}
		return fmt.Errorf("status does not show %s with %q: %+v (%v)", code, words, v, err)
	})
	return errors.Join(err, failure)
}

// stillHolds gives a check that a standby's server has not given up the copy that it has now.
func stillHolds(ctx context.Context, server rig.Server) (func(context.Context) error, error) {
	const copyOf = "SELECT coalesce((SELECT ready_at FROM tidemark.copy), 0) WHERE EXISTS (SELECT FROM tidemark.batches)"
	before, err := trial.Ask[int64](ctx, server.AdminConninfo, copyOf)
	return func(ctx context.Context) error {
		if now, err := trial.Ask[int64](ctx, server.AdminConninfo, copyOf); err != nil || now != before {
			return errors.Join(fmt.Errorf("%s has given up its copy", server.Name), err)
		}
		return nil
	}, err
}

// forgetTransaction leaves a transaction open that has written, and gives its connection.
func forgetTransaction(ctx context.Context, server rig.Server) (*pgx.Conn, error) {
	if err := trial.Exec(ctx, server.Conninfo, "CREATE TABLE IF NOT EXISTS public.forgotten (id int)"); err != nil {
		return nil, err
	}
	conn, err := pgx.Connect(ctx, server.Conninfo)
	if err != nil {
		return nil, err
	}
	if _, err := conn.Exec(ctx, "BEGIN; INSERT INTO public.forgotten VALUES (1)"); err != nil {
		return nil, errors.Join(err, conn.Close(ctx))
	}
	return conn, nil
}

func onlyCopy(ctx context.Context, r *Run) error {
	primary, standby := r.Lab.Leaders(r.Primary())[0], r.Lab.Leaders(r.Standby())[0]
	defer r.HoldReads()()
	holds, err := stillHolds(ctx, standby)
	if err != nil {
		return err
	}
	r.Fault("drop-slot", primary.Name)
	if err := r.Lab.DropSlot(ctx, primary.Name); err != nil {
		return err
	}
	if err := r.awaitNamed(ctx, "needs_recopy", holds, `"tidemark recopy --node `+primary.Node+`"`); err != nil {
		return err
	}

	// Even with the operator's word, the tables stay for as long as the copy cannot start.
	forgotten, err := forgetTransaction(ctx, primary)
	if err != nil {
		return err
	}
	defer forgotten.Close(ctx)
	if err := r.Tidemark(ctx, r.Standby(), new(any), "recopy", "--node", primary.Node, "--yes"); err != nil {
		return err
	}
	if err := r.awaitNamed(ctx, "open_transaction", holds, fmt.Sprintf("pg_terminate_backend(%d)", forgotten.PgConn().PID())); err != nil {
		return err
	}
	var plan struct{ Ways []struct{ Source string } }
	if err := r.planFailover(ctx, &plan); err != nil || len(plan.Ways) == 0 || plan.Ways[0].Source != "tables" {
		return errors.Join(err, fmt.Errorf("a failover could not use the node's tables: %+v", plan))
	}
	if err := forgotten.Close(ctx); err != nil {
		return err
	}
	fresh, err := r.AwaitFresh(ctx)
	r.sampler.skipBefore(fresh.Number)
	return err
}

// forgottenTransaction writes more WAL than the slot may keep, while a transaction stays open.
func forgottenTransaction(ctx context.Context, r *Run) error {
	const limitMiB, segmentMiB = 512, 16
	primary, standby := r.Lab.Leaders(r.Primary())[0], r.Lab.Leaders(r.Standby())[0]
	admin := func(statements ...string) error {
		return trial.Exec(ctx, primary.AdminConninfo, append([]string{"SET tidemark.internal = on"}, statements...)...)
	}
	// The slot moves on only at a checkpoint's record, so without the transaction it would keep a few segments.
	write := func(mib int) (err error) {
		for ; err == nil && mib > 0; mib -= 2 * segmentMiB {
			if err = admin("SELECT pg_switch_wal()", "CHECKPOINT", "SELECT pg_switch_wal()", "CHECKPOINT"); err == nil {
				_, err = r.AwaitFresh(ctx)
			}
		}
		return err
	}
	holds, err := stillHolds(ctx, standby)
	if err = errors.Join(err, admin(fmt.Sprintf("ALTER SYSTEM SET max_slot_wal_keep_size = '%dMB'", limitMiB), "SELECT pg_reload_conf()")); err != nil {
		return err
	}
	r.Fault("forgotten-transaction", primary.Name)
	forgotten, err := forgetTransaction(ctx, primary)
	if err != nil {
		return err
	}
	defer forgotten.Close(ctx)
	pid := forgotten.PgConn().PID()
	if err := errors.Join(trial.Sleep(ctx, 2*time.Second), write(limitMiB*3/8)); err != nil {
		return err
	}
	if err := r.awaitNamed(ctx, "open_transaction", holds, fmt.Sprintf("pid %d", pid), "idle in transaction"); err != nil {
		return err
	}
	if err := write(limitMiB / 4); err != nil {
		return err
	}
	if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		open, err := trial.Ask[bool](ctx, primary.AdminConninfo, fmt.Sprintf("SELECT EXISTS (SELECT FROM pg_stat_activity WHERE pid = %d)", pid))
		if open {
			err = errors.New("the transaction that holds over half of what the slot may keep is still open")
		}
		return err
	}); err != nil {
		return err
	}
	return errors.Join(write(limitMiB*5/8), holds(ctx))
}

func hungSender(ctx context.Context, r *Run) error {
	primary := r.pickLeader(r.Primary())
	pid, err := trial.Ask[int](ctx, primary.AdminConninfo, "SELECT active_pid FROM pg_replication_slots WHERE slot_name = 'tidemark'")
	if err != nil {
		return err
	}
	r.Fault("hung-sender", primary.Name)
	if err := syscall.Kill(pid, syscall.SIGSTOP); err != nil {
		return err
	}
	began := time.Now()
	// Not Recover, which would wake every process.
	if _, err := r.AwaitFresh(ctx); err != nil {
		return errors.Join(fmt.Errorf("the agent did not give up on its WAL sender: %w", err), syscall.Kill(pid, syscall.SIGCONT))
	}
	return r.Within("hung_sender_max", time.Since(began), 20*time.Second)
}

func cannotDecode(ctx context.Context, r *Run) error {
	standby := r.pickLeader(r.Standby())
	alter := func(change string) error {
		return trial.Exec(ctx, standby.AdminConninfo, "SET tidemark.internal = on", "ALTER SYSTEM "+change, "SELECT pg_reload_conf()")
	}
	limited, err := trial.Ask[bool](ctx, standby.AdminConninfo, "SELECT EXISTS (SELECT FROM pg_settings WHERE name = 'output_plugin_libraries')")
	if err != nil {
		return err
	}
	r.Fault("cannot-decode", standby.Name)
	if !limited {
		r.Logf("this release of PostgreSQL allows every output plugin, so there is nothing to refuse")
		return nil
	}
	if err := errors.Join(alter("SET output_plugin_libraries = 'pgoutput'"), trial.Sleep(ctx, 500*time.Millisecond)); err != nil {
		return err
	}
	if err := r.expectRefusal(ctx, "could not decode", "switchover", "--yes", "--deadline", "24s"); err != nil {
		return err
	}
	if err := alter("RESET output_plugin_libraries"); err != nil {
		return err
	}
	_, err = r.Handoff(ctx, "switchover")
	return err
}
