package session

import (
	"context"
	"errors"
	"slices"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/replicate/apply"
	"github.com/tidemark-db/tidemark/internal/store"
)

// overrideAcceptedDamage keeps a damaged row from costing every shard its secured commits. The operator has agreed to promote
// these tables as they are, and overriding only brings them closer to the primary's.
func (s *session) overrideAcceptedDamage(ctx context.Context, applier *apply.Applier) error {
	if !s.role.CatchingUp {
		return nil
	}
	now, err := s.Store.Standing(ctx, s.role.Epoch)
	accepted := func(shard, table string) bool {
		return slices.Contains(now.Handoff.Damaged, store.DamagedTable{Node: s.Server.Node, Shard: shard, Table: table}.String())
	}
	applier.Override(func(d change.Definition) bool { return accepted(d.Schema, d.Name) })
	s.Monitor.update(func(p *Progress) {
		// Once for each failover: a failure that comes again is one that overriding does not help.
		if met, ok := errors.AsType[*apply.Divergence](p.Err); ok && accepted(met.Shard, met.Table) && p.overriddenIn != s.role.Epoch {
			p.Err, p.failure, p.overriddenIn = nil, failure{}, s.role.Epoch
		}
	})
	return err
}
