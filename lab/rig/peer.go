package rig

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/tidemark-db/tidemark/lab/topology"
)

// CloneStandby replaces a server with a physical standby of one in the other region, for comparing with PostgreSQL's own
// streaming. The slot keeps the WAL from the copy on. The caller sets primary_conninfo.
func (l *Lab) CloneStandby(ctx context.Context, name, of, slot string) error {
	standby, _ := l.Topology.Find(topology.Server, name)
	primary, _ := l.Topology.Find(topology.Server, of)
	if err := l.Kill(ctx, "server:"+name); err != nil {
		return err
	}
	dir := l.dataDir(standby)
	if err := errors.Join(os.RemoveAll(dir), l.postgres.MakeDir(dir)); err != nil {
		return err
	}
	if err := l.postgres.Run("pg_basebackup", "-d", l.admin(primary), "-D", dir, "--checkpoint=fast", "--no-manifest", "--create-slot", "--slot", slot); err != nil {
		return err
	}
	if err := l.postgres.WriteFile(filepath.Join(dir, "standby.signal"), nil); err != nil {
		return err
	}
	return l.Start(ctx, "server:"+name)
}

// LinkPid is the process that carries the traffic between sites, or 0.
func (l *Lab) LinkPid() int {
	pid, _ := l.look(linkDaemon)
	return pid
}
