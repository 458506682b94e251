package rig

import "context"

const allOfEtcd = "etcd:all"

// LoseEtcd kills every member of etcd, and starts them with empty disks. They found a new, empty etcd.
func (l *Lab) LoseEtcd(ctx context.Context) error { return l.EmptyDisk(ctx, allOfEtcd) }

// SnapshotEtcd saves the disks of all members at one instant, for RollBackEtcd.
func (l *Lab) SnapshotEtcd(ctx context.Context) error { return l.SnapshotDisk(ctx, allOfEtcd) }

// RollBackEtcd restarts every member from that snapshot. None of them can tell, since each has forgotten what the others have.
func (l *Lab) RollBackEtcd(ctx context.Context) error { return l.RollBackDisk(ctx, allOfEtcd) }
