package replicate_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/migrate"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// migrate runs random statements on the primary until so many have succeeded.
func (w *running) migrate(statements int) {
	seed := rand.Uint64()
	w.t.Log("seed", seed)
	generator := migrate.NewGenerator("shard_", seed)
	generator.Trace = func(_ string, err error) {
		if err == nil {
			statements--
		}
	}
	pgtest.Must(w.t, migrate.Persist(w.t.Context(), w.primary.Conninfo("app"), generator.Step, func() bool { return statements > 0 }))
}

func startMigratedTwins(t *testing.T) *running {
	w := startTwins(t)
	w.commit(`CREATE ROLE app LOGIN CREATEROLE`)
	w.commit(`DO $$ BEGIN EXECUTE format('GRANT CREATE ON DATABASE %I TO app', current_database()); END $$`)
	w.migrate(200)
	w.pointAfter(w.commit(`UPDATE accounts SET balance = 1`))
	w.stopStandby()
	return w
}

func (w *running) expectSameDescription() {
	w.t.Helper()
	w.expectAlike()
	var sides [2][]string
	for i, server := range []*pgtest.Server{w.primary, w.standby} {
		var err error
		sides[i], err = migrate.Describe(w.t.Context(), server.Connect(pgserver.Superuser), "shard_")
		pgtest.Must(w.t, err)
	}
	if difference := migrate.Difference(sides[0], sides[1]); difference != "" {
		w.t.Fatal(difference)
	}
}

func TestRandomMigrationsInAGapAreReplayed(t *testing.T) {
	w := startMigratedTwins(t)
	copied := ask[string](w, w.standby, copyHandle)
	w.migrate(200)
	w.pointAfter(w.inGap(`UPDATE accounts SET balance = 2`))
	w.expectSameDescription()
	if ask[string](w, w.standby, copyHandle) != copied {
		t.Error("the node gave up its last sync point")
	}
}

// Random statements can reach what cannot be reconciled, and the node is then copied. Either way it must end up alike.
func TestRandomSchemasAreReconciled(t *testing.T) {
	w := startMigratedTwins(t)
	w.migrate(40)
	w.standby.Exec(`SET tidemark.internal = on; SELECT tidemark.note_replayed_change(77)`)
	missed := w.inGap(`UPDATE accounts SET balance = 2`)
	w.awaitLog("cannot follow the twin without a new copy")
	pgtest.Must(t, w.command("recopy", "--node", "n0", "--yes").Run())
	w.pointAfter(missed)
	w.migrate(40)
	w.expectSameDescription()
}

func (w *running) awaitLog(words string) {
	var log string
	pgtest.Eventually(w.t, "an agent logs: "+words, func() bool {
		log += w.log.take()
		return strings.Contains(log, words)
	})
}
