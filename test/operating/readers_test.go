package operating

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// PostgreSQL looks for a deadlock once in each wait. A reader that has already waited a while has had its look, so the
// applier would be the one to find the cycle, and to lose its whole batch.
func TestAReaderLosesADeadlockWithASchemaChange(t *testing.T) {
	d, ctx := start(t), t.Context()
	primary := d.connect(d.Leaders("east")[0].Conninfo)
	d.exec(primary, `CREATE TABLE shard_0000.first (); CREATE TABLE shard_0000.gate (); CREATE TABLE shard_0000.last ()`)
	d.awaitPoint()

	standby := d.Leaders("west")[0].AdminConninfo
	reader, gatekeeper, watcher := d.connect(standby), d.connect(standby), d.connect(standby)
	d.exec(reader, `SET deadlock_timeout = '10ms'; BEGIN; SELECT FROM shard_0000.last`)
	d.exec(gatekeeper, `BEGIN; SELECT FROM shard_0000.gate`)
	d.exec(primary, `ALTER TABLE shard_0000.first ADD n int; ALTER TABLE shard_0000.gate ADD n int; ALTER TABLE shard_0000.last ADD n int`)
	pgtest.Eventually(t, "the applier has the first table, or has already ended the reader", func() (done bool) {
		must(t, watcher.QueryRow(ctx, `
			SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'shard_0000.first'::regclass AND mode = 'AccessExclusiveLock' AND granted)
			    OR NOT EXISTS (SELECT FROM pg_stat_activity WHERE pid = $1)`, reader.PgConn().PID()).Scan(&done))
		return done
	})
	if _, err := reader.Exec(ctx, `SELECT FROM shard_0000.first`); err == nil {
		t.Error("the reader went on, so the applier gave up its batch")
	}
	d.awaitPoint()
	d.exec(watcher, `SELECT n FROM shard_0000.last`)
}
