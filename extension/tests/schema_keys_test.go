package extension_test

import "testing"

// withRivals gives twins whose two equal indexes were made in opposite orders, as after a copy.
func withRivals(t *testing.T) *schemaTwins {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE target (id int CONSTRAINT older UNIQUE)", "ALTER TABLE target ADD CONSTRAINT newer UNIQUE (id)")
	w.exec(w.applier, "ALTER TABLE s.target DROP CONSTRAINT older", "ALTER TABLE s.target ADD CONSTRAINT older UNIQUE (id)")
	// Applying a row makes the session remember the table's indexes.
	w.replicates("INSERT INTO target VALUES (1)")
	return w
}

func TestANewForeignKeyRestsOnThePrimarysIndex(t *testing.T) {
	w := withRivals(t)
	w.replicates("CREATE TABLE source (id int REFERENCES target (id))", "INSERT INTO target VALUES (2)")
	w.replicates("ALTER TABLE target DROP CONSTRAINT newer CASCADE")
	w.expect(w.reader, "SELECT count(*) FROM s.target WHERE id = 2", "1")
}

func TestADropThatWouldTakeAnotherKeyWithItIsNoticed(t *testing.T) {
	w := withRivals(t)
	w.replicates("CREATE TABLE source (id int REFERENCES target (id))")
	w.exec(w.applier, "ALTER TABLE s.source DROP CONSTRAINT source_id_fkey, ADD FOREIGN KEY (id) REFERENCES s.target (id)")
	w.diverges("ALTER TABLE target DROP CONSTRAINT newer CASCADE")
}

func TestAnIndexThatWasHiddenGetsTheRowsThatFollow(t *testing.T) {
	w := withRivals(t)
	w.replicates("CREATE TABLE source (id int)", "INSERT INTO source VALUES (1)",
		"CREATE TABLE whole (id int UNIQUE) PARTITION BY LIST (id)")
	w.exec(w.app, "ALTER TABLE target ALTER id SET STATISTICS 5", "ALTER TABLE source ADD FOREIGN KEY (id) REFERENCES target (id)", "INSERT INTO target VALUES (2)",
		"ALTER TABLE whole ATTACH PARTITION target DEFAULT", "INSERT INTO target VALUES (3)")
	w.ship()
	w.exec(w.applier, "CREATE EXTENSION amcheck", "SELECT bt_index_check('s.older', true), bt_index_check('s.newer', true)", "DROP EXTENSION amcheck")
	w.compare()
}

func TestAPartitionOfATableThatRefersToItselfGetsBothOfTwoEqualIndexes(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE tree (id int PRIMARY KEY, up int REFERENCES tree) PARTITION BY LIST (id)", "ALTER TABLE tree ADD UNIQUE (id)",
		"CREATE TABLE one (id int NOT NULL, up int)")
	w.replicates("ALTER TABLE tree ATTACH PARTITION one FOR VALUES IN (1)", "CREATE TABLE two PARTITION OF tree FOR VALUES IN (2)")
}

// keyToAPartition is one whose triggers PostgreSQL ties more firmly once "one" has been detached and attached again.
const (
	keyToAPartition = `CREATE TABLE days (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE day PARTITION OF days FOR VALUES IN (1);
		CREATE TABLE whole (id int REFERENCES day) PARTITION BY LIST (id); CREATE TABLE one PARTITION OF whole FOR VALUES IN (1)`
	attachAgain = `ALTER TABLE s.whole DETACH PARTITION s.one; ALTER TABLE s.whole ATTACH PARTITION s.one FOR VALUES IN (1)`
)

func TestAConcurrentDetachThatCouldNeverEndDoesNotBegin(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(keyToAPartition, attachAgain)
	w.fails(w.app, "ALTER TABLE days DETACH PARTITION day CONCURRENTLY", "2BP01")
	w.expect(w.app, "SELECT count(*) FROM pg_inherits WHERE inhdetachpending", "0")
	w.replicates("ALTER TABLE whole DROP CONSTRAINT whole_id_fkey", "ALTER TABLE days DETACH PARTITION day CONCURRENTLY")
}

// The primary is then as it would be after a copy and a handoff.
func TestADetachSucceedsOnAStandbyWhoseTriggersAreTiedMoreFirmly(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(keyToAPartition)
	w.exec(w.applier, attachAgain)
	w.replicates("ALTER TABLE days DETACH PARTITION day")
}
