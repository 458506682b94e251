package extension_test

import "testing"

func TestTwoTransactionsEachCreateARoleAfterOneWasDropped(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	late := s.Connect("postgres")
	commitExpect(t, admin, `CREATE ROLE leaver`, "", `DROP ROLE leaver`, "")
	commitExpect(t, late, `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1`, "1")
	commitExpect(t, admin, `CREATE ROLE one`, "")
	commitExpect(t, late, `CREATE ROLE other; COMMIT`, "")
}
