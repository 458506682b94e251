package extension_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// Once the ids have wrapped around, an old row's xmin can lie ahead of ours. So does that of a later transaction, which takes less time to show.
func TestOnlyABatchsOwnMembershipsCountAsNew(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	s.Exec(`CREATE ROLE auditors; CREATE ROLE clerks; CREATE ROLE alice; CREATE ROLE bob`)
	batch := s.Connect(pgserver.Superuser)
	run := func(sql string) {
		t.Helper()
		_, err := batch.Exec(t.Context(), sql)
		pgtest.Must(t, err)
	}
	run(`BEGIN; SAVEPOINT statement; GRANT clerks TO bob; RELEASE statement`)
	s.Exec(`GRANT auditors TO alice`)
	run(`SELECT tidemark.note_memberships(1)`)
	commitExpect(t, batch, `SELECT string_agg(member::regrole::text, ' ') FROM tidemark.new_memberships`, "bob")
}
