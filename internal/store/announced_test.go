package store_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAnAuthorityOutlastsAnAnnouncementAndNoOtherChange(t *testing.T) {
	_, s := smallEtcd(t)
	s.Hurry()
	ctx := t.Context()
	var role fleet.Role
	swap := func(change func()) {
		change()
		var err error
		role, err = s.SwapRole(ctx, role)
		pgtest.Must(t, err)
	}
	for name, change := range map[string]func(){
		"the close":     func() { role.Phase = fleet.Revoked },
		"a first fence": func() { role.Phase, role.CatchingUp = fleet.Revoked, true },
		"a new epoch":   func() { role.Epoch++ },
		"a new member":  func() { role = role.Add("n1") },
	} {
		swap(func() { role = fleet.Role{Epoch: role.Epoch + 1, Phase: fleet.Open, Revision: role.Revision} })
		authority := store.Authority{Role: role}
		swap(func() { role.Phase = fleet.Draining })
		head, err := s.Head(ctx)
		pgtest.Must(t, err)
		pgtest.Must(t, s.Append(ctx, authority, fleet.Marker{Number: head.Number + 1}))
		head, err = s.HeadUnder(ctx, authority)
		pgtest.Must(t, err)

		swap(change)
		_, readErr := s.HeadUnder(ctx, authority)
		if err := s.Append(ctx, authority, fleet.Marker{Number: head.Number + 1}); !problem.Has(err, problem.Superseded) || !problem.Has(readErr, problem.Superseded) {
			t.Errorf("after %s, publishing gave %v, and reading the head %v", name, err, readErr)
		}
	}
}
