package restore_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// asSuperuser writes to the primary of a node, as one who may change roles.
func (s *site) asSuperuser(node int, sql ...string) {
	s.Helper()
	pgtest.Must(s.T, trial.Exec(s.Context(), s.Leaders(s.primary)[node].AdminConninfo, sql...))
}

func TestARestoreAndARefillEraseNoPassword(t *testing.T) {
	s := startSite(t, rig.Options{})
	pgtest.Must(t, s.load.Abort())
	s.archived() // the roles below are not in the base snapshot
	const secrets = `
		SELECT string_agg(rolname || ' ' || coalesce(rolpassword, 'none'), ', ' ORDER BY rolname) || coalesce(
		       (SELECT string_agg(o, ' ' ORDER BY o) FROM (SELECT umoptions FROM pg_user_mapping UNION ALL SELECT srvoptions FROM pg_foreign_server) l, unnest(umoptions) o), '')
		FROM pg_authid WHERE rolname IN ('ledger', 'app', 'pay')`
	for node := range 2 {
		s.asSuperuser(node, `CREATE ROLE ledger LOGIN PASSWORD 'first'`, `ALTER ROLE app PASSWORD 'rotated'`, `SET ROLE ledger`, `ALTER ROLE ledger PASSWORD 'second'`)
	}
	s.asSuperuser(0, `CREATE ROLE pay PASSWORD 'its own'`, `CREATE FOREIGN DATA WRAPPER nowhere`,
		`CREATE SERVER far TYPE 'odd' FOREIGN DATA WRAPPER nowhere OPTIONS (host 'a', password 'first')`,
		`ALTER SERVER far OPTIONS (SET password 'second')`, `ALTER SERVER far VERSION '2' OPTIONS (SET host 'b', token 'third', port '1')`,
		`CREATE USER MAPPING FOR ledger SERVER far OPTIONS (user 'me', password 'hush')`, `CREATE TABLE public.doomed ()`)
	s.asSuperuser(1, `CREATE FOREIGN DATA WRAPPER nowhere`, `CREATE SERVER far FOREIGN DATA WRAPPER nowhere OPTIONS (token 'fourth')`,
		`CREATE USER MAPPING FOR ledger SERVER far OPTIONS (password 'fifth')`)
	want := []string{ask[string](s, s.Leaders("east")[0], secrets), ask[string](s, s.Leaders("east")[1], secrets)}
	const superuser = `SELECT coalesce(rolpassword, 'none') FROM pg_authid WHERE rolname = 'postgres'`
	// Each side's superuser has a password of its own.
	pgtest.Must(t, trial.Exec(t.Context(), s.Leaders("west")[0].AdminConninfo, `SET tidemark.internal = on`, `ALTER ROLE postgres PASSWORD 'in the west'`))
	wantSuperuser := ask[string](s, s.Leaders("west")[0], superuser)
	point := s.archived()

	into := s.into()
	pgtest.Must(t, trial.Exec(t.Context(), s.target().AdminConninfo, `ALTER ROLE postgres PASSWORD 'the auditor''s'`))
	pgtest.Must(t, trial.Exec(t.Context(), s.target().AdminConninfo, `CREATE ROLE pay PASSWORD 'the auditor''s'`))
	const present = `SELECT string_agg(rolpassword, ' ' ORDER BY rolname) FROM pg_authid WHERE rolname IN ('postgres', 'pay')`
	auditors := ask[string](s, s.target(), present)
	s.run(nil, "restore --point", point.Number, into)
	if got := ask[string](s, s.target(), present); got != auditors {
		t.Errorf("the restore changed the passwords of the target's own roles to %s", got)
	}

	if got := ask[string](s, s.target(), `SELECT concat_ws(' ', srvtype, srvversion, srvoptions) FROM pg_foreign_server`); got != "odd 2 {host=b,password=second,token=third,port=1}" {
		t.Errorf("the archive has the foreign server as %s", got)
	}

	t.Log("n0 is refilled because its schema has changed since the point, and n1 because it has lost its disk")
	s.asSuperuser(0, `DROP TABLE public.doomed`, `ALTER ROLE pay RENAME TO oops`, `CREATE ROLE pay PASSWORD 'another'`)
	s.archived()
	pgtest.Must(t, s.Kill(t.Context(), "east"))
	pgtest.Must(t, s.EmptyDisk(t.Context(), "server:west-n1"))
	s.run(nil, "failover --yes --to west --accept-loss --accept-old-passwords --point", point.Number, "--deadline", trial.Patience)
	s.primary = "west"
	if got := ask[string](s, s.Leaders("west")[0], secrets); got != want[0] {
		t.Errorf("the refilled node has\n%s, not\n%s", got, want[0])
	}
	if got := ask[string](s, s.Leaders("west")[0], superuser); got != wantSuperuser {
		t.Errorf("the refilled node's superuser has the password %s", got)
	}
	pgtest.Must(t, s.Mend(t.Context()))
	s.run(nil, "rejoin --yes --discard-unreported")
	for node, server := range s.Leaders("east") {
		if got := ask[string](s, server, secrets); got != want[node] {
			t.Errorf("after the rejoin %s has\n%s, not\n%s", server.Name, got, want[node])
		}
	}

	t.Log("both nodes were copied again, so the fork's record can be restored only as the point that it names")
	s.archived()
	role, err := s.openEtcd().Role(t.Context())
	pgtest.Must(t, err)
	s.fails(noSuchPoint, fmt.Sprint("--point ", point.Number), "restore --point", role.Base.Number, s.into(), "--wait 1s")
}

