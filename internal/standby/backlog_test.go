package standby_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// Each round replaces the rows that the round before has stored, and the backlog fills many chunks. The standby refuses a row that is
// not there yet, so its agent would start again if a task came before an earlier one of its table.
func TestABacklogKeepsTheOrderOfEachTable(t *testing.T) {
	t.Parallel()
	w := newTwins(t, `
		CREATE TABLE heavy (id int PRIMARY KEY, round int, filler text); CREATE TABLE keyless (LIKE heavy);
		CREATE TABLE swapped (LIKE heavy, PRIMARY KEY (id), UNIQUE (round) DEFERRABLE); CREATE TABLE light (LIKE heavy INCLUDING ALL);
		INSERT INTO heavy SELECT n, n, repeat('x', 1000) FROM generate_series(1, 600) n;
		INSERT INTO keyless SELECT * FROM heavy WHERE id <= 100; INSERT INTO swapped TABLE keyless; INSERT INTO light VALUES (1, 0);
		CREATE FUNCTION round_of(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT round FROM public.heavy WHERE id = $1';
		CREATE TABLE reader (id int, round int); CREATE INDEX ON reader (round_of(id))`)
	w.startAgent("east-n0")
	stopStandby := w.startAgent("west-n0")
	pgtest.Eventually(t, "init succeeds, which needs etcd to be up", func() bool { return w.command("init", "--primary", "east").Run() == nil })
	w.pointAfter(w.commit(`UPDATE light SET round = 1`))
	stopStandby()
	const terms = `SELECT apply_term FROM tidemark.node`
	var before, after, found int
	standby := w.standby.Connect(pgserver.Superuser)
	pgtest.Must(t, standby.QueryRow(t.Context(), terms).Scan(&before))

	last := w.commit(`DO $$ BEGIN FOR i IN 1..60 LOOP
		UPDATE heavy SET round = round + 1; COMMIT;
		UPDATE keyless SET round = round + 1; UPDATE swapped SET round = round % 100 + 1; UPDATE light SET round = round + 1;
		IF i % 20 = 0 THEN INSERT INTO reader SELECT id, round FROM heavy WHERE id % 100 = i; END IF;
		COMMIT;
	END LOOP; UPDATE light SET round = 0; END $$`)
	w.startAgent("west-n0")
	w.pointAfter(last)
	pgtest.Must(t, standby.QueryRow(t.Context(), terms).Scan(&after))
	if after != before+1 {
		t.Errorf("the backlog took %d sessions", after-before)
	}
	_, err := standby.Exec(t.Context(), `SET enable_seqscan = off`)
	pgtest.Must(t, err)
	pgtest.Must(t, standby.QueryRow(t.Context(), `
		SELECT count(*) FROM generate_series(1, 700) n, LATERAL (SELECT round FROM reader WHERE round_of(id) = n OFFSET 0) r WHERE r.round = n`).Scan(&found))
	if found != 18 {
		t.Errorf("the index has %d of 18 rows as the primary has them", found)
	}
	pgtest.Must(t, w.command("verify", "--deep").Run())
}
