package extension_test

import (
	"fmt"
	"testing"
)

func TestATransactionDoesNotWriteInALaterReign(t *testing.T) {
	s, admin, app := commitPrimary(t)
	reign := 1
	awayAndBack := func() {
		s.Exec(`SELECT tidemark.take_side('standby', $1)`, reign+1)
		reign += 2
		s.Exec(`SELECT tidemark.take_side('primary', $1)`, reign)
		s.Exec(fmt.Sprintf(commitGrant, reign, 600_000))
	}
	// None of these has an xid, so no handoff ends it.
	for _, c := range []struct{ before, after, want string }{
		{`BEGIN; DELETE FROM t`, `COMMIT`, "25006"},
		{`BEGIN; DELETE FROM t`, `PREPARE TRANSACTION 'tidemark:n0:a'`, "25006"},
		{`BEGIN; DELETE FROM t`, commitDecide("tidemark:n0:b"), "25006"},
		{`BEGIN`, commitDecide("tidemark:n0:c"), "25006"},
		{`BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE t`, `INSERT INTO t VALUES (1)`, "25006"},
		{`BEGIN; TABLE t`, `SELECT setval('q', 7)`, "25006"},
		{`BEGIN; TABLE t`, `CREATE TEMP TABLE scratch AS TABLE t; COMMIT`, ""},
		{`BEGIN; TABLE t`, `TABLE t; COMMIT`, ""},
	} {
		commitExpect(t, app, c.before, "")
		awayAndBack()
		commitExpect(t, app, c.after, c.want, `ROLLBACK`, "")
	}
	commitExpect(t, admin, `SELECT count(*) FROM t`, "0", `SELECT last_value FROM q`, "1")

	// An aborted switchover begins an epoch, but no reign.
	commitExpect(t, app, `BEGIN; INSERT INTO t VALUES (1)`, "")
	s.Exec(fmt.Sprintf(commitGrant, reign+1, 600_000))
	commitExpect(t, app, `COMMIT`, "", `SELECT count(*) FROM t`, "1")
}