const currencyLookup = `
	CREATE TABLE public.settings (currency text); INSERT INTO public.settings VALUES ('EUR');
	CREATE FUNCTION public.currency() RETURNS text STABLE LANGUAGE plpgsql AS $$
	DECLARE found text; BEGIN SELECT currency INTO STRICT found FROM public.settings; RETURN found; END $$`

func TestARefillEvaluatesNoDefaultAndDropsNothingThatItCannotBuild(t *testing.T) {
	s := startSite(t, rig.Options{}, currencyLookup)
	pgtest.Must(t, s.load.Abort())
	s.archived()
	s.write(`CREATE TABLE public.payments (id int, old text) PARTITION BY LIST (id)`, `CREATE TABLE public.payments_1 PARTITION OF public.payments DEFAULT`,
		`CREATE TABLE public.fees (id int, replaced text)`, `INSERT INTO public.payments VALUES (1)`, `INSERT INTO public.fees VALUES (1)`,
		`CREATE TABLE public.fees_all ()`, `CREATE TABLE public.fees_own (x text DEFAULT 'own') INHERITS (public.fees_all)`,
		`CREATE TABLE public.fees_plain () INHERITS (public.fees_all)`, `ALTER TABLE public.fees_all ADD x text DEFAULT public.currency()`,
		`CREATE DOMAIN public.code AS text DEFAULT public.currency()`,
		`CREATE DOMAIN public.accepted AS text CHECK (VALUE = public.currency())`,
		`CREATE TABLE public.fees_listed (currencies public.accepted[] DEFAULT '{EUR}')`,
		`CREATE FUNCTION public.home() RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.currency(); END'`,
		`ALTER TABLE public.fees ADD CHECK (id::text <> public.home())`, `CREATE UNIQUE INDEX ON public.fees ((id::text || public.home()))`,
		`CREATE FUNCTION public.suffix() RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ -- the primary sees no lookup
			BEGIN IF current_setting('session_replication_role') = 'replica' THEN RETURN public.currency(); END IF; RETURN 'EUR'; END $$`,
		`CREATE TABLE public.fees_by (id int) PARTITION BY LIST ((id::text || public.suffix()))`,
		`CREATE TABLE public.fees_one PARTITION OF public.fees_by FOR VALUES IN ('1EUR')`, `INSERT INTO public.fees_by VALUES (1)`,
		`ALTER TABLE public.payments ADD a text NOT NULL DEFAULT public.currency(), ADD b public.code, ADD c text DEFAULT public.currency(),
			ALTER c SET DEFAULT 'USD', ADD IF NOT EXISTS old text DEFAULT public.currency(), ADD d serial`,
		`ALTER TABLE public.fees DROP replaced, ADD replaced text DEFAULT public.currency() CHECK (replaced <> '')`)
	const described = `
		SELECT (SELECT string_agg(concat_ws(' ', table_name, column_name, column_default, is_nullable), ', ' ORDER BY table_name, column_name)
		        FROM information_schema.columns WHERE table_schema = 'public' AND table_name ~ '^(payments|fees)')
		       || (SELECT max(p::text) FROM public.payments p) || (SELECT max(f::text) FROM public.fees f)
		       || pg_get_partkeydef('public.fees_by'::regclass) || (SELECT id FROM public.fees_by WHERE id::text || public.suffix() = '1EUR')`
	want := ask[string](s, s.Leaders("east")[0], described)
	s.restore(s.archived())
	if got := ask[string](s, s.target(), described); got != want {
		t.Fatalf("the restore has\n%s, not\n%s", got, want)
	}

	t.Log("a statement names a collation that the standby has lost since, so the archive cannot refill it")
	for _, cluster := range []string{"east", "west"} {
		pgtest.Must(t, trial.Exec(t.Context(), s.Leaders(cluster)[0].AdminConninfo, unnoticed, `CREATE COLLATION pg_catalog.passing FROM "C"`))
	}
	s.write(`ALTER TABLE public.fees ADD note text COLLATE passing`, `ALTER TABLE public.fees DROP note`)
	point := s.archived()
	s.write(`DROP TABLE public.payments`)
	s.archived()
	west := s.Leaders("west")[0]
	pgtest.Must(t, trial.Exec(t.Context(), west.AdminConninfo, `SET tidemark.internal = on`, `DROP COLLATION pg_catalog.passing`))
	pgtest.Must(t, s.Kill(t.Context(), "agent:east-n0"))
	pgtest.Must(t, s.DropSlot(t.Context(), "server:east-n0"))
	pgtest.Must(t, s.Start(t.Context(), "agent:east-n0"))
	pgtest.Eventually(t, "the node is not copied again by itself, and status names the statement", func() bool {
		_, said := s.try(nil, "status")
		return strings.Contains(said, "needs_recopy") && strings.Contains(said, "could not replay")
	})
	pgtest.Eventually(t, "the failover names the statement", func() bool {
		_, said := s.try(nil, "failover --yes --to west --accept-loss --deadline 5s --point", point.Number)
		return strings.Contains(said, "could not replay")
	})
	if ask[int64](s, west, `SELECT count(*) FROM public.fees`) != 1 || ask[int64](s, west, `SELECT count(*) FROM tidemark.batches`) == 0 {
		t.Fatal("the node has given up its rows or its books")
	}

	t.Log("nor does it drop a table that only this server has")
	pgtest.Must(t, trial.Exec(t.Context(), west.AdminConninfo, `SET tidemark.internal = on`, `CREATE TABLE public.mine AS SELECT 1 AS id`))
	pgtest.Must(t, trial.Exec(t.Context(), west.AdminConninfo, `SET tidemark.internal = on`, `CREATE COLLATION pg_catalog.passing FROM "C"`))
	pgtest.Eventually(t, "the failover names the table", func() bool {
		code, said := s.try(nil, "failover --yes --to west --accept-loss --deadline 5s --point", point.Number)
		if code == 0 {
			t.Fatal("the node was refilled")
		}
		return strings.Contains(said, "public.mine")
	})
	pgtest.Must(t, trial.Exec(t.Context(), west.AdminConninfo, `SET tidemark.internal = on`, `DROP TABLE public.mine`))
	s.run(nil, "failover --yes --to west --accept-loss --point", point.Number, "--deadline", trial.Patience)
	if got := ask[string](s, west, described); got != want {
		t.Fatalf("the new primary has\n%s, not\n%s", got, want)
	}
}

func TestARestoreBuildsAnIndexWithItsOwnersSearchPath(t *testing.T) {
	s := startSite(t, rig.Options{}, `CREATE FUNCTION public.folded(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN lower($1); END'`)
	pgtest.Must(t, s.load.Abort())
	s.archived()
	s.write(`CREATE FUNCTION public.plain(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT folded($1)'`,
		`CREATE TABLE public.payees (name text, EXCLUDE (plain(name) WITH =))`, `CREATE UNIQUE INDEX ON public.payees (plain(name))`,
		`INSERT INTO public.payees VALUES ('Ann')`)
	s.restore(s.archived())
	if ask[int64](s, s.target(), `SELECT count(*) FROM pg_index WHERE indrelid = 'public.payees'::regclass AND indisvalid AND indisready`) != 2 {
		t.Fatal("the restore has left an index invalid")
	}
}
