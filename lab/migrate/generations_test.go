package migrate_test

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func TestEveryWayBackLeadsPastALargeTruncateRewriteAndDrop(t *testing.T) {
	f := start(t)
	run := func(sql string) {
		t.Helper()
		pgtest.Must(t, trial.Exec(t.Context(), f.Leaders(f.primary)[0].Conninfo, "SET search_path = shard_1", sql))
	}
	ask := func(sql string) string {
		t.Helper()
		answer, err := trial.Ask[string](t.Context(), f.Leaders(f.standby)[0].AdminConninfo, "SELECT ("+sql+")::text")
		pgtest.Must(t, err)
		return answer
	}
	const fill = "INSERT INTO %s SELECT n, n, md5(n::text) FROM generate_series(1, 30000) n;"
	run(`CREATE SCHEMA shard_1; CREATE TABLE a (id int PRIMARY KEY, cents int, note text UNIQUE DEFERRABLE);
		CREATE TABLE b (LIKE a INCLUDING ALL); CREATE TABLE c (LIKE a INCLUDING ALL);` + fmt.Sprintf(fill+fill+fill, "a", "b", "c"))
	f.catchUp()
	before, point := f.describe(f.primary), ask("SELECT max(number) FROM tidemark.sync_points")

	// A verification that meets these statements must neither fail nor blame anybody.
	verified := make(chan error)
	go func() {
		out, err := f.Output(t.Context(), "verify", "--deep")
		if err != nil {
			err = fmt.Errorf("%w\n%s", err, out)
		}
		verified <- err
	}()
	run("UPDATE a SET cents = 0 WHERE id < 10; TRUNCATE a; INSERT INTO a VALUES (1, 1, 'one')")
	run("ALTER TABLE b ALTER cents TYPE numeric USING cents * random(); UPDATE b SET note = 'swapped' WHERE id = 1; INSERT INTO b VALUES (0)")
	run("DROP TABLE c")
	pgtest.Must(t, <-verified)
	f.compare()
	if discarded := ask("SELECT count(*) FROM tidemark.set_aside_tables"); discarded != "3" {
		t.Fatalf("%s tables are set aside", discarded)
	}
	d := ask("SELECT d FROM tidemark.sync_points WHERE number = " + point)
	for _, source := range []string{"at(NULL::shard_1.a", "rows_at('shard_1.b'", "rows_at('shard_1.c'"} {
		if rows := ask(fmt.Sprintf("SELECT count(*) FROM tidemark.%s, %s)", source, d)); rows != "30000" {
			t.Fatalf("%s gives %s rows", source, rows)
		}
	}
	f.tidemark("verify", "--point", point)

	f.tidemark("failover", "--yes", "--to", f.standby, "--accept-loss", "--point", point)
	f.primary, f.standby = f.standby, f.primary
	f.expect(before, f.primary)
	f.tidemark("rejoin", "--yes")
	run("TRUNCATE a")
	f.compare()

	promoted := f.Leaders(f.standby)[0].AdminConninfo
	f.handOff("switchover")
	pgtest.Eventually(t, "a primary drops the files that it had set aside", func() bool {
		gone, _ := trial.Ask[bool](t.Context(), promoted, "SELECT to_regclass('shard_1.a') IS NOT NULL AND NOT EXISTS (SELECT FROM tidemark.set_aside_tables)")
		return gone
	})
}
