package session

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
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
