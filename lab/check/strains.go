package check

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/trial"
)

// strainFaults are the troubles of a node that is up. The first three last into whatever is drawn next.
func strainFaults() []Fault {
	return []Fault{
		{Name: "burst", Weight: 1, Alone: true, Inject: briefBurst},
		{Name: "open-transaction", Weight: 1, Alone: true, Inject: leaveOpen},
		{Name: "abandon", Weight: 1, Alone: true, Inject: leavePrepared},
		{Name: "full-spool", Weight: 1, Alone: true, Inject: fillSpool},
		{Name: "corrupt-spool", Weight: 1, Alone: true, Inject: corruptSpool},
	}
}

func briefBurst(ctx context.Context, r *Run) error {
	load, rate := r.Load, r.setup.Load.Rate
	r.Fault("burst", fmt.Sprint(10*rate, " transfers a second"))
	load.SetRate(10 * rate)
	time.AfterFunc(2*time.Second, func() { load.SetRate(rate) })
	return trial.Sleep(ctx, time.Second)
}

func leaveOpen(ctx context.Context, r *Run) error {
	leader, length := r.pickLeader(r.Primary()), time.Duration(2+r.Random.IntN(8))*time.Second
	r.Fault("open-transaction", fmt.Sprint(leader.Name, " for ", length))
	conn, err := pgx.Connect(ctx, leader.AdminConninfo)
	if err != nil {
		return err
	}
	_, err = conn.Exec(ctx, `BEGIN; SELECT pg_logical_emit_message(true, 'lab', '')`)
	time.AfterFunc(length, func() { conn.Close(ctx) })
	return err
}

// leavePrepared prepares a leg whose home never hears of it.
func leavePrepared(ctx context.Context, r *Run) error {
	leader := r.pickLeader(r.Primary())
	home, name := r.pickOtherNode(leader.Node), fmt.Sprint("abandoned_", r.faultCount())
	r.Fault("abandon", leader.Name+", with its home on "+home)
	return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		return trial.Exec(ctx, leader.Conninfo, `BEGIN`, `CREATE SCHEMA `+name, fmt.Sprintf(`PREPARE TRANSACTION 'tidemark:%s:%s'`, home, name))
	})
}
