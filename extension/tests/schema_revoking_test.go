package extension_test

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestSchemaChangesSayWhetherTheyKeepTheRoles(t *testing.T) {
	w := startSchemaTwins(t)
	for _, c := range []struct {
		sql   string
		keeps bool
	}{
		{"CREATE ROLE clerk IN ROLE app", true},
		{"CREATE FOREIGN DATA WRAPPER nowhere; CREATE SERVER far FOREIGN DATA WRAPPER nowhere; CREATE USER MAPPING FOR clerk SERVER far", true},
		{"ALTER USER MAPPING FOR clerk SERVER far OPTIONS (password 'new')", false},
		{"DROP OWNED BY clerk", false},
		{"REVOKE app FROM clerk", false},
		{"DO $$BEGIN ALTER ROLE clerk NOLOGIN; END$$", false},
		{"ALTER ROLE clerk RENAME TO teller", false},
		{"DROP ROLE teller", false},
	} {
		w.exec(w.admin, c.sql)
		if changes, _ := w.read(); changes == 0 {
			t.Fatalf("%s was not logged", c.sql)
		}
		logged, err := change.ParseSchemaChange(w.pending[len(w.pending)-1].Schema)
		if pgtest.Must(t, err); logged.KeepsRoles != c.keeps {
			t.Errorf("%s says that it keeps the roles: %v", c.sql, logged.KeepsRoles)
		}
	}
}

func TestSchemaRolesThatChangeUnloggedLeaveANote(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, "CREATE ROLE clerk PASSWORD 'stolen' IN ROLE app", "CREATE DATABASE other")
	other := connectTo(t, w.primary.Conninfo("postgres")+" dbname=other")
	changedAfter := func(snapshot time.Time) bool {
		changed, err := schema.RolesChangedUnlogged(t.Context(), w.admin, snapshot)
		pgtest.Must(t, err)
		return changed
	}
	began, later := time.Now(), time.Now().Add(time.Hour)
	expect := func(what string, noted, noSnapshotHasIt bool) {
		t.Helper()
		if changedAfter(began) != noted || changedAfter(later) != noSnapshotHasIt {
			t.Errorf("after %s, an earlier snapshot may lack a change: %v, and a later one: %v", what, changedAfter(began), changedAfter(later))
		}
		w.exec(w.admin, "DELETE FROM pg_shseclabel")
	}
	byHand := func(conn *pgx.Conn, sql string, noted, noSnapshotHasIt bool) {
		t.Helper()
		w.exec(conn, sql)
		expect(sql, noted, noSnapshotHasIt)
	}
	w.exec(w.admin, "SET tidemark.internal = on")
	w.exec(other, "SET tidemark.internal = on")

	byHand(w.admin, "ALTER ROLE postgres PASSWORD 'its own'", false, false)
	byHand(other, "ALTER ROLE postgres PASSWORD 'its own'", false, false)
	byHand(other, "ALTER ROLE clerk PASSWORD 'second'", true, false)
	w.expect(w.admin, "SELECT count(*) FROM tidemark.hand_changes", "0")
	byHand(w.admin, "ALTER ROLE clerk PASSWORD 'third'", true, false)
	w.expect(w.admin, "SELECT count(*) FROM tidemark.hand_changes", "1")
	byHand(other, "ALTER ROLE clerk PASSWORD 'fourth'", true, true)
	byHand(w.admin, "BEGIN; DROP ROLE clerk; ROLLBACK; CREATE ROLE teller", false, false)

	// A copy brings the roles that the primary has once it has run a statement.
	for sql, noted := range map[string]bool{"CREATE ROLE more": false, "ALTER ROLE clerk PASSWORD 'fifth'": true, "REVOKE app FROM clerk": true, "DROP ROLE clerk": true} {
		w.exec(w.admin, "BEGIN", sql)
		roles := w.text(w.admin, schema.ReadRoles)
		w.exec(w.admin, "ROLLBACK")
		for range 2 {
			copying := &pgx.Batch{}
			schema.QueueNoteRolesThatLose(copying, []byte(roles))
			pgtest.Must(t, w.admin.SendBatch(t.Context(), copying).Close())
		}
		expect("a copy that follows "+sql, noted, false)
	}
	byHand(w.admin, "REVOKE app FROM clerk", true, false)
	byHand(w.admin, "DROP ROLE clerk", true, false)
}
