package extension_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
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

func TestAnUpdatedCatalogEqualsAFreshOne(t *testing.T) {
	s := pgtest.Start(t)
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
	updated := after(`DROP EXTENSION tidemark`, `CREATE EXTENSION tidemark VERSION '4.0'`,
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

// The server has restarted with this release's package, although its deployment has skipped the former release.
// test/upgrade has the same with a real catalog of version 2.0.
func TestTheLibraryDoesNoWorkOnAnEarlierCatalog(t *testing.T) {
	s := pgtest.Start(t)
	s.Exec(`SELECT tidemark.enrol('test', 'east', 'n0', 'primary', 1, 'shard_*', '{}')`)
	for _, version := range []string{"1.0", "2.0", "3.0", "4.0"} {
		s.Exec(`SET tidemark.internal = on; UPDATE pg_extension SET extversion = '` + version + `' WHERE extname = 'tidemark'`)
		admin := s.Connect(pgserver.Superuser)
		for _, statement := range []string{`SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 6000, 20000)`, `SELECT tidemark.take_term()`,
			`SELECT tidemark.hold_replies(0, 0, 0)`, `SELECT tidemark.prepared_part('tidemark:n0:1')`} {
			_, err := admin.Exec(t.Context(), `SET tidemark.internal = on; `+statement)
			if version == "4.0" {
				pgtest.Must(t, err)
			} else if !strings.Contains(fmt.Sprint(err), "this database has "+version) || !strings.Contains(database.ServerError(err).Hint, "release 0.4.0") {
				t.Errorf("%s gave %v", statement, err)
			}
		}
	}
}

// Every commit needs the keeper to write to that table, the update's own commit too.
func TestARollingUpdateDoesNotLockOutTheKeeper(t *testing.T) {
	admin := pgtest.Start(t).Connect(pgserver.Superuser)
	commitExpect(t, admin, `SET tidemark.internal = on`, "", `DROP EXTENSION tidemark`, "", `CREATE EXTENSION tidemark VERSION '4.0'`, "",
		`BEGIN`, "", `ALTER EXTENSION tidemark UPDATE`, "",
		`SELECT count(*) FROM pg_locks WHERE relation = 'tidemark.clock_ceiling'::regclass AND pid = pg_backend_pid() AND mode <> 'AccessShareLock'`, "0")
}
