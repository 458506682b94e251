package resolver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// finish ends a prepared transaction as its home decided. It is the only place where Tidemark ends an application's.
//
// A client that has broken the protocol must not hold back the sync points of the whole fleet, so there is an outcome for
// nearly every case, and each such case is logged as a warning. Two cases leave the part prepared: a home whose clock is far
// ahead (checkLead), and a decision by another login that the home had not been told to refuse (errOtherLogin).
func finish(ctx context.Context, local *pgx.Conn, d decision, log *slog.Logger) error {
	err := end(ctx, local, d, log)
	const gone, busy = "42704", "55000"
	if code := database.ServerError(err).Code; err == nil || code == gone || code == busy || errors.Is(err, pgx.ErrNoRows) {
		return nil // unless we ended it, its client got there first
	}
	return fmt.Errorf("could not finish %q: %w", d.GID, err)
}

// errOtherLogin says that neither outcome is safe. A commit could be a stranger's forgery, and a rollback could lose half of a
// transaction whose client has been told of success.
var errOtherLogin = errors.New("its home was committed by another login")

func end(ctx context.Context, local *pgx.Conn, d decision, log *slog.Logger) error {
	run := func(verb, gid string) error {
		_, err := local.Exec(ctx, verb+" PREPARED $1", pgx.QueryExecModeSimpleProtocol, gid)
		return err
	}
	if d.Timestamp == nil {
		return run("ROLLBACK", d.GID)
	}
	refused, err := isRival(ctx, local, d)
	if err != nil {
		return err
	}
	if refused {
		err := run("ROLLBACK", d.GID)
		if err == nil {
			log.Warn("rolled back a prepared transaction that its home had refused, because another had committed its identifier", "gid", d.GID,
				"hint", "Give each transaction an identifier of its own.")
		}
		return err
	}
	owner, entitled, err := checkDecider(ctx, local, d)
	if err != nil {
		return err
	}
	if !entitled {
		return problem.New(problem.Refused, "%w, %q, which may be a stranger or the client of its owner %q", errOtherLogin, d.Deciders[0], owner).
			WithHint("If they are one client, make that login a member of the owner here, and the agent commits the part. If not, roll it back. " +
				"docs/runbooks/stalled-sync-points.md has both.")
	}

	if err := checkLead(ctx, local, *d.Timestamp); err != nil {
		return err
	}

	const tooEarly = "22023"
	err = run("COMMIT", fmt.Sprintf("%s@%d", d.GID, *d.Timestamp))
	if database.ServerError(err).Code != tooEarly {
		return err
	}
	reused, err := isReused(ctx, local, d)
	if err != nil {
		return err
	}
	if reused {
		err := run("ROLLBACK", d.GID)
		if err == nil {
			log.Warn("rolled back a prepared transaction whose identifier had been decided before it was prepared", "gid", d.GID,
				"hint", "Give each attempt at a transaction an identifier of its own, and pass this node's clock to tidemark.decide().")
		}
		return err
	}
	// Marks may have passed the home's timestamp, so this part needs a new one.
	err = run("COMMIT", d.GID)
	if err == nil {
		log.Warn("committed a prepared transaction later than its home, which had chosen a timestamp from before the PREPARE",
			"gid", d.GID, "home_timestamp", *d.Timestamp,
			"hint", "Sync points between the two hold only the home's part. The client must pass this node's clock to tidemark.decide().")
	}
	return err
}

// isRival says whether the part here belongs to a transaction that the home has refused: that one brought the very clock that was
// given for this part, and the one that committed did not. A client that repeats its own decision brings the same clock twice.
func isRival(ctx context.Context, local *pgx.Conn, d decision) (refused bool, err error) {
	if len(d.Rivals) == 0 {
		return false, nil
	}
	err = local.QueryRow(ctx, `SELECT coalesce(reading = ANY ($2::bigint[]), false) FROM tidemark.prepared_part($1)`, d.GID, d.Rivals).Scan(&refused)
	return refused, err
}

// oldestReading is how far a clock that a client has just read may lie below its home's commit. What is lower still, such as 0,
// was never a reading.
const oldestReading = 24 * time.Hour

// isReused judges a decision whose timestamp is from before the PREPARE of the part that is prepared here.
//
// A client that keeps the steps of the protocol never causes one. Either the decision belongs to an earlier transaction with the same
// identifier, and the home refuses the present one, or this client gave its home a stale clock and has been told of success. A
// rollback would lose acknowledged data in the second case, so it needs a proof of the first. There are three:
//
//   - This node has committed a part with this identifier before.
//   - The decision is older than the PREPARE in real time. Each server measures its own age, so their clocks need not agree.
//   - Its timestamp is further below the time of the PREPARE than any clock can be behind. This holds after a restart too.
//
// The last two do not count against a client that gave its home no clock at all, and none counts against one that has tried to
// commit this part at the decision's timestamp.
func isReused(ctx context.Context, local *pgx.Conn, d decision) (bool, error) {
	var tooEarly int64
	var committedBefore bool
	var preparedAt fleet.Timestamp
	// Either of the node's clocks may have been ahead, so the lower reading is taken.
	err := local.QueryRow(ctx, `
		SELECT too_early, EXISTS (SELECT FROM tidemark.committed_parts c WHERE c.gid = $1),
		       least(floor, (extract(epoch FROM prepared) * 1e6)::bigint)
		FROM pg_prepared_xacts, tidemark.prepared_part($1) WHERE gid = $1 AND floor IS NOT NULL`, d.GID).Scan(&tooEarly, &committedBefore, &preparedAt)
	switch {
	case err != nil || tooEarly == *d.Timestamp:
		return false, err
	case committedBefore:
		return true, nil
	case d.After == nil || *d.After < *d.Timestamp-oldestReading.Microseconds():
		return false, nil
	case *d.Timestamp < int64(preparedAt)-fleet.ClockBound.Microseconds():
		return true, nil
	}
	var age *int64
	asked := time.Now()
	err = local.QueryRow(ctx, `SELECT age FROM tidemark.prepared_part($1)`, pgx.QueryExecModeExec, d.GID).Scan(&age)
	if err != nil || age == nil || d.madeBy.IsZero() {
		return false, err
	}
	preparedFrom := asked.Add(-time.Duration(*age) * time.Microsecond)
	return d.madeBy.Before(preparedFrom), nil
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

// checkDecider says whether those who committed the home may speak for the role that prepared here. Any role can read an
// identifier in pg_prepared_xacts and decide it, and a stranger's word must not commit this part.
func checkDecider(ctx context.Context, local *pgx.Conn, d decision) (owner string, entitled bool, err error) {
	if len(d.Deciders) == 0 {
		return "", true, nil // a superuser
	}
	// A transaction whose role has been dropped has no owner left to protect.
	err = local.QueryRow(ctx, `
		SELECT coalesce(p.owner, ''),
		       p.owner IS NULL OR EXISTS (SELECT FROM pg_roles r WHERE r.rolname = ANY ($2::text[]) AND pg_has_role(r.oid, p.owner, 'MEMBER'))
		FROM pg_prepared_xacts p WHERE p.gid = $1`, d.GID, d.Deciders).Scan(&owner, &entitled)
	return owner, entitled, err
}
