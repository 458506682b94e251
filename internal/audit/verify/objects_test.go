package verify

import (
	"maps"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestTheOrderInWhichTablesWereMadeIsNoDifference(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	server.Exec(`SELECT tidemark.enrol('d', 'c', 'n', 'standby', 1, 'shard_*', '{}')`)
	inventoryOf := func(tables string) inventory {
		server.Exec(`SET tidemark.internal = on; DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; SET search_path = s;` + tables + `;
			ALTER TABLE middle ATTACH PARTITION leaf DEFAULT; ALTER TABLE root ATTACH PARTITION middle DEFAULT`)
		found, err := takeInventory(t.Context(), config.Server{Name: "s", Conninfo: server.Conninfo(pgserver.Superuser)}, nil, nil)
		pgtest.Must(t, err)
		return found
	}
	const root = `CREATE TABLE root (a int DEFAULT 1 NOT NULL, b text COLLATE "C" DEFAULT 'x', c int DEFAULT 3) PARTITION BY LIST (a);`
	const middle = `CREATE TABLE middle (a int NOT NULL, b text COLLATE "C", c int) PARTITION BY LIST (a);`
	const leaf = `CREATE TABLE leaf (a int NOT NULL, b text COLLATE "C", c int);`
	primary := inventoryOf(root + middle + leaf)
	if differences := primary.differences(inventoryOf(leaf+middle+root), false); len(differences) > 0 {
		t.Errorf("equal schemas differ in %v", differences)
	}
	if differences := primary.differences(inventoryOf(root+middle+leaf+`ALTER TABLE leaf ALTER c SET DEFAULT 3`), false); len(differences) != 1 {
		t.Errorf("a default of one partition makes the schemas differ in %v", differences)
	}
}

func TestAMisbuiltObjectStaysMisbuiltUntilTheTwinsAgreeOnIt(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	server.Exec(`SELECT tidemark.enrol('d', 'c', 'n', 'standby', 1, 'shard_*', '{}')`)
	inventoryAfter := func(sql string) inventory {
		server.Exec(`SET tidemark.internal = on; ` + sql)
		found, err := takeInventory(t.Context(), config.Server{Name: "s", Conninfo: server.Conninfo(pgserver.Superuser)}, nil, nil)
		pgtest.Must(t, err)
		return found
	}
	const sound = `CREATE DOMAIN ceiling AS numeric; CREATE TABLE cards (id int CHECK (id > 0)); CREATE UNIQUE INDEX once ON cards (id)`
	primary := inventoryAfter(sound)
	for change, isMisbuilt := range map[string]bool{
		`ALTER DOMAIN ceiling SET DEFAULT 0`: true,
		`DROP INDEX once`:                    true,
		`ALTER TABLE cards DROP CONSTRAINT cards_id_check, ADD CHECK (id > 1) NOT VALID`: true,
		`COMMENT ON TABLE cards IS 'only here'; CREATE INDEX ON cards (id)`:              false,
	} {
		standby := inventoryAfter(`DROP TABLE cards; DROP DOMAIN ceiling; ` + sound + `; ` + change)
		for _, wasMisbuilt := range []bool{false, true} {
			found := primary.differences(standby, wasMisbuilt)
			if len(found) == 0 || slices.ContainsFunc(slices.Collect(maps.Values(found)), schema.BlamesDump) != (wasMisbuilt && isMisbuilt) {
				t.Errorf("after %s, on a node that was misbuilt (%v), it finds %v", change, wasMisbuilt, found)
			}
		}
	}
}

func TestImplicitCastsToTextDoNotStopAComparison(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	server.Exec(`CREATE EXTENSION citext; CREATE EXTENSION btree_gin`)
	server.Exec(`SELECT tidemark.enrol('d', 'c', 'n', 'standby', 1, 'shard_*', '{}')`)
	take := func() inventory {
		found, err := takeInventory(t.Context(), config.Server{Name: "s", Conninfo: server.Conninfo(pgserver.Superuser)}, nil, nil)
		pgtest.Must(t, err)
		return found
	}
	before := take()
	for _, from := range []string{"int", "smallint", "regproc", "regtype", "regoperator", "regdictionary"} {
		server.Exec(`SET tidemark.internal = on; CREATE CAST (` + from + ` AS text) WITH INOUT AS IMPLICIT`)
	}
	after := take()
	for o, digest := range before.digests {
		if after.digests[o] != digest {
			t.Errorf("the casts change the description of %v", o)
		}
	}
	_, err := server.Connect(pgserver.Superuser).Exec(t.Context(), readScripted, []string{"citext"})
	pgtest.Must(t, err)
}

// In step 1 of an upgrade the twin's agent may still be of format 3. These are the texts that it hashes.
func TestObjectsAreDescribedAsByTheFormerRelease(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	server.Exec(`CREATE ROLE readers; CREATE ROLE clerk IN ROLE readers;
		CREATE EXTENSION citext; CREATE DOMAIN needed AS int NOT NULL; ALTER EXTENSION citext ADD DOMAIN needed`)
	server.Exec(`SELECT tidemark.enrol('d', 'c', 'n', 'standby', 1, 'shard_*', '{}')`)
	conn := server.Connect(pgserver.Superuser)
	var major int
	pgtest.Must(t, conn.QueryRow(t.Context(), `SELECT current_setting('server_version_num')::int / 10000`).Scan(&major))
	membership := "(f,,)"
	if major >= 16 {
		membership = "(f,t,t)"
	}
	for _, c := range []struct{ what, want string }{
		{`min(text) FILTER (WHERE name = 'clerk in readers')`, membership},
		{`min(name) FILTER (WHERE name = 'type public.citext[]')`, ""},
		{`min(substring(text FROM 'needed_not_null'))`, ""},
	} {
		var got string
		pgtest.Must(t, conn.QueryRow(t.Context(), `SELECT coalesce(`+c.what+`, '') FROM (`+readRoles+` UNION ALL (`+readMembers+`)) o (kind, name, text)`,
			[]string{}).Scan(&got))
		if got != c.want {
			t.Errorf("%s is %q, and the former release has %q", c.what, got, c.want)
		}
	}
}

func TestAChangeToAnyObjectOfAnExtensionIsADifference(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	server.Exec(`CREATE EXTENSION citext; CREATE EXTENSION file_fdw; CREATE EXTENSION cube; CREATE EXTENSION earthdistance;
		CREATE TABLE rates (id serial, rate int); ALTER EXTENSION cube ADD TABLE rates; ALTER EXTENSION cube ADD SEQUENCE rates_id_seq`)
	server.Exec(`SELECT tidemark.enrol('d', 'c', 'n', 'standby', 1, 'shard_*', '{}')`)
	inventoryAfter := func(sql string) inventory {
		server.Exec(`SET tidemark.internal = on;` + sql)
		found, err := takeInventory(t.Context(), config.Server{Name: "s", Conninfo: server.Conninfo(pgserver.Superuser)}, nil, nil)
		pgtest.Must(t, err)
		return found
	}
	before := inventoryAfter(``)
	for _, sql := range []string{
		`ALTER OPERATOR = (citext, citext) SET (RESTRICT = NONE)`,
		`ALTER OPERATOR FAMILY citext_ops USING btree ADD OPERATOR 3 = (text, text)`,
		`ALTER OPERATOR CLASS citext_ops USING hash RENAME TO other`,
		`CREATE OR REPLACE AGGREGATE min(citext) (SFUNC = citext_larger, STYPE = citext)`,
		`ALTER DOMAIN earth DROP CONSTRAINT not_point`,
		`ALTER FOREIGN DATA WRAPPER file_fdw NO VALIDATOR`,
		`ALTER TABLE rates ADD CHECK (rate > 0)`,
		`ALTER SEQUENCE rates_id_seq INCREMENT 2`,
	} {
		after := inventoryAfter(sql)
		if len(before.differences(after, false)) == 0 {
			t.Errorf("%s made no difference", sql)
		}
		before = after
	}
}
