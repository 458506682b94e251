package handoff

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

const (
	// holdLookEvery is about how long a payment can wait behind a schema change that is being held.
	holdLookEvery = 100 * time.Millisecond
	// holdSilence is how long a hold outlives a command that is frozen or cut off. The server enforces it.
	holdSilence = "5s"
)

// Hold keeps new schema changes waiting on some of the primary's nodes, so that the standby can catch up.
//
// It is the node's lock for schema changes, in a transaction that writes nothing and locks no table. So it ends with its
// connection, and neither the fence nor a drain waits for it. Nothing waits for it to be granted, and no promise rests on
// it: a hold that is late or lost only lets more schema changes through. It belongs to one goroutine.
type Hold struct {
	cluster config.Cluster
	longest time.Duration
	ctx     context.Context
	release context.CancelFunc
	holders sync.WaitGroup

	mu    sync.Mutex
	nodes map[fleet.NodeName]error // why each is not held, if it is not
}

// NewHold gives a hold of no nodes yet. Whatever its owner is stuck in, it ends with ctx, and at most longest after it began.
func NewHold(ctx context.Context, primary config.Cluster, longest time.Duration) *Hold {
	ctx, release := context.WithCancel(ctx)
	return &Hold{cluster: primary, longest: longest, ctx: ctx, release: release, nodes: map[fleet.NodeName]error{}}
}

// Follow ends the hold once the handoff has no more use for it. Until every node has sealed, the replay of a schema change
// would lengthen the gap in writes. It does not wait.
func (h *Hold) Follow(step fleet.Step) {
	if step != fleet.Unbegun && step != fleet.Announced && step != fleet.Sealing {
		h.release()
	}
}

// Close ends the hold.
func (h *Hold) Close() {
	h.release()
	h.holders.Wait()
}

// add starts to hold those of the nodes that are new to it, and gives them.
func (h *Hold) add(nodes []fleet.NodeName) (added []fleet.NodeName) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, node := range nodes {
		if _, known := h.nodes[node]; known {
			continue
		}
		if len(h.nodes) == 0 {
			time.AfterFunc(h.longest, h.release)
		}
		h.nodes[node], added = nil, append(added, node)
		h.holders.Go(func() {
			for h.ctx.Err() == nil {
				h.note(node, h.keep(node))
				_ = supervise.Pause(h.ctx, holdLookEvery)
			}
		})
	}
	return added
}

func (h *Hold) note(node fleet.NodeName, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.nodes[node] = err
}

// failure says why some node is not held, or is empty.
func (h *Hold) failure() string {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, node := range slices.Sorted(maps.Keys(h.nodes)) {
		if err := h.nodes[node]; err != nil {
			return fmt.Sprintf(" Those of %s could not be held: %v.", node, err)
		}
	}
	return ""
}

// keep holds one node until its connection fails. To give way, it goes to the back of the lock's queue.
func (h *Hold) keep(node fleet.NodeName) error {
	conn, _, err := database.ConnectLeader(h.ctx, h.cluster.Node(node), "switchover hold")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	_, err = conn.Exec(h.ctx, `SET idle_in_transaction_session_timeout = '`+holdSilence+`'`)
	for err == nil {
		err = pgx.BeginFunc(h.ctx, conn, func(tx pgx.Tx) error {
			err := database.HoldSchema(h.ctx, tx)
			h.note(node, err)
			for giveWay := false; err == nil && !giveWay; {
				if err = supervise.Pause(h.ctx, holdLookEvery); err == nil {
					giveWay, err = isInTheWay(h.ctx, tx)
				}
			}
			return err
		})
	}
	return err
}

// isInTheWay reports whether more than schema changes wait for this session, however indirectly. That is a copy, which the
// standby may need in order to catch up, or anyone behind a transaction that took other locks before its schema change.
// Concurrent index builds count as schema changes: they wait for transactions, and for a lock that no payment takes.
func isInTheWay(ctx context.Context, tx pgx.Tx) (inTheWay bool, err error) {
	statements := &pgx.Batch{}
	statements.Queue(`SELECT pg_stat_clear_snapshot()`)
	statements.Queue(`
		WITH RECURSIVE waiting AS MATERIALIZED (
			SELECT pid, pg_blocking_pids(pid) AS blockers,
			       locktype = 'virtualxid' OR mode = 'ShareUpdateExclusiveLock' OR (classid IN ('pg_extension'::regclass, 'pg_authid'::regclass)) IS TRUE AS migrating
			FROM pg_locks WHERE NOT granted AND waitstart < clock_timestamp() - interval '20ms'
		), behind (pid, migrating) AS (
			SELECT pg_backend_pid(), true
			UNION SELECT w.pid, w.migrating FROM waiting w JOIN behind b ON b.pid = ANY (w.blockers))
		SELECT EXISTS (SELECT FROM behind JOIN pg_stat_activity USING (pid) WHERE NOT migrating OR application_name LIKE 'tidemark copy %')`).
		QueryRow(func(row pgx.Row) error { return row.Scan(&inTheWay) })
	err = tx.SendBatch(ctx, statements).Close()
	return inTheWay, err
}

// isReplaying reports whether a standby's server is replaying a schema change, or has among its last few seconds of commits.
// A batch that is not committed yet shows only by its locks, and each schema change writes to former_definitions.
func isReplaying(ctx context.Context, q database.Querier) (replaying bool, err error) {
	err = q.QueryRow(ctx, `
		SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'tidemark.former_definitions'::regclass AND mode = 'RowExclusiveLock')
		    OR EXISTS (SELECT FROM tidemark.history WHERE table_id = 0 AND u > (SELECT max(u) FROM tidemark.batches) - $1)`,
		maxAge.Microseconds()).Scan(&replaying)
	return replaying, err
}
