package verify

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"
	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/primary/decode"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/scan"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// markPatience is how long the log may be silent before a scan stops waiting for a mark.
const markPatience = time.Minute

// badPage is the SQLSTATE for a page that fails its checksum. Any other error ends the scan, since a finding on the primary holds back a copy.
const badPage = "XX001"

// Scan implements wire.AuditServer.
//
// A short scan names its U in the first reply. One that has to renew its snapshot sends an empty reply instead, so that its twin can begin.
// It names a U when it has read the tables, and so needs only the last moments of the log.
func (s *Service) Scan(request *wire.ScanRequest, stream grpc.ServerStreamingServer[wire.ScanReply]) error {
	if err := s.Admit(request.Twin); err != nil {
		return err
	}
	if len(request.Tables) > maxScanTables {
		return problem.New(problem.Forbidden, "cannot scan %d tables in one call", len(request.Tables)).WithHint("Ask for at most %d.", maxScanTables)
	}
	ctx, stop := context.WithCancelCause(stream.Context())
	defer stop(nil)
	origin, err := s.openOrigin(ctx)
	if err != nil {
		return err
	}
	defer origin.log.Close()
	stopWatch, err := database.EndSilentSessions(ctx, s.Server, database.SilenceLimit)
	if err != nil {
		return err
	}
	defer stopWatch()
	t, m := newTally(request), &meter{bytesPerSecond: request.BytesPerSecond}
	r, err := openReader(ctx, scan.Options{Server: s.Server, Tables: request.Tables, Past: scan.Present, Queue: queueFor(request.Tables), Renewing: func() error {
		origin.log.Close() // it pins WAL
		return stream.Send(&wire.ScanReply{})
	}}, t, m)
	if err != nil {
		return err
	}
	defer r.close()
	for _, id := range request.Tables {
		if err := r.countStored(ctx, change.TableID(id), func(err error) bool {
			if e := database.ServerError(err); e.Code == badPage {
				t.unreadable[change.TableID(id)] = e.Message
			}
			return t.unreadable[change.TableID(id)] != ""
		}); err != nil {
			return err
		}
	}
	if err := r.Settle(ctx); err != nil {
		return err
	}
	if r.Renewed() {
		// The log lasts as long as ctx.
		if err := r.Await(ctx, func(context.Context) (err error) {
			origin, err = s.openOrigin(ctx)
			return err
		}); err != nil {
			return err
		}
		if err := r.Renew(ctx); err != nil {
			return err
		}
	}
	if err := r.finish(ctx); err != nil {
		return err
	}
	c := correction{u: origin.u, tally: t}
	var text string
	if err := r.QueryRow(ctx, `SELECT pg_current_snapshot()::text, tidemark.clock()`).Scan(&text, &c.clock); err != nil {
		return err
	}
	if c.snapshot, err = database.ParseSnapshot(text); err != nil {
		return err
	}
	reply := &wire.ScanReply{Images: map[uint64][]byte{}}
	if reply.Untracked, err = untracked(ctx, r); err != nil {
		return err
	}
	r.close()
	if err := stream.Send(&wire.ScanReply{U: int64(origin.u), Slot: uint64(origin.slot)}); err != nil {
		return err
	}
	if err := c.follow(origin.log, stop); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	origin.log.Close()
	if err := m.spend(ctx, 0); err != nil {
		return err
	}
	for _, id := range request.Tables {
		digest := t.sums[change.TableID(id)].Digest()
		if t.unreadable[change.TableID(id)] != "" {
			digest = fleet.Digest{}
		}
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

// origin is a sync point, and the log of all commits above it.
type origin struct {
	u    fleet.Timestamp
	log  *decode.Stream
	slot fleet.LSN
}

// openOrigin gives one to which any later snapshot can be taken back. The slot is confirmed no further than the ledger's head, so a copy
// that is made before the head is read can decode every commit above it. The exception is a slot that has overflowed, which the caller sees by its position.
func (s *Service) openOrigin(ctx context.Context) (origin, error) {
	log, slot, err := decode.OpenCopy(ctx, s.Server)
	if err != nil {
		return origin{}, err
	}
	head, err := s.Store.Head(ctx)
	if err != nil {
		log.Close()
	}
	return origin{head.U, log, slot}, err
}

func untracked(ctx context.Context, q database.Querier) ([]*wire.TableName, error) {
	// The join leaves out a table that is newer than the snapshot, and the test one that is being given its identity.
	rows, _ := q.Query(ctx, `
		SELECT nspname, relname FROM tidemark.untracked() u JOIN pg_class c ON c.oid = u JOIN pg_namespace n ON n.oid = relnamespace
		WHERE u NOT IN (SELECT relid FROM tidemark.tables) LIMIT 100`)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (*wire.TableName, error) {
		var table wire.TableName
		return &table, row.Scan(&table.Schema, &table.Name)
	})
}

// correction turns a tally of a snapshot into a tally at U.
//
// It goes by visibility. Commits become visible in an order that is neither the log's nor their timestamps', so no
// position in the log divides those that a snapshot saw from the rest.
type correction struct {
	u        fleet.Timestamp
	snapshot *database.Snapshot
	clock    fleet.Timestamp // the snapshot saw no commit above this
	tally    *tally
}

// judge says whether the snapshot is wrong about a commit's change to a table, and whether it saw the commit.
func (c correction) judge(commit change.Commit, table change.TableID) (wrong, saw bool) {
	saw = commit.Timestamp <= c.clock && c.snapshot.Saw(commit.XID)
	return c.tally.covers(table) && saw != (commit.Timestamp <= c.u), saw
}

// follow reads the log until no commit can follow that the snapshot saw.
func (c correction) follow(log *decode.Stream, fail context.CancelCauseFunc) error {
	silence := time.AfterFunc(markPatience, func() {
		fail(problem.New(problem.Unreachable, "could not finish a scan of the primary: it has logged no mark for %v", markPatience).
			WithHint("Look for a prepared transaction that nobody finishes, or a synchronous replica that is down."))
	})
	defer silence.Stop()
	resolved := errors.New("resolved")
	var delta change.Delta
	for {
		message, long, err := log.Next()
		if err != nil {
			return err
		}
		silence.Reset(markPatience)
		err = change.EachRecord(message, func(r *change.Record) error {
			if r.Kind == change.KindMark && r.Mark.Resolved >= max(c.clock, c.u) {
				return resolved
			}
			if r.Kind == change.KindSchema {
				return c.checkSchemaChange(r)
			}
			if r.Kind != change.KindRow {
				return nil
			}
			wrong, saw := c.judge(r.Commit, r.Table)
			if !wrong {
				return nil
			}
			delta = delta[:0].Append(r.Row)
			return c.tally.count(r.Table, delta, saw)
		})
		if err == nil && long != nil {
			if wrong, saw := c.judge(long.Commit, long.Table); wrong {
				_, err = c.tally.countLong(long.Table, long.Delta, saw)
			}
		}
		if err == resolved {
			return nil
		} else if err != nil {
			return err
		}
	}
}
