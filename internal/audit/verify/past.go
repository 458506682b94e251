package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// A read at a sync point takes one snapshot for a whole table. So only a table with up to this many rows for each of
	// agent.scan_pages is read that way, which by default is a million, and takes a second or two.
	pastRowsPerPage = 2048
	// pastQueue is how long such a read waits for its table's lock before it tries again.
	pastQueue = 5 * time.Second
)

// checkRead hashes tables as an auditor reads them at the point. Those that are too large for that, or whose columns may
// have changed since, are put together from their stored rows and their history.
func (a *audit) checkRead(ctx context.Context, tables []int64, contents history.Contents, point fleet.Marker) error {
	conn, err := database.Connect(ctx, a.Server, "verify")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	if _, err := contentsAt(ctx, conn, point.U); err != nil { // it may have been pruned since
		return err
	}
	if err := a.checkDefinitions(ctx, conn, tables, contents, point.U); err != nil {
		return err
	}
	t := newTally(&wire.ScanRequest{Tables: tables})
	var toScan, gone []int64
	for _, id := range tables {
		table := change.TableID(id)
		var counted bool
		var refusal error
		if contents.Tables[table].Rows <= int64(a.config.Agent.ScanPages)*pastRowsPerPage {
			if counted, refusal, err = a.countPast(ctx, conn, table, point.U, t); err != nil {
				return err
			}
		}
		if refusal != nil {
			a.report(inTable(contents.Definitions[table], InStandby, fmt.Sprintf("It cannot be read at sync point %d: %v.", point.Number, refusal)))
		} else if !counted {
			toScan = append(toScan, id)
		}
	}
	if len(toScan) > 0 {
		if gone, _, err = a.countAt(ctx, toScan, point.U, t); err != nil {
			return err
		}
	}
	for _, id := range tables {
		table := change.TableID(id)
		if !contents.Holds(table, t.sums[table]) && !slices.Contains(gone, id) {
			a.report(inTable(contents.Definitions[table], InStandby, fmt.Sprintf("Read at sync point %d, it does not have that point's checksum.", point.Number)))
		}
	}
	return nil
}

// countPast counts a table through the code that serves reads at D, unless the schema has changed since u. Damage can make that
// code refuse.
func (a *audit) countPast(ctx context.Context, conn *pgx.Conn, table change.TableID, u fleet.Timestamp, t *tally) (counted bool, refusal, err error) {
	var name string
	err = conn.QueryRow(ctx, `SELECT relid::text FROM tidemark.tables t JOIN pg_class c ON c.oid = t.relid WHERE t.id = $1`, int64(table)).Scan(&name)
	if errors.Is(err, pgx.ErrNoRows) {
		return false, nil, nil
	} else if err != nil {
		return false, nil, err
	}
	// A rewrite would hide rows from an older snapshot, so the table is locked first.
	begin := fmt.Sprintf(`BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL lock_timeout = %d; LOCK ONLY %s IN ACCESS SHARE MODE`, pastQueue.Milliseconds(), name)
	if _, err := conn.Exec(ctx, begin); err != nil {
		return false, nil, problem.New(Interrupted, "could not lock %s on server %q: %w", name, a.Server.Name, err).WithHint(afterMigration)
	}
	c, bytes := newCounter(t, &a.meter), 0
	migrated, err := migratedSince(ctx, conn, u)
	if err == nil && !migrated {
		rows, _ := conn.Query(ctx, `SELECT tidemark.pieces(tidemark.images_at($1, $2))`, int64(table), int64(u))
		err = database.EachDelta(rows, nil, func(delta change.Flow) error {
			size := measured(&delta)
			err := c.Count(table, delta, false)
			bytes += size.size
			return err
		})
	}
	if isDamage(err) {
		refusal, err = errors.New(database.ServerError(err).Message), nil
	}
	_, endErr := conn.Exec(ctx, `ROLLBACK`)
	return !migrated, refusal, cmp.Or(err, c.wait(), endErr, a.meter.spend(ctx, bytes))
}

// migratedSince reports whether the standby has applied a schema change above u.
func migratedSince(ctx context.Context, q database.Querier, u fleet.Timestamp) (migrated bool, err error) {
	err = q.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tidemark.history WHERE u > $1 AND table_id = 0)`, int64(u)).Scan(&migrated)
	return migrated, err
}
