package initcopy_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/migrate"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestACopyAcrossVersions(t *testing.T) {
	t.Parallel()
	builds := []string{pgtest.BinDir(), pgtest.NewerBinDir(t)}
	for i, direction := range []string{"up", "down"} {
		t.Run(direction, func(t *testing.T) {
			w := &twins{t: t, primary: pgtest.StartFrom(t, builds[i]), standby: pgtest.StartFrom(t, builds[1-i])}
			w.primary.Exec(migrate.OfEveryVersion)
			w.enrol()
			w.finish()
			for _, state := range []string{
				`SELECT array_agg((p, f)) FROM public.payers p, public.fees f`,
				`SELECT array_agg((relname, attname) ORDER BY relname, attname) FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
				 WHERE relnamespace = 'public'::regnamespace AND attnotnull AND attnum > 0`,
				`SELECT array_agg((table_name, grantee, privilege_type) ORDER BY table_name, grantee, privilege_type) FROM information_schema.table_privileges
				 WHERE table_schema = 'public'`,
			} {
				var want string
				pgtest.Must(t, w.primary.Connect(pgserver.Superuser).QueryRow(t.Context(), `SELECT (`+state+`)::text`).Scan(&want))
				if got := w.ask(state); got != want {
					t.Errorf("the copy has\n%s\nand not\n%s", got, want)
				}
			}
		})
	}
}
