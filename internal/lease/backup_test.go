package lease

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAWardIsHeardWhileItsBackupWaitsForALock(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	s.Exec(`SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'shard_*', '{}')`)
	_, err := s.Connect("postgres").Exec(t.Context(), `SET tidemark.internal = on; BEGIN; LOCK tidemark.pins`)
	pgtest.Must(t, err)
	env := Env{Server: config.Server{Name: "a", Conninfo: s.Conninfo("postgres")}, Memory: new(Memory), Log: slog.Default()}
	var tenure Tenure
	defer tenure.End()
	tenure.start(context.Background(), env, fleet.Role{Lease: time.Minute}, (*keeper).standBy)

	admin := s.Connect("postgres")
	waiter := func() (pid int) {
		pgtest.Must(t, admin.QueryRow(t.Context(), `SELECT coalesce(sum(pid), 0) FROM pg_stat_activity WHERE wait_event = 'relation' AND backend_type = 'client backend'`).Scan(&pid))
		return pid
	}
	pgtest.Eventually(t, "the backup waits", func() bool { return waiter() != 0 })
	pid, before := waiter(), env.Memory.wardAnswered.Load()
	pgtest.Eventually(t, "the ward is heard again", func() bool { return env.Memory.wardAnswered.Load().Sub(*before) > 5*time.Second })
	if waiter() != pid {
		t.Error("the ward was taken for silent until the backup had given up its statement")
	}
}
