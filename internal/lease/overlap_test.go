package lease_test

import (
	"context"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/partner"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const onlyReplica = "east-n0-b"

// loseLeaderAheadOfReplica kills the leader while its partner has heard of a flush that its paused replica will never get.
func loseLeaderAheadOfReplica(t *testing.T) oneNode {
	n := startWith(t, rig.Options{Replicas: 1, Settings: []string{"tidemark.memory_snapshots = never"}})
	ctx := t.Context()
	cfg, err := config.Load(n.ConfigPath())
	pgtest.Must(t, err)
	server, err := cfg.Server(primary)
	pgtest.Must(t, err)
	network, err := transport.New(cfg, primary)
	pgtest.Must(t, err)
	defer network.Close()
	role, err := n.etcd.Role(ctx)
	pgtest.Must(t, err)
	n.exec(primary, "SELECT pg_logical_emit_message(true, 'probe', '')")

	// The partner is told of a flush only while a commit is on its way. One that waits to be replayed stays so, however slow this test is.
	n.exec(onlyReplica, "SELECT pg_wal_replay_pause()")
	pgtest.Eventually(t, "replay has paused", func() bool { return n.is(onlyReplica, "pg_get_wal_replay_pause_state() = 'paused'") })
	conninfo := n.conninfo(primary)
	go trial.Exec(context.WithoutCancel(ctx), conninfo, "SET synchronous_commit = remote_apply", "SELECT pg_logical_emit_message(true, 'held', '')")
	pgtest.Eventually(t, "a commit waits", func() bool {
		return n.is(primary, "EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query LIKE '%held%')")
	})
	pgtest.Must(t, n.Pause(ctx, "server:"+onlyReplica))
	conn, err := pgx.Connect(ctx, conninfo)
	pgtest.Must(t, err)
	defer conn.Close(ctx)
	// No socket holds this much.
	var end int64
	_, err = conn.Exec(ctx, "SET tidemark.internal = on; BEGIN")
	pgtest.Must(t, err)
	pgtest.Must(t, conn.QueryRow(ctx, "SELECT (pg_logical_emit_message(false, 'filler', repeat('x', 48 << 20)) - '0/0')::bigint").Scan(&end))
	pgtest.Eventually(t, "the partner has heard of the flush", func() bool {
		_, err := conn.Exec(ctx, "CHECKPOINT")
		pgtest.Must(t, err)
		return slices.ContainsFunc(partner.Recall(ctx, cfg, network, role, server, nil), func(r partner.Recollection) bool {
			return slices.ContainsFunc(r.Notes, func(note partner.Recalled) bool { return note.Ahead.Position() >= end })
		})
	})
	pgtest.Must(t, n.Kill(ctx, primary))
	pgtest.Must(t, n.Resume(ctx, "server:"+onlyReplica))
	n.exec(onlyReplica, "SELECT pg_wal_replay_resume()")
	return n
}

// promoteOnlyReplica also gives it a new replica, in the place of the lost leader.
func (n oneNode) promoteOnlyReplica() {
	pgtest.Must(n.t, n.Promote(n.t.Context(), onlyReplica))
	pgtest.Must(n.t, n.EmptyDisk(n.t.Context(), "server:"+primary))
}

func TestAReplicaThatHasRunOnIsAdmittedThoughThePartnerHasHeardOfMore(t *testing.T) {
	n := loseLeaderAheadOfReplica(t)
	n.promoteOnlyReplica()
	n.awaitWritable(onlyReplica)
	// The disk keeps the proof, since a partner keeps a former leader's note for good.
	if !n.is(onlyReplica, "EXISTS (SELECT FROM tidemark.lives WHERE promoted IS NOT NULL)") {
		t.Error("the disk has not recorded in which life it was promoted")
	}
}

func TestAReplicaThatHasRestartedNeedsAnOperatorIfThePartnerHasHeardOfMore(t *testing.T) {
	n := loseLeaderAheadOfReplica(t)
	pgtest.Must(t, n.Restart(t.Context(), "server:"+onlyReplica))
	n.promoteOnlyReplica()
	n.expectRefusal(onlyReplica, "before it last restarted")
	pgtest.Eventually(t, "it is unfenced", func() bool { return n.Tidemark(t.Context(), "unfence", "--yes").Run() == nil })
	n.awaitWritable(onlyReplica)
}
