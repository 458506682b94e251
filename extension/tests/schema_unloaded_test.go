package extension_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestASchemaChangeIsRefusedWhileTheLibraryIsNotLoaded(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE t (id int)")
	w.primary.Crash()
	pgtest.Must(t, w.primary.Configure("shared_preload_libraries = ''"))
	w.primary.Boot()
	app := w.primary.Connect("app")
	for _, sql := range []string{"CREATE UNIQUE INDEX ON t (id)", "ALTER TABLE t ADD CHECK (id > 0)", "GRANT SELECT ON t TO PUBLIC", "DROP TABLE t", "CREATE TABLE u ()"} {
		w.refuses(app, sql)
	}

	// Only a superuser's word lets one pass.
	w.exec(app, "SET tidemark.internal = on")
	w.refuses(app, "DROP TABLE t")
	admin := w.primary.Connect(pgserver.Superuser)
	w.refuses(admin, "DROP EXTENSION tidemark")
	w.exec(admin, "SET tidemark.internal = on", "DROP EXTENSION tidemark")
	w.exec(app, "DROP TABLE t")
}
