package verify

import (
	"context"

	"github.com/jackc/pgx/v5"
	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/replicate/scan"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Scan implements wire.AuditServer.
//
// The order matters. The slot is confirmed no further than the ledger's head, so a scan that begins before the head is
// read can decode every commit above it.
func (s *Service) Scan(request *wire.ScanRequest, stream grpc.ServerStreamingServer[wire.ScanReply]) error {
	if err := s.Admit(request.Twin); err != nil {
		return err
	}
	if len(request.Tables) > maxScanTables || len(request.Tables) > 1 && len(request.Salt) > 0 {
		return problem.New(problem.Forbidden, "cannot scan %d tables in one call", len(request.Tables)).
			WithHint("Ask for at most %d, or for one if its rows are to be named.", maxScanTables)
	}
	ctx := stream.Context()
	t, m := newTally(request), &meter{bytesPerSecond: request.BytesPerSecond}
	c := newCounter(t, m)
	rows, err := scan.OnPrimary(ctx, c.into(s.Scanning, request.Tables))
	if err != nil {
		return err
	}
	defer rows.Close()
	head, err := s.Store.Head(ctx)
	if err != nil {
		return err
	}
	if err := stream.Send(&wire.ScanReply{U: int64(head.U), Slot: uint64(rows.Slot)}); err != nil {
		return err
	}

	reply := &wire.ScanReply{Images: map[uint64][]byte{}}
	if reply.Gone, err = c.finish(ctx, rows, request.Tables, head.U); err != nil {
		return err
	}
	if reply.Untracked, err = s.untracked(ctx); err != nil {
		return err
	}
	for _, id := range request.Tables {
		digest := t.sums[change.TableID(id)].Digest()
		reply.Digests = append(reply.Digests, digest[:])
	}
	for key, image := range t.images {
		if image != nil {
			reply.Images[key] = image
		}
	}
	reply.Sketch, reply.Rows, reply.Bytes = t.sketch, m.rows.Load(), m.bytes.Load()
	return stream.Send(reply)
}

func (s *Service) untracked(ctx context.Context) ([]*wire.TableName, error) {
	conn, err := database.Connect(ctx, s.Server, "verify")
	if err != nil {
		return nil, err
	}
	defer database.Close(conn)
	// The join leaves out a table that is newer than the snapshot, and the test one that is being given its identity.
	rows, _ := conn.Query(ctx, `
		SELECT nspname, relname FROM tidemark.untracked() u JOIN pg_class c ON c.oid = u JOIN pg_namespace n ON n.oid = relnamespace
		WHERE relkind = 'r' AND relpersistence = 'p' AND u NOT IN (SELECT relid FROM tidemark.tables) LIMIT 100`)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (*wire.TableName, error) {
		var table wire.TableName
		return &table, row.Scan(&table.Schema, &table.Name)
	})
}
