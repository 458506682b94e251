package rig

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/process"
	"github.com/tidemark-db/tidemark/lab/topology"
)

// Departure is how a leader leaves.
type Departure string

// The ways to leave.
const (
	// Planned shuts the server down cleanly. Its agent keeps running.
	Planned Departure = "planned"
	// Killed ends the server and its agent with SIGKILL.
	Killed Departure = "kill"
	// Frozen pauses the server and its agent. They wake after the promotion, still believing that they lead.
	Frozen Departure = "pause"
)

const (
	shutdownPatience = time.Minute // for the old leader to stop in a planned move
	movePatience     = 5 * time.Minute
)

// Move describes a leader move.
type Move struct {
	How Departure
	// Unnoticed is the time from the departure to the promotion.
	Unnoticed time.Duration
	// Away is how long after the promotion the old leader stays down or frozen.
	Away time.Duration
	// Deluded is how long a Frozen leader runs after it wakes, before it is stopped and rewound.
	Deluded time.Duration
	// Stale says that the replicas have been killed. They start again only once the leader has left.
	Stale bool
	// Meanwhile, if set, runs after the promotion. The old leader stays away until it has returned.
	Meanwhile func(context.Context) error
}

// MoveLeader promotes a replica of a node such as "east-n0", as an operator's failover tool would, and rejoins the old
// leader as a replica. It returns once the node could be moved again.
//
// Replication is strictly synchronous, so a node with one replica commits nothing until the old leader has rejoined.
//
// If the node's servers have a machine each, this plays only this machine's part, and must run on all of them at once.
func (l *Lab) MoveLeader(ctx context.Context, node string, move Move) error {
	members := l.Topology.Members(node)
	here := slices.DeleteFunc(slices.Clone(members), func(p topology.Process) bool { return !l.runs(p) })
	apart := len(here) == 1 && move.How != Frozen
	if len(members) < 2 || len(here) < len(members) && !apart {
		return problem.New(problem.Refused, "cannot move the leader of %q: it is not a node with replicas on this host", node).
			WithHint("Name a node like east-n0, in a lab that was started with --replicas.")
	}
	if !slices.Contains([]Departure{Planned, Killed, Frozen}, move.How) {
		return problem.New(problem.BadConfig, "cannot move a leader by %q", move.How).WithHint("Use planned, kill or pause.")
	}
	err := l.locked(ctx, node, func() error {
		// A move that has begun is seen through, since half of one would leave two leaders or none.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), movePatience+move.Unnoticed+move.Away+move.Deluded)
		defer cancel()
		if apart {
			return l.playPart(ctx, here[0], move)
		}
		return l.move(ctx, l.leader(node), slices.DeleteFunc(slices.Clone(members), l.leads), move)
	})
	if err = errors.Join(err, l.describe(ctx)); err != nil {
		return err
	}
	return inParallel(ctx, members, l.awaitSlotCopy)
}

func (l *Lab) move(ctx context.Context, old topology.Process, replicas []topology.Process, move Move) error {
	for _, replica := range replicas {
		if move.Stale {
			break
		}
		// Any one of them may be the only one with the last acknowledged commit.
		if !l.running(replica) {
			return problem.New(problem.Refused, "cannot move the leader of %s while %s is down or paused", old.Place(), replica.Name).
				WithHint("Start or resume it first.")
		}
		if err := until(ctx, replica.Name+" has the slot", func() error { return l.tend(ctx, replica) }); err != nil {
			return err
		}
	}
	machine, _ := l.Select(old.Name)
	slowShutdown, err := l.depart(ctx, old, machine, move.How)
	if err == nil {
		err = sleep(ctx, move.Unnoticed)
	}
	if err == nil && move.Stale {
		others, _ := l.Select("replica:" + old.Place())
		err = l.start(ctx, others)
	}
	if err != nil {
		return err
	}
	next, err := l.promoteBest(ctx, replicas)
	if err != nil {
		return err
	}
	for _, replica := range replicas {
		if replica.Name != next.Name {
			if err := errors.Join(l.table.Kill(ctx, replica.ID()), l.follow(ctx, replica)); err != nil {
				return err
			}
		}
	}
	if err := errors.Join(l.describe(ctx), sleep(ctx, move.Away)); err != nil {
		return err
	}
	var meanwhile error
	if move.Meanwhile != nil {
		meanwhile = move.Meanwhile(ctx)
	}
	if move.How == Frozen {
		process.Resume(l.table.Identities(ids(machine)...)...)
		if err := errors.Join(l.describe(ctx), sleep(ctx, move.Deluded), l.table.Kill(ctx, old.ID())); err != nil {
			return err
		}
	}
	if err := l.rewind(ctx, old); err != nil {
		return err
	}
	if move.How == Killed {
		err = l.start(ctx, machine)
	}
	return errors.Join(err, slowShutdown, meanwhile)
}

