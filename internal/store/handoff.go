package store

import (
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

func (s *Store) handoffKey(epoch fleet.Epoch) string {
	return fmt.Sprintf("%shandoffs/%020d", s.prefix, epoch)
}

// Tip is the ledger's head, with the revision at which it was published.
type Tip struct {
	fleet.Marker
	// Under is the revision of the role record that it was published under, and so says which nodes it covers.
	Under    int64 `json:"under,omitempty"`
	Revision int64 `json:"-"`
}

// WatchTip is WatchHead with revisions.
func (s *Store) WatchTip(ctx context.Context) <-chan Tip {
	return watch(ctx, s, s.headKey(), func(t *Tip, revision int64) { t.Revision = revision })
}

// WatchHandoff yields the record of the handoff that ends an epoch. It is zero until one begins.
func (s *Store) WatchHandoff(ctx context.Context, epoch fleet.Epoch) <-chan fleet.Handoff {
	return watch(ctx, s, s.handoffKey(epoch), func(h *fleet.Handoff, revision int64) { h.Revision = revision })
}

// Handoffs reads the newest records, oldest first. A limit of 0 reads all.
func (s *Store) Handoffs(ctx context.Context, limit int) ([]fleet.Handoff, error) {
	reply, err := s.txn(ctx, nil, []clientv3.Op{clientv3.OpGet(s.prefix+"handoffs/", clientv3.WithPrefix(),
		clientv3.WithSort(clientv3.SortByKey, clientv3.SortDescend), clientv3.WithLimit(int64(limit)))})
	if err != nil {
		return nil, err
	}
	found := reply.Responses[0].GetResponseRange().GetKvs()
	handoffs := make([]fleet.Handoff, len(found))
	for i, kv := range found {
		if err := decode(kv.Key, kv.Value, &handoffs[i]); err != nil {
			return nil, err
		}
		handoffs[i].Revision = kv.ModRevision
	}
	slices.Reverse(handoffs)
	return handoffs, nil
}

// Standing is the records that a handoff moves, as of one instant.
type Standing struct {
	Role    fleet.Role
	Handoff fleet.Handoff
	Head    Tip
	Secured Secured
}

// Move is one step of a handoff. Both records carry the revisions that they must still have.
type Move struct {
	Handoff     fleet.Handoff
	Role        fleet.Role
	ChangesRole bool
	// Forget drops the leases and reports of the epochs before this one.
	Forget fleet.Epoch
	// Appends says that Role.Base is the record of a fork, which this move adds to the ledger.
	Appends bool
	// AtHead, if it is set, is the number that the ledger's head must still have.
	AtHead uint64
	// HeadSince is the revision of a head that the mover has seen. An etcd whose head is older has been restored since.
	HeadSince int64
	// Rejoin, in a move that begins a way out of a handoff, is the revision that the consent to a rejoin must still have.
	Rejoin int64
	// SilentAfter, if it is set, is the revision after which no node of the primary may have renewed its lease, or left a sign of life.
	SilentAfter int64
}

// Standing reads the role record, the head, and the record of the handoff that ends an epoch.
func (s *Store) Standing(ctx context.Context, epoch fleet.Epoch) (Standing, error) {
	return s.standingAfter(ctx, epoch, nil, nil)
}

// Advance makes a move unless someone else has moved first, and gives the records as they then stand. A move that
// starts a reign is made only if its base is the ledger's head.
func (s *Store) Advance(ctx context.Context, m Move) (Standing, error) {
	key := s.handoffKey(m.Handoff.Epoch)
	when := append(s.roleIs(m.Role), unchanged(key, m.Handoff.Revision))
	writes := []clientv3.Op{put(key, m.Handoff)}
	if m.ChangesRole {
		writes = append(writes, put(s.roleKey(), m.Role))
	}
	switch base := m.Role.Base; {
	case m.Appends:
		when = append(when, s.headIs(base.Predecessor())...)
		writes = append(writes, put(s.headKey(), Tip{Marker: base, Under: m.Role.Revision}), put(s.markerKey(base.Number), base))
	case m.ChangesRole && m.Role.Reign > m.Handoff.Epoch:
		when = append(when, s.headIs(base.Number)...)
	case m.Handoff.Course != fleet.Across && m.Handoff.Revision == 0:
		// The plan counted on the old primary as it was, so its nodes must not have been told since to undo their commits.
		when = append(when, unchanged(s.rejoinKey(m.Role.Reign), m.Rejoin))
	}
	if m.AtHead != 0 {
		when = append(when, s.headIs(m.AtHead)...)
	}
	if m.HeadSince != 0 {
		when = append(when, clientv3.Compare(clientv3.ModRevision(s.headKey()), ">", m.HeadSince-1))
	}
	if m.SilentAfter != 0 {
		when = append(when, s.silentAfter(m.Role, m.SilentAfter)...)
	}
	if m.Forget != 0 {
		writes = append(writes, clientv3.OpDelete(s.epochPrefix(0), clientv3.WithRange(s.epochPrefix(m.Forget))))
	}
	return s.standingAfter(ctx, m.Handoff.Epoch, when, writes)
}

// RehearseFirstFence fails with problem.Forbidden if the member would not let this process begin a failover under role. It changes
// nothing, since one of its comparisons can never hold.
func (s *Store) RehearseFirstFence(ctx context.Context, role fleet.Role) error {
	never := clientv3.Compare(clientv3.Version(s.roleKey()), "<", 0)
	role.Phase, role.CatchingUp = fleet.Revoked, true
	_, err := s.txn(ctx, append(s.roleIs(role), never), []clientv3.Op{put(s.roleKey(), role)})
	return err
}

func (s *Store) standingAfter(ctx context.Context, epoch fleet.Epoch, when []clientv3.Cmp, writes []clientv3.Op) (now Standing, err error) {
	reads := []clientv3.Op{clientv3.OpGet(s.roleKey()), clientv3.OpGet(s.handoffKey(epoch)), clientv3.OpGet(s.headKey()), clientv3.OpGet(s.securedKey())}
	reply, err := s.txn(ctx, when, append(writes, reads...), reads...)
	if err != nil {
		return now, err
	}
	first := len(reply.Responses) - len(reads)
	if now.Role.Revision, err = decodeReply(reply, first, &now.Role); err != nil {
		return now, err
	}
	if now.Handoff.Revision, err = decodeReply(reply, first+1, &now.Handoff); err != nil {
		return now, err
	}
	if now.Head.Revision, err = decodeReply(reply, first+2, &now.Head); err != nil {
		return now, err
	}
	now.Secured, err = decodeSecured(reply, first+3, now.Role, now.Head.Marker)
	return now, err
}

// FinalHead reads the last sync point of a revoked epoch. Callers undo everything beyond it, so like HeadUnder it goes
// through Raft.
func (s *Store) FinalHead(ctx context.Context, revoked fleet.Role) (fleet.Marker, error) {
	now, err := s.standingAfter(ctx, revoked.Epoch, nil, []clientv3.Op{clientv3.OpPut(s.prefix+"sync", "")})
	if err == nil && (now.Role.Epoch != revoked.Epoch || now.Role.Publishes()) {
		err = problem.New(problem.Superseded, "cannot read the last sync point of epoch %d: the role record has moved on", revoked.Epoch)
	}
	return now.Head.Marker, err
}

// Rejoin is an operator's consent to rewind the old primary of a reign that began with a failover.
type Rejoin struct {
	By string `json:"by"`
	// Discard allows a node to be copied again even though some of its lost writes cannot be reported.
	Discard bool `json:"discard,omitempty"`

	Revision int64 `json:"-"`
}

func (s *Store) rejoinKey(reign fleet.Epoch) string { return s.epochPrefix(reign) + "rejoin" }

// RequestRejoin gives that consent, and the revision at which it was given. Giving it twice does no harm. It is refused
// once the role record has changed, since a failover may be returning to the very commits that it would undo.
func (s *Store) RequestRejoin(ctx context.Context, role fleet.Role, r Rejoin) (int64, error) {
	reply, err := s.txn(ctx, []clientv3.Cmp{unchanged(s.roleKey(), role.Revision)}, []clientv3.Op{put(s.rejoinKey(role.Reign), r)})
	if err != nil {
		return 0, err
	}
	if !reply.Succeeded {
		return 0, problem.New(problem.Superseded, "could not begin the rejoin: the role record changed meanwhile").
			WithHint(`Look at "tidemark status", and run this again.`)
	}
	return reply.Header.Revision, nil
}

// RejoinRevision gives the revision of the newest consent, or 0 if there is none.
func (s *Store) RejoinRevision(ctx context.Context, reign fleet.Epoch) (int64, error) {
	return s.get(ctx, s.rejoinKey(reign), new(Rejoin))
}

// WatchRejoin yields the consent. It is zero until it is given.
func (s *Store) WatchRejoin(ctx context.Context, reign fleet.Epoch) <-chan Rejoin {
	return watch(ctx, s, s.rejoinKey(reign), func(r *Rejoin, revision int64) { r.Revision = revision })
}
