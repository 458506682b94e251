package store

import (
	"bytes"
	"context"
	"fmt"
	"strconv"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// ForeignEtcd is the code for an etcd that may not be the one that the other region uses.
const ForeignEtcd problem.Code = "foreign_etcd"

// epochPrefix holds what belongs to an epoch, or to the reign that began with it.
func (s *Store) epochPrefix(epoch fleet.Epoch) string {
	return fmt.Sprintf("%sepochs/%020d/", s.prefix, epoch)
}

func (s *Store) ceilingKey(reign fleet.Epoch, cluster fleet.ClusterName, node fleet.NodeName) string {
	return s.epochPrefix(reign) + "ceilings/" + string(cluster) + "/" + string(node)
}

func (s *Store) leasedKey(reign fleet.Epoch, cluster fleet.ClusterName, node fleet.NodeName) string {
	return s.epochPrefix(reign) + "leased/" + string(cluster) + "/" + string(node)
}

// dismissedKey holds the incarnation that was dismissed. It speaks only for the leader's record that was written together with it.
func (s *Store) dismissedKey(reign fleet.Epoch, cluster fleet.ClusterName, node fleet.NodeName) string {
	return s.epochPrefix(reign) + "dismissed/" + string(cluster) + "/" + string(node)
}

func (s *Store) holderKey(reign fleet.Epoch, node fleet.NodeName) string {
	return s.epochPrefix(reign) + "holders/" + string(node)
}

func (s *Store) sealKey(epoch fleet.Epoch, node fleet.NodeName) string {
	return s.reportPrefix(epoch, Sealed) + string(node)
}

// Holder is the last server that was allowed a node's lease in a reign. It is zero if none was.
type Holder struct {
	Server   fleet.ServerName `json:"server"`
	Timeline uint32           `json:"timeline"`

	Revision int64 `json:"-"`
}

// Is reports whether the holder is this leader or an earlier life of it. A server's lease ends with its life.
func (h Holder) Is(l Leader) bool { return h.Server == l.Server && h.Timeline == l.Timeline }

// Renewal asks whether a server may have a lease now.
type Renewal struct {
	Role   fleet.Role
	Node   fleet.NodeName
	Leader Leader
	// Holder is the one that the caller knows of. If it is another server, the caller has waited out its lease.
	Holder  Holder
	Ceiling fleet.Timestamp
	Heard   Heard
	// Replaces counts if Heard has a note. The renewal is then refused if etcd's record is of the same life and has a higher serial than
	// this. It may be from before the server's machine was taken back, and must not be lost before the server has seen it.
	Replaces TokenSerial
	// Sealed says that the server refuses writes in this epoch. No other gets a lease once the node has said so.
	Sealed bool
}

// Verdict answers a Renewal, with the records as they stand after it.
type Verdict struct {
	Allowed bool
	Etcd    string // the id of the etcd cluster that answered
	Role    fleet.Role
	Leader  Leader
	Holder  Holder
	Head    fleet.Marker
	// Leased is the life that was last allowed the lease, and Last that renewal. They are read only if this one is refused.
	Leased Leader
	Last   LastRenewal
	// Dismissed says that no partner answered Leased any more when Leader replaced it. It too is read only after a refusal.
	Dismissed bool
	// Unrecognised is the record for which the renewal was refused: see Renewal.Replaces.
	Unrecognised *Heard
	// Voters is how many members have a vote, if that etcd was founded by force. It is 0 for any other.
	Voters int
}

// Renew allows a lease if the role record, the node's leader and the holder are all as the caller thinks. It is a write,
// because a paused member of etcd can answer a read with a stale value.
//
// A hedged copy that lands late may lower the recorded ceiling until the next renewal. That refuses nobody wrongly.
func (s *Store) Renew(ctx context.Context, r Renewal) (v Verdict, err error) {
	cluster, holderKey := r.Role.Primary, s.holderKey(r.Role.Reign, r.Node)
	when := append(s.roleIs(r.Role), s.leads(cluster, r.Node, r.Leader), unchanged(holderKey, r.Holder.Revision))
	if !r.Sealed {
		when = append(when, unchanged(s.sealKey(r.Role.Epoch, r.Node), 0))
	}
	writes := []clientv3.Op{put(s.ceilingKey(r.Role.Reign, cluster, r.Node), r.Ceiling)}
	writes = append(writes, put(s.leasedKey(r.Role.Reign, cluster, r.Node), r.Leader))
	if r.Heard.Life != "" {
		writes = append(writes, putHeard(s.heardKey(r.Role.Reign, cluster, r.Node), r.Heard))
	}
	if !r.Holder.Is(r.Leader) {
		writes = append(writes, put(holderKey, Holder{Server: r.Leader.Server, Timeline: r.Leader.Timeline}))
	}
	guarded := r.Heard.Note != nil
	if key := s.heardKey(r.Role.Reign, cluster, r.Node); guarded {
		writes = []clientv3.Op{clientv3.OpTxn(heardAfter(key, r.Heard.Life, r.Replaces), []clientv3.Op{clientv3.OpGet(key)}, writes)}
	}
	reads := []clientv3.Op{clientv3.OpGet(s.leaderKey(cluster, r.Node)), clientv3.OpGet(holderKey), clientv3.OpGet(s.headKey())}
	// The role record names every node, so it is sent back only if it may have changed.
	why := []clientv3.Op{clientv3.OpGet(s.roleKey()), clientv3.OpGet(s.leasedKey(r.Role.Reign, cluster, r.Node)), clientv3.OpGet(s.ceilingKey(r.Role.Reign, cluster, r.Node)),
		clientv3.OpGet(s.dismissedKey(r.Role.Reign, cluster, r.Node))}
	allowed, refused := append(writes, reads...), append(why, reads...)
	type counted struct {
		*clientv3.TxnResponse
		voters int
	}
	answer, err := ask(ctx, s, func(ctx context.Context, c *clientv3.Client) (counted, error) {
		reply, err := c.Txn(ctx).If(when...).Then(allowed...).Else(refused...).Commit()
		if err != nil {
			return counted{}, err
		}
		if r.Role.Identity.Forced {
			voters, err := countVoters(ctx, c)
			return counted{reply, voters}, err
		}
		return counted{reply, 0}, s.countMembers(ctx, c, raftTerm{reply.Header.ClusterId, reply.Header.RaftTerm})
	})
	if err != nil {
		return v, err
	}
	reply := answer.TxnResponse
	v = Verdict{Allowed: reply.Succeeded, Voters: answer.voters, Etcd: strconv.FormatUint(reply.Header.ClusterId, 16)}
	first := len(reply.Responses) - len(reads)
	if v.Allowed {
		v.Role = r.Role
	} else if v.Role.Revision, err = decodeReply(reply, 0, &v.Role); err != nil {
		return v, err
	} else if _, err = decodeReply(reply, 1, &v.Leased); err != nil {
		return v, err
	} else if v.Last.Revision, err = decodeReply(reply, 2, &v.Last.Ceiling); err != nil {
		return v, err
	}
	if guard := reply.Responses[0].GetResponseTxn(); v.Allowed && guarded && guard.Succeeded {
		var recorded Heard
		if _, err = decodeReply((*clientv3.TxnResponse)(guard), 0, &recorded); err != nil {
			return v, err
		}
		// It is this very renewal if a hedged copy has landed first.
		if !bytes.Equal(recorded.Note, r.Heard.Note) {
			v.Allowed, v.Unrecognised = false, &recorded
		}
	}
	if v.Leader.Term, err = decodeReply(reply, first, &v.Leader); err != nil {
		return v, err
	}
	if !reply.Succeeded {
		var life string
		written, err := decodeReply(reply, 3, &life)
		if err != nil {
			return v, err
		}
		v.Dismissed = life != "" && life == v.Leased.Incarnation && written == v.Leader.Term
	}
	if v.Holder.Revision, err = decodeReply(reply, first+1, &v.Holder); err != nil {
		return v, err
	}
	_, err = decodeReply(reply, first+2, &v.Head)
	return v, err
}

// countVoters gives the number of members that have a vote, as the member that is asked sees it.
func countVoters(ctx context.Context, c *clientv3.Client) (voters int, err error) {
	list, err := c.MemberList(ctx, clientv3.WithSerializable())
	if err != nil {
		return 0, err
	}
	for _, m := range list.Members {
		if !m.IsLearner {
			voters++
		}
	}
	return voters, nil
}

type raftTerm struct{ cluster, term uint64 }

// countMembers refuses a minority that was forced to form a cluster of its own. Such a cluster keeps the old id, and
// would renew the old epoch for ever. Forcing takes an election, so once in each Raft term is enough.
func (s *Store) countMembers(ctx context.Context, c *clientv3.Client, term raftTerm) error {
	if counted := s.counted.Load(); counted != nil && *counted == term {
		return nil
	}
	list, err := c.MemberList(ctx, clientv3.WithSerializable())
	if err != nil {
		return err
	}
	if 2*len(list.Members) <= len(s.members) {
		return problem.New(ForeignEtcd, "it has only %d of the %d configured members", len(list.Members), len(s.members))
	}
	s.counted.Store(&term)
	return nil
}
