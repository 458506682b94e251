package history

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// Mend is a correction to one table. The difference between two twins does not change while both get the same deltas,
// so a mend that was worked out at one batch is right at any later one.
type Mend struct {
	Table change.TableID
	Delta change.Delta
	// IsChange is false if the table has strayed from its recorded checksum. Putting it back leaves no history, so
	// every sync point again reads what it always should have.
	//
	// It is true if the table matches its checksum and the primary's has strayed. Following the primary is then a change
	// like any other, with history, so earlier sync points read what they did.
	IsChange bool
}

const mendsOfThisReign = `tidemark.mends WHERE reign = (SELECT reign FROM tidemark.node)`

// OrderMends stores mends that were worked out at the sealed batch u, and ends the session so that the next one applies
// them. No earlier ones may be pending.
func OrderMends(ctx context.Context, conn *pgx.Conn, reign fleet.Epoch, u fleet.Timestamp, mends []Mend) error {
	err := pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		for _, m := range mends {
			tag, err := tx.Exec(ctx, `
				INSERT INTO tidemark.mends (table_id, reign, delta, is_change)
				SELECT $1, reign, $2, $3 FROM tidemark.node, tidemark.batches WHERE side = 'standby' AND reign = $4 AND u = $5
				ON CONFLICT (table_id) DO UPDATE SET reign = excluded.reign, delta = excluded.delta, is_change = excluded.is_change, u = NULL`,
				int64(m.Table), []byte(m.Delta), m.IsChange, int64(reign), int64(u))
			if err != nil {
				return err
			} else if tag.RowsAffected() == 0 {
				return problem.New(problem.Superseded, "could not mend the node: it has been promoted or copied again meanwhile").
					WithHint(`Run "tidemark verify --deep" again.`)
			}
		}
		return nil
	})
	if err == nil {
		// A term taken here could only end a promotion's undo, which then starts again.
		_, err = conn.Exec(ctx, `SELECT tidemark.take_term() FROM tidemark.node WHERE side = 'standby'`)
	}
	return err
}

// MendsPending reports whether some mend has yet to be applied, or to be published.
func MendsPending(ctx context.Context, q database.Querier) (pending bool, err error) {
	err = q.QueryRow(ctx, `
		SELECT EXISTS (SELECT FROM `+mendsOfThisReign+`
		               AND (u <= (SELECT u FROM tidemark.markers ORDER BY number DESC LIMIT 1)) IS NOT TRUE)`).Scan(&pending)
	return pending, err
}

// restore applies the mends that are not changes. It comes before the undo, which may need the rows that they put back.
func restore(ctx context.Context, q database.Querier, term Term) error {
	rows, _ := q.Query(ctx, `SELECT table_id FROM `+mendsOfThisReign+` AND NOT is_change`)
	tables, err := pgx.CollectRows(rows, pgx.RowTo[int64])
	for i := 0; err == nil && i < len(tables); i++ {
		_, err = q.Exec(ctx, `
			WITH mend AS (DELETE FROM tidemark.mends WHERE table_id = $2 RETURNING delta)
			SELECT tidemark.apply($1, NULL, 0, ARRAY[$2], ARRAY[delta]) FROM mend`, int64(term), tables[i])
		err = dropIfUnfit(ctx, q, term, tables[i], err)
	}
	return err
}

// ApplyMends makes the mends that are changes the first step of batch u, and gives those that it applied. It is for the
// first batch after the node has settled, which has undone any that were applied above the settled batch.
// If u has been published, it gets only the mends that it had then, in whichever of the batches that led to it.
func ApplyMends(ctx context.Context, q database.Querier, term Term, settled, u fleet.Timestamp, published bool) (applied []Mend, err error) {
	rows, _ := q.Query(ctx, `SELECT table_id, delta, is_change FROM `+mendsOfThisReign+`
		AND is_change AND (u <= $1) IS NOT TRUE AND (u <= $2 OR NOT $3)`, int64(settled), int64(u), published)
	mends, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (m Mend, err error) {
		err = row.Scan((*int64)(&m.Table), (*[]byte)(&m.Delta), &m.IsChange)
		return m, err
	})
	for i := 0; err == nil && i < len(mends); i++ {
		m := mends[i]
		statements := term.Statements()
		statements.Queue(`SELECT tidemark.apply($1, $2, 0, ARRAY[$3::bigint], ARRAY[$4::bytea])`, int64(term), int64(u), int64(m.Table), []byte(m.Delta))
		// No stream says in which batch a mend took effect, so the replica must have that before the batch is published.
		if !published {
			statements.Queue(`UPDATE tidemark.mends SET u = $2 WHERE table_id = $1`, int64(m.Table), int64(u))
			statements.Queue(`SELECT set_config('synchronous_commit', 'on', true)`)
		}
		if err = q.SendBatch(ctx, statements).Close(); err == nil {
			applied = append(applied, m)
		}
		err = dropIfUnfit(ctx, q, term, int64(m.Table), err)
	}
	return applied, err
}

// dropIfUnfit gives up a mend that the table rejects, so that it cannot hold replication up. Whoever ordered it checks
// the table afterwards.
func dropIfUnfit(ctx context.Context, q database.Querier, term Term, table int64, err error) error {
	if e := database.ServerError(err); e.SeverityUnlocalized != "ERROR" || e.Code == database.StaleTerm {
		return err
	}
	statements := term.Statements()
	statements.Queue(`DELETE FROM tidemark.mends WHERE table_id = $1`, table)
	return q.SendBatch(ctx, statements).Close()
}
