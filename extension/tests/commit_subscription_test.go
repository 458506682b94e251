package extension_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// subscribe fills the table k from a new server.
func (s lossServer) subscribe() *pgtest.Server {
	source := commitPlainServer(s.t)
	source.Exec(`CREATE TABLE k (a int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE k`)
	s.Exec(`ALTER SYSTEM SET wal_retrieve_retry_interval = '100ms'`)
	s.Exec(`SELECT pg_reload_conf()`)
	commitExpect(s.t, s.admin, `CREATE SUBSCRIPTION s CONNECTION '`+source.Conninfo("postgres")+`' PUBLICATION p WITH (copy_data = false)`, "")
	return source
}

func TestATemporaryTableDoesNotLetASubscriptionPassTheFence(t *testing.T) {
	s := startLossServer(t)
	s.Exec(`CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN CREATE TEMP TABLE IF NOT EXISTS seen (); INSERT INTO seen DEFAULT VALUES; RETURN NEW; END$$;
		CREATE TRIGGER note AFTER INSERT ON k FOR EACH ROW EXECUTE FUNCTION note(); ALTER TABLE k ENABLE ALWAYS TRIGGER note`)
	source := s.subscribe()
	source.Exec(`INSERT INTO k VALUES (1)`)
	commitAwait(t, s.admin, `count(*) = 1 FROM k`)
	commitExpect(t, s.admin, `SELECT tidemark.void_lease(false)`, "")
	source.Exec(`INSERT INTO k VALUES (2)`)
	commitAwait(t, s.admin, `apply_error_count > 0 OR (SELECT count(*) = 2 FROM k) FROM pg_stat_subscription_stats`)
	commitExpect(t, s.admin, `SELECT count(*) FROM k`, "1")
}

func TestASubscriptionConfirmsOnlyWhatIsSecured(t *testing.T) {
	s := startLossServer(t)
	commitExpect(t, s.admin, `ALTER DATABASE postgres SET tidemark.max_loss = 0`, "")
	publisher := s.subscribe().Connect("postgres")
	// The row's commit waits behind this lock until the watermark has been told for the last time.
	holder := s.Connect("postgres")
	const worker = ` FROM pg_stat_activity WHERE backend_type LIKE 'logical replication%worker'`
	var written string
	for commitAsk(t, s.admin, `SELECT count(*) FROM k`) == "0" { // on a slow machine the commit is refused
		commitExpect(t, holder, `BEGIN; LOCK k IN SHARE MODE`, "")
		written = commitAsk(t, publisher, `INSERT INTO k SELECT count(*) FROM k RETURNING pg_current_wal_insert_lsn()`)
		pgtest.Eventually(t, "the worker has the row", func() bool {
			s.tell(0)
			return commitAsk(t, s.admin, `SELECT wait_event = 'relation'`+worker) == "t"
		})
		pid := commitAsk(t, s.admin, `SELECT pid`+worker)
		commitExpect(t, holder, `ROLLBACK`, "")
		commitAwait(t, s.admin, `EXISTS (SELECT FROM k) OR NOT EXISTS (SELECT`+worker+` AND pid = `+pid+`)`)
	}
	confirmed := `confirmed_flush_lsn > '` + written + `' FROM pg_replication_slots`
	// Its successor must not confirm the row either.
	failures := commitAsk(t, s.admin, `SELECT refusals FROM tidemark.max_loss_state()`)
	pgtest.Eventually(t, "a later worker is refused", func() bool {
		if commitAsk(t, publisher, `SELECT `+confirmed) == "t" {
			t.Fatal("the publisher was told of a commit that is not secured")
		}
		commitAsk(t, s.admin, `SELECT pg_terminate_backend(pid)`+worker+` AND wait_event ~ '^(Extension|Tidemark(?!Pace))'`)
		return commitAsk(t, s.admin, `SELECT refusals > `+failures+` FROM tidemark.max_loss_state()`) == "t"
	})
	pgtest.Eventually(t, "the publisher is told", func() bool {
		s.tell(0)
		return commitAsk(t, publisher, `SELECT `+confirmed) == "t"
	})
}

// A new worker resumes behind its predecessor's last commit, and tells the publisher so.
func TestASubscriptionConfirmsNothingThatTheReplicaLacks(t *testing.T) {
	s := startLossServer(t)
	replica := commitReplica(t, s.Server, s.admin)
	commitExpect(t, s.admin, `ALTER DATABASE postgres SET tidemark.stale_reads = on`, "")
	publisher := s.subscribe().Connect("postgres")
	const worker = ` FROM pg_stat_activity WHERE backend_type LIKE 'logical replication%worker'`
	var written string
	// Without the replica the clock soon reaches its ceiling, and the worker then waits before it commits.
	for waits := ""; waits != "SyncRep"; {
		if waits != "" {
			replica.Boot()
		}
		count := commitAsk(t, publisher, `INSERT INTO k SELECT count(*) FROM k; SELECT count(*) FROM k`)
		commitAwait(t, s.admin, `count(*) = `+count+` FROM k`)
		replica.Crash()
		written = commitAsk(t, publisher, `INSERT INTO k SELECT count(*) FROM k RETURNING pg_current_wal_insert_lsn()`)
		pgtest.Eventually(t, "the worker waits", func() bool {
			waits = commitAsk(t, s.admin, `SELECT wait_event`+worker+` AND backend_xid IS NOT NULL AND wait_event ~ '^(SyncRep|Extension|Tidemark(?!Pace))'`)
			return waits != ""
		})
	}
	s.Crash()
	s.Boot()
	confirmed := `SELECT confirmed_flush_lsn > '` + written + `' FROM pg_replication_slots`
	pgtest.Eventually(t, "a new worker is refused", func() bool {
		if commitAsk(t, publisher, confirmed) == "t" {
			t.Fatal("the publisher was told of a commit that the replica lacks")
		}
		log, err := os.ReadFile(s.LogPath())
		pgtest.Must(t, err)
		return strings.Contains(string(log), "It holds no lease")
	})
	replica.Boot()
	s.Exec(fmt.Sprintf(commitGrant, 1, 600_000))
	pgtest.Eventually(t, "the publisher is told", func() bool { return commitAsk(t, publisher, confirmed) == "t" })
}
