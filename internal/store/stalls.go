package store

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

const (
	// StallsKeptFor and MostStalls bound the record. A fleet that is often late reaches the second first.
	StallsKeptFor = 7 * 24 * time.Hour
	MostStalls    = 5000
)

// Stall is a spell in which the newest sync point was more than a second old.
type Stall struct {
	Began   time.Time `json:"began"`
	Seconds float64   `json:"seconds"`
	// Ongoing says that no end is on record. Seconds then reaches to the last look at the fleet.
	Ongoing      bool  `json:"ongoing"`
	AgeMaxMillis int64 `json:"age_max_ms"`
	Blame
}

// Blame is what held sync points back. It has no value of a row, since viewers may read it.
type Blame struct {
	Node      fleet.NodeName `json:"node"`
	Stage     string         `json:"stage"`
	Code      string         `json:"code"`
	Cause     string         `json:"cause"`
	Table     string         `json:"table,omitempty"`
	Statement string         `json:"statement,omitempty"`
}

// End is when the stall ended, or was last seen.
func (s Stall) End() time.Time { return s.Began.Add(time.Duration(s.Seconds * float64(time.Second))) }

func (s *Store) stallsPrefix() string { return s.prefix + "stalls/" }

func (s *Store) stallKey(began time.Time) string {
	return fmt.Sprintf("%s%020d", s.stallsPrefix(), max(0, began.UnixMicro()))
}

// PutStall adds a stall, or replaces the one that began at the same time. It forgets those that are too old or too many.
func (s *Store) PutStall(ctx context.Context, stall Stall) error {
	deployed := clientv3.Compare(clientv3.CreateRevision(s.roleKey()), ">", 0) // a removal leaves nothing behind
	reply, err := s.txn(ctx, []clientv3.Cmp{deployed}, []clientv3.Op{
		put(s.stallKey(stall.Began), stall),
		clientv3.OpDelete(s.stallsPrefix(), clientv3.WithRange(s.stallKey(stall.Began.Add(-StallsKeptFor)))),
		clientv3.OpGet(s.stallsPrefix(), clientv3.WithPrefix(), clientv3.WithKeysOnly(), clientv3.WithLimit(2)),
	})
	if err != nil || !reply.Succeeded {
		return err
	}
	oldest := reply.Responses[2].GetResponseRange()
	if excess := min(oldest.Count-MostStalls, int64(len(oldest.Kvs))); excess > 0 {
		_, err = s.txn(ctx, nil, []clientv3.Op{clientv3.OpDelete(s.stallsPrefix(), clientv3.WithRange(string(oldest.Kvs[excess-1].Key)+"\x00"))})
	}
	return err
}

// Stalls gives those that began at or after a time, and the one before if it lasted until then, oldest first.
func (s *Store) Stalls(ctx context.Context, since time.Time) ([]Stall, error) {
	reply, err := s.txn(ctx, nil, []clientv3.Op{
		clientv3.OpGet(s.stallsPrefix(), clientv3.WithRange(s.stallKey(since)), clientv3.WithSort(clientv3.SortByKey, clientv3.SortDescend), clientv3.WithLimit(1)),
		clientv3.OpGet(s.stallKey(since), clientv3.WithRange(clientv3.GetPrefixRangeEnd(s.stallsPrefix()))),
	})
	if err != nil {
		return nil, err
	}
	stalls := []Stall{}
	for _, response := range reply.Responses {
		for _, kv := range response.GetResponseRange().GetKvs() {
			var stall Stall
			if err := decode(kv.Key, kv.Value, &stall); err != nil {
				return nil, err
			}
			if stall.Ongoing || !stall.End().Before(since) {
				stalls = append(stalls, stall)
			}
		}
	}
	return stalls, nil
}
