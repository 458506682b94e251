package store

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// DamagedTable is a table whose rows on a standby node are not the ones that were replicated.
type DamagedTable struct {
	Node  fleet.NodeName `json:"node"`
	Shard string         `json:"shard"`
	Table string         `json:"table"`
	Found time.Time      `json:"found"`
	// OnPrimary says that it is the twin's rows that are wrong. Such a table is not in quarantine. The entry is for the twin, which
	// looks at the table when it becomes the standby.
	OnPrimary bool `json:"on_primary,omitempty"`
	// ID finds such a table if it has been renamed since. It is 0 in format 2.
	ID int64 `json:"id,omitempty,string"`
}

func (d DamagedTable) String() string {
	return fmt.Sprintf("%s.%s on node %s", d.Shard, d.Table, d.Node)
}

func (s *Store) quarantinePrefix(reign fleet.Epoch) string {
	return s.epochPrefix(reign) + "quarantine/"
}

// SetQuarantine replaces the list of a standby node's damaged tables. The node's database has the original. This copy is
// for a failover, which must not depend on anything but etcd.
func (s *Store) SetQuarantine(ctx context.Context, reign fleet.Epoch, node fleet.NodeName, tables []DamagedTable) error {
	key := s.quarantinePrefix(reign) + string(node)
	for {
		var stored []DamagedTable
		revision, err := s.get(ctx, key, &stored)
		if err != nil || slices.EqualFunc(stored, tables, func(a, b DamagedTable) bool {
			return a.String() == b.String() && a.OnPrimary == b.OnPrimary && a.ID == b.ID
		}) {
			return err
		}
		// An empty list stays, so that the revision never returns to one that a late copy of this request would match.
		reply, err := s.txn(ctx, []clientv3.Cmp{unchanged(key, revision)}, []clientv3.Op{put(key, tables)})
		if err != nil || reply.Succeeded {
			return err
		}
	}
}

// Quarantine lists the damaged tables of all of the standby's nodes.
func (s *Store) Quarantine(ctx context.Context, role fleet.Role) (all []DamagedTable, err error) {
	reply, err := s.txn(ctx, nil, []clientv3.Op{clientv3.OpGet(s.quarantinePrefix(role.Reign), clientv3.WithPrefix())})
	if err != nil {
		return nil, err
	}
	for _, kv := range reply.Responses[0].GetResponseRange().GetKvs() {
		var tables []DamagedTable
		if err := decode(kv.Key, kv.Value, &tables); err != nil {
			return nil, err
		}
		all = append(all, tables...)
	}
	return slices.DeleteFunc(all, func(d DamagedTable) bool { return d.OnPrimary || !slices.Contains(role.Nodes, d.Node) }), nil
}

// DamagedAsPrimary lists a node's tables that its twin found damaged on the primary, in the earlier reigns that etcd still has.
func (s *Store) DamagedAsPrimary(ctx context.Context, role fleet.Role, node fleet.NodeName) (all []DamagedTable, err error) {
	reply, err := s.txn(ctx, nil, []clientv3.Op{clientv3.OpGet(s.epochPrefix(0), clientv3.WithRange(s.epochPrefix(role.Reign)))})
	if err != nil {
		return nil, err
	}
	for _, kv := range reply.Responses[0].GetResponseRange().GetKvs() {
		var tables []DamagedTable
		if strings.HasSuffix(string(kv.Key), "/quarantine/"+string(node)) && decode(kv.Key, kv.Value, &tables) == nil {
			all = append(all, tables...)
		}
	}
	return slices.DeleteFunc(all, func(d DamagedTable) bool { return !d.OnPrimary }), nil
}
