package scan

import (
	"context"
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAScanGoesOnWithTheFilesOfATruncatedTable(t *testing.T) {
	s := startStandby(t, "PRIMARY KEY")
	from, want := s.u, s.published
	got, rests := newBag(), 0
	truncate := func() {
		s.u++
		s.run(s.admin, `
			SELECT tidemark.apply_schema_change($1, $2, 0, convert_to(jsonb_build_object('sql', 'TRUNCATE t', 'skipped', 'true', 'dropped', ids, 'discarded', ids,
				'defined', jsonb_build_array(tidemark.definition($3) || jsonb_build_object('id', '7', 'follows', jsonb_build_object('id', ids->>0, 'rows', 'none'))))::text, 'UTF8'))
			FROM (SELECT $4::text::jsonb) list (ids)`, int64(s.term), int64(s.u), int64(s.table), fmt.Sprintf(`["%d"]`, s.table))
		s.publish()
	}
	scan, err := OnStandby(t.Context(), Options{Server: s.server, Tables: []change.TableID{s.table}, Sink: got, PiecePages: 2, ReadsSetAside: true,
		Rest: func(context.Context, int) error {
			if rests++; rests < 4 {
				s.apply()
				s.publish()
			} else if rests == 4 {
				truncate()
			}
			return nil
		}}, from)
	pgtest.Must(t, err)
	defer scan.Close()
	pgtest.Must(t, scan.Read(t.Context()))
	pgtest.Must(t, scan.Correct(t.Context(), from))
	if scan.Gone(s.table) || rests < 10 || ask[int](s.node, `SELECT count(*) FROM t`) != 0 {
		t.Fatalf("the table is gone (%v), was read in only %d pieces, or was not truncated", scan.Gone(s.table), rests-4)
	}
	s.expect(got, want)
}
