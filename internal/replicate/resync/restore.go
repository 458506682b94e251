package resync

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/replicate/seed"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// OrderRestore asks for some damaged tables to be put right, and ends the session so that the next one does it. It is for damage
// that is too large to be listed in memory. It gives way to any other order.
func OrderRestore(ctx context.Context, conn *pgx.Conn, reign fleet.Epoch, tables []int64) error {
	if _, err := conn.Exec(ctx, `
		INSERT INTO tidemark.resync AS r (reign, reason, damaged)
		SELECT reign, 'a table is being repaired', $2 FROM tidemark.node WHERE side = 'standby' AND reign = $1 AND EXISTS (SELECT FROM tidemark.batches)
		ON CONFLICT DO NOTHING`, int64(reign), tables); err != nil {
		return err
	}
	_, err := conn.Exec(ctx, `SELECT tidemark.take_term() FROM tidemark.node WHERE side = 'standby'`)
	return err
}

// Restore carries out such an order on a node that is settled at base. The primary's log still reaches back to there, so the twins
// compare at that very batch. The tables get back the rows that they should always have had, and so this leaves no history.
//
// A table that is half restored is no worse than it was, and stays in quarantine. The caller forgets the order.
func Restore(ctx context.Context, env seed.Env, order *Order, base history.State) error {
	order.plan = &wire.ResyncPlan{To: wire.NewPosition(base.Position)}
	r := &runner{Env: env, client: wire.NewResyncClient(env.Twin), order: order, base: base}
	var tasks []*task
	for _, id := range order.Damaged {
		if d := base.Definitions[change.TableID(id)]; d.IsTable() {
			t := &task{Definition: d, here: true, there: true, damaged: true}
			if err := r.Conn.QueryRow(ctx, `SELECT pg_relation_size(relid) / current_setting('block_size')::int FROM tidemark.tables WHERE id = $1`, id).
				Scan(&t.pages); err != nil {
				return err
			}
			t.measure(base.Contents)
			tasks = append(tasks, t)
		}
	}
	statements := r.Term.Statements()
	statements.Queue(`TRUNCATE tidemark.resync_tables`)
	if err := r.Conn.SendBatch(ctx, statements).Close(); err != nil {
		return err
	}
	tasks, err := r.unfinished(ctx, tasks)
	if err != nil {
		return err
	}
	for _, some := range rounds(tasks) {
		if err := r.runRound(ctx, some); err != nil {
			return err
		}
	}
	type key struct {
		Table   int64
		Inserts bool
		Number  int
	}
	rows, _ := r.Conn.Query(ctx, `SELECT table_id, inserts, number FROM tidemark.resync_deltas ORDER BY 1, 2, 3`)
	deltas, err := pgx.CollectRows(rows, pgx.RowToStructByPos[key])
	for i := 0; err == nil && i < len(deltas); i++ {
		statements := r.Term.Statements()
		history.NoteUnrecorded(statements)
		statements.Queue(`
			SELECT tidemark.apply($1, NULL, 0, ARRAY[table_id], ARRAY[delta]) FROM tidemark.resync_deltas WHERE (table_id, inserts, number) = ($2, $3, $4)`,
			int64(r.Term), deltas[i].Table, deltas[i].Inserts, deltas[i].Number)
		err = r.Conn.SendBatch(ctx, statements).Close()
	}
	if err == nil {
		r.Log.Info("the damaged tables are restored", "rows", r.progress.Rows, "bytes", r.progress.Bytes)
	}
	return err
}
