package ledger

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Older is the source of all that etcd no longer has: the nodes' tables, and before those the archive. It belongs to one
// goroutine.
type Older struct {
	config *config.Config
	tables Source
	view   *archive.View // while the archive has the answers, since it is slow to list
}

// NewOlder does no I/O.
func NewOlder(cfg *config.Config) *Older { return &Older{config: cfg, tables: NewTables(cfg)} }

// Markers implements Source.
func (o *Older) Markers(ctx context.Context, from uint64, limit int) ([]fleet.Marker, error) {
	if o.view != nil {
		if markers, err := o.view.Markers(ctx, from, limit); err == nil && startsAt(markers, from) {
			return markers, nil
		}
		o.view = nil
	}
	markers, err := o.tables.Markers(ctx, from, limit)
	if startsAt(markers, from) || o.config.Archive.URL == "" {
		return markers, err
	}
	archived, archiveErr := o.archived(ctx, from, limit)
	if startsAt(archived, from) {
		return archived, nil
	} else if err == nil {
		err = archiveErr
	}
	return earlier(markers, archived), err
}

func (o *Older) archived(ctx context.Context, from uint64, limit int) ([]fleet.Marker, error) {
	if err := o.list(ctx); err != nil {
		return nil, err
	}
	return o.view.Markers(ctx, from, limit)
}

func (o *Older) list(ctx context.Context) error {
	a, err := archive.Open(o.config)
	if err != nil {
		return err
	}
	view, err := a.Recent(ctx)
	if err == nil {
		o.view = view
	}
	return err
}

// Retained gives a number from which the ledger should have no gap. Below it lie only sync points that are held.
func (o *Older) Retained(ctx context.Context) uint64 {
	if o.config.Archive.URL == "" || o.list(ctx) != nil || o.view.Horizon() == 0 {
		return 1 // whoever reads on from there learns of any failure
	}
	m, _, _ := o.view.MarkerAt(ctx, o.view.Horizon().Time())
	return m.Number + 1
}
