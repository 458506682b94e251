package database

// Need is a setting that must be at least so high. Advised is what to raise it to.
type Need struct {
	Setting        string
	Least, Advised int
	Why            string
}

// Needs gives those of a server that has so many connections, and so many slots of others.
func Needs(maxConnections, otherSlots int) []Need {
	return []Need{
		{"max_prepared_transactions", 1, max(1, maxConnections), "commits across nodes and schema changes are prepared first"},
		{"max_replication_slots", otherSlots + 2, otherSlots + 4, "the stream needs a slot, and a deep verification another"},
		{"max_wal_senders", otherSlots + 3, otherSlots + 6, "Tidemark needs three senders"},
		{"max_worker_processes", 3, 8, "the extension runs two workers"},
	}
}

// LockNeed is for a first copy, which locks every table and its indexes in one transaction.
func LockNeed(tables, maxConnections, maxPrepared int) Need {
	sessions := max(1, maxConnections+maxPrepared)
	least := (2*tables + sessions - 1) / sessions
	return Need{"max_locks_per_transaction", least, 2 * least, "the lock table may be too small to copy this many tables"}
}
