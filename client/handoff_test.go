package client_test

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// The client finds the new primary while a call is still waiting on the old one.
func TestACallOnTheOldPrimaryGetsTimeToHearItsRefusal(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		grace time.Duration
		want  client.Outcome
		// isFirstUse has the call wait while it is still preparing its statements, before it has sent its commit.
		isFirstUse bool
	}{
		"it answers in time":              {pgtest.Patience, client.Committed, false},
		"it never answers":                {time.Millisecond, client.Unknown, false},
		"it has not been sent the commit": {time.Millisecond, client.Committed, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const schema = `CREATE SCHEMA shard_a; CREATE TABLE shard_a.t (a int)`
			east, west := startPrimary(t, "a", schema), pgtest.Start(t)
			west.Exec(schema)
			west.Exec(`SELECT tidemark.enrol('d', 'west', 'a', 'standby', 1, 'shard_*', '{}')`)
			fleet, err := client.New(client.Config{Servers: []client.Server{
				{Node: "a", Cluster: "east", Conninfo: east.Conninfo("postgres")}, {Node: "a", Cluster: "west", Conninfo: west.Conninfo("postgres")},
			}})
			pgtest.Must(t, err)
			defer fleet.Close()
			fleet.SetAnswerGrace(c.grace)

			var slow pgx.Batch
			slow.Queue(`SELECT pg_advisory_xact_lock(1)`)
			slow.Queue(`INSERT INTO shard_a.t VALUES (1)`)
			if !c.isFirstUse {
				_, err := fleet.Commit(t.Context(), client.Part{Shard: "shard_a", Batch: &slow})
				pgtest.Must(t, err)
			}
			holder := east.Connect("postgres")
			ask[bool](t, holder, `SELECT pg_try_advisory_lock(1)`)
			done := make(chan client.Receipt, 1)
			go func() {
				receipt, _ := fleet.Commit(t.Context(), client.Part{Shard: "shard_a", Batch: &slow})
				done <- receipt
			}()
			pgtest.Eventually(t, "the call waits", func() bool {
				return ask[bool](t, holder, `SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'advisory'`)
			})

			east.Exec(`SELECT tidemark.drain(1)`)
			west.Exec(`SELECT tidemark.take_side('primary', 2)`)
			west.Exec(`SELECT tidemark.grant_lease(tidemark.begin_lease(), 2, 600000, 20000)`)
			pgtest.Eventually(t, "the client uses the west", func() bool {
				_, err := fleet.Commit(t.Context(), insert("shard_a", 2))
				return err == nil
			})
			if c.want == client.Committed && !c.isFirstUse {
				holder.Close(t.Context())
			}
			if got := <-done; got.Outcome != c.want || (got.Cluster == "west") != (c.want == client.Committed) {
				t.Errorf("got %+v", got)
			}
		})
	}
}
