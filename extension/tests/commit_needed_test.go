package extension_test

import "testing"

func TestAWorkersFirstWriteMakesTheLibraryNeeded(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	source := commitPlainServer(t)
	source.Exec(`CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1); CREATE PUBLICATION p FOR TABLE orders`)
	commitAlter(t, admin, admin, "tidemark.require_enrolment", "on")
	commitAwait(t, admin, `tidemark.enrolment_required()`)
	commitExpect(t, admin, `CREATE TABLE orders (id int PRIMARY KEY)`, "",
		`CREATE SUBSCRIPTION s CONNECTION $$`+source.Conninfo("postgres")+`$$ PUBLICATION p`, "")
	commitAwait(t, admin, `count(*) = 1 FROM orders`)
	s.Crash()
	if s.Install.Run("postgres", "--single", "-D", s.Dir, "-c", "shared_preload_libraries=", "template1") == nil {
		t.Error("the server starts without the library")
	}
	s.Boot()
}
