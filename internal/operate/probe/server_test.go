package probe

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// A leader that has just started or been promoted answers slowly until it has a replica. An operator who took it for down
// would fail over, and lose commits for nothing.
func TestANewLeaderThatLacksItsReplicaIsNotCalledDown(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	s.Exec(`SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'shard_*', '{}')`)
	s.Exec(`CHECKPOINT`)
	s.Crash()
	pgtest.Must(t, s.Configure("synchronous_standby_names = 'gone'"))
	s.Boot()

	server := NewServer(config.Server{Name: "a", Conninfo: s.Conninfo(pgserver.Superuser)})
	pgtest.Eventually(t, "the missing replica is named", func() bool {
		var status wire.ProcessStatus
		server.Describe(t.Context(), &status)
		return status.Database.GetFailure().GetCode() == "no_replica"
	})
}

// A replica holds its leader's locks in its startup process, which nobody should be told to end.
func TestALockOnAReplicaIsBlamedOnItsLeader(t *testing.T) {
	t.Parallel()
	leader := pgtest.Start(t)
	replica := pgtest.New(t)
	leader.Exec(`SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'shard_*', '{}')`)
	pgtest.Must(t, replica.Install.MakeDir(replica.Dir))
	pgtest.Must(t, replica.Install.Run("pg_basebackup", "-D", replica.Dir, "-d", leader.Conninfo(pgserver.Superuser), "-R", "--checkpoint=fast", "--no-sync"))
	replica.Boot()
	_, err := leader.Connect(pgserver.Superuser).Exec(t.Context(), `SET tidemark.internal = on; BEGIN; LOCK tidemark.node; SELECT pg_switch_wal()`)
	pgtest.Must(t, err)

	server := NewServer(config.Server{Name: "b", Conninfo: replica.Conninfo(pgserver.Superuser)})
	var status wire.ProcessStatus
	pgtest.Eventually(t, "the lock is named", func() bool {
		status.Database = nil
		server.Describe(t.Context(), &status)
		return status.Database.GetFailure().GetCode() == "table_locked"
	})
	if hint := status.Database.Failure.Hint; !strings.Contains(hint, "leader") {
		t.Errorf("the hint is %q", hint)
	}
}

// The lock keeps the lease from being renewed, so the server soon refuses writes. That must show although no table can be read.
func TestALockedServerStillSaysWhetherItTakesWrites(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	s.Exec(`SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'shard_*', '{}')`)
	s.Exec(`SELECT tidemark.set_time(tidemark.monotonic(), (extract(epoch FROM now()) * 1e6)::bigint)`)
	s.Exec(`SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 2000, 20000)`)
	_, err := s.Connect(pgserver.Superuser).Exec(t.Context(), `SET tidemark.internal = on; BEGIN; LOCK tidemark.node, tidemark.pins`)
	pgtest.Must(t, err)

	server := NewServer(config.Server{Name: "a", Conninfo: s.Conninfo(pgserver.Superuser)})
	pgtest.Eventually(t, "the lease is seen to have ended", func() bool {
		var status wire.ProcessStatus
		server.Describe(t.Context(), &status)
		db := status.Database
		return db.GetFailure().GetCode() == string(TableLocked) && db.Epoch == 1 && !db.Writable
	})
}

func TestASilenceIsCountedAcrossLooks(t *testing.T) {
	t.Parallel()
	paused, err := net.Listen("tcp", "127.0.0.1:0") // it takes connections, and never answers
	pgtest.Must(t, err)
	defer paused.Close()
	server := NewServer(config.Server{Name: "a", Conninfo: fmt.Sprintf("host=127.0.0.1 port=%d user=postgres", paused.Addr().(*net.TCPAddr).Port)})
	pgtest.Eventually(t, "the silence is longer than one look", func() bool {
		var status wire.ProcessStatus
		server.Describe(t.Context(), &status)
		_, text, _ := strings.Cut(status.Database.GetFailure().GetFact(), "has not answered for at least ")
		silence, _ := time.ParseDuration(text)
		return silence > giveUpAfter+time.Second
	})
}

func TestAStatementInAnotherEncodingDoesNotSpoilTheLook(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	s.Exec(`SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'shard_*', '{}')`)
	s.Exec(`CREATE DATABASE old TEMPLATE template0 ENCODING 'LATIN1' LOCALE 'C'`)
	writer, err := pgx.Connect(t.Context(), s.Conninfo(pgserver.Superuser)+" dbname=old client_encoding=UTF8")
	pgtest.Must(t, err)
	defer writer.Close(t.Context())
	_, err = writer.Exec(t.Context(), `BEGIN; CREATE TABLE überweisung ()`)
	pgtest.Must(t, err)

	server := NewServer(config.Server{Name: "a", Conninfo: s.Conninfo(pgserver.Superuser)})
	pgtest.Eventually(t, "the writer is named", func() bool {
		var status wire.ProcessStatus
		server.Describe(t.Context(), &status)
		return status.Database.GetOldestWriter().GetPid() == int32(writer.PgConn().PID())
	})
}
