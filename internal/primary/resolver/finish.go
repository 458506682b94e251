package resolver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// connectToFinish opens a session that races clients for their prepared transactions. The loser of such a race gets an error,
// which is no news for the server's log. The agent gets every error of the session, and reports those that matter.
func connectToFinish(ctx context.Context, server config.Server) (*pgx.Conn, error) {
	conn, err := database.Connect(ctx, server, "resolver")
	if err != nil {
		return nil, err
	}
	if _, err := conn.Exec(ctx, `SET log_min_messages = log`); err != nil {
		database.Close(conn)
		return nil, err
	}
	return conn, nil
}

// finish ends a prepared transaction as its home decided. It is the only place where Tidemark ends an application's.
//
// A part is committed only if the decision names it, and only at the decision's timestamp. Any other is rolled back, so a client
// that has broken the protocol cannot hold back the sync points of the whole fleet. ended is false if its client got there first.
func finish(ctx context.Context, local *pgx.Conn, d decision, log *slog.Logger) (ended bool, err error) {
	err = end(ctx, local, d, log)
	const gone, busy = "42704", "55000"
	if code := database.ServerError(err).Code; err == nil || code == gone || code == busy || errors.Is(err, pgx.ErrNoRows) {
		return err == nil, nil
	}
	return false, fmt.Errorf("could not finish %q: %w", d.GID, err)
}

func end(ctx context.Context, local *pgx.Conn, d decision, log *slog.Logger) error {
	run := func(verb, gid string) error {
		_, err := local.Exec(ctx, verb+" PREPARED $1", pgx.QueryExecModeSimpleProtocol, gid)
		return err
	}
	if d.Timestamp == nil {
		return run("ROLLBACK", d.GID)
	}
	// Should another part take this one's place from now on, it is prepared above the timestamp, and refuses it.
	var number int64
	var xid uint32
	if err := local.QueryRow(ctx, `SELECT number, xid FROM tidemark.prepared_part($1) WHERE number IS NOT NULL`, d.GID).Scan(&number, &xid); err != nil {
		return err
	}
	if number == 0 && d.Parts == nil {
		return problem.New(problem.Refused, "neither it nor its decision has a ticket, so nothing says that they belong together").
			WithHint("Both are from before an upgrade. If they do, end it with COMMIT PREPARED '%s@%d', and otherwise roll it back.", d.GID, *d.Timestamp)
	}
	if !slices.Contains(d.Parts, number) {
		err := run("ROLLBACK", d.GID)
		if err == nil {
			log.Warn("rolled back a prepared transaction whose identifier was committed without its ticket", "gid", d.GID,
				"hint", "Give each attempt at a transaction an identifier of its own, and pass the ticket of every part to tidemark.decide().")
		}
		return err
	}
	if err := checkLead(ctx, local, *d.Timestamp); err != nil {
		return err
	}
	// For the client, who may yet come. The part's commit follows this in the log, and makes it durable.
	const note = `SELECT tidemark.take_over($1, $2, $3), set_config('synchronous_commit', 'off', true)`
	if _, err := local.Exec(ctx, note, d.GID, *d.Timestamp, xid); err != nil {
		return err
	}
	return run("COMMIT", fmt.Sprintf("%s@%d", d.GID, *d.Timestamp))
}

// maxLead is how far a home's timestamp may lie beyond the agreed time. It is far more than an honest clock runs ahead.
const maxLead = time.Minute

// checkLead keeps one node from moving another's clock, which could never be undone. Rolling back, or committing at another
// timestamp, would part the transaction's halves, so it stays prepared. The bound is not on the server's own clock, because
// many small jumps would add up.
func checkLead(ctx context.Context, local *pgx.Conn, decided int64) error {
	var furthest int64
	err := local.QueryRow(ctx, `SELECT greatest(clock, coalesce(tidemark.agreed_time(), clock) + $1) FROM tidemark.state()`, maxLead.Microseconds()).Scan(&furthest)
	if err != nil || decided <= furthest {
		return err
	}
	return problem.New(problem.Refused, "cannot commit it at %v, as its home decided: that is over %v ahead of the time", fleet.Timestamp(decided), maxLead).
		WithHint("Find out why that node's clock is ahead. docs/runbooks/wrong-clock.md says how to go on.")
}
