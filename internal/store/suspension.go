package store

import (
	"context"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// keptSuspensions bounds the record, which every agent of the primary watches.
const keptSuspensions = 50

// Suspension is a consent to acknowledging commits that tidemark.max_loss would refuse. It lasts at most for one reign.
type Suspension struct {
	Reign  fleet.Epoch `json:"reign"`
	By     string      `json:"by"`
	Reason string      `json:"reason,omitempty"`
	Began  time.Time   `json:"began"`
	// AtLeastUntil is the time before which it does not end by itself.
	AtLeastUntil time.Time `json:"at_least_until,omitzero"`
	// Needed says that the secured watermark has been seen to stand still since then.
	Needed bool      `json:"needed,omitempty"`
	Ended  time.Time `json:"ended,omitzero"`
	// EndedBy is empty if it ended by itself.
	EndedBy string `json:"ended_by,omitempty"`
}

// Suspensions is the record of the newest ones, oldest first.
type Suspensions struct {
	All      []Suspension `json:"all"`
	revision int64
}

// InForce gives the suspension that holds in a reign, or nil.
func (s Suspensions) InForce(reign fleet.Epoch) *Suspension {
	if i := slices.IndexFunc(s.All, func(one Suspension) bool { return one.Reign == reign && one.Ended.IsZero() }); i >= 0 {
		return &s.All[i]
	}
	return nil
}

func (s *Store) suspensionsKey() string { return s.prefix + "suspensions" }

// Suspensions reads the record.
func (s *Store) Suspensions(ctx context.Context) (record Suspensions, err error) {
	record.revision, err = s.get(ctx, s.suspensionsKey(), &record)
	return record, err
}

// WatchSuspensions yields the record as it changes.
func (s *Store) WatchSuspensions(ctx context.Context) <-chan Suspensions {
	return watch(ctx, s, s.suspensionsKey(), func(record *Suspensions, revision int64) { record.revision = revision })
}

// ReplaceSuspensions stores a record that the caller has read and changed. It is false if that or the role record has changed since.
func (s *Store) ReplaceSuspensions(ctx context.Context, role fleet.Role, record Suspensions) (bool, error) {
	record.All = record.All[max(len(record.All)-keptSuspensions, 0):]
	reply, err := s.txn(ctx, append(s.roleIs(role), unchanged(s.suspensionsKey(), record.revision)), []clientv3.Op{put(s.suspensionsKey(), record)})
	return err == nil && reply.Succeeded, err
}
