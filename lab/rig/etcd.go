package rig

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/lab/process"
	"github.com/tidemark-db/tidemark/lab/topology"
)

const allOfEtcd = "etcd:all"

// LoseEtcd kills every member of etcd, and starts them with empty disks. They found a new, empty etcd.
func (l *Lab) LoseEtcd(ctx context.Context) error { return l.EmptyDisk(ctx, allOfEtcd) }

// SnapshotEtcd saves the disks of all members at one instant, for RollBackEtcd.
func (l *Lab) SnapshotEtcd(ctx context.Context) error { return l.SnapshotDisk(ctx, allOfEtcd) }

// RollBackEtcd restarts every member from that snapshot. Each has forgotten what the others have, so only their clients can tell them.
func (l *Lab) RollBackEtcd(ctx context.Context) error { return l.RollBackDisk(ctx, allOfEtcd) }

// RollBackEtcdUnseen is RollBackEtcd with the agents and coordinators frozen until every member has stopped waiting for their word. The
// restored etcd then runs, as an operator's own would.
func (l *Lab) RollBackEtcdUnseen(ctx context.Context) error {
	clients, errClients := l.Select("agent:all", "coordinator:all")
	members, errMembers := l.Select(allOfEtcd)
	if err := errors.Join(errClients, errMembers, l.Kill(ctx, allOfEtcd)); err != nil {
		return err
	}
	awake := l.table.Identities(ids(slices.DeleteFunc(clients, func(p topology.Process) bool { return !l.running(p) }))...)
	defer process.Resume(awake...)
	if _, err := process.Pause(ctx, awake...); err != nil {
		return err
	}
	starts := func(member topology.Process) int {
		return strings.Count(l.LogTail(member.ID(), 1<<24), "starting etcd")
	}
	before := map[string]int{}
	for _, member := range members {
		before[member.ID()] = starts(member)
	}
	if err := l.RollBackEtcd(ctx); err != nil {
		return err
	}
	return until(ctx, "the restored members run", func() error {
		for _, member := range members {
			if starts(member) == before[member.ID()] {
				return fmt.Errorf("%s has not started etcd", member.ID())
			}
		}
		return nil
	})
}
