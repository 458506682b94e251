package extension_test

import "testing"

// A partition by range or list gains a constraint when it is detached, and is sent again for that. One by hash does not.
func TestAConcurrentDetachSendsThePartitionsDefinition(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE whole (id int) PARTITION BY HASH (id);
		CREATE TABLE half PARTITION OF whole FOR VALUES WITH (MODULUS 2, REMAINDER 0) PARTITION BY HASH (id);
		CREATE TABLE quarter PARTITION OF half FOR VALUES WITH (MODULUS 1, REMAINDER 0)`)
	w.replicates(`ALTER TABLE whole DETACH PARTITION half CONCURRENTLY`)
}
