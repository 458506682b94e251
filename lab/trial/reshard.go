package trial

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
)

// resharder reaches whichever cluster takes writes now.
func resharder(ctx context.Context, lab *rig.Lab) (payments.Resharder, error) {
	var failures []error
	for _, cluster := range topology.Clusters() {
		leaders := lab.Leaders(cluster)
		writable, err := Ask[bool](ctx, leaders[0].Conninfo+" connect_timeout=5", "SELECT tidemark.current_epoch() IS NOT NULL")
		if failures = append(failures, err); writable {
			r := payments.Resharder{}
			for _, server := range leaders {
				r[server.Node] = server.Conninfo
			}
			return r, nil
		}
	}
	return nil, errors.Join(append(failures, errors.New("neither cluster takes writes"))...)
}

func reshard(ctx context.Context, lab *rig.Lab, step func(context.Context, payments.Resharder) error) error {
	return Until(ctx, Patience, func(ctx context.Context) error {
		r, err := resharder(ctx, lab)
		if err != nil {
			return err
		}
		return step(ctx, r)
	})
}

// Owners gives the node of each shard of the payments data.
func Owners(ctx context.Context, lab *rig.Lab) (owners map[string]string, err error) {
	err = reshard(ctx, lab, func(ctx context.Context, r payments.Resharder) (err error) {
		owners, err = r.Owners(ctx)
		return err
	})
	return owners, err
}

// MoveShard takes a shard to a node, or with none given to the one after its own. It outlasts faults.
func MoveShard(ctx context.Context, lab *rig.Lab, shard, node string) error {
	owners, err := ownersWith(ctx, lab, shard, node)
	if err != nil {
		return err
	}
	leaders := lab.Leaders(topology.East)
	for i, server := range leaders {
		if server.Node == owners[shard] {
			node = cmp.Or(node, leaders[(i+1)%len(leaders)].Node)
		}
	}
	return reshard(ctx, lab, func(ctx context.Context, r payments.Resharder) error { return r.Move(ctx, shard, node) })
}

// SplitShard makes half of a shard a new one on a node, or with none given on its own. It outlasts faults.
func SplitShard(ctx context.Context, lab *rig.Lab, shard, node string) (newShard string, err error) {
	owners, err := ownersWith(ctx, lab, shard, node)
	if err != nil {
		return "", err
	}
	newShard, node = payments.NextShard(owners), cmp.Or(node, owners[shard])
	return newShard, reshard(ctx, lab, func(ctx context.Context, r payments.Resharder) error { return r.Split(ctx, shard, newShard, node) })
}

// ownersWith refuses names that no patience would make right.
func ownersWith(ctx context.Context, lab *rig.Lab, shard, node string) (map[string]string, error) {
	if node != "" {
		if _, err := lab.Select(topology.East + "-" + node); err != nil {
			return nil, fmt.Errorf("cannot find node %q: nodes are named like n0", node)
		}
	}
	owners, err := Owners(ctx, lab)
	if err == nil && owners[shard] == "" {
		err = fmt.Errorf("cannot find the payments shard %q", shard)
	}
	return owners, err
}
