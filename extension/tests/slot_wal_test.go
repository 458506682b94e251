package extension_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// switchWAL ends the present segment, and gives its name.
func switchWAL(c rowsConn) string {
	c.run(`SELECT pg_logical_emit_message(false, 'other', '')`)
	return rowsValue[string](c, `SELECT pg_walfile_name(pg_switch_wal())`)
}

func TestMissingWALIsOnlyWhatTheSlotNeeds(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "primary", "wal_keep_size = 256MB")
	const missing = `SELECT array_to_string(tidemark.missing_wal(), ' ')`
	expect := func(want string) {
		t.Helper()
		if got := rowsValue[string](s.rowsConn, missing); got != want {
			t.Fatalf("it misses %q, not %q", got, want)
		}
	}
	older := switchWAL(s.rowsConn)
	expect("") // there is no slot
	s.run(`SELECT pg_create_logical_replication_slot('tidemark', 'tidemark')`)
	first, second := switchWAL(s.rowsConn), switchWAL(s.rowsConn)
	switchWAL(s.rowsConn)
	for _, step := range [][2]string{{older, ""}, {second, second[8:]}, {first, first[8:] + " " + second[8:]}} {
		pgtest.Must(t, os.Remove(filepath.Join(s.Dir, "pg_wal", step[0])))
		expect(step[1])
	}
	if status := rowsValue[string](s.rowsConn, `SELECT wal_status FROM pg_replication_slots`); status == "lost" {
		t.Error("PostgreSQL has noticed by itself")
	}
}

func TestAReplicaKeepsOnlyTheSegmentThatIsNamed(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	leader := rowsConn{admin, t}
	leader.run(`SELECT pg_create_physical_replication_slot('hold', true)`)
	name, other := switchWAL(leader), switchWAL(leader)
	r := commitReplica(t, s, admin)
	replica := rowsConn{r.Connect("postgres"), t}
	content, err := os.ReadFile(filepath.Join(s.Dir, "pg_wal", name))
	pgtest.Must(t, err)

	const keep = `SELECT tidemark.keep_slot_segment($1, $2)`
	leader.refuses("55000", keep, name, content)
	replica.refuses("22023", keep, other, content)
	replica.refuses("22023", keep, "../"+name, content)
	replica.refuses("22023", keep, name, content[:len(content)-1])
	replica.run(keep, name, content)
	if !rowsValue[bool](replica, `SELECT pg_read_binary_file('pg_wal/' || $1) = $2`, name, content) {
		t.Error("the replica has other bytes")
	}
	_, err = os.Stat(filepath.Join(r.Dir, "pg_wal", "archive_status", name+".done"))
	pgtest.Must(t, err)
}

func TestTheSlotOutlastsTheTimeoutForIdleSlots(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	leader := rowsConn{admin, t}
	if !rowsValue[bool](leader, `SELECT current_setting('idle_replication_slot_timeout', true) IS NOT NULL`) {
		t.Skip("the timeout came with PostgreSQL 18")
	}
	replica := rowsConn{commitReplica(t, s, admin).Connect("postgres"), t}
	for _, server := range []rowsConn{replica, leader} {
		// Physical ones, since a replica can lose a logical slot to the leader's vacuum too.
		server.run(`SELECT pg_create_physical_replication_slot('tidemark', true)`)
		server.run(`SELECT pg_create_physical_replication_slot('forgotten', true)`)
		server.run(`ALTER SYSTEM SET idle_replication_slot_timeout = '10s'`)
		server.run(`SELECT pg_reload_conf()`)
	}
	for _, server := range []rowsConn{replica, leader} {
		const lost = `SELECT coalesce(string_agg(slot_name, ' '), '') FROM pg_replication_slots WHERE invalidation_reason IS NOT NULL`
		pgtest.Eventually(t, "the younger slot has timed out", func() bool {
			leader.run(`CHECKPOINT`)
			replica.run(`CHECKPOINT`)
			return strings.Contains(rowsValue[string](server, lost), "forgotten")
		})
		server.expect("forgotten", lost)
	}
}
