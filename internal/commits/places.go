package commits

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// rolePatience is short, since the commits do not need etcd.
const rolePatience = 2 * time.Second

// sourceKey has no cluster for the archive.
type sourceKey struct {
	cluster fleet.ClusterName
	node    fleet.NodeName
}

// Close ends the connections, and removes the temporary files.
func (r *Reader) Close() {
	for _, s := range r.sources {
		s.close()
	}
}

func (r *Reader) roomOfNode() int {
	return max(2*roundBytes/max(len(r.Config.Clusters[0].Nodes), 1), sliceBytes)
}

// survey learns which cluster is the standby, and lists every node that a marker may cover.
func (r *Reader) survey(ctx context.Context) []fleet.NodeName {
	if fresh, err := r.Config.Reload(); err == nil && fresh != r.Config { // else the last good one serves
		r.Close()
		r.Config, r.sources = fresh, nil
	}
	asking, cancel := context.WithTimeout(ctx, rolePatience)
	defer cancel()
	if role, err := r.Deployment.Role(asking); err == nil {
		r.role = role
	}
	nodes := map[fleet.NodeName]bool{}
	for _, node := range slices.Concat(r.role.Nodes, r.role.Retired) {
		nodes[node] = true
	}
	if len(nodes) == 0 && r.Archive != nil {
		archived, _ := r.Archive.Nodes(ctx) // each node's source reports the failure
		for _, node := range archived {
			nodes[node] = true
		}
	}
	for _, node := range r.Config.Clusters[0].Nodes {
		if r.role.Epoch == 0 {
			nodes[node.Name] = true
		}
	}
	return slices.Sorted(maps.Keys(nodes))
}

// places gives the sources for a node's commits up to a marker, the best first. The primary is the last resort, and only for the
// time when it was the standby.
func (r *Reader) places(node fleet.NodeName, m fleet.Marker) []place {
	if r.sources == nil {
		r.sources = map[sourceKey]source{}
	}
	var first, last []place
	if r.Archive != nil {
		key := sourceKey{node: node}
		if r.sources[key] == nil {
			r.sources[key] = &archived{archive: r.Archive, node: node, room: r.roomOfNode()}
		}
		last = append(last, place{"the archive", r.sources[key]})
	}
	for _, cluster := range r.Config.Clusters {
		key, servers := sourceKey{cluster.Name, node}, cluster.Node(node)
		if len(servers.Servers) == 0 {
			continue
		} else if r.sources[key] == nil {
			r.sources[key] = &tables{node: servers, optional: r.Archive != nil}
		}
		switch p := (place{string(cluster.Name), r.sources[key]}); {
		case cluster.Name == r.role.Standby:
			first = append(first, p)
		case m.Epoch < r.role.Reign || r.role.Epoch == 0:
			last = append(last, place{p.name, former{p.source, r.role.Epoch != 0}})
		default:
			p.close()
		}
	}
	if len(first)+len(last) == 0 {
		return []place{{r.Config.Path, unlisted{}}}
	}
	return append(first, last...)
}

// distrustServers leaves the next attempts to the archive, if there is one.
func (r *Reader) distrustServers() {
	for _, s := range r.sources {
		if t, ok := s.(*tables); ok && t.optional {
			_ = t.rest(errMisfit, maxRest)
		}
	}
}

// former is a cluster that may not be the standby. If it is known not to be, it will come no further.
type former struct {
	source
	isPrimary bool
}

func (f former) verdict(err error) error {
	if f.isPrimary && errors.Is(err, errNotYet) {
		return lack("it was not the standby then")
	}
	return err
}

func (f former) open(ctx context.Context, at fleet.Marker) (opening, error) {
	o, err := f.source.open(ctx, at)
	return o, f.verdict(err)
}

func (f former) read(ctx context.Context, above fleet.Timestamp, next uint64, through fleet.Timestamp) (*pages, error) {
	p, err := f.source.read(ctx, above, next, through)
	return p, f.verdict(err)
}

// unlisted stands for a node that the configuration does not name, where there is no archive.
type unlisted struct{}

func (unlisted) close() {}

func (unlisted) open(context.Context, fleet.Marker) (opening, error) { return opening{}, errNotYet }

func (unlisted) read(context.Context, fleet.Timestamp, uint64, fleet.Timestamp) (*pages, error) {
	return nil, errNotYet
}
