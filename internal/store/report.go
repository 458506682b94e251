package store

import (
	"context"
	"encoding/json"
	"maps"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/redact"
)

// Milestone is a node's part in a handoff.
type Milestone string

// The milestones.
const (
	// Sealed: the primary's node will never commit again in this epoch.
	Sealed Milestone = "sealed"
	// Fenced: this epoch began with an abort, and the primary's node refuses writes in all earlier ones.
	Fenced Milestone = "fenced"
	// Opened: the primary's node takes writes in this epoch.
	Opened Milestone = "opened"
	// Following: the old primary's node has become the standby of the reign that began with this epoch.
	Following Milestone = "following"
	// Holding: the standby's node has seen a failover's first fence, and says how far it can catch up.
	Holding Milestone = "holding"
)

// Report says that a node has reached a milestone or, if it has an Obstacle, why it has not.
type Report struct {
	Server fleet.ServerName `json:"server"`
	// Clock, with Sealed, is at or above every commit of the node.
	Clock fleet.Timestamp `json:"clock,omitempty"`
	// Earliest and Reach, with Holding, are the lowest and the highest timestamp up to which the node could apply.
	Earliest fleet.Timestamp `json:"earliest,omitempty"`
	Reach    fleet.Timestamp `json:"reach,omitempty"`
	// Sound, with Holding, has the lines that the twin has found sound. It is stored from format 4 on.
	Sound fleet.Runs `json:"sound,omitempty"`
	// Stuck, with Holding, says why the node has been unable to apply for some seconds.
	Stuck string `json:"stuck,omitempty"`
	// FailsAt, with Holding, is a grid line up to which the node has tried to apply, and would fail again. If FailsFirstThere is
	// set, the change that fails lies in the interval which that line ends. Otherwise it may lie in an earlier one.
	FailsAt         fleet.Timestamp `json:"fails_at,omitempty"`
	FailsFirstThere bool            `json:"fails_first_there,omitempty"`
	// Differs, with Holding, names a table in which the node could not apply up to DiffersAt, because its rows are not the primary's.
	Differs   string          `json:"differs,omitempty"`
	DiffersAt fleet.Timestamp `json:"differs_at,omitempty"`
	// Passwordless, with Opened, names some roles that can log in, and for which a refill had no password.
	Passwordless []string `json:"passwordless,omitempty"`
	// Recopy, with Following, says why the node is being copied again and so is not at the base.
	Recopy string `json:"recopy,omitempty"`
	// Incomplete, with Following, says that the node may have lost writes which its report lacks.
	Incomplete bool      `json:"incomplete,omitempty"`
	Obstacle   *Obstacle `json:"obstacle,omitempty"`

	Revision int64 `json:"-"`
}

// MarshalJSON leaves PostgreSQL's messages out, since viewers and every agent can read etcd.
func (r Report) MarshalJSON() ([]byte, error) {
	type fields Report
	if r.Obstacle != nil {
		r.Obstacle = new(*r.Obstacle) // the caller keeps its own
	}
	redact.All(&r)
	return json.Marshal(fields(r))
}

// Obstacle is a problem.Error in etcd.
type Obstacle struct {
	Code   problem.Code `json:"code"`
	Fact   string       `json:"fact"`
	Detail string       `json:"detail,omitempty"`
	Hint   string       `json:"hint,omitempty"`
}

// Reports holds the newest report of each node that has made one.
type Reports map[fleet.NodeName]Report

// Missing lists the nodes that have not reached the milestone.
func (r Reports) Missing(nodes []fleet.NodeName) (missing []fleet.NodeName) {
	for _, node := range nodes {
		if report, ok := r[node]; !ok || report.Obstacle != nil {
			missing = append(missing, node)
		}
	}
	return missing
}

func (s *Store) reportPrefix(epoch fleet.Epoch, m Milestone) string {
	return s.epochPrefix(epoch) + string(m) + "/"
}

// Report stores a node's report of Opened, Following or Holding. An obstacle never replaces a success, so a late one is harmless.
func (s *Store) Report(ctx context.Context, epoch fleet.Epoch, m Milestone, node fleet.NodeName, r Report) error {
	key := s.reportPrefix(epoch, m) + string(node)
	if r.Obstacle != nil {
		key += obstacleSuffix
	}
	_, err := s.txn(ctx, nil, []clientv3.Op{put(key, r)})
	return err
}

// Success reads the report with which a node last reached a milestone. Its Revision is 0 if there is none, and it has an Obstacle
// if it was withdrawn.
func (s *Store) Success(ctx context.Context, epoch fleet.Epoch, m Milestone, node fleet.NodeName) (r Report, err error) {
	reply, err := s.txn(ctx, nil, []clientv3.Op{clientv3.OpGet(s.reportPrefix(epoch, m) + string(node))})
	if err != nil {
		return r, err
	}
	r.Revision, err = decodeReply(reply, 0, &r)
	return r, err
}

