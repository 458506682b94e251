package session

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// A standby node's commits would wait for its synchronous replica, and so would every node's sync points. But what apply writes can be
// written again from the stream. So it commits locally, and then waits for the replica only briefly. If that is late, the node goes on
// solo until the replica has caught up. Meanwhile the twin's slot keeps what the replica lacks (holdback.go).
//
// A proposal is treated like a batch, since the coordinator's disk has it too. All other records are in no stream, and wait for the replica
// as any commit does: the role record, a copy, the quarantine, a repair, and an operator's replacement of a statement.

const (
	// replicaPatience is what the loss of a replica adds to the age of one sync point.
	replicaPatience = 250 * time.Millisecond
	// markersForReplica bounds the markers that etcd keeps for a replica that lacks them. It is ten minutes' worth.
	markersForReplica = 30_000
)

// replica is what a session knows of its node's synchronous replica. It is safe for concurrent use.
type replica struct {
	changed chan struct{} // holds a token when solo has been set anew

	mu     sync.Mutex
	heard  bool            // solo has been set
	exists bool            // when it was last looked for
	solo   bool            // nothing waits for the replica
	has    fleet.Timestamp // the newest batch that it is known to have flushed
	sure   fleet.Timestamp // a batch that it must have committed, unless its disk is an old one
	marker uint64          // the newest marker that was stored while it kept up
	// last is the newest batch, and awaited an earlier one that the replica lacked when it was last looked at.
	last, awaited flush
}

// flush says that the log has the batch u before a position.
type flush struct {
	u   fleet.Timestamp
	lsn fleet.LSN
}

func newReplica(settled fleet.Timestamp) *replica {
	return &replica{changed: make(chan struct{}, 1), sure: settled}
}

// queueWait adds a statement that gives the replica its time to flush all that has been committed.
func (r *replica) queueWait(statements *pgx.Batch) *pgx.QueuedQuery {
	r.mu.Lock()
	defer r.mu.Unlock()
	patience := replicaPatience
	if r.solo {
		patience = 0
	}
	return statements.Queue(`SELECT * FROM tidemark.await_replica($1)`, patience.Milliseconds())
}

// afterSeal adds that wait behind the seal of the batch at u, and notes its result.
func (r *replica) afterSeal(statements *pgx.Batch, u fleet.Timestamp) {
	r.queueWait(statements).QueryRow(func(row pgx.Row) error {
		var flushed fleet.LSN
		var replicated *fleet.LSN // nil if the node has no replica
		err := row.Scan(&flushed, &replicated)
		if err == nil {
			r.note(flush{u, flushed}, replicated)
		}
		return err
	})
}

// awaitReplicaAgain is for a batch that has been sealed, and whose replica has had its time once.
func (s *session) awaitReplicaAgain(ctx context.Context, u fleet.Timestamp) error {
	var statements pgx.Batch
	s.replica.afterSeal(&statements, u)
	return s.conn.SendBatch(ctx, &statements).Close()
}

// awaitReplicaInSwitchover follows the seal of a batch. During a switchover it waits without limit. The node could not open without its
// replica, so the switchover had better miss its deadline, and leave the primary as it is.
func (s *session) awaitReplicaInSwitchover(ctx context.Context, u fleet.Timestamp) error {
	for s.replica.lacks(u) && s.isSwitchingOver(ctx) {
		if err := supervise.Pause(ctx, time.Duration(s.role.Grid)); err != nil {
			return err
		}
		if err := s.awaitReplicaAgain(ctx, u); err != nil {
			return err
		}
	}
	return nil
}

// isSwitchingOver goes by the newest role record that the agent has heard of, which may be later than the session's.
func (s *session) isSwitchingOver(ctx context.Context) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	select {
	case role := <-s.Store.WatchRole(ctx):
		return role.Phase == fleet.Draining
	case <-ctx.Done():
		return true
	}
}

func (r *replica) note(sealed flush, replicated *fleet.LSN) {
	r.mu.Lock()
	defer r.mu.Unlock()
	solo := false
	if replicated != nil {
		for _, f := range []flush{r.awaited, r.last, sealed} {
			if f.lsn <= *replicated && f.u > r.has {
				r.sure, r.has = max(r.sure, r.has), f.u // the newest may be only prepared
			}
		}
		if r.awaited.lsn <= *replicated {
			r.awaited = sealed
		}
		// Nothing waits for a replica that is catching up, so it is back once it lacks only the batch that was sealed just now.
		solo = r.has < sealed.u && !(r.solo && r.has == r.last.u)
	}
	r.last, r.exists = sealed, replicated != nil
	if solo != r.solo || !r.heard {
		r.solo, r.heard = solo, true
		select {
		case r.changed <- struct{}{}:
		default:
		}
	}
}

// lacks reports whether the node has a replica that is not known to have flushed the batch at u.
func (r *replica) lacks(u fleet.Timestamp) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.exists && r.has != u
}

// through gives the newest batch that the replica is known to have flushed.
func (r *replica) through() fleet.Timestamp {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.has
}

// storedMarker takes the number of the leader's newest marker, and gives the one from which etcd should keep them for this node.
func (r *replica) storedMarker(number uint64) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.heard && !r.solo {
		r.marker = number
	}
	return max(r.marker, number-min(number, markersForReplica))
}

// announceSolo keeps etcd told whether the node is solo, so that the replica is admitted if it is promoted meanwhile.
func (s *session) announceSolo(ctx context.Context) error {
	var told store.Solo
	return supervise.Follow(ctx, s.replica.changed, func(ctx context.Context, _ struct{}) error {
		var solo store.Solo
		s.replica.mu.Lock()
		if s.replica.solo {
			solo = store.Solo{Reign: s.role.Reign, From: s.replica.sure}
		}
		unheard := s.replica.has == 0
		s.replica.mu.Unlock()
		if solo.Reign != 0 {
			s.Log.Info("the synchronous replica is away or late, so sync points go on without it")
		} else if told.Reign != 0 {
			s.Log.Info("the synchronous replica has caught up")
		}
		told = solo
		for s.Store.NoteSolo(ctx, s.Server.Cluster, s.Server.Node, solo, unheard) != nil && supervise.Pause(ctx, time.Second) == nil {
		}
		return nil
	})
}
