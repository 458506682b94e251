package handoff_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/partner"
	"github.com/tidemark-db/tidemark/internal/standby/second"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/lab/objectstore"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// loseMarkersWithTheMachine loses east, and the only machine of west, after an outage of the archive that etcd's markers do not reach
// across. It gives a sync point from that outage.
func (o unarchivedSite) loseMarkersWithTheMachine(cfg *config.Config) fleet.Marker {
	t, ctx := o.t, o.t.Context()
	paid := o.head()
	network, err := transport.New(cfg, "")
	pgtest.Must(t, err)
	pgtest.Eventually(t, "a partner has the marker", func() bool {
		for _, holder := range partner.Keepers(cfg, o.role(), "west", "n0") {
			if kept, _ := second.MarkersAt(network, holder).Markers(ctx, paid.Number, 1); len(kept) == 1 && kept[0].Hash() == paid.Hash() {
				return true
			}
		}
		return false
	})
	pgtest.Must(t, o.Kill(ctx, "west-n0"))
	o.payAndSecure()
	pgtest.Must(t, o.Kill(ctx, "east"))
	pgtest.Must(t, o.store.TrimMarkers(ctx, paid.Number+1))
	return paid
}

func TestAFailoverKeepsTheSyncPointsWhoseMarkersOnlyAPartnerHas(t *testing.T) {
	o, ctx := startUnarchivedSite(t, 1), t.Context()
	cfg, err := config.Load(o.ConfigPath())
	pgtest.Must(t, err)
	paid := o.loseMarkersWithTheMachine(cfg)
	o.bucket.Set(objectstore.Well)
	pgtest.Must(t, o.EmptyDisk(ctx, "west-n0"))
	o.insist("failover --yes --to west --deadline 2m")
	o.expectPaid(2)
	pgtest.Eventually(t, "the sync point can be restored", func() bool {
		_, _, err := restore.Reach(ctx, cfg, "n0", paid)
		return err == nil
	})
}

func TestAFailoverAsksBeforeItPassesOverMarkersThatItCannotRead(t *testing.T) {
	o, ctx := startUnarchivedSite(t, 1), t.Context()
	cfg, err := config.Load(o.ConfigPath())
	pgtest.Must(t, err)
	o.loseMarkersWithTheMachine(cfg)
	folders, err := filepath.Glob(filepath.Join(o.Dir, "state", "west-*", "markers"))
	pgtest.Must(t, err)
	for _, folder := range folders {
		pgtest.Must(t, os.RemoveAll(folder))
	}
	o.bucket.Set(objectstore.Well)
	pgtest.Must(t, o.EmptyDisk(ctx, "west-n0"))
	pgtest.Eventually(t, "the failover objects", func() bool {
		_, err := o.Output(ctx, "failover", "--yes", "--to", "west", "--deadline", "4s")
		if o.role().Phase != fleet.Open || err == nil {
			t.Fatalf("the failover has begun unasked: %v", err)
		}
		return strings.Contains(err.Error(), "needs their markers")
	})
	o.insist("failover --yes --to west --accept-unarchived --deadline 2m")
	if rows := o.ask("west", 0, "SELECT count(*) FROM public.paid"); rows != 2 {
		t.Errorf("the new primary has %d rows of 2", rows)
	}
}
