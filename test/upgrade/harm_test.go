package upgrade_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// The changelog's "Look for harm that is already done", on a standby that the former release has made wrong.
func TestTheChangelogsStepsRepairWhatTheFormerReleaseGotWrong(t *testing.T) {
	for name, c := range map[string]struct {
		harm, repair func(*site)
		// The query shows the harm, and the write could renew it.
		query, write string
	}{
		"rows": {(*site).alterATableThatWasMadeMeanwhile, func(s *site) {
			s.refuses(s.tidemark(s.present, "verify", "--deep"), "shard_0000.fees")
			s.refuses(s.tidemark(s.present, "repair", "--yes"), "tidemark recopy --node n0")
			s.must(s.tidemark(s.present, "recopy", "--node", "n0", "--yes"))
		}, `SELECT sum(hashtext(fees::text)) FROM shard_0000.fees`, `UPDATE shard_0000.fees SET amount = amount + 1 WHERE id = 1`},
		"index": {(*site).replaceAnIndexsFunction, func(s *site) {
			pgtest.Must(s, trial.Exec(s.Context(), s.lab.Leaders("west")[0].AdminConninfo, `SET tidemark.internal = on`, `REINDEX TABLE shard_0000.orders`))
		}, `SELECT shard_0000.by_index()`, orderInFrancs},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startRelease(t, format2Commit, "--nodes", "1")
			s.replicate("made", `CREATE TABLE shard_0000.notes (id serial PRIMARY KEY, note text)`)
			c.harm(s)
			if s.askLeader("east", c.query) == s.askLeader("west", c.query) {
				t.Fatal("the former release has done no harm")
			}

			s.upgradeUntil("restarting PostgreSQL in west")
			c.repair(s)
			s.replicate("repaired", c.write)
			want := s.askLeader("east", c.query)
			s.must(s.labTool(s.present, "upgrade"))

			for _, cluster := range []string{"east", "west"} {
				s.awaitNote(cluster, "repaired")
				if got := s.askLeader(cluster, c.query); got != want {
					t.Errorf("%s gives %d in %s, not %d", c.query, got, cluster, want)
				}
			}
			s.must(s.tidemark(s.present, "verify", "--deep"))
			into := strings.TrimSpace(s.must(s.labTool(s.present, "spare", "after")))
			s.must(s.tidemark(s.present, "restore", "--point", fmt.Sprint(s.head(s.present).Number), "--into", into))
		})
	}
}

// The former release takes no base snapshot after a change by hand, so its last one leads to no later sync point.
func TestSyncPointsAfterTheUpgradeRestOnANewBaseSnapshot(t *testing.T) {
	t.Parallel()
	s := startRelease(t, format2Commit, "--nodes", "1")
	pgtest.Eventually(t, "the first base snapshot is stored", func() bool { return s.tidemark(s.former, "archive", "check").Run() == nil })
	for _, cluster := range []string{"west", "east"} {
		pgtest.Must(t, trial.Exec(t.Context(), s.lab.Leaders(cluster)[0].AdminConninfo, `SET tidemark.internal = on`,
			`CREATE FUNCTION public.fee() RETURNS int RETURN 5`))
	}
	s.replicate("made", `CREATE TABLE shard_0000.notes (id serial PRIMARY KEY, note text, cents int DEFAULT public.fee())`)
	s.must(s.labTool(s.present, "upgrade"))
	s.replicate("upgraded")
	var first point
	clock := s.askLeader("east", `SELECT tidemark.clock()`)
	pgtest.Eventually(t, "a sync point follows the upgrade", func() bool {
		first = s.head(s.present)
		return s.askLeader("west", fmt.Sprintf(`SELECT count(*) FROM tidemark.markers WHERE number <= %d AND u > %d`, first.Number, clock)) > 0
	})
	pgtest.Eventually(t, "a base snapshot has a new dump", func() bool { return s.askLeader("west", `SELECT count(*) FROM tidemark.dump_owed`) == 0 })
	into := strings.TrimSpace(s.must(s.labTool(s.present, "spare", "after")))
	s.must(s.tidemark(s.present, "restore", "--point", fmt.Sprint(first.Number), "--wait", pgtest.Patience.String(), "--into", into))
}

const orderInFrancs = `INSERT INTO shard_0000.orders (currency) VALUES ('CHF')`

// replicate runs statements in east, and waits until west has them.
func (s *site) replicate(note string, statements ...string) {
	pgtest.Must(s, s.as("east", append(statements, `INSERT INTO shard_0000.notes (note) VALUES ('`+note+`')`)...))
	s.awaitNote("west", note)
}

func (s *site) askLeader(cluster, query string) int {
	answer, err := trial.Ask[int](s.Context(), s.lab.Leaders(cluster)[0].AdminConninfo, query)
	pgtest.Must(s, err)
	return answer
}

// alterATableThatWasMadeMeanwhile is T403.
func (s *site) alterATableThatWasMadeMeanwhile() {
	migration, err := pgx.Connect(s.Context(), s.lab.Leaders("east")[0].AdminConninfo)
	pgtest.Must(s, err)
	defer migration.Close(s.Context())
	_, err = migration.Exec(s.Context(), `BEGIN; SELECT to_regclass('shard_0000.fees')`)
	pgtest.Must(s, err)
	s.replicate("fees", `CREATE TABLE shard_0000.fees (id int PRIMARY KEY, amount int)`, `INSERT INTO shard_0000.fees VALUES (1, 1), (2, 2), (3, 3)`)
	_, err = migration.Exec(s.Context(), `ALTER TABLE shard_0000.fees ADD token uuid DEFAULT gen_random_uuid(); COMMIT`)
	pgtest.Must(s, err)
}

// replaceAnIndexsFunction is T302.
func (s *site) replaceAnIndexsFunction() {
	const screened = `CREATE OR REPLACE FUNCTION shard_0000.screened(currency text) RETURNS boolean IMMUTABLE LANGUAGE sql RETURN currency IN `
	s.replicate("orders", screened+`('USD', 'GBP')`, `CREATE TABLE shard_0000.orders (id serial PRIMARY KEY, currency text)`,
		`CREATE INDEX ON shard_0000.orders (shard_0000.screened(currency))`,
		`CREATE FUNCTION shard_0000.by_index() RETURNS bigint SET enable_seqscan = off LANGUAGE sql
		 RETURN (SELECT count(*) FROM shard_0000.orders WHERE shard_0000.screened(currency) = true AND currency = 'CHF')`)
	s.replicate("dollars", `INSERT INTO shard_0000.orders (currency) VALUES ('USD')`)
	s.replicate("replaced", screened+`('USD', 'GBP', 'CHF')`)
	s.replicate("francs", orderInFrancs)
}
