package extension_test

import (
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// catalogSQL describes the extension, one line for each thing in it, without any OID.
const catalogSQL = `
	WITH r AS (SELECT * FROM pg_class WHERE relnamespace = 'tidemark'::regnamespace)
	SELECT format('version %s, dumping %s', extversion, extconfig::regclass[]) FROM pg_extension WHERE extname = 'tidemark'
	UNION ALL SELECT format('member %s', pg_describe_object(classid, objid, 0))
	  FROM pg_depend WHERE deptype = 'e' AND refobjid = (SELECT oid FROM pg_extension WHERE extname = 'tidemark')
	UNION ALL SELECT format('schema %s', nspacl) FROM pg_namespace WHERE nspname = 'tidemark'
	UNION ALL SELECT format('%s granted %s', pg_get_functiondef(oid), ARRAY(SELECT unnest(coalesce(proacl, acldefault('f', proowner)))::text ORDER BY 1))
	  FROM pg_proc WHERE pronamespace = 'tidemark'::regnamespace
	UNION ALL SELECT format('relation %s %s, granted %s, toast %s', relname,
	       (relkind, relpersistence, reloptions, relreplident, relrowsecurity, relrewrite = oid),
	       ARRAY(SELECT unnest(coalesce(relacl, acldefault('r', relowner)))::text ORDER BY 1),
	       (SELECT (t.reloptions, t.relrewrite = t.oid) FROM pg_class t WHERE t.oid = r.reltoastrelid)) FROM r
	UNION ALL SELECT format('column %s of %s: %s %s %s', attnum, relname, attname, format_type(atttypid, atttypmod),
	       (attnotnull, attcollation::regcollation, attstorage, attcompression, attstattarget, attidentity, attgenerated, attacl, pg_get_expr(adbin, adrelid)))
	  FROM r JOIN pg_attribute ON attrelid = r.oid AND attnum > 0 LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
	UNION ALL SELECT format('constraint %s %s', conname, pg_get_constraintdef(oid)) FROM pg_constraint WHERE connamespace = 'tidemark'::regnamespace
	UNION ALL SELECT pg_get_indexdef(oid) FROM r WHERE relkind = 'i'
	UNION ALL SELECT format('view %s %s', relname, pg_get_viewdef(oid)) FROM r WHERE relkind = 'v'
	UNION ALL SELECT format('%s %s', pg_get_triggerdef(t.oid), tgenabled) FROM r JOIN pg_trigger t ON tgrelid = r.oid AND NOT tgisinternal
	UNION ALL SELECT format('event trigger %s', (evtname, evtevent, evtfoid::regproc, evtenabled, evttags)) FROM pg_event_trigger
	UNION ALL SELECT format('type %s %s', typname, ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder))
	  FROM pg_type t WHERE typnamespace = 'tidemark'::regnamespace
	UNION ALL SELECT format('rows of %s: %s', relname, query_to_xml(format('SELECT count(*) FROM tidemark.%I', relname), false, true, ''))
	  FROM r WHERE relkind = 'r'`

// offerReleasedScript lets a server create version 1.0. Its library may lack some of that version's functions, so all are given the same.
func offerReleasedScript(t *testing.T, s *pgtest.Server) {
	file, err := os.Open("../update/1.0.sql.gz")
	pgtest.Must(t, err)
	defer file.Close()
	unpacked, err := gzip.NewReader(file)
	pgtest.Must(t, err)
	script, err := io.ReadAll(unpacked)
	pgtest.Must(t, err)
	present, err := os.ReadFile(filepath.Join(s.Install.ExtensionDir, "tidemark--2.0.sql"))
	pgtest.Must(t, err)
	symbol := regexp.MustCompile(`'MODULE_PATHNAME', '\w+'`)
	kept := symbol.FindAllString(string(present), -1)
	text := symbol.ReplaceAllStringFunc(string(script), func(name string) string {
		if slices.Contains(kept, name) {
			return name
		}
		return kept[0]
	})
	pgtest.Must(t, os.WriteFile(filepath.Join(s.Install.ExtensionDir, "tidemark--1.0.sql"), []byte(text), 0o644))
}

func TestAnUpdatedCatalogEqualsAFreshOne(t *testing.T) {
	for _, version := range []string{"1.0", "2.0"} {
		t.Run(version, func(t *testing.T) { compareUpdatedCatalog(t, version) })
	}
}

func compareUpdatedCatalog(t *testing.T, version string) {
	s := pgtest.Start(t)
	offerReleasedScript(t, s)
	conn := s.Connect(pgserver.Superuser)
	after := func(statements ...string) []string {
		for _, statement := range statements {
			_, err := conn.Exec(context.Background(), statement)
			pgtest.Must(t, err)
		}
		rows, _ := conn.Query(context.Background(), catalogSQL)
		lines, err := pgx.CollectRows(rows, pgx.RowTo[string])
		pgtest.Must(t, err)
		return lines
	}
	fresh := after(`SET tidemark.internal = on`)
	updated := after(`DROP EXTENSION tidemark`, `CREATE EXTENSION tidemark VERSION '`+version+`'`,
		// What an application has built on the documented objects must not stand in the way.
		`CREATE VIEW public.own AS SELECT tidemark.clock(), tidemark.last_commit_ts(), tidemark.current_epoch() FROM tidemark.sync_points, tidemark.shards`,
		`ALTER EXTENSION tidemark UPDATE`)
	for _, line := range fresh {
		if !slices.Contains(updated, line) {
			t.Errorf("only in a fresh catalog: %s", line)
		}
	}
	for _, line := range updated {
		if !slices.Contains(fresh, line) {
			t.Errorf("only in an updated catalog: %s", line)
		}
	}
	if t.Failed() {
		t.Log("write the step in extension/update/by_hand.sql")
	}
}

func TestASchemaChangeOfALaterReleaseIsNotApplied(t *testing.T) {
	s := pgtest.Start(t)
	s.Exec(`SELECT tidemark.enrol('test', 'west', 'n0', 'standby', 1, 'shard_*', '{}')`)
	conn := s.Connect(pgserver.Superuser)
	_, err := conn.Exec(t.Context(), `SET tidemark.internal = on; SELECT tidemark.take_term()`)
	pgtest.Must(t, err)
	for format, known := range map[string]bool{"2": true, "3": false, `"2a"`: false} {
		_, err := conn.Exec(t.Context(), `SELECT tidemark.apply_schema_change(apply_term, NULL, 0, $1) FROM tidemark.node`, []byte(`{"skipped":true,"format":`+format+`}`))
		if known && err != nil || !known && !strings.Contains(fmt.Sprint(err), "format is unknown") {
			t.Errorf("format %s gave %v", format, err)
		}
	}
}

// The server has restarted with the new package, and the former release's agent is still at work.
func TestTheLibraryDoesNoWorkOnTheFormerCatalog(t *testing.T) {
	s := pgtest.Start(t)
	offerReleasedScript(t, s)
	admin := s.Connect(pgserver.Superuser)
	for _, statement := range []string{`SET tidemark.internal = on`, `DROP EXTENSION tidemark`, `CREATE EXTENSION tidemark VERSION '1.0'`,
		`INSERT INTO tidemark.node VALUES (true, 'test', 'east', 'n0', 'shard_*', '{}', 'primary', 1, false)`} {
		_, err := admin.Exec(t.Context(), statement)
		pgtest.Must(t, err)
	}
	work := []string{`SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 6000, 20000)`, `SELECT tidemark.take_term()`,
		`SELECT tidemark.hold_replies(0, 0, 0)`, `SELECT tidemark.prepared_part('tidemark:n0:1')`}
	// The last has more arguments by now, and would crash the server.
	for _, statement := range append(work, `SELECT tidemark.former_rows(1, 1, '{}', '{}')`) {
		if _, err := admin.Exec(t.Context(), statement); !strings.Contains(fmt.Sprint(err), "this database has 1.0") {
			t.Errorf("%s gave %v", statement, err)
		}
	}
	for _, statement := range append([]string{`ALTER EXTENSION tidemark UPDATE`}, work...) {
		_, err := admin.Exec(t.Context(), statement)
		pgtest.Must(t, err)
	}
}

func TestTheUpdateRetiresAFormerPrimarysPublications(t *testing.T) {
	t.Parallel()
	commitExpect(t, pgtest.Start(t).Connect(pgserver.Superuser), `SET tidemark.internal = on`, "", `DROP EXTENSION tidemark`, "",
		`CREATE EXTENSION tidemark VERSION '2.0'`, "", `SELECT tidemark.enrol('test', 'east', 'n0', 'primary', 1, 'shard_*', '{}')`, "",
		`CREATE TABLE t (id int)`, "", `SELECT count(tidemark.track(u)) FROM tidemark.untracked() u`, "1", `CREATE PUBLICATION reports FOR TABLE t`, "",
		fmt.Sprintf(commitGrant, 1, 600_000), "t", `SELECT tidemark.take_side('standby', 2)`, "",
		`ALTER EXTENSION tidemark UPDATE`, "", `SELECT pubname LIKE 'retired%' FROM pg_publication`, "t")
}

// Every commit needs the keeper to write to that table, the update's own commit too.
func TestARollingUpdateDoesNotLockOutTheKeeper(t *testing.T) {
	admin := pgtest.Start(t).Connect(pgserver.Superuser)
	commitExpect(t, admin, `SET tidemark.internal = on`, "", `DROP EXTENSION tidemark`, "", `CREATE EXTENSION tidemark VERSION '2.0'`, "",
		`BEGIN`, "", `ALTER EXTENSION tidemark UPDATE`, "",
		`SELECT count(*) FROM pg_locks WHERE relation = 'tidemark.clock_ceiling'::regclass AND pid = pg_backend_pid() AND mode <> 'AccessShareLock'`, "0")
}
