package store

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// electionTTL is how long a silent coordinator keeps its seat. No promise rests on it: Append compares the term.
const electionTTL = 2 * time.Second

// Elected names a cluster's coordinator. It is zero while there is none.
type Elected struct {
	Name string `json:"name"`
	Term int64  `json:"-"` // the key's revision
}

func (s *Store) coordinatorKey(cluster fleet.ClusterName) string {
	return s.prefix + "coordinators/" + string(cluster)
}

// Coordinator reads who coordinates a cluster.
func (s *Store) Coordinator(ctx context.Context, cluster fleet.ClusterName) (e Elected, err error) {
	e.Term, err = s.get(ctx, s.coordinatorKey(cluster), &e)
	return e, err
}

// WatchCoordinator yields a cluster's coordinator as it changes.
func (s *Store) WatchCoordinator(ctx context.Context, cluster fleet.ClusterName) <-chan Elected {
	return watch(ctx, s, s.coordinatorKey(cluster), func(e *Elected, revision int64) { e.Term = revision })
}

// Campaign waits for the seat, and holds it while lead runs. lead's context ends when the seat is lost. A seat that is
// held under the same name is taken at once, because its holder was an earlier life of this process.
func (s *Store) Campaign(ctx context.Context, cluster fleet.ClusterName, name string, lead func(ctx context.Context, term int64) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	holders := s.WatchCoordinator(ctx, cluster)
	var term int64
	var lease clientv3.LeaseID
	var seen Elected
	var again <-chan time.Time
	for term == 0 {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case seen = <-holders:
		case <-again:
		}
		if seen.Term != 0 && seen.Name != name {
			continue
		}
		var err error
		if term, lease, err = s.takeSeat(ctx, cluster, name, seen.Term); err != nil {
			return err
		}
		// If another had the seat, it may come and go while the watch is broken, and then no change is ever heard of.
		again = time.After(electionTTL)
	}
	go func() {
		defer cancel()
		seated := false // the watch has shown our own term, so an empty seat is news
		for renew := time.Tick(electionTTL / 5); ; {
			select {
			case <-ctx.Done():
				return
			case holder := <-holders:
				if holder.Term > term || seated && holder.Term == 0 {
					return
				}
				seated = seated || holder.Term == term
			case <-renew:
				if _, err := ask(ctx, s, func(ctx context.Context, c *clientv3.Client) (*clientv3.LeaseKeepAliveResponse, error) {
					return c.KeepAliveOnce(ctx, lease)
				}); err != nil {
					return
				}
			}
		}
	}()
	return lead(ctx, term)
}

// Unseat frees the seat before its lease has run out, unless it has changed hands.
func (s *Store) Unseat(ctx context.Context, cluster fleet.ClusterName, holder Elected) error {
	key := s.coordinatorKey(cluster)
	_, err := s.txn(ctx, []clientv3.Cmp{unchanged(key, holder.Term)}, []clientv3.Op{clientv3.OpDelete(key)})
	return err
}

// takeSeat gives the new term, or 0 if the seat has changed hands since it was seen.
func (s *Store) takeSeat(ctx context.Context, cluster fleet.ClusterName, name string, seen int64) (int64, clientv3.LeaseID, error) {
	lease, err := ask(ctx, s, func(ctx context.Context, c *clientv3.Client) (*clientv3.LeaseGrantResponse, error) {
		return c.Grant(ctx, int64(electionTTL.Seconds()))
	})
	if err != nil {
		return 0, 0, err
	}
	key := s.coordinatorKey(cluster)
	reply, err := s.txn(ctx, []clientv3.Cmp{unchanged(key, seen)}, []clientv3.Op{put(key, Elected{Name: name}, clientv3.WithLease(lease.ID))})
	if err != nil || !reply.Succeeded {
		return 0, 0, err
	}
	return reply.Header.Revision, lease.ID, nil
}
