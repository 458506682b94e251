package migrate_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// A repair that adds a row, which is in no stream. It takes effect with the next session.
const orderMend = `
	INSERT INTO tidemark.mends (table_id, reign, delta, is_change)
	SELECT table_id, 1, delta, true FROM tidemark.history JOIN tidemark.tables ON id = table_id WHERE relid = 'shard_1.events'::regclass`

func TestAStaleReplicaSealsOnlyWhatWasPublished(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	f := &fleet{t: t, primary: "east", standby: "west", Lab: labtest.Start(t, rig.Options{
		Nodes: 2, Replicas: 1, RTT: 20 * time.Millisecond, Settings: []string{"logical_decoding_work_mem = 64kB", "tidemark.small_table_size = 0"},
	})}
	primary, leader := f.Leaders(f.primary)[0], f.Leaders(f.standby)[0]
	app := f.connect(primary.Conninfo)
	run := func(sql string) {
		t.Helper()
		_, err := app.Exec(ctx, sql)
		pgtest.Must(t, err)
		f.catchUp()
	}
	ask := func(server rig.Server, sql string) string {
		t.Helper()
		answer, err := trial.Ask[string](ctx, server.AdminConninfo, sql)
		pgtest.Must(t, err)
		return answer
	}
	inside := func(server rig.Server, sql string) {
		t.Helper()
		pgtest.Must(t, trial.Exec(ctx, server.AdminConninfo, "SET tidemark.internal = on", "SET synchronous_commit = local", sql))
	}
	run(`CREATE SCHEMA shard_1; CREATE TABLE shard_1.items (id int PRIMARY KEY, n int, gone text, body text); CREATE TABLE shard_1.events (kind int);
		ALTER TABLE shard_1.items ALTER body SET STORAGE EXTERNAL; CREATE TABLE shard_1.queue (id int PRIMARY KEY)`)
	run(`INSERT INTO shard_1.items SELECT i, 0, 'g' || i, CASE WHEN i % 20 = 0 THEN repeat(md5(i::text), 300) END FROM generate_series(1, 5000) i;
		INSERT INTO shard_1.queue SELECT generate_series(1, 3000)`)
	run(`INSERT INTO shard_1.events VALUES (1)`)
	f.catchUp()

	pgtest.Must(t, f.Kill(ctx, "west-n0-b"))
	f.catchUp()
	missed := ask(leader, `SELECT max(u)::text FROM tidemark.sync_points`)
	reads := map[string]string{}
	for _, chore := range []string{
		`UPDATE shard_1.items SET n = 1`,
		`TRUNCATE shard_1.queue`,
		`CREATE INDEX CONCURRENTLY ON shard_1.items (n)`,
		`ALTER TABLE shard_1.items ADD born int DEFAULT 7`,
		`ALTER TABLE shard_1.items DROP gone`,
	} {
		run(chore)
	}
	for _, step := range []string{`BEGIN; UPDATE shard_1.items SET n = 2`, `DELETE FROM shard_1.items WHERE id % 3 = 0`, `COMMIT`} {
		run(step)
		read := fmt.Sprintf(`SELECT md5(string_agg(i::text, '' ORDER BY id)) FROM tidemark.at(NULL::shard_1.items, %s) i`,
			ask(leader, `SELECT max(d)::text FROM tidemark.sync_points`))
		reads[read] = ask(leader, read)
	}
	batches := `SELECT string_agg(digest::text, '' ORDER BY u) FROM tidemark.batches JOIN tidemark.sync_points USING (u) WHERE number <= ` +
		ask(leader, `SELECT max(number)::text FROM tidemark.sync_points`)
	reads[batches] = ask(leader, batches)

	pgtest.Must(t, f.Kill(ctx, leader.Name))
	pgtest.Must(t, f.Start(ctx, "server:west-n0-b"))
	pgtest.Must(t, f.Promote(ctx, "west-n0-b"))
	stale := f.Leaders(f.standby)[0]
	inside(stale, orderMend+"; UPDATE tidemark.mends SET u = "+missed)
	awaitRefusal := func(words string, said func() string) {
		pgtest.Eventually(t, "the node refuses with: "+words, func() bool {
			if n, _ := trial.Ask[int](ctx, stale.AdminConninfo, `SELECT count(*) FROM tidemark.dropped_columns`); n > 0 {
				t.Fatal("it has sealed published sync points with a row that they did not have")
			}
			return strings.Contains(said(), words)
		})
	}
	pgtest.Must(t, f.Pause(ctx, "server:west-n1-a"))
	pgtest.Must(t, f.Start(ctx, "agent:west-n0-b"))
	awaitRefusal("does not give its digests", func() string { return f.LogTail("agent-west-n0-b", 1<<20) })
	pgtest.Must(t, f.Resume(ctx, "server:west-n1-a"))
	awaitRefusal("published checksum", func() string {
		status, _ := f.Output(ctx, "status")
		return string(status)
	})

	// A repair that is only pending belongs in no published batch. And its own waits for the replica, which could not find that batch again.
	inside(stale, `UPDATE tidemark.mends SET u = NULL`)
	const waiting = ` FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND application_name = 'tidemark seal'`
	pgtest.Eventually(t, "a repair's batch waits for the replica", func() bool {
		if ask(stale, `SELECT count(u)::text FROM tidemark.mends WHERE u <> `+missed) != "0" {
			t.Fatal("a repair was made without the replica")
		}
		return ask(stale, `SELECT count(*)::text`+waiting) != "0"
	})
	for read, want := range reads {
		if ask(stale, read) != want {
			t.Errorf("the promoted replica has another answer to %s", read)
		}
	}
}

