package rejoin

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/lease"
	"github.com/tidemark-db/tidemark/internal/role/reign"
)

// stepDown puts the server on the standby side of the reign, with the first stage that it needs.
func (f *follower) stepDown(ctx context.Context) error {
	o, err := lease.Observe(ctx, f.conn, f.Server.Name)
	if err != nil || o.Side == fleet.Standby && o.Reign == f.role.Reign {
		return err
	}
	if o.Reign >= f.role.Reign {
		return problem.New(problem.Superseded, "cannot follow reign %d: server %q is the %s of reign %d", f.role.Reign, f.Server.Name, o.Side, o.Reign)
	}
	stage, recopy := stageRecopy, "its disk is from before the last reign"
	if o.Side == fleet.Primary {
		if stage, err = f.silence(ctx, o); err != nil {
			return err
		}
		recopy = ""
	}
	statements := &pgx.Batch{}
	statements.Queue(`SELECT tidemark.take_side('standby', $1)`, int64(f.role.Reign))
	statements.Queue(`INSERT INTO tidemark.reigns (reign, base_u, todo, recopy) VALUES ($1, $2, $3, nullif($4, ''))`,
		int64(f.role.Reign), int64(f.role.Base.U), stage, recopy)
	return f.conn.SendBatch(ctx, statements).Close()
}

// silence makes sure that the old primary's log has all that it will ever commit, and gives the stage that follows.
func (f *follower) silence(ctx context.Context, o lease.Observation) (string, error) {
	ended := f.role.Reign - 1
	if !f.role.Diverged && o.SealedEpoch == ended {
		if beyond, err := f.committedBeyondBase(ctx); err != nil || !beyond {
			return stageStart, err
		}
	}
	if err := f.needConsent(ctx); err != nil {
		return "", err
	}
	last := f.role
	last.Reign = o.Reign
	incumbent, err := f.Store.Incumbent(ctx, last, f.Server.Cluster, f.Server.Node)
	if err != nil {
		return "", err
	}
	if incumbent.Ceiling > o.Vouched && !f.consent.Discard {
		return "", f.unreported(fmt.Sprintf("its disk is %v older than the one that it last showed", incumbent.Ceiling.Sub(o.Vouched)))
	}
	return stageSave, reign.Await(ctx, func() (drained bool, err error) {
		if err := f.finishPrepared(ctx); err != nil {
			return false, err
		}
		err = f.conn.QueryRow(ctx, `SELECT tidemark.drain($1) IS NOT NULL`, int64(ended)).Scan(&drained)
		return drained, err
	})
}

// committedBeyondBase checks a seal against the log. Only a session that passes the fence could have broken it. With no
// slot left, the seal has to do.
func (f *follower) committedBeyondBase(ctx context.Context) (beyond bool, err error) {
	_, err = f.readLog(ctx, func(*change.Record) error {
		beyond = true
		return nil
	})
	return beyond, err
}

// finishPrepared ends each prepared transaction as its home decided. All of them lie above the base, so the rewind takes
// back those that are committed here. But their clients may have been told of success, so the report must have them.
func (f *follower) finishPrepared(ctx context.Context) error {
	rows, _ := f.conn.Query(ctx, `SELECT gid FROM pg_prepared_xacts WHERE database = current_database()`)
	gids, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	for _, gid := range gids {
		decided, err := f.decision(ctx, gid)
		if err != nil && !f.consent.Discard {
			return problem.New(problem.Unreachable, "could not learn the outcome of %q from its home: %w", gid, err).
				WithHint(`Start that node. If it is gone for good, run "tidemark rejoin --discard-unreported".`)
		}
		verb := "ROLLBACK"
		if decided != 0 {
			verb, gid = "COMMIT", fmt.Sprintf("%s@%d", gid, decided)
		}
		if _, err := f.conn.Exec(ctx, verb+" PREPARED $1", pgx.QueryExecModeSimpleProtocol, gid); err != nil {
			return err
		}
	}
	return nil
}

// decision is the home's commit timestamp, or 0. The home's lease has run out, so a commit that it does not show by now
// was never acknowledged.
func (f *follower) decision(ctx context.Context, gid string) (decided fleet.Timestamp, err error) {
	parts := strings.SplitN(gid, ":", 3)
	if len(parts) != 3 || parts[0] != "tidemark" {
		return 0, nil
	}
	home := f.Config.Cluster(f.Server.Cluster).Node(fleet.NodeName(parts[1]))
	if home.Name == "" {
		return 0, nil
	}
	conn, _, err := database.ConnectLeader(ctx, home, "rejoin")
	if err != nil {
		return 0, err
	}
	defer database.Close(conn)
	err = conn.QueryRow(ctx, `SELECT coalesce(ts, 0) FROM tidemark.decisions WHERE gid = $1`, gid).Scan(&decided)
	if errors.Is(err, pgx.ErrNoRows) {
		return 0, nil
	}
	return decided, err
}

// readLog visits every change that was committed above the base, in log order, without moving the slot. It is false if
// there is no slot, or one that would skip commits.
func (f *follower) readLog(ctx context.Context, visit func(*change.Record) error) (found bool, err error) {
	conn, err := database.Connect(ctx, f.Server, "rejoin")
	if err != nil {
		return false, err
	}
	defer database.Close(conn)
	if slot, err := database.SlotPosition(ctx, conn); slot == 0 {
		return false, err
	}
	if err := database.FreeSlot(ctx, conn); err != nil {
		return false, err
	}
	// Unlike a stream, this knows where the log ends.
	var message []byte
	rows, _ := conn.Query(ctx, `SELECT data FROM pg_logical_slot_peek_binary_changes($1, NULL, NULL, 'format', '1')`, database.SlotName)
	_, err = pgx.ForEachRow(rows, []any{&message}, func() error {
		return change.EachRecord(message, func(r *change.Record) error {
			if r.Kind != change.KindRow && r.Kind != change.KindSchema || r.Commit.Timestamp <= f.role.Base.U {
				return nil
			}
			return visit(r)
		})
	})
	if database.ServerError(err).Code == database.SlotAhead {
		return false, nil
	}
	return true, err
}
