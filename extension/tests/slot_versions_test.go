package extension_test

import (
	"path/filepath"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func startWithSlot(t *testing.T, major int, settings ...string) (*pgtest.Server, rowsConn) {
	t.Parallel()
	s := pgtest.StartFrom(t, pgtest.BinDirSince(t, major), settings...)
	admin := rowsConn{s.Connect(pgserver.Superuser), t}
	admin.run(`SELECT pg_create_logical_replication_slot('tidemark', 'tidemark')`)
	return s, admin
}

func TestTheSlotIsAFailoverSlotUnlessPatroniCopiesIt(t *testing.T) {
	s, admin := startWithSlot(t, 17)
	await := func(want bool) {
		t.Helper()
		pgtest.Eventually(t, "the slot has changed", func() bool { return rowsValue[bool](admin, `SELECT failover FROM pg_replication_slots`) == want })
	}
	await(true)
	pgtest.Must(t, s.Install.WriteFile(filepath.Join(s.Dir, "patroni.dynamic.json"), nil))
	await(false)
	admin.run(`ALTER SYSTEM SET sync_replication_slots = on`)
	admin.run(`SELECT pg_reload_conf()`)
	await(true)
}

func TestTheSlotOutlivesTheIdleTimeout(t *testing.T) {
	s, admin := startWithSlot(t, 18)
	// The other slot is the younger, so ours has been idle for long enough once that one is given up.
	outlives := func(other string) {
		t.Helper()
		admin.run(`ALTER SYSTEM SET idle_replication_slot_timeout = '1s'`)
		admin.run(`SELECT pg_reload_conf(), pg_create_physical_replication_slot($1, true)`, other)
		pgtest.Eventually(t, "an idle slot is given up", func() bool {
			admin.run(`CHECKPOINT`)
			return rowsValue[bool](admin, `SELECT invalidation_reason IS NOT NULL FROM pg_replication_slots WHERE slot_name = $1`, other)
		})
		if lsn, err := database.SlotPosition(t.Context(), admin.Conn); lsn == 0 {
			t.Fatalf("the slot is lost: %v", err)
		}
	}
	const spared = `SELECT inactive_since IS NULL FROM pg_replication_slots WHERE slot_name = 'tidemark'`
	pgtest.Eventually(t, "the keeper has seen the slot", func() bool { return rowsValue[bool](admin, spared) })
	outlives("other")

	admin.run(`ALTER SYSTEM RESET idle_replication_slot_timeout`)
	s.Stop()
	pgtest.Must(t, s.Install.WriteFile(filepath.Join(s.Dir, "standby.signal"), nil))
	s.Boot()
	replica := rowsConn{s.Connect(pgserver.Superuser), t}
	_ = database.CompleteSlotCopy(t.Context(), replica.Conn, config.Node{}) // it may go on to look for a leader
	if !rowsValue[bool](replica, spared) {
		t.Error("a replica's copy would be given up")
	}
}
