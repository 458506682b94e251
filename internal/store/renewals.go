package store

import (
	"context"
	"encoding/json"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// LastRenewal is the trace that the newest renewal of one node's lease has left in etcd.
type LastRenewal struct {
	// Revision rises with every renewal, so two readings show whether there was one in between. That needs no clock.
	Revision int64
	// Ceiling was a little above the node's clock at the time. Renewals gives 0 if that is not known, as after a rebuild.
	Ceiling fleet.Timestamp
}

// ceilingLead is the least by which a server keeps its ceiling ahead of its clock while it commits (extension/src/workers/keeper.c).
const ceilingLead = 900 * time.Millisecond

// HasTime reports whether it is known when the renewal was. A disk that has vouched for nothing yet shows the ceiling 1.
func (r LastRenewal) HasTime() bool { return r.Ceiling > 1 }

// Time is the node's clock at the renewal, or up to 100 ms later.
func (r LastRenewal) Time() fleet.Timestamp {
	return fleet.TimestampAt(r.Ceiling.Time().Add(-ceilingLead))
}

// Renewals has the last renewal of each node that has had a lease in a reign.
type Renewals map[fleet.NodeName]LastRenewal

// Newest gives the highest revision and the highest ceiling of any node.
func (r Renewals) Newest() (newest LastRenewal) {
	for _, last := range r {
		newest.Revision = max(newest.Revision, last.Revision)
		newest.Ceiling = max(newest.Ceiling, last.Ceiling)
	}
	return newest
}

// Renewals reads them for role's primary. A caller may shorten its wait for the last lease on the strength of the answer,
// so it goes through Raft as a write if exact is set: a paused member of etcd can answer a read with a stale value.
func (s *Store) Renewals(ctx context.Context, role fleet.Role, exact bool) (Renewals, error) {
	renewals, _, err := s.RenewalsAndSign(ctx, role, exact)
	return renewals, err
}

// RenewalsAndSign also gives the revision of the primary's newest sign of life, or 0 if it has left none in this reign.
func (s *Store) RenewalsAndSign(ctx context.Context, role fleet.Role, exact bool) (renewals Renewals, sign int64, err error) {
	prefix := s.ceilingKey(role.Reign, role.Primary, "")
	ops := []clientv3.Op{clientv3.OpGet(prefix, clientv3.WithPrefix()), clientv3.OpGet(s.aliveKey(role, ""), clientv3.WithLastRev()...),
		clientv3.OpGet(s.roleKey(), clientv3.WithKeysOnly())}
	if exact {
		ops = append(ops, clientv3.OpPut(s.prefix+"sync", ""))
	}
	reply, err := s.txn(ctx, nil, ops)
	if err != nil {
		return nil, 0, err
	}
	// A rebuild fills the same keys with a bar against old disks, which says nothing of when the node last renewed. Install writes
	// those before it makes the role record anew, and no renewal is allowed without that.
	var installed int64
	for _, kv := range reply.Responses[2].GetResponseRange().GetKvs() {
		installed = kv.CreateRevision
	}
	renewals = Renewals{}
	for _, kv := range reply.Responses[0].GetResponseRange().GetKvs() {
		last := LastRenewal{Revision: kv.ModRevision}
		if err := decode(kv.Key, kv.Value, &last.Ceiling); err != nil {
			return nil, 0, err
		}
		if last.Revision < installed {
			last.Ceiling = 0
		}
		renewals[fleet.NodeName(strings.TrimPrefix(string(kv.Key), prefix))] = last
	}
	for _, kv := range reply.Responses[1].GetResponseRange().GetKvs() {
		sign = kv.ModRevision
	}
	return renewals, sign, nil
}

func (s *Store) aliveKey(role fleet.Role, node fleet.NodeName) string {
	return s.epochPrefix(role.Reign) + "alive/" + string(role.Primary) + "/" + string(node)
}

// NoteSignOfLife says that a server of a node of role's primary runs, although it renews no lease. See lease.ShowLife.
func (s *Store) NoteSignOfLife(ctx context.Context, role fleet.Role, node fleet.NodeName) error {
	_, err := s.txn(ctx, nil, []clientv3.Op{clientv3.OpPut(s.aliveKey(role, node), "")})
	return err
}

func (s *Store) silentAfter(role fleet.Role, revision int64) (when []clientv3.Cmp) {
	for _, prefix := range []string{s.ceilingKey(role.Reign, role.Primary, ""), s.aliveKey(role, "")} {
		when = append(when, clientv3.Compare(clientv3.ModRevision(prefix), "<", revision+1).WithPrefix())
	}
	return when
}

// WatchedRenewal is a LastRenewal as a watch decodes it. The key's value is the ceiling alone.
type WatchedRenewal struct{ LastRenewal }

// UnmarshalJSON reads that value.
func (r *WatchedRenewal) UnmarshalJSON(text []byte) error { return json.Unmarshal(text, &r.Ceiling) }

// WatchRenewal yields the renewals of one node of role's primary.
func (s *Store) WatchRenewal(ctx context.Context, role fleet.Role, node fleet.NodeName) <-chan WatchedRenewal {
	return watch(ctx, s, s.ceilingKey(role.Reign, role.Primary, node), func(r *WatchedRenewal, revision int64) { r.Revision = revision })
}
