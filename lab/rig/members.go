package rig

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"go.yaml.in/yaml/v3"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/topology"
)

// A topology never changes, so it has the ports of every node that the lab may ever add. A file in run/ says that a node
// is not in service, and each configuration has a twin there that lists them all.
const (
	reserved = "reserved"
	retired  = "retired"
)

func (l *Lab) is(node, state string) bool {
	_, err := os.Stat(l.path("run", node+"."+state))
	return err == nil
}

func (l *Lab) mark(node, state string) error {
	return os.WriteFile(l.path("run", node+"."+state), nil, 0o644)
}

// InService is false for the processes of a node that is yet to be added, or has been retired.
func (l *Lab) InService(p topology.Process) bool {
	return p.Node == "" || !l.is(p.Node, reserved) && !l.is(p.Node, retired)
}

// Reserve lists the nodes that AddNode can still add.
func (l *Lab) Reserve() (nodes []string) {
	for _, p := range l.Topology.Processes {
		if p.Node != "" && !slices.Contains(nodes, p.Node) && l.is(p.Node, reserved) {
			nodes = append(nodes, p.Node)
		}
	}
	return nodes
}

func (l *Lab) wholeConfigPath(site string) string { return l.path("run", "whole-"+site+".yaml") }

// listMembers rewrites the configurations with the nodes that are in service.
func (l *Lab) listMembers() error {
	for site, path := range l.configPaths() {
		whole, err := os.ReadFile(l.wholeConfigPath(site))
		if err != nil {
			return err
		}
		var c config.Config
		if err := yaml.Unmarshal(whole, &c); err != nil {
			return err
		}
		for i := range c.Clusters {
			c.Clusters[i].Nodes = slices.DeleteFunc(c.Clusters[i].Nodes, func(n config.Node) bool { return !l.InService(topology.Process{Node: string(n.Name)}) })
		}
		heading, _, _ := bytes.Cut(whole, []byte("\n"))
		if err := writeConfig(path, string(heading), &c); err != nil {
			return err
		}
	}
	return l.writeOwnConfigs()
}

// AddNode starts the next node of the reserve in both clusters, with no shards, and returns once a sync point covers it.
// The flags are for "tidemark init".
func (l *Lab) AddNode(ctx context.Context, flags ...string) (node string, err error) {
	if node, err = l.StartNode(ctx); err != nil {
		return node, err
	}
	if _, err := l.Output(ctx, append([]string{"init", "--wait"}, flags...)...); err != nil {
		return node, err
	}
	return node, inParallel(ctx, l.processesOf(node, topology.Server), l.awaitSlotCopy)
}

func (l *Lab) processesOf(node string, kind topology.Kind) []topology.Process {
	return l.Topology.Where(func(p topology.Process) bool { return p.Kind == kind && p.Node == node })
}

// StartNode is the part of AddNode that comes before "tidemark init".
func (l *Lab) StartNode(ctx context.Context) (node string, err error) {
	reserve := l.Reserve()
	if len(reserve) == 0 {
		return "", problem.New(problem.Refused, "cannot add a node: this lab has none in reserve").WithHint("Start it with --reserve.")
	}
	node = reserve[0]
	if err := l.makeServers(ctx, l.processesOf(node, topology.Server)); err != nil {
		return node, err
	}
	return node, errors.Join(os.Remove(l.path("run", node+"."+reserved)), l.listMembers(), l.start(ctx, l.processesOf(node, topology.Agent)), l.describe(ctx))
}

// RetireNode retires a node that holds no shard, and stops its agents. Its servers run on, for reads at earlier points.
func (l *Lab) RetireNode(ctx context.Context, node string) error {
	var told struct{ Tidied bool }
	if out, err := l.Output(ctx, "retire", "--node", node, "--yes", "--json"); err != nil {
		return err
	} else if err := json.Unmarshal(out, &told); err != nil || !told.Tidied {
		return errors.Join(fmt.Errorf("%s is retired, but its last sync point is not archived or it still has a slot", node), err)
	}
	agents := l.Topology.Where(func(p topology.Process) bool { return p.Kind == topology.Agent && p.Node == node })
	return errors.Join(l.mark(node, retired), l.table.Kill(ctx, ids(agents)...), l.listMembers(), l.describe(ctx))
}

func writeConfig(path, heading string, c *config.Config) error {
	var text bytes.Buffer
	fmt.Fprintln(&text, heading)
	encoder := yaml.NewEncoder(&text)
	encoder.SetIndent(2)
	return errors.Join(encoder.Encode(c), encoder.Close(), replaceFile(path, text.Bytes()))
}
