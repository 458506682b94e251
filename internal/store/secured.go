package store

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

func (s *Store) securedKey() string { return s.prefix + "secured" }

// SecuredRecord is what etcd holds. It is written only while the watermark is ahead of the ledger, so it is usually old.
type SecuredRecord struct {
	Reign    fleet.Epoch     `json:"reign"`
	Through  fleet.Timestamp `json:"through"`
	Stranded bool            `json:"stranded,omitempty"`
	// RaisedUnder is the revision of the role record under which Through last rose.
	RaisedUnder int64 `json:"raised_under,omitempty"`
	// Series is new at each Secure, and kept by SecureNext.
	Series int64 `json:"series,omitempty"`
}

// Secured is the secured watermark: every standby node holds all changes up to it durably, in its tables or its spool.
//
// The watermark counts only once it is in etcd, and it is written under the role record's revision. A failover's first fence
// changes that record, so nobody can be told of a higher watermark than the one that the failover catches up to.
type Secured struct {
	// Through is never below the U of the ledger's head.
	Through fleet.Timestamp
	// Stranded says that no sync point will be published at Through, because some node has to be copied first.
	Stranded bool
	// Under is the revision that the role record had when this was read.
	Under int64
	// RaisedUnder is the revision of the role record under which it last rose, and so says which nodes it counts. It is 0 unless
	// the watermark is ahead of the ledger.
	RaisedUnder int64

	revision int64
	record   SecuredRecord // zero unless it is of this reign
}

func decodeSecured(reply *clientv3.TxnResponse, i int, role fleet.Role, head fleet.Marker) (Secured, error) {
	var record SecuredRecord
	revision, err := decodeReply(reply, i, &record)
	secured := Secured{Through: head.U, Under: role.Revision, revision: revision}
	if record.Reign == role.Reign {
		secured.record = record
		secured.Through = max(secured.Through, record.Through)
		secured.Stranded = record.Stranded && record.Through > head.U
		if record.Through > head.U {
			secured.RaisedUnder = record.RaisedUnder
		}
	}
	return secured, err
}

// Latecomers lists the members that neither the ledger's head nor the watermark counts, because they joined after both. Nothing of
// theirs is secured.
func (now Standing) Latecomers() (nodes []fleet.NodeName) {
	for _, node := range now.Role.Uncovered(now.Head.Marker, now.Head.Under) {
		if now.Secured.Through <= now.Head.U || now.Role.AddedAfter[node] >= now.Secured.RaisedUnder {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// Secured reads the secured watermark.
func (s *Store) Secured(ctx context.Context) (Secured, error) {
	now, err := s.Standing(ctx, 0)
	return now.Secured, err
}

// WatchSecured yields the stored watermark as it changes. It may be of an earlier reign, or below the ledger's head.
func (s *Store) WatchSecured(ctx context.Context) <-chan SecuredRecord {
	return watch(ctx, s, s.securedKey(), func(*SecuredRecord, int64) {})
}

// Secure raises the watermark if the authority holds and the watermark is still the one that the caller last read. The
// second comparison keeps a late copy of an earlier request from taking it back. It gives the watermark as it then stands.
func (s *Store) Secure(ctx context.Context, a Authority, last Secured, through fleet.Timestamp, stranded bool) (Secured, error) {
	if a.Role.Phase == fleet.Revoked {
		return last, lapsed(a)
	}
	record := SecuredRecord{Reign: a.Role.Reign, Through: last.Through, Stranded: stranded, RaisedUnder: last.RaisedUnder, Series: last.revision + 1}
	if through > last.Through {
		record.Through = through
		record.RaisedUnder = a.Role.Revision
	}
	a.Role = s.Announced(a.Role)
	now, err := s.standingAfter(ctx, 0, append(s.holds(a), s.noTakeoverSince(a), unchanged(s.securedKey(), last.revision)),
		[]clientv3.Op{put(s.securedKey(), record)})
	return now.Secured, err
}

// CanBeFollowed reports whether SecureNext may be used after this.
func (s Secured) CanBeFollowed() bool { return s.record.Series != 0 && !s.record.Stranded }

// SecureNext is Secure for a caller who does not wait for each write. send succeeds only if etcd holds exactly last by then, and the next
// call may build on next at once. So the writes take effect in order or not at all.
func (s *Store) SecureNext(a Authority, last Secured, through fleet.Timestamp) (next Secured, send func(context.Context) bool) {
	next = last
	next.Through, next.RaisedUnder = max(through, last.Through), a.Role.Revision
	next.record.Through, next.record.RaisedUnder = next.Through, next.RaisedUnder
	follows := clientv3.Compare(clientv3.Value(s.securedKey()), "=", encode(last.record))
	write := put(s.securedKey(), next.record)
	return next, func(ctx context.Context) bool {
		if a.Role.Phase == fleet.Revoked {
			return false
		}
		reply, err := s.txnUnder(ctx, a, []clientv3.Cmp{follows, s.noTakeoverSince(a)}, []clientv3.Op{write})
		return err == nil && reply.Succeeded
	}
}

// VoidSecuring returns once etcd will refuse every write of the watermark that is still on its way. It begins a new series for that.
func (s *Store) VoidSecuring(ctx context.Context, a Authority) error {
	now, err := s.Secured(ctx)
	for err == nil {
		last := now
		now, err = s.Secure(ctx, a, last, last.Through, last.Stranded)
		if now.record.Series == last.revision+1 {
			break
		}
		if err == nil && now.revision == last.revision {
			return lapsed(a)
		}
	}
	return err
}
