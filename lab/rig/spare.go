package rig

import (
	"context"
	"path/filepath"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/topology"
)

// Spare starts an empty cluster with this lab's nodes and the extension loaded, to restore into. It is a lab of its own,
// which goes down with this one. Its servers are its Leaders(topology.East), and the first cluster in its ConfigPath.
// settings are further lines for their postgresql.conf.
func (l *Lab) Spare(ctx context.Context, name string, settings ...string) (*Lab, error) {
	if filepath.Base(name) != name || !filepath.IsLocal(name) {
		return nil, problem.New(problem.BadConfig, "cannot name a spare cluster %q", name).WithHint("Use a plain word.")
	}
	t, err := topology.OneMachine(topology.Shape{Nodes: len(l.Leaders(topology.East)), Shards: l.Shards()})
	if err != nil {
		return nil, err
	}
	t.Deployment = name
	return upOnLoopback(ctx, Options{
		Dir: l.path("spares", name), BinDir: l.newestBuild(), Mode: ExtensionOnly, Settings: settings, Tethered: l.tethered, onlyEast: true,
	}, t)
}
