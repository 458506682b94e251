package rig

import (
	"context"
	"errors"
	"net"
	"slices"

	"github.com/tidemark-db/tidemark/lab/topology"
)

// playPart is one server's part in a leader move, when each of the node's servers has a machine of its own. The parts agree by asking
// each other's servers. An old leader that has lost its power plays none, and comes back when its machine is mended.
func (l *Lab) playPart(ctx context.Context, own topology.Process, move Move) error {
	old := l.leader(own.Place())
	if own.Name != old.Name {
		return l.succeed(ctx, old, own, move)
	}
	machine, _ := l.Select(own.Name)
	late, err := l.depart(ctx, own, machine, move.How)
	if err == nil {
		err = errors.Join(l.awaitSuccessor(ctx, old), sleep(ctx, move.Away))
	}
	if err == nil {
		err = l.rewind(ctx, own)
	}
	if err == nil {
		err = l.start(ctx, machine)
	}
	return errors.Join(err, late)
}

// succeed is a replica's part. Each leaves the old leader once that is gone. The first then promotes the one with the most WAL, so only
// one machine decides.
func (l *Lab) succeed(ctx context.Context, old, own topology.Process, move Move) error {
	err := until(ctx, old.Name+" is gone", func() error {
		if Listens(ctx, old) {
			return errNotYet
		}
		return ctx.Err()
	})
	if err = errors.Join(err, sleep(ctx, move.Unnoticed)); err != nil {
		return err
	}
	if replicas := slices.DeleteFunc(l.Topology.Members(own.Place()), l.leads); own.Name == replicas[0].Name {
		_, err = l.promoteBest(ctx, replicas)
	} else if err = l.leave(ctx, own); err == nil {
		err = l.awaitSuccessor(ctx, old)
	}
	if err != nil || l.leads(own) {
		return err
	}
	return l.turnToLeader(ctx, own)
}

// turnToLeader points a running replica at its node's new leader by a reload, as failover tools do. A restart would replay all WAL since
// its last restartpoint, and the leader commits nothing meanwhile.
func (l *Lab) turnToLeader(ctx context.Context, replica topology.Process) error {
	if err := l.configure(replica, new(l.leader(replica.Place()))); err != nil {
		return err
	}
	if err := l.exec(ctx, replica, "SELECT pg_reload_conf()"); err != nil {
		return err
	}
	return l.awaitStreaming(ctx, replica)
}

// awaitSuccessor waits until another machine has promoted a server, and notes that. The caller holds the node's lock.
func (l *Lab) awaitSuccessor(ctx context.Context, old topology.Process) error {
	return until(ctx, "another server leads "+old.Place(), func() error {
		if leader, found := l.askWhoLeads(ctx, old.Place()); found && leader.Name != old.Name {
			return l.setLeader(leader)
		}
		return errNotYet
	})
}

// AwaitWhole waits until every replica of a node on other machines streams from its leader and could take over, and notes who leads.
func (l *Lab) AwaitWhole(ctx context.Context, node string) error {
	members := l.Topology.Members(node)
	return until(ctx, node+" is whole", func() error {
		err := l.findLeader(ctx, members[0])
		for _, member := range members {
			err = errors.Join(err, l.expect(ctx, member, "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $1)", logicalSlot))
		}
		return errors.Join(err, l.expect(ctx, l.leader(node),
			"SELECT count(*) = $1 FROM pg_stat_replication WHERE state = 'streaming' AND sync_state = 'quorum'", len(members)-1))
	})
}

// Listens reports whether a process's port takes connections.
func Listens(ctx context.Context, p topology.Process) bool {
	conn, err := (&net.Dialer{Timeout: askPatience}).DialContext(ctx, "tcp", p.Address(p.Port))
	if err == nil {
		conn.Close()
	}
	return err == nil
}
