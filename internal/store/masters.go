package store

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// mastersRecord holds the keys that seal secrets in a deployment without TLS.
type mastersRecord struct {
	PEM string `json:"pem"`
}

// MergeMasters replaces those keys with what merge makes of them, until it leaves them as they are.
func (s *Store) MergeMasters(ctx context.Context, merge func(pem string) (string, error)) error {
	key := s.prefix + "masters"
	for {
		var record mastersRecord
		revision, err := s.get(ctx, key, &record)
		if err != nil {
			return err
		}
		merged, err := merge(record.PEM)
		if err != nil || merged == record.PEM {
			return err
		}
		if _, err := s.txn(ctx, []clientv3.Cmp{unchanged(key, revision)}, []clientv3.Op{put(key, mastersRecord{merged})}); err != nil {
			return err
		}
	}
}
