package extension_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

const rowsUserTypes = `
	CREATE TYPE mood AS ENUM ('sad', 'so "so"', 'happy');
	CREATE DOMAIN positive AS numeric(8,2) CHECK (VALUE > 0);
	CREATE TYPE stay AS (since timestamptz, price positive, moods mood[]);
	CREATE TYPE span AS RANGE (subtype = float8);`

// rowsSamples has awkward values of each type, as SQL literals.
var rowsSamples = []struct {
	typ    string
	values []string
}{
	{"bool", []string{"t", "f"}},
	{"int2", []string{"-32768", "32767", "0"}},
	{"int4", []string{"-2147483648", "2147483647", "7"}},
	{"int8", []string{"-9223372036854775808", "9223372036854775807", "-1"}},
	{"oid", []string{"4294967295", "1"}},
	{"float4", []string{"NaN", "-0", "0", "1.17549435e-38", "0.1"}},
	{"float8", []string{"-Infinity", "5e-324", "0.30000000000000004", "NaN"}},
	{"numeric", []string{"1.0", "1.00", "NaN", "Infinity", "1e-40"}},
	{"numeric(6,2)", []string{"1.005", "-9999.99"}},
	{"money", []string{"-12.34", "92233720368547758.07"}},
	{"text", []string{"", "ünï \U0001F30A", "a\\b\n''q''", "NULL"}},
	{"varchar(5)", []string{"ab ", "ab"}},
	{"char(4)", []string{"a", ""}},
	{`"char"`, []string{"x", `\351`}},
	{"name", []string{"pg_x", ""}},
	{"bytea", []string{`\x`, `\x00ff5c`}},
	{"date", []string{"0044-03-15 BC", "infinity", "2024-02-03"}},
	{"time", []string{"24:00", "01:02:03.000004"}},
	{"timetz", []string{"01:02+05:45", "01:02-00:00:30"}},
	{"timestamp", []string{"-infinity", "4713-01-01 BC", "294276-12-31 23:59:59.999999", "2024-02-03 04:05:06.7"}},
	{"timestamptz", []string{"infinity", "0001-01-01 00:00+14", "1890-06-01 12:00 Europe/Amsterdam", "2024-02-03 04:05:06.00001+02"}},
	{"timestamptz(0)", []string{"1999-12-31 23:59:59.5+00", "12000-01-01"}},
	{"interval", []string{"1 day", "24 hours", "-1 year +2 mons -3 days 04:05:06.7"}},
	{"interval day to minute", []string{"1 02:03", "-5 minutes"}},
	{"uuid", []string{"a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "00000000-0000-0000-0000-000000000000"}},
	{"json", []string{`{"a": 1,  "a": 2}`, "null"}},
	{"jsonb", []string{`{"b": [1.10, "\u00e9"]}`, "1e3"}},
	{"jsonpath", []string{`$.a[*] ? (@ > 1)`, "strict $"}},
	{"xml", []string{"text <b/> more", "<a>&amp;</a>"}},
	{"inet", []string{"::ffff:1.2.3.4/100", "10.0.0.1"}},
	{"cidr", []string{"10/8", "::/0"}},
	{"macaddr", []string{"08:00:2b:01:02:03"}},
	{"macaddr8", []string{"08:00:2b:01:02:03:04:05"}},
	{"bit(3)", []string{"101", "000"}},
	{"varbit", []string{"", "0010"}},
	{"point", []string{"(0.1,NaN)", "(1,2)"}},
	{"line", []string{"{1,-1,0.1}"}},
	{"lseg", []string{"[(0,0),(1,0.1)]"}},
	{"box", []string{"(0,0),(1,1)", "(0,0),(2,0.5)"}},
	{"path", []string{"[(0,0),(1,1)]", "((0,0),(1,1))"}},
	{"polygon", []string{"((0,0),(1,1),(2,0))"}},
	{"circle", []string{"<(0,0),0.1>"}},
	{"tsvector", []string{"a:1A b:2,3", ""}},
	{"tsquery", []string{"a & !(b <-> c:*)"}},
	{"pg_lsn", []string{"FFFFFFFF/0"}},
	{"pg_snapshot", []string{"10:20:10,14"}},
	{"txid_snapshot", []string{"10:20:10,14"}},
	{"tid", []string{"(1,2)"}},
	{"xid", []string{"7"}},
	{"xid8", []string{"7"}},
	{"cid", []string{"7"}},
	{"int2vector", []string{"1 2"}},
	{"oidvector", []string{"1 2"}},
	{"aclitem", []string{"postgres=r/postgres"}},
	{"refcursor", []string{"c"}},
	{"regclass", []string{"pg_class", "tidemark.node"}},
	{"regtype", []string{"public.mood", "int4"}},
	{"regconfig", []string{"english"}},
	{"regnamespace", []string{"public"}},
	{"regprocedure", []string{"abs(int)"}},
	{"int4range", []string{"empty", "(1,5]"}},
	{"numrange", []string{"[1.0,)", "[1.00,)"}},
	{"tstzrange", []string{"[2024-02-03 04:05+09,infinity)"}},
	{"datemultirange", []string{"{}", "{[2024-02-03,2024-03-01),[2025-01-01,)}"}},
	{"int4[]", []string{"{}", "[0:1][2:3]={{1,NULL},{3,4}}"}},
	{"text[]", []string{`{"NULL",NULL,"a,b",""}`}},
	{"mood", []string{"sad", `so "so"`}},
	{"mood[]", []string{"{happy,sad}"}},
	{"positive", []string{"1", "2.5"}},
	{"positive[]", []string{"{1,2.5}"}},
	{"stay", []string{`("2024-02-03 04:05+09",3,"{sad}")`, "(,,)"}},
	{"stay[]", []string{`{"(,1,)",NULL}`}},
	{"span", []string{"[0.1,0.3)"}},
}

// rowsOddSettings changes all that text output or input depends on.
const rowsOddSettings = `SET TimeZone = 'Asia/Kathmandu'; SET DateStyle = 'SQL, DMY'; SET IntervalStyle = sql_standard;
	SET bytea_output = escape; SET quote_all_identifiers = on; SET xmloption = document; SET array_nulls = off;
	SET search_path = public, tidemark`

func TestRowsOfEveryTypeRoundTrip(t *testing.T) {
	skipUnlessBuiltWith(t, "libxml")
	t.Parallel()
	var columns []string
	for i, sample := range rowsSamples {
		columns = append(columns, fmt.Sprintf("c%d %s", i, sample.typ))
	}
	w := rowsStartTwins(t, rowsUserTypes+fmt.Sprintf(`CREATE TABLE keyless (id int, %[1]s); CREATE TABLE keyed (id int PRIMARY KEY, %[1]s)`,
		strings.Join(columns, ", ")))
	values := func(n int) string {
		var list []string
		for _, sample := range rowsSamples {
			list = append(list, "'"+sample.values[n%len(sample.values)]+"'")
		}
		return strings.Join(list, ", ")
	}
	var names []string
	for i := range rowsSamples {
		names = append(names, fmt.Sprint("c", i))
	}

	for _, table := range []string{"keyed", "keyless"} {
		for n := range 5 {
			w.app.run(fmt.Sprintf(`INSERT INTO %s VALUES (%d, %s)`, table, n, values(n)))
		}
		w.step(fmt.Sprintf(`INSERT INTO %s VALUES (9)`, table))
		for n := range 5 {
			w.app.run(fmt.Sprintf(`UPDATE %s SET (%s) = (%s) WHERE id = %d`, table, strings.Join(names, ", "), values(n+1), n))
		}
		w.sync()
	}

	// The documented encoding, worked out by the types' own output functions.
	reader, odd := w.primary.internal(), w.primary.internal()
	reader.run(`SET TimeZone = UTC; SET search_path = pg_catalog; SET extra_float_digits = 3`)
	odd.run(rowsOddSettings + "; SET extra_float_digits = -3")
	for _, name := range names {
		want := rowsColumn[string](reader, fmt.Sprintf(`SELECT format('%%s', %s) FROM public.keyed WHERE id < 9 ORDER BY id`, name))
		odd.expect(strings.Join(want, " "), `SELECT tidemark.image_json($1, tidemark.image(k)) ->> $2::text FROM keyed k WHERE id < 9 ORDER BY id`,
			w.primary.id("keyed"), name)
	}
	odd.expect("Asia/Kathmandu", `SELECT current_setting('TimeZone')`)
	w.step(`DELETE FROM keyed WHERE id < 3`, `DELETE FROM keyless WHERE id > 1`)
	w.checkPast()
}

func TestRowsIgnoreTheSessionsSettings(t *testing.T) {
	skipUnlessBuiltWith(t, "libxml")
	t.Parallel()
	w := rowsStartTwins(t, `CREATE TABLE t (id int PRIMARY KEY, a tstzrange, b interval, c bytea, d xml, e text[], f regclass, g date)`)
	w.primary.run(rowsOddSettings)
	w.standby.run(rowsOddSettings)
	w.step(`INSERT INTO t VALUES (1, '[2024-02-03,)', '-1 day +2 hours', '\xff', 'a<b/>', '{NULL}', 't', '2024-02-03')`)
	w.step(`UPDATE t SET id = 2`)
	w.checkPast()
}

func TestRowsWithToastedValues(t *testing.T) {
	t.Parallel()
	w := rowsStartTwins(t, `CREATE TABLE t (id int PRIMARY KEY, n int, big text, packed text); CREATE TABLE keyless (LIKE t);
		CREATE FUNCTION noise(n int) RETURNS text LANGUAGE sql AS 'SELECT string_agg(md5(random()::text), '''') FROM generate_series(1, n)'`)
	for _, table := range []string{"t", "keyless"} {
		w.step(fmt.Sprintf(`INSERT INTO %s SELECT i, 0, noise(5000 + i), repeat('ab', 4000 * i * i) FROM generate_series(1, 9) i`, table))
		for _, set := range []string{"n = 1", "id = -id", "big = packed, packed = big", "big = NULL WHERE id = -1", "packed = packed || 'x'"} {
			w.step(fmt.Sprintf(`UPDATE %s SET %s`, table, set))
		}
		w.step(fmt.Sprintf(`DELETE FROM %s WHERE id < -4`, table))
	}
	w.checkPast()
}

func TestRowsOfAHundredMegabytes(t *testing.T) {
	skipUnlessBuiltWith(t, "lz4")
	t.Parallel()
	w := rowsStartTwins(t, `CREATE TABLE t (id int PRIMARY KEY, n int, big text COMPRESSION lz4)`)
	w.step(`INSERT INTO t VALUES (1, 0, repeat(md5('x'), 100 * 32768))`)
	w.step(`UPDATE t SET n = 1`)
	w.standby.expect("true", `SELECT tidemark.undo($1, $2, 1000000000)`, w.standby.term, rowsU(1))
	w.compare(1, "t", "t")
}

func TestRowsPassUniqueValuesAround(t *testing.T) {
	t.Parallel()
	w := rowsStartTwins(t, `
		CREATE TABLE strict (id int PRIMARY KEY, u int UNIQUE, e text, live bool, p int);
		CREATE UNIQUE INDEX ON strict (lower(e));
		CREATE UNIQUE INDEX ON strict (p) WHERE live;
		CREATE TABLE lax (id int PRIMARY KEY DEFERRABLE, r int4range, EXCLUDE USING gist (r WITH &&) DEFERRABLE INITIALLY DEFERRED);
		CREATE TABLE booked (id int PRIMARY KEY, r int4range, EXCLUDE USING gist (r WITH &&));
		CREATE TABLE spelled (id numeric PRIMARY KEY)`)
	w.step(`INSERT INTO strict VALUES (1, 1, 'a', false, 7), (2, 2, 'b', true, 7)`, `INSERT INTO spelled VALUES (1.0)`,
		`INSERT INTO lax VALUES (1, '[1,2)'), (2, '[2,3)')`, `INSERT INTO booked TABLE lax`)
	w.step(`UPDATE strict SET u = u + 10`, `UPDATE strict SET u = 13 - u`)
	w.step(`UPDATE strict SET e = e || 'x'`, `UPDATE strict SET e = CASE id WHEN 1 THEN 'B' ELSE 'A' END`)
	w.step(`UPDATE strict SET live = live WHERE id = 1`, `UPDATE strict SET live = false`, `UPDATE strict SET live = true WHERE id = 1`)
	w.step(`UPDATE strict SET id = id + 10`, `UPDATE strict SET id = 13 - id`, `UPDATE spelled SET id = 1.00`)
	w.step(`UPDATE lax SET id = 3 - id`, `UPDATE lax SET r = int4range(id, id + 1)`)
	w.step(`UPDATE booked SET r = NULL`, `UPDATE booked SET r = int4range(3 - id, 4 - id)`)
	w.checkPast()
}

func TestRowsWithoutAKey(t *testing.T) {
	t.Parallel()
	w := rowsStartTwins(t, `CREATE TABLE t (a numeric, j json); CREATE INDEX ON t (a);
		CREATE TABLE nullable (u int UNIQUE, v int); CREATE TABLE bare ()`)
	w.step(`INSERT INTO t SELECT a, '{}' FROM unnest('{1.0,1.0,1.0,1.00,NULL}'::numeric[]) a`, `INSERT INTO t DEFAULT VALUES`,
		`INSERT INTO nullable VALUES (NULL, 1), (NULL, 1), (1, 1)`, `INSERT INTO bare SELECT FROM generate_series(1, 3)`)
	w.step(`DELETE FROM t WHERE ctid = (SELECT min(ctid) FROM t)`, `UPDATE nullable SET v = 2`, `DELETE FROM bare WHERE ctid = '(0,1)'`)
	w.step(`INSERT INTO t TABLE t`, `UPDATE nullable SET u = NULL`, `UPDATE nullable SET u = 1 WHERE ctid = (SELECT min(ctid) FROM nullable)`)
	// A rescan must hide the same duplicates again.
	w.standby.run(`SET enable_material = off; SET enable_hashjoin = off; SET enable_mergejoin = off; SET enable_memoize = off`)
	w.standby.expect("9", `SELECT count(q.a) FROM generate_series(1, 3) g LEFT JOIN tidemark.at(NULL::t, $1) q ON q.a < g + 1`, rowsU(2)+1)
	w.step(`DELETE FROM t WHERE a::text = '1.00' OR j IS NULL`)
	w.checkPast()
}

func TestRowsAreStoredAsShipped(t *testing.T) {
	t.Parallel()
	w := rowsStartTwins(t, `
		CREATE DOMAIN small AS int;
		CREATE TABLE parent (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, n small, twice int GENERATED ALWAYS AS (n * 2) STORED);
		CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent ON DELETE CASCADE);
		CREATE TABLE audit (what text, at timestamptz DEFAULT clock_timestamp());
		CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO public.audit VALUES (TG_OP); RETURN NULL; END$$;
		CREATE TRIGGER note AFTER INSERT OR UPDATE OR DELETE ON child FOR EACH ROW EXECUTE FUNCTION note();
		ALTER TABLE child ENABLE ALWAYS TRIGGER note`)
	w.standby.run(`ALTER TABLE parent ADD CHECK (n < 0); ALTER DOMAIN small ADD CHECK (VALUE < 0)`)
	w.step(`INSERT INTO parent (n) VALUES (1), (2)`, `COPY child FROM PROGRAM 'seq 3000 | sed "s/$/,1/"' CSV`)
	w.step(`BEGIN; UPDATE parent SET n = 5; SAVEPOINT s; DELETE FROM parent; ROLLBACK TO s; SAVEPOINT r;
		INSERT INTO child VALUES (1, 2), (0, 2) ON CONFLICT (id) DO UPDATE SET parent = 2; RELEASE r; COMMIT`,
		`BEGIN; DELETE FROM child; ROLLBACK`)
	w.step(`DELETE FROM parent WHERE id = 1`)
	w.checkPast()
}

func TestRowsInPartitionsAndChildren(t *testing.T) {
	t.Parallel()
	w := &rowsTwins{t: t, primary: rowsStart(t, "primary"), standby: rowsStart(t, "standby")}
	w.app = w.primary.as("postgres")
	const rest = `
		CREATE TABLE low PARTITION OF whole FOR VALUES FROM (0) TO (10);
		CREATE TABLE upper PARTITION OF whole FOR VALUES FROM (10) TO (99) PARTITION BY HASH (id);
		CREATE TABLE high (v text, id int NOT NULL);
		ALTER TABLE upper ATTACH PARTITION high FOR VALUES WITH (MODULUS 1, REMAINDER 0);
		CREATE TABLE derived (extra int) INHERITS (base)`
	// As after a dump, the attnums differ between the sides.
	w.primary.define(`CREATE TABLE whole (id int PRIMARY KEY, v text) PARTITION BY RANGE (id);
		CREATE TABLE base (gone int, a int, b int); ALTER TABLE base DROP gone;` + rest)
	w.standby.run(`CREATE TABLE whole (id int PRIMARY KEY, gone int, v text) PARTITION BY RANGE (id); ALTER TABLE whole DROP gone;
		CREATE TABLE base (a int, gone text, b int); ALTER TABLE base DROP gone;` + rest)
	w.begin()
	w.step(`INSERT INTO whole SELECT i, 'v' || i FROM generate_series(5, 14) i`, `INSERT INTO base VALUES (1, 2)`, `INSERT INTO derived VALUES (1, 2, 3), (1, 2, 4)`)
	w.step(`UPDATE whole SET id = id + 20 WHERE id < 8`, `UPDATE derived SET extra = extra + 1`)
	w.step(`DELETE FROM whole WHERE id % 2 = 0`, `UPDATE base SET b = 9`)
	w.checkPast()
}

// Random tables take random statements. Some break a constraint, and are simply lost.
func TestRowsRandomRoundTrip(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			keys := []string{", PRIMARY KEY (a)", ", PRIMARY KEY (b, a), UNIQUE (c)", ", UNIQUE (a)", "", ", PRIMARY KEY (a) DEFERRABLE, UNIQUE (b) DEFERRABLE"}
			ddl, samples := rowsUserTypes, make([][3]int, len(keys))
			for i, key := range keys {
				ddl += fmt.Sprintf("CREATE TABLE t%d (a int, b int, c int", i)
				for j := range samples[i] {
					samples[i][j] = random.IntN(len(rowsSamples))
					ddl += fmt.Sprintf(", v%d %s", j, rowsSamples[samples[i][j]].typ)
				}
				ddl += fmt.Sprintf("%s) WITH (fillfactor = %d); CREATE INDEX ON t%d (c);", key, 10+random.IntN(90), i)
			}
			w := rowsStartTwins(t, ddl)

			number := func() string { return []string{"NULL", fmt.Sprint(random.IntN(12))}[min(random.IntN(8), 1)] }
			value := func(table, column int) string {
				values := rowsSamples[samples[table][column]].values
				if n := random.IntN(len(values) + 1); n < len(values) {
					return "'" + values[n] + "'"
				}
				return "NULL"
			}
			statement := func() string {
				table, column, where := random.IntN(len(keys)), random.IntN(3), fmt.Sprintf("a %% 4 = %d", random.IntN(4))
				return fmt.Sprintf([]string{
					"INSERT INTO t%d VALUES (" + strings.Join([]string{number(), number(), number(), "%[3]s, %[4]s, %[5]s"}, ", ") + ")",
					"INSERT INTO t%d SELECT * FROM t%[1]d WHERE %[2]s LIMIT 2",
					fmt.Sprintf("UPDATE t%%d SET v%d = %%[%d]s WHERE %%[2]s", column, column+3),
					"UPDATE t%d SET " + []string{"a = 11 - a", "b = a, a = b", "c = " + number()}[column] + " WHERE %[2]s OR b > 5",
					"DELETE FROM t%d WHERE %[2]s AND c > 5",
				}[max(0, random.IntN(8)-3)], table, where, value(table, 0), value(table, 1), value(table, 2))
			}
			for range 12 {
				for range 60 {
					err := w.app.try(statement() + []string{"", ";" + statement()}[random.IntN(2)])
					if err != nil && !strings.Contains(err.Error(), "SQLSTATE 23") {
						t.Fatal(err)
					}
				}
				w.sync()
			}
			w.checkPast()
		})
	}
}
