package initcopy_test

import (
	"context"
	"testing"

	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestATwinThatHangsDoesNotKeepAMigrationWaiting(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE TABLE t AS SELECT (SELECT string_agg(sha512((n * 100 + i)::text::bytea), '') FROM generate_series(1, 20) i) FROM generate_series(1, 100000) n`)
	w.callsLeft.Store(1 << 30)
	client := wire.NewSeedClient(w.link)
	plan, err := initcopy.OpenPlan(t.Context(), client)
	pgtest.Must(t, err)
	for table, pages := range plan.Pages {
		// The first parcel shows that the reader has its lock. The rest is far more than the link's buffers hold.
		parcels, err := client.Read(t.Context(), &wire.SeedRead{Handle: plan.Handle, Pieces: []*wire.CopyPiece{{Table: table, Pages: pages}}})
		pgtest.Must(t, err)
		_, err = parcels.Recv()
		pgtest.Must(t, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), pgtest.Patience)
	defer cancel()
	_, err = w.connect(w.server("east", w.primary)).Exec(ctx, `TRUNCATE public.t`)
	pgtest.Must(t, err)
	w.finish()
	w.mustBeEqual()
}
