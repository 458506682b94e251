package migrate

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/jackc/pgx/v5"
)

// rowsDigest is SQL for a digest of the rows r, each a jsonb object. It goes by the columns' names and texts.
const rowsDigest = `count(*) || ':' || coalesce(sum(hashtextextended((SELECT jsonb_object_agg(key, value) FROM jsonb_each_text(r))::text, 0)), 0)`

// ChoreTables is the SQL that makes the tables for Chores.
//
// Each transaction that changes them ends by writing into the table "books" what every table then holds. So the books at any
// sync point say what the other tables must hold there, though no client may have heard whether that transaction committed.
func ChoreTables(schema string) string {
	return strings.ReplaceAll(`CREATE SCHEMA {s};
		CREATE TABLE {s}.books (chore text, digests jsonb); INSERT INTO {s}.books VALUES ('none', '{}');
		CREATE TABLE {s}.items (id int PRIMARY KEY, n int, document text);
		CREATE TABLE {s}.events (month int, id int, note text, PRIMARY KEY (month, id)) PARTITION BY LIST (month);
		CREATE FUNCTION {s}.close_books(done text) RETURNS void LANGUAGE plpgsql AS $$
		DECLARE name text; digest text; result jsonb = '{}';
		BEGIN
			FOR name IN SELECT '{s}.' || relname FROM pg_class WHERE relnamespace = '{s}'::regnamespace AND relkind = 'r' AND relname <> 'books' LOOP
				EXECUTE format($q$SELECT `+rowsDigest+` FROM %s t, to_jsonb(t) r$q$, name) INTO digest;
				result = result || jsonb_build_object(name, digest);
			END LOOP;
			UPDATE {s}.books SET chore = done, digests = result;
		END $$;
		SELECT {s}.close_books('none')`, "{s}", schema)
}

const (
	// One document in 20 is a large value that stays in its row, and one in 200 is out of line.
	document = `(SELECT string_agg(md5(i || '.' || j || random()), '') FROM generate_series(1, CASE WHEN i % 200 = 0 THEN 150 WHEN i % 20 = 0 THEN 20 ELSE 1 END) j)`
	fillUp   = `INSERT INTO {s}.items (id, n, document) SELECT i, 0, ` + document + ` FROM generate_series(1, 2000) i
		WHERE i NOT IN (SELECT id FROM {s}.items)`
	fillMonth = `INSERT INTO {s}.month{k} SELECT {k}, i, md5(random()::text) FROM generate_series(1, 1000) i`
)

// chores are the statements of a busy week. Many fail because of those before them, which is harmless. One that has the word
// CONCURRENTLY cannot run in a transaction, and changes no row.
var chores = []struct{ name, sql string }{
	{"add_default", `ALTER TABLE {s}.items ADD c{k} bigint DEFAULT txid_current(); UPDATE {s}.items SET c{k} = NULL WHERE id % 100 = {k}`},
	{"add_default", `ALTER TABLE {s}.items ADD c{k} text NOT NULL DEFAULT now()`},
	{"drop_column", `UPDATE {s}.items SET n = n + 1 WHERE id % 50 = 0; ALTER TABLE {s}.items DROP c{k}; UPDATE {s}.items SET n = n + 1 WHERE id % 30 = 0`},
	{"drop_column", `ALTER TABLE {s}.items DROP c{k}`},
	{"drop_column", `ALTER TABLE {s}.items ADD copy text; UPDATE {s}.items SET copy = document WHERE id % 10 = 0; UPDATE {s}.items SET n = n + 1 WHERE id % 40 = 0;
		ALTER TABLE {s}.items DROP copy`},
	{"rewrite", `ALTER TABLE {s}.items ADD c{k} int DEFAULT random() * 1000`},
	{"rewrite", `ALTER TABLE {s}.items ALTER n TYPE int USING n + 1`},
	{"truncate", `TRUNCATE {s}.items; ` + fillUp},
	{"truncate", `TRUNCATE {s}.month{k}; ` + fillMonth},
	{"truncate", `TRUNCATE {s}.events`},
	{"attach", `CREATE TABLE {s}.month{k} (LIKE {s}.events); ` + fillMonth + `; ALTER TABLE {s}.events ATTACH PARTITION {s}.month{k} FOR VALUES IN ({k})`},
	{"attach", `CREATE TABLE {s}.month{k} PARTITION OF {s}.events FOR VALUES IN ({k}); ` + fillMonth}, // which has its key, and so a binding, from the start
	{"detach", `ALTER TABLE {s}.events DETACH PARTITION {s}.month{k}`},
	{"drop_partition", `DROP TABLE {s}.month{k}`},
	{"index", `CREATE INDEX CONCURRENTLY by_n{k} ON {s}.items (n)`},
	{"unique_index", `CREATE UNIQUE INDEX CONCURRENTLY by_n{k} ON {s}.items (n, id)`},
	{"drop_index", `DROP INDEX CONCURRENTLY {s}.by_n{k}`},
	{"new_key", `ALTER TABLE {s}.items DROP CONSTRAINT items_pkey, ADD PRIMARY KEY (id, n)`},
	{"new_key", `ALTER TABLE {s}.items DROP CONSTRAINT items_pkey, ADD PRIMARY KEY (id)`},
	{"new_key", `ALTER TABLE {s}.items DROP CONSTRAINT items_pkey; UPDATE {s}.items SET n = n + 1 WHERE id % 40 = 0;
		SET tidemark.small_table_size = '1GB'; ALTER TABLE {s}.items ADD PRIMARY KEY (id)`},
	{"validate", `ALTER TABLE {s}.items DROP CONSTRAINT IF EXISTS sane, ADD CONSTRAINT sane CHECK (n >= 0) NOT VALID; ALTER TABLE {s}.items VALIDATE CONSTRAINT sane`},
	{"validate", `ALTER TABLE {s}.items ALTER document DROP NOT NULL; ALTER TABLE {s}.items ALTER document SET NOT NULL`},
	{"validate", `ALTER TABLE {s}.items ADD CONSTRAINT own FOREIGN KEY (id) REFERENCES {s}.items (id); ALTER TABLE {s}.items DROP CONSTRAINT own`},
	{"bulk_insert", fillUp},
	{"bulk_update", `UPDATE {s}.items SET n = n + 1`},
	{"bulk_delete", `DELETE FROM {s}.items WHERE random() < 0.4`},
	{"large_values", `UPDATE {s}.items SET n = n + 1 WHERE id % 20 = 0`},
	{"large_values", `UPDATE {s}.items SET document = reverse(document) WHERE id % 40 = 0`},
}

