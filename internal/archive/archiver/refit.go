package archiver

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// RestoreOutline gives a node the schema and the rows of an outline. Its history must lead from the outline's batch, which had these
// contents, to its present rows. conn took the term.
//
// A schema change cannot be undone. But a base snapshot is the present rows and the inverse of history, whatever the schema, and a restore
// makes tables of those. So the rows go through the archive as the parts of one. It gets no manifest, since the batch need not be a sync
// point. It is named after the sync point near, so that expiry finds the parts if they are left behind.
func (a *Archiver) RestoreOutline(ctx context.Context, conn *pgx.Conn, term history.Term, outline *wire.BaseManifest, contents history.Contents, near fleet.Marker) error {
	s, err := a.newShift(fleet.Role{})
	if err != nil {
		return err
	}
	if err := s.requireSameArchive(ctx); err != nil {
		return err
	}
	at := fleet.Position{U: fleet.Timestamp(outline.Batch.U), Resume: fleet.LSN(outline.Batch.Resume)}
	t := &baseTaker{
		Archiver: a, archive: s.archive, scratch: s.scratch, conn: conn, limiter: rate.NewLimiter(rate.Inf, 1<<20), manifest: proto.CloneOf(outline), contents: contents,
		base: archive.Base{Node: a.server.Node, At: archive.Point{Number: near.Number, U: at.U}, Attempt: rand.Uint64()}, ofOutline: true,
	}
	defer func() {
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		_ = t.archive.DiscardParts(ctx, t.base) // else they expire
	}()
	if err := t.storeRows(ctx); err != nil {
		return err
	}
	it := &archive.Itinerary{
		Route: archive.Route{Point: near.Number, Base: t.base}, Manifest: archive.Manifest{BaseManifest: t.manifest, Contents: contents},
		Marker: fleet.Marker{U: at.U}, Contents: contents,
	}
	for _, c := range outline.SchemaChanges {
		it.SchemaChanges = append(it.SchemaChanges, c.Delta)
	}
	if err := it.StartAtLastDump(); err != nil {
		return err
	}
	return restore.SalvageBy(ctx, a.config, a.server, conn, term, t.archive, it, at, a.log)
}
