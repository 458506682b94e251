package extension_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// pglogical's worker deletes past the table's access method.
func TestPglogicalCanDeleteFromAReplicatedTable(t *testing.T) {
	t.Parallel()
	provider := pgtest.New(t)
	needsPackagedServer(t, provider)
	const schema = `CREATE TABLE t (id int PRIMARY KEY, v text); CREATE TABLE guarded (id int PRIMARY KEY)`
	pgtest.Must(t, provider.Init())
	pgtest.Must(t, provider.Configure("shared_preload_libraries = 'pglogical'", "wal_level = logical", "shared_buffers = 32MB", "fsync = off"))
	if slices.ContainsFunc(provider.Install.Settings, func(line string) bool { return strings.HasPrefix(line, "output_plugin_libraries") }) {
		pgtest.Must(t, provider.Configure("output_plugin_libraries = 'pglogical_output'"))
	}
	provider.Boot()
	source := rowsConn{provider.Connect("postgres"), t}
	source.run(`CREATE EXTENSION pglogical; ` + schema)
	source.run(`SELECT pglogical.create_node('provider', $1), pglogical.replication_set_add_all_tables('default', '{public}')`, source.Config().ConnString())

	s := rowsStart(t, "primary", "shared_preload_libraries = 'tidemark, pglogical'")
	s.run(`UPDATE tidemark.node SET excluded_schemas = '{pglogical}'`)
	s.define(`CREATE EXTENSION pglogical; ` + schema + `; CREATE TABLE audit (n int); INSERT INTO audit VALUES (0);
		CREATE FUNCTION count_it() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE public.audit SET n = n + 1; RETURN OLD; END';
		CREATE TRIGGER count_it BEFORE DELETE ON guarded FOR EACH ROW EXECUTE FUNCTION count_it();
		ALTER TABLE guarded ENABLE ALWAYS TRIGGER count_it`)
	s.run(`SELECT pg_create_logical_replication_slot('slot', 'tidemark')`)
	s.run(`SELECT pglogical.create_node('subscriber', $1)`, s.Config().ConnString())
	s.run(`SELECT pglogical.create_subscription('s', $1, synchronize_data := false)`, source.Config().ConnString())
	pgtest.Eventually(t, "the subscription is running", func() bool {
		return rowsValue[string](s.rowsConn, `SELECT status FROM pglogical.show_subscription_status()`) == "replicating"
	})

	source.run(`INSERT INTO t VALUES (1, 'a'), (2, 'b'); UPDATE t SET v = 'c' WHERE id = 1; DELETE FROM t WHERE id = 2; INSERT INTO guarded VALUES (1)`)
	pgtest.Eventually(t, "the rows arrive", func() bool { return rowsValue[bool](s.rowsConn, `SELECT EXISTS (TABLE guarded)`) })
	s.expectRecords("B (>1=1,2=a) (>1=2,2=b) (1=1,2=a>1=1,2=c) (1=2,2=b>) (>1=1)")

	source.run(`DELETE FROM guarded`)
	pgtest.Eventually(t, "the row goes", func() bool { return rowsValue[bool](s.rowsConn, `SELECT NOT EXISTS (TABLE guarded)`) })
	s.expectRecords("B (1=0>1=1) (1=1>)")
}
