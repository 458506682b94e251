package extension_test

import "testing"

// On its way out a session drops its temporary tables, in a transaction that must know nothing of the statement that was cut short.
func TestASessionThatIsTerminatedInASchemaChangeCrashesNothing(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	commitExpect(t, admin, `CREATE TABLE p (a int) PARTITION BY LIST (a); CREATE TABLE leaf PARTITION OF p FOR VALUES IN (1)`, "")
	for _, statement := range []string{
		`ALTER TABLE t ADD b int`, `CREATE INDEX ON t (a)`, `CREATE INDEX CONCURRENTLY ON t (a)`, `TRUNCATE t`, `VACUUM FULL t`,
		`DROP TABLE t`, `ALTER TABLE p DETACH PARTITION leaf CONCURRENTLY`, `BEGIN; SAVEPOINT s; ALTER TABLE t ADD b int`,
	} {
		victim := s.Connect("postgres")
		commitExpect(t, victim, `SET application_name = victim; CREATE TEMP TABLE a (n serial PRIMARY KEY, body text); CREATE TEMP TABLE b (LIKE a)`, "")
		holder := s.Connect("postgres")
		commitExpect(t, holder, `BEGIN; LOCK t, p`, "")
		ended := make(chan string, 1)
		go func() { ended <- commitAsk(t, victim, statement) }()
		commitAwait(t, admin, `pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE application_name = 'victim' AND wait_event_type = 'Lock'`)
		<-ended
		commitExpect(t, holder, `SELECT count(*) FROM pg_class WHERE relpersistence = 't'`, "0", `ROLLBACK`, "")
		if t.Failed() {
			t.Fatalf("that was after %s", statement)
		}
	}
}
