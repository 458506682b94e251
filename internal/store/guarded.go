package store

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidemark-db/tidemark/internal/wire"
)

// What "tidemark init" and "tidemark doctor" say of an etcd that is not Guarded.
const (
	UnguardedFact = "etcd is not run by Tidemark, so any agent's key can write the role record, and one stolen machine commands the fleet"
	UnguardedFix  = `Run its members with "tidemark witness".`
)

// Guarded reports whether etcd's members are those of "tidemark witness", which let an agent write only its own node's keys.
func (s *Store) Guarded(ctx context.Context) (bool, error) {
	return ask(ctx, s, func(ctx context.Context, c *clientv3.Client) (bool, error) {
		_, err := wire.NewWitnessClient(c.ActiveConnection()).Uptime(ctx, &wire.UptimeRequest{})
		if status.Code(err) == codes.Unimplemented {
			return false, nil
		}
		return err == nil, err
	})
}
