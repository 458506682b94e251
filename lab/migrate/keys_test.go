package migrate_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const keyedTables = `CREATE TABLE plain (id int PRIMARY KEY, ref int);
	DO $$
	DECLARE
		t text;
	BEGIN
		FOREACH t IN ARRAY '{a, b, c}'::text[] LOOP
			EXECUTE format('CREATE TABLE %s (id int PRIMARY KEY, ref int) PARTITION BY LIST (id)', t);
			EXECUTE format('CREATE TABLE %s0 PARTITION OF %1$s FOR VALUES IN (0)', t);
			EXECUTE format('CREATE TABLE %s1 PARTITION OF %1$s FOR VALUES IN (1)', t);
		END LOOP;
	END $$`

// shuffleKeys makes, drops and moves foreign keys, equal indexes and partitions. PostgreSQL turns many of them down.
const shuffleKeys = `DO $$
	DECLARE
		tables text[] = '{a, b, c, a0, a1, b0, b1, c0, c1, plain}';
		t text; other text; part text; victim text;
	BEGIN
		FOR step IN 1..40 LOOP
			t = tables[1 + floor(random() * 10)]; other = tables[1 + floor(random() * 10)]; part = tables[4 + floor(random() * 6)];
			victim = (SELECT conname FROM pg_constraint WHERE conrelid = t::regclass ORDER BY md5(conname || step) LIMIT 1);
			BEGIN
				EXECUTE (ARRAY[
					'ALTER TABLE ' || t || ' ADD FOREIGN KEY (ref) REFERENCES ' || other || ' (id)',
					'ALTER TABLE ' || t || ' ADD FOREIGN KEY (ref) REFERENCES ' || other,
					'ALTER TABLE ' || t || ' ADD UNIQUE (id)',
					'ALTER TABLE ' || left(part, 1) || ' DETACH PARTITION ' || part,
					'ALTER TABLE ' || left(part, 1) || ' ATTACH PARTITION ' || part || ' FOR VALUES IN (' || right(part, 1) || ')',
					'ALTER TABLE ' || t || ' DROP CONSTRAINT IF EXISTS ' || coalesce(victim, 'nothing') || ' CASCADE'])[1 + floor(random() * 6)];
			EXCEPTION WHEN OTHERS THEN
				NULL;
			END;
		END LOOP;
	END $$`

// The Generator spreads over too many tables for these to meet often. A copy makes them in another order than the primary did.
func TestForeignKeysAmongPartitionsBeforeAndAfterACopy(t *testing.T) {
	shuffleAroundACopy(start(t), func() {})
}

// A key then rests on an index that is no longer the first, and the two sides have equal indexes in different orders.
func TestForeignKeysAmongPartitionsWhoseIndexesWereRebuilt(t *testing.T) {
	f := start(t)
	shuffleAroundACopy(f, func() {
		for _, leader := range f.Leaders(f.primary) {
			conn, err := pgx.Connect(t.Context(), leader.Conninfo)
			pgtest.Must(t, err)
			rows, _ := conn.Query(t.Context(), `SELECT min(indexrelid)::regclass::text FROM pg_index JOIN pg_class c ON c.oid = indrelid
				WHERE relkind = 'r' AND relname ~ '^([abc][01]|plain)$' GROUP BY indrelid HAVING count(*) > 1`)
			oldest, err := pgx.CollectRows(rows, pgx.RowTo[string])
			pgtest.Must(t, err)
			for _, index := range oldest {
				_, err := conn.Exec(t.Context(), "REINDEX INDEX CONCURRENTLY "+index)
				pgtest.Must(t, err)
			}
			pgtest.Must(t, conn.Close(t.Context()))
		}
	})
}

func shuffleAroundACopy(f *fleet, afterEachRound func()) {
	t := f.t
	inEachSchema := func(round int, sql string) {
		for i := range 60 {
			pgtest.Must(t, trial.Exec(t.Context(), f.Leaders(f.primary)[i%2].Conninfo, fmt.Sprintf(
				`CREATE SCHEMA IF NOT EXISTS shard_%d; SET search_path = shard_%[1]d; SELECT setseed(%[1]d / 1000.0 + %d / 10.0); %s`, i, round, sql)))
		}
		f.catchUp()
		f.expect(f.describe(f.primary), f.standby)
		afterEachRound()
	}
	inEachSchema(0, keyedTables+";"+shuffleKeys)
	f.tidemark("recopy", "--node", "n0", "--yes")
	f.tidemark("recopy", "--node", "n1", "--yes")
	inEachSchema(1, "SELECT")
	inEachSchema(2, shuffleKeys)
	inEachSchema(3, "DROP TABLE a, b CASCADE")
}
