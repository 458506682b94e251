package initcopy_test

import (
	"strings"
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
		COMMENT ON INDEX "Z" IS 'it follows its index';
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

func TestACopyFinishesADetachThatWasInterrupted(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `
		CREATE TABLE days (id int PRIMARY KEY) PARTITION BY LIST (id);
		CREATE TABLE day1 PARTITION OF days FOR VALUES IN (1);
		CREATE TABLE day2 PARTITION OF days FOR VALUES IN (2);
		INSERT INTO days VALUES (1), (2)`)
	reader, migration := w.primary.Connect(pgserver.Superuser), w.primary.Connect(pgserver.Superuser)
	onPrimary := w.connect(w.server("east", w.primary))
	_, err := reader.Exec(t.Context(), `BEGIN; LOCK days IN ACCESS SHARE MODE`)
	pgtest.Must(t, err)
	_, err = migration.Exec(t.Context(), `SET tidemark.internal = on`) // no agent gives these twins a lease
	pgtest.Must(t, err)
	ended := make(chan error)
	go func() {
		_, err := migration.Exec(t.Context(), `ALTER TABLE days DETACH PARTITION day1 CONCURRENTLY`)
		ended <- err
	}()
	pgtest.Eventually(t, "the detach waits for the reader", func() (pending bool) {
		pgtest.Must(t, onPrimary.QueryRow(t.Context(), `SELECT bool_or(inhdetachpending) FROM pg_inherits`).Scan(&pending))
		return pending
	})
	if err := w.run(1 << 30); err == nil || !strings.Contains(err.Error(), "a partition is being detached") {
		t.Fatalf("a copy should leave a running detach alone, and gave %v", err)
	}

	_, err = onPrimary.Exec(t.Context(), `SELECT pg_cancel_backend($1)`, migration.PgConn().PID())
	if pgtest.Must(t, err); <-ended == nil {
		t.Fatal("the detach was not interrupted")
	}
	_, err = reader.Exec(t.Context(), `COMMIT`)
	pgtest.Must(t, err)
	w.finish()
	w.mustBeEqual()
	if got := w.ask(`SELECT ((SELECT count(*) FROM public.days), (SELECT count(*) FROM public.day1))`); got != "(1,1)" {
		t.Fatalf("the parent and the detached table have %s rows", got)
	}
}
