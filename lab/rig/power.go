package rig

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/topology"
)

// The layout of extension/src/node/acknowledged.c: each life of a server has one slot, by its number.
const (
	memorySegments = "/dev/shm/tidemark.acknowledged.2.*"
	memorySlots    = 65536
	memorySlotSize = 16
)

// CutPower kills the targets' servers, and wipes what their machines' memory knows of their commits. All the lab's servers share one
// machine, so Kill alone leaves that memory as a witness. They stay down until Start or RollBackDisk.
func (l *Lab) CutPower(ctx context.Context, targets ...string) error {
	return l.act(ctx, only(topology.Server, targets), func(servers []topology.Process) error {
		return inParallel(ctx, servers, func(ctx context.Context, server topology.Process) error {
			var life int64
			if err := l.connected(ctx, server, func(conn *pgx.Conn) error {
				return conn.QueryRow(ctx, `SELECT tidemark.incarnation()`).Scan(&life)
			}); err != nil {
				return err
			}
			if err := l.table.Kill(ctx, server.ID()); err != nil {
				return err
			}
			return wipeMemoryOf(life)
		})
	})
}

func wipeMemoryOf(life int64) error {
	segments, err := filepath.Glob(memorySegments)
	for _, name := range segments {
		file, err := os.OpenFile(name, os.O_WRONLY, 0)
		if errors.Is(err, os.ErrPermission) {
			continue // it is another user's
		} else if err != nil {
			return err
		}
		_, err = file.WriteAt(make([]byte, memorySlotSize), life%memorySlots*memorySlotSize)
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return err
}
