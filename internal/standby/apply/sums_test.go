package apply

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// A node with very many tables keeps no shares for its small ones.
func TestSharesThatTheBooksLackComeFromTheRowsUnlessThoseAreDamaged(t *testing.T) {
	t.Parallel()
	ctx, conn := t.Context(), pgtest.Start(t).Connect(pgserver.Superuser)
	_, err := conn.Exec(ctx, fmt.Sprintf(`SET tidemark.internal = on; SELECT tidemark.enrol('test', 'west', 'n0', 'standby', 1, 'shard_*', '{}');
		CREATE TABLE t (id int PRIMARY KEY, a int, b int); INSERT INTO t SELECT i, i, i FROM generate_series(1, %d) i`, history.ManyRows))
	pgtest.Must(t, err)
	var text []byte
	pgtest.Must(t, conn.QueryRow(ctx, `SELECT tidemark.definition(tidemark.track('t'))`).Scan(&text))
	d, err := change.ParseDefinition(text)
	pgtest.Must(t, err)
	total, dropped := checksum.NewTable(d.Binding), map[change.ColumnID]bool{2: true}
	pgtest.Must(t, history.HashRows(ctx, conn, d.ID, 1, total))
	b := &batch{Applier: &Applier{
		conn: conn, limits: Limits{Lanes: 2}, unsaved: map[change.TableID]bool{},
		state: history.State{Contents: history.NewContents(), Sums: checksum.Tables{}},
	}}
	b.state.Definitions[d.ID] = d

	fromRows, err := b.turned(ctx, total, d, dropped)
	pgtest.Must(t, err)
	b.setSum(d.ID, total)
	pgtest.Must(t, b.hashGrownTables(ctx))

	_, err = conn.Exec(ctx, `UPDATE t SET b = 0 WHERE id = 7`)
	pgtest.Must(t, err)
	fromBooks, err := b.turned(ctx, b.state.Sum(d.ID), d, dropped)
	if err != nil || !bytes.Equal(fromBooks.AppendTo(nil), fromRows.AppendTo(nil)) {
		t.Errorf("once the table has grown, the books alone should give what its rows did: %v", err)
	}
	if _, err := b.turned(ctx, total, d, dropped); !problem.Has(err, problem.Diverged) {
		t.Errorf("a damaged row gave %v", err)
	}
}
