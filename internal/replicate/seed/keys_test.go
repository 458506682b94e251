package seed_test

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func (w *twins) mustHaveTheSameKeys() {
	w.t.Helper()
	const keys = `
		SELECT concat(string_agg(format('%s.%s on %s below %s, with %s triggers', t.relname, k.conname, i.relname, p.conname,
		                                (SELECT count(*) FROM pg_trigger WHERE tgconstraint = k.oid)), E'\n' ORDER BY t.relname, k.conname),
		              E'\n', (SELECT count(*) FROM pg_index WHERE NOT indislive), ' hidden indexes')
		FROM pg_constraint k JOIN pg_class t ON t.oid = conrelid JOIN pg_class i ON i.oid = conindid LEFT JOIN pg_constraint p ON p.oid = k.conparentid
		WHERE k.contype = 'f' AND k.connamespace = 'public'::regnamespace`
	var want string
	pgtest.Must(w.t, w.primary.Connect(pgserver.Superuser).QueryRow(w.t.Context(), keys).Scan(&want))
	if got := w.ask(keys); got != want {
		w.t.Errorf("the standby has\n%s\nand the primary\n%s", got, want)
	}
}

func TestAForeignKeyKeepsItsIndexAndItsNamesOnPartitions(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `
		CREATE TABLE target (id int PRIMARY KEY, CONSTRAINT a_rival UNIQUE (id) DEFERRABLE);
		CREATE TABLE first (id int REFERENCES target);
		ALTER TABLE target ADD CONSTRAINT b_rival UNIQUE (id);
		CREATE UNIQUE INDEX z_rival ON target (id);
		CREATE TABLE other (id int NOT NULL); CREATE UNIQUE INDEX "Z" ON other (id);
		CREATE TABLE "Second" (id int CONSTRAINT "a key" REFERENCES other (id));
		ALTER TABLE other ADD PRIMARY KEY (id);
		CREATE TABLE third (id int REFERENCES other);

		CREATE TABLE whole (id int) PARTITION BY LIST (id);
		CREATE TABLE one PARTITION OF whole FOR VALUES IN (1);
		CREATE TABLE more PARTITION OF whole DEFAULT PARTITION BY LIST (id);
		CREATE TABLE two PARTITION OF more FOR VALUES IN (2);
		CREATE TABLE three PARTITION OF more FOR VALUES IN (3);
		ALTER TABLE one ADD FOREIGN KEY (id) REFERENCES target;
		ALTER TABLE two ADD FOREIGN KEY (id) REFERENCES target;
		ALTER TABLE whole ADD FOREIGN KEY (id) REFERENCES target;
		ALTER TABLE more ADD CONSTRAINT again FOREIGN KEY (id) REFERENCES target;
		ALTER TABLE three ADD CONSTRAINT a_third FOREIGN KEY (id) REFERENCES target;
		COMMENT ON CONSTRAINT again ON more IS 'it follows its key';

		CREATE TABLE days (id int PRIMARY KEY) PARTITION BY LIST (id);
		CREATE TABLE day1 PARTITION OF days FOR VALUES IN (1);
		CREATE TABLE day2 PARTITION OF days FOR VALUES IN (2);
		CREATE TABLE visits (day int REFERENCES days);
		ALTER TABLE days DETACH PARTITION day1;
		ALTER TABLE visits ADD FOREIGN KEY (day) REFERENCES target;
		CREATE TABLE day0 PARTITION OF days FOR VALUES IN (0)`)
	w.finish()
	w.mustHaveTheSameKeys()
	w.mustBeEqual()
}

func TestACopyLacksTheKeysThatADetachLostOnThePrimary(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `
		CREATE TABLE days (id int PRIMARY KEY) PARTITION BY LIST (id);
		CREATE TABLE day1 PARTITION OF days FOR VALUES IN (1);
		CREATE TABLE whole (id int REFERENCES day1) PARTITION BY LIST (id);
		CREATE TABLE one PARTITION OF whole FOR VALUES IN (1);
		CREATE TABLE two PARTITION OF whole FOR VALUES IN (2)`,
		`ALTER TABLE days DETACH PARTITION day1`,
		`CREATE TABLE three PARTITION OF whole FOR VALUES IN (3)`)
	w.finish()
	w.mustHaveTheSameKeys()
}

// shuffleKeys makes, drops and moves keys, unique indexes and partitions among a few tables. PostgreSQL turns many down.
const shuffleKeys = `DO $$
	DECLARE
		tables text[] = '{a, b, c, a0, a1, b0, b1, c0, c1, plain}';
		t text; other text; part text; victim text;
	BEGIN
		PERFORM setseed(%d / 1000.0);
		CREATE TABLE plain (id int PRIMARY KEY, ref int);
		FOREACH t IN ARRAY tables[1:3] LOOP
			EXECUTE 'CREATE TABLE ' || t || ' (id int PRIMARY KEY, ref int) PARTITION BY LIST (id)';
			FOR i IN 0..1 LOOP
				EXECUTE 'CREATE TABLE ' || t || i || ' PARTITION OF ' || t || ' FOR VALUES IN (' || i || ')';
			END LOOP;
		END LOOP;
		FOR step IN 1..60 LOOP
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

func TestACopyHasTheSameKeysWhateverTheirHistory(t *testing.T) {
	t.Parallel()
	for seed := range 12 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := startTwins(t, fmt.Sprintf(shuffleKeys, seed))
			w.finish()
			w.mustHaveTheSameKeys()
		})
	}
}
