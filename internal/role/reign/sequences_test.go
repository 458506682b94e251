package reign

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestSequencesMoveBeyondWhatWasSeenAndNeverBack(t *testing.T) {
	t.Parallel()
	server, ctx := pgtest.Start(t), t.Context()
	server.Exec(`SELECT tidemark.enrol('d', 'c', 'n', 'primary', 1, 'shard_*', '{}')`)
	conn := server.Connect(pgserver.Superuser)
	for name, c := range map[string]struct {
		options, own string
		seen         *history.Range
		gap, want    int64
	}{
		"after a switchover":        {"", "", &history.Range{Low: 1, High: 50}, 0, 51},
		"unused":                    {"START 7", "", nil, 0, 7},
		"after a failover":          {"INCREMENT 10", "", &history.Range{Low: 1, High: 51}, 100, 1061},
		"first used by lost writes": {"", "", nil, 100, 102},
		"descending":                {"INCREMENT -1", "", &history.Range{Low: -50, High: -1}, 100, -151},
		"ahead from its own reign":  {"", "900", &history.Range{Low: 1, High: 50}, 100, 901},
		"with little room":          {"MAXVALUE 1650", "", &history.Range{Low: 1, High: 50}, 1 << 40, 151},
		"at the edge of bigint":     {"MINVALUE -9223372036854775808 START 0", "", &history.Range{Low: -1 << 63, High: -1 << 63}, 5, -1<<63 + 6},
	} {
		tx, err := conn.Begin(ctx)
		pgtest.Must(t, err)
		_, err = tx.Exec(ctx, "CREATE SEQUENCE s "+c.options)
		if err == nil && c.own != "" {
			_, err = tx.Exec(ctx, "SELECT setval('s', "+c.own+")")
		}
		pgtest.Must(t, err)
		var id, next int64
		pgtest.Must(t, tx.QueryRow(ctx, `SELECT id FROM tidemark.tables WHERE relid = 's'::regclass`).Scan(&id))
		seen := map[change.TableID]history.Range{}
		if c.seen != nil {
			seen[change.TableID(id)] = *c.seen
		}
		statements := &pgx.Batch{}
		history.Contents{Sequences: seen}.QueueSequences(statements, c.gap)
		history.Contents{Sequences: seen}.QueueSequences(statements, c.gap) // as after a crash
		pgtest.Must(t, tx.SendBatch(ctx, statements).Close())
		pgtest.Must(t, tx.QueryRow(ctx, `SELECT nextval('s')`).Scan(&next))
		if next != c.want {
			t.Errorf("%s: the next value is %d, not %d", name, next, c.want)
		}
		pgtest.Must(t, tx.Rollback(ctx))
	}
}