func TestADiskFromBeforeARepairIsRefusedAlthoughNoOtherNodeHasThatSyncPoint(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	f := &fleet{t: t, primary: "east", standby: "west", Lab: labtest.Start(t, rig.Options{Nodes: 2})}
	conninfo := f.Leaders(f.standby)[0].AdminConninfo
	pgtest.Must(t, trial.Exec(ctx, f.Leaders(f.primary)[0].Conninfo,
		`CREATE SCHEMA shard_1; CREATE TABLE shard_1.events (kind int)`, `INSERT INTO shard_1.events VALUES (1)`))
	f.catchUp()
	pgtest.Eventually(t, "the row is on the standby", func() bool {
		n, _ := trial.Ask[int](ctx, conninfo, `SELECT count(*) FROM shard_1.events`)
		return n == 1
	})
	pgtest.Must(t, f.SnapshotDisk(ctx, "server:west"))
	pgtest.Must(t, trial.Exec(ctx, conninfo, "SET tidemark.internal = on", orderMend, `SELECT tidemark.take_term()`))
	var repaired int64
	pgtest.Eventually(t, "the repair is published", func() bool {
		repaired, _ = trial.Ask[int64](ctx, conninfo, `SELECT u FROM tidemark.mends WHERE u <= (SELECT max(u) FROM tidemark.sync_points)`)
		return repaired > 0
	})

	// The other node's agent stays away, so that its server has no digest of that sync point.
	pgtest.Must(t, f.Kill(ctx, "agent:west"))
	pgtest.Must(t, f.RollBackDisk(ctx, "server:west"))
	pgtest.Must(t, f.Start(ctx, "agent:west-n0-a"))
	pgtest.Eventually(t, "the node refuses the sync point", func() bool {
		if n, _ := trial.Ask[int](ctx, conninfo, fmt.Sprint(`SELECT count(*) FROM tidemark.batches WHERE u >= `, repaired)); n > 0 {
			t.Fatal("it has sealed a published sync point without its repair")
		}
		return strings.Contains(f.LogTail("agent-west-n0-a", 1<<20), "published checksum")
	})
}