// Chores gives a step that does one chore, and tells done its name if it has committed. Every table counts as large. Only one
// session on a server may run it.
func Chores(schema string, random *rand.Rand, done func(name string)) func(context.Context, *pgx.Conn) error {
	return func(ctx context.Context, conn *pgx.Conn) error {
		chore := chores[random.IntN(len(chores))]
		sql := chore.sql
		if !strings.Contains(sql, "CONCURRENTLY") {
			sql = fmt.Sprintf("SET tidemark.small_table_size = 0; LOCK {s}.books IN EXCLUSIVE MODE; %s; SELECT {s}.close_books('%s')", sql, chore.name)
		}
		sql = strings.NewReplacer("{s}", schema, "{k}", fmt.Sprint(random.IntN(3))).Replace(sql)
		if _, err := conn.Exec(ctx, sql); err != nil {
			return Judge(sql, err)
		}
		done(chore.name)
		return nil
	}
}

// Books compares the tables of Chores with their books.
type Books struct {
	Schema string
	Right  int64 // counts tables
}

// CheckAt reads a standby at a sync point's D. A wrong answer is a Violation.
func (b *Books) CheckAt(ctx context.Context, conn *pgx.Conn, d int64) error {
	return b.check(ctx, conn, fmt.Sprintf("SELECT name FROM tidemark.tables_at(%d) WHERE definition->>'kind' <> 'sequence'", d), func(name string) string {
		return fmt.Sprintf("tidemark.rows_at('%s', %d) r", name, d)
	})
}

// CheckTables reads an ordinary database that nothing changes, such as a restored one.
func (b *Books) CheckTables(ctx context.Context, conn *pgx.Conn) error {
	return b.check(ctx, conn, "SELECT schemaname || '.' || tablename AS name FROM pg_tables", func(name string) string {
		return name + " t, to_jsonb(t) r"
	})
}

func (b *Books) check(ctx context.Context, conn *pgx.Conn, listing string, rowsOf func(name string) string) error {
	var chore string
	var digests map[string]string
	if err := conn.QueryRow(ctx, "SELECT r->>'chore', (r->>'digests')::jsonb FROM "+rowsOf(b.Schema+".books"), pgx.QueryExecModeDescribeExec).Scan(&chore, &digests); err != nil {
		return fmt.Errorf("cannot read the books: %w", err)
	}
	names, err := texts(ctx, conn, "SELECT name FROM ("+listing+") listed WHERE name ~ $1", "^"+b.Schema+`\.(items|month.)$`)
	if err != nil {
		return err
	}
	if len(names) != len(digests) {
		return &Violation{fmt.Errorf("after the chore %s the tables are %v, and the books have %v", chore, names, digests)}
	}
	for _, name := range names {
		found, err := texts(ctx, conn, "SELECT "+rowsDigest+" FROM "+rowsOf(name))
		switch {
		case err != nil:
			return fmt.Errorf("cannot read %s: %w", name, err)
		case found[0] != digests[name]:
			return &Violation{fmt.Errorf("after the chore %s, %s has the count and digest %s, and had %s on the primary", chore, name, found[0], digests[name])}
		default:
			b.Right++
		}
	}
	return nil
}

// IsViolation reports whether an error is one that no fault excuses.
func IsViolation(err error) bool { return errors.As(err, new(*Violation)) }
