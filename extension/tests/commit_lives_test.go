package extension_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
)

// A disk that has lost nothing must show every mark that it logged, or its server would be refused after each crash.
func TestTheLastMarkOfALifeIsKnownAfterACrashAndAfterAPromotion(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	replica := commitReplica(t, s, admin)
	life := commitAsk(t, admin, `SELECT tidemark.incarnation()`)
	// With the ceiling's row locked, the last marks are in the log alone.
	commitExpect(t, admin, `SELECT tidemark.set_time(tidemark.monotonic(), `+clockWall+`)`, "")
	// The server has no slot, so it keeps only the segment that the base backup switched to.
	switched := commitAsk(t, admin, `SELECT pg_current_wal_insert_lsn()`)
	commitAwait(t, admin, `marked > 0 AND marked_by >= '`+switched+`' FROM tidemark.clock_ceiling`)
	commitExpect(t, s.Connect("postgres"), `SET tidemark.internal = on; BEGIN; SELECT 1 FROM tidemark.clock_ceiling FOR UPDATE`, "1")
	commitAwait(t, admin, `resolved = ceiling - ceiling % 20000 AND ceiling = (SELECT ceiling FROM tidemark.clock_ceiling) FROM tidemark.state()`)
	last := commitAsk(t, admin, `SELECT resolved FROM tidemark.state()`)
	commitAwait(t, admin, `flush_lsn >= pg_current_wal_flush_lsn() FROM pg_stat_replication`)
	s.Crash()

	s.Boot()
	commitExpect(t, replica.Connect("postgres"), `SELECT pg_promote(true, 120)`, "t")
	lastMark := `SET tidemark.internal = on; SELECT tidemark.lease_life('` + life + `')`
	for _, admin := range []*pgx.Conn{s.Connect("postgres"), replica.Connect("postgres")} {
		commitExpect(t, admin, `SELECT enrolled FROM tidemark.state()`, "t", lastMark, last, `SELECT tidemark.lease_life('1') IS NULL`, "t",
			`ALTER SYSTEM SET synchronous_standby_names = ''`, "", `SELECT pg_reload_conf()`, "t")
		commitAwait(t, admin, `life = tidemark.incarnation() FROM tidemark.clock_ceiling`)
		commitExpect(t, admin, lastMark, last)
	}
}