// depart takes the old leader away. A clean shutdown that hangs is cut short, so that the node is not left without a
// leader, and is reported as late.
func (l *Lab) depart(ctx context.Context, old topology.Process, machine []topology.Process, how Departure) (late, err error) {
	switch how {
	case Killed:
		return nil, l.table.Kill(ctx, ids(machine)...)
	case Frozen:
		_, err := process.Pause(ctx, l.table.Identities(ids(machine)...)...)
		return nil, err
	}
	if l.running(old) {
		if err := l.exec(ctx, old, "CHECKPOINT"); err != nil { // shortens the one at shutdown
			return nil, err
		}
		postmaster, _ := l.table.Lookup(old.ID())
		l.table.Dismiss(old.ID())
		postmaster.Signal(syscall.SIGINT)
		patience, cancel := context.WithTimeout(ctx, shutdownPatience)
		defer cancel()
		if err := process.Wait(patience, postmaster); err != nil {
			late = fmt.Errorf("the leader moved, but %s had to be killed after a fast shutdown: %w", old.Name, err)
		}
	}
	return late, l.table.Kill(ctx, old.ID())
}

// promoteBest promotes the replica that has the most WAL. All replicas leave the old leader first, so that it cannot
// get another commit acknowledged.
func (l *Lab) promoteBest(ctx context.Context, replicas []topology.Process) (best topology.Process, err error) {
	var most pglogrepl.LSN
	for _, replica := range replicas {
		position, err := l.detach(ctx, replica)
		if err != nil {
			return best, err
		}
		if position >= most {
			best, most = replica, position
		}
	}
	return best, l.promote(ctx, best)
}

func (l *Lab) promote(ctx context.Context, replica topology.Process) error {
	for _, member := range l.Topology.Members(replica.Place()) {
		if member.Name != replica.Name {
			if err := l.reserveSlot(ctx, replica, member); err != nil {
				return err
			}
		}
	}
	if err := l.expect(ctx, replica, "SELECT pg_promote(true, 600)"); err != nil {
		return err
	}
	return l.setLeader(replica)
}

// leave stops a replica's stream.
func (l *Lab) leave(ctx context.Context, replica topology.Process) error {
	if err := l.configure(replica, nil); err != nil {
		return err
	}
	return l.exec(ctx, replica, "SELECT pg_reload_conf()")
}

// detach has a replica leave, or waits until its own machine has seen to that, and tells how much WAL it has.
func (l *Lab) detach(ctx context.Context, replica topology.Process) (position pglogrepl.LSN, err error) {
	if l.runs(replica) {
		if err := l.leave(ctx, replica); err != nil {
			return 0, err
		}
	}
	err = until(ctx, replica.Name+" has left its leader", func() error {
		return l.connected(ctx, replica, func(conn *pgx.Conn) error {
			// A replica that has just restarted knows what it holds only once it has replayed all and waits for more.
			return conn.QueryRow(ctx, `SELECT greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn())::text
				FROM pg_stat_activity WHERE backend_type = 'startup' AND wait_event = 'RecoveryRetrieveRetryInterval'
				AND current_setting('primary_conninfo') = '' AND NOT EXISTS (SELECT FROM pg_stat_wal_receiver)`).Scan(&position)
		})
	})
	return position, err
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}
