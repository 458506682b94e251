package session

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/standby/second"
	"github.com/tidemark-db/tidemark/internal/standby/spool"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// UnappliedSpool is where a server keeps its spool after the failover that began a reign, until UnappliedReport is written.
func UnappliedSpool(cfg *config.Config, server config.Server, reign fleet.Epoch) string {
	return filepath.Join(cfg.StateDir, string(server.Name), fmt.Sprintf("unapplied-%d.spool", reign))
}

// UnappliedReport is the file that lists what a server had received above the point from which a reign began.
func UnappliedReport(cfg *config.Config, server config.Server, reign fleet.Epoch) string {
	return filepath.Join(cfg.StateDir, string(server.Name), fmt.Sprintf("unapplied-%d.jsonl", reign))
}

// gatherUnapplied is for a node that a failover has promoted while it was away. Its partner has received for it, and the report must list
// those commits too.
func (r *Receiver) gatherUnapplied(ctx context.Context, role fleet.Role) {
	_, noSpool := os.Stat(UnappliedSpool(r.config, r.server, role.Reign))
	_, noReport := os.Stat(UnappliedReport(r.config, r.server, role.Reign))
	if !role.Diverged || role.Primary != r.server.Cluster || role.Course != fleet.Across || noSpool == nil || noReport == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, second.KeptForReport)
	defer cancel()
	sources := r.keeper.Survey(ctx, role).During(role.Reign - 1)
	if first := sources.After(role.Base.U); first.Reign != 0 && r.spool.Holding().Reign == 0 {
		r.spool.Release(spool.Lineage{Reign: first.Reign}, fleet.Position{U: role.Base.U})
	}
	held := r.spool.Holding()
	if source := sources.After(held.Received); source.Reign != 0 && source.Reign == held.Reign && held.Received >= held.Copy && !held.Full {
		if err := r.keeper.Fetch(ctx, roleBefore(role, source.Reign), source, r.spool.Begin()); err != nil {
			r.logFailedFetch(ctx, source.Name, err)
		}
	}
}

// Unapplied implements wire.SpoolServer.
func (r *Receiver) Unapplied(request *wire.UnappliedRequest, stream wire.Spool_UnappliedServer) error {
	reign := fleet.Epoch(request.Reign)
	// The spool is removed after the report is in place, so it is looked for first.
	_, noSpool := os.Stat(UnappliedSpool(r.config, r.server, reign))
	held := r.spool.Holding().Reign
	file, err := os.Open(UnappliedReport(r.config, r.server, reign))
	switch {
	case errors.Is(err, os.ErrNotExist) && (noSpool == nil || held != 0 && held < reign):
		return problem.New(problem.Unreachable, "server %q has not written its report yet", r.server.Name).
			WithHint("It does so once its PostgreSQL answers. Try again in a moment.")
	case errors.Is(err, os.ErrNotExist):
		return problem.New(problem.NoSuchPoint, "server %q has no report for epoch %d", r.server.Name, reign).
			WithHint("It had no spool at that failover, or the file has been removed from its state_dir.")
	case err != nil:
		return err
	}
	defer file.Close()
	for {
		part := make([]byte, 256<<10)
		n, err := file.Read(part)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if err := stream.Send(&wire.UnappliedPart{Text: part[:n]}); err != nil {
			return err
		}
	}
}
