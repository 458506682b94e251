package store

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

func (s *Store) securedKey() string { return s.prefix + "secured" }

// securedRecord is what etcd holds. It is written only while the watermark is ahead of the ledger, so it is usually old.
type securedRecord struct {
	Reign    fleet.Epoch     `json:"reign"`
	Through  fleet.Timestamp `json:"through"`
	Stranded bool            `json:"stranded,omitempty"`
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

	revision int64
}

func decodeSecured(reply *clientv3.TxnResponse, i int, role fleet.Role, head fleet.Marker) (Secured, error) {
	var record securedRecord
	revision, err := decodeReply(reply, i, &record)
	secured := Secured{Through: head.U, Under: role.Revision, revision: revision}
	if record.Reign == role.Reign {
		secured.Through = max(secured.Through, record.Through)
		secured.Stranded = record.Stranded && record.Through > head.U
	}
	return secured, err
}

// Secured reads the secured watermark.
func (s *Store) Secured(ctx context.Context) (Secured, error) {
	now, err := s.Standing(ctx, 0)
	return now.Secured, err
}

// Secure raises the watermark if the authority holds and the watermark is still the one that the caller last read. The
// second comparison keeps a late copy of an earlier request from taking it back. It gives the watermark as it then stands.
func (s *Store) Secure(ctx context.Context, a Authority, last Secured, through fleet.Timestamp, stranded bool) (Secured, error) {
	if a.Role.Phase == fleet.Revoked {
		return last, lapsed(a)
	}
	now, err := s.standingAfter(ctx, 0, append(s.holds(a), unchanged(s.securedKey(), last.revision)),
		[]clientv3.Op{put(s.securedKey(), securedRecord{a.Role.Reign, max(through, last.Through), stranded})})
	return now.Secured, err
}
