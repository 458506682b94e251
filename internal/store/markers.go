package store

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// When one append overtakes another, the head moves on by several markers in one revision. A follower that asked a quorum for those
// in between would lose the round trip that the append has saved. But the new head names their hashes, so any member's copy will do.

const (
	// markerBacklog is how many heads wait for a slow reader.
	markerBacklog = 1024
	// longestRun is well above the number of markers in one append.
	longestRun = 16
	// runPatience is how long a head waits for the markers that came with it.
	runPatience = 200 * time.Millisecond
)

// WatchMarkers yields the newest marker and then each one after it. A reader who falls far behind, or a lost connection,
// skips some. Filling such a gap takes longer than a marker does, so a follower that used WatchHead would never catch up.
func (s *Store) WatchMarkers(ctx context.Context) <-chan fleet.Marker {
	heads := watchQueued(ctx, s, s.headKey(), markerBacklog, func(*fleet.Marker, int64) {})
	markers := make(chan fleet.Marker)
	go func() {
		for last := uint64(0); ; {
			var head fleet.Marker
			select {
			case <-ctx.Done():
				return
			case head = <-heads:
			}
			for _, m := range append(s.markersBetween(ctx, last, head), head) {
				select {
				case <-ctx.Done():
					return
				case markers <- m:
				}
			}
			last = head.Number
		}
	}()
	return markers
}

// markersBetween gives the markers above a number and below a head. It gives none if they are many, or if no member has them at once.
func (s *Store) markersBetween(ctx context.Context, above uint64, head fleet.Marker) []fleet.Marker {
	if above == 0 || head.Predecessor() <= above || head.Predecessor() > above+longestRun {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, runPatience)
	defer cancel()
	answers := make(chan []fleet.Marker, len(s.members))
	for _, m := range s.members {
		go func() {
			var found []fleet.Marker
			reply, err := m.client.Get(ctx, s.markerKey(above+1), clientv3.WithRange(s.markerKey(head.Number)), clientv3.WithSerializable())
			if err == nil {
				found, _ = decodeMarkers(reply.Kvs) // a member that gives none is passed over
			}
			answers <- found
		}()
	}
	for range s.members {
		if found := <-answers; leadsTo(found, head) {
			return found
		}
	}
	return nil
}

// leadsTo reports whether there are markers, and they are one chain that a head continues.
func leadsTo(markers []fleet.Marker, head fleet.Marker) bool {
	for i := len(markers) - 1; i >= 0; i-- {
		if !head.Follows(markers[i]) {
			return false
		}
		head = markers[i]
	}
	return len(markers) > 0
}