// WithdrawSuccess replaces a node's success by a report with an Obstacle, and gives the revision of that. It is for a node that
// has gone back, as with an older disk.
func (s *Store) WithdrawSuccess(ctx context.Context, epoch fleet.Epoch, m Milestone, node fleet.NodeName, r Report) (int64, error) {
	reply, err := s.txn(ctx, nil, []clientv3.Op{put(s.reportPrefix(epoch, m)+string(node), r)})
	if err != nil {
		return 0, err
	}
	return reply.Header.Revision, nil
}

const obstacleSuffix = "/obstacle"

// ReportSeal stores a node's seal, if its server is the leader and no other server may still hold the node's lease. A
// seal speaks for the whole node, and a predecessor that is still writing would make it a lie.
func (s *Store) ReportSeal(ctx context.Context, role fleet.Role, node fleet.NodeName, l Leader, clock fleet.Timestamp) (stored bool, err error) {
	holder := s.holderKey(role.Reign, node)
	mine := put(holder, Holder{Server: l.Server, Timeline: l.Timeline})
	reply, err := s.txn(ctx,
		[]clientv3.Cmp{s.leads(role.Primary, node, l), clientv3.Compare(clientv3.Value(holder), "=", string(mine.ValueBytes()))},
		// The first seal stands. A later reading of the clock would only move the goal.
		[]clientv3.Op{clientv3.OpTxn([]clientv3.Cmp{unchanged(s.sealKey(role.Epoch, node), 0)},
			[]clientv3.Op{put(s.sealKey(role.Epoch, node), Report{Server: l.Server, Clock: clock})}, nil)})
	return err == nil && reply.Succeeded, err
}

// Reports reads the nodes' reports of a milestone.
func (s *Store) Reports(ctx context.Context, epoch fleet.Epoch, m Milestone) (Reports, error) {
	prefix := s.reportPrefix(epoch, m)
	reply, err := s.txn(ctx, nil, []clientv3.Op{clientv3.OpGet(prefix, clientv3.WithPrefix())})
	if err != nil {
		return nil, err
	}
	reports := Reports{}
	for _, kv := range reply.Responses[0].GetResponseRange().GetKvs() {
		reports.merge(prefix, kv)
	}
	return reports, nil
}

// merge takes a stored report if it is news: a success after an obstacle, or else the later one.
func (r Reports) merge(prefix string, kv *mvccpb.KeyValue) (news bool) {
	node := fleet.NodeName(strings.TrimSuffix(strings.TrimPrefix(string(kv.Key), prefix), obstacleSuffix))
	next := Report{Revision: kv.ModRevision}
	if decode(kv.Key, kv.Value, &next) != nil {
		return false
	}
	known, ok := r[node]
	if sameKind := (known.Obstacle == nil) == (next.Obstacle == nil); ok && (sameKind && known.Revision >= next.Revision || !sameKind && known.Obstacle == nil) {
		return false
	}
	r[node] = next
	return true
}

// WatchReports yields the nodes' reports as they come in. Like watch, it listens to every member.
func (s *Store) WatchReports(ctx context.Context, epoch fleet.Epoch, m Milestone) <-chan Reports {
	prefix := s.reportPrefix(epoch, m)
	values := make(chan Reports, 1)
	var mu sync.Mutex
	reports := Reports{}
	offer := func(kvs ...*mvccpb.KeyValue) {
		mu.Lock()
		defer mu.Unlock()
		news := false
		for _, kv := range kvs {
			news = reports.merge(prefix, kv) || news
		}
		if news {
			select {
			case <-values:
			default:
			}
			values <- maps.Clone(reports)
		}
	}
	for _, member := range s.members {
		go func() {
			for ctx.Err() == nil {
				watchPrefix(ctx, member, prefix, offer)
				select {
				case <-ctx.Done():
				case <-time.After(rewatchAfter):
				}
			}
		}()
	}
	return values
}

func watchPrefix(ctx context.Context, m member, prefix string, offer func(...*mvccpb.KeyValue)) {
	ctx, cancel := m.connected.untilNext(clientv3.WithRequireLeader(ctx))
	defer cancel()
	getCtx, cancelGet := context.WithTimeout(ctx, requestTimeout)
	defer cancelGet()
	now, err := m.client.Get(getCtx, prefix, clientv3.WithPrefix())
	if err != nil {
		return
	}
	offer(now.Kvs...)
	for reply := range m.client.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(now.Header.Revision+1), clientv3.WithFilterDelete()) {
		for _, event := range reply.Events {
			offer(event.Kv)
		}
	}
}
