package initcopy

import (
	"context"
	"errors"
	"math"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// The stages, as tidemark.copy stores them.
const (
	stageNone   = ""
	stageClear  = "clear"
	stageSchema = "schema"
	stageRows   = "rows"
	stageDone   = "done"
)

// state is what earlier attempts have left.
type state struct {
	stage        string
	reign        uint64
	slot         uint64
	fingerprint  []byte
	handle       string // of the newest snapshot; empty once a step has been refused under it
	lastSnapshot string // that handle, refused or not
	unfinished   int    // pieces
	wanted       bool   // an operator has asked for a new copy
}

// unfinishedCopy reports whether a copy or a restore has begun to replace the tables, and has not ended.
func (s state) unfinishedCopy() bool { return s.stage == stageSchema || s.stage == stageRows }

// givenUp follows the handle of a snapshot under which a step has been refused.
const givenUp = `'!'`

// lastSnapshot selects the handle of the copy's newest snapshot, if it has one. See database.LacksLent.
const lastSnapshot = `coalesce((SELECT rtrim(handle, ` + givenUp + `) FROM tidemark.copy_snapshots ORDER BY number DESC LIMIT 1), '')`

func readState(ctx context.Context, q database.Querier) (s state, err error) {
	err = q.QueryRow(ctx, `
		SELECT stage, reign, coalesce(slot_lsn - '0/0', 0)::bigint, fingerprint,
		       coalesce((SELECT CASE WHEN right(handle, 1) <> `+givenUp+` THEN handle END FROM tidemark.copy_snapshots ORDER BY number DESC LIMIT 1), ''),
		       `+lastSnapshot+`,
		       (SELECT count(*) FROM tidemark.copy_pieces WHERE sum IS NULL),
		       (wanted_in = (SELECT reign FROM tidemark.node)) IS TRUE
		FROM tidemark.copy`).Scan(&s.stage, &s.reign, &s.slot, &s.fingerprint, &s.handle, &s.lastSnapshot, &s.unfinished, &s.wanted)
	if errors.Is(err, pgx.ErrNoRows) {
		return state{}, nil
	}
	return s, err
}

// Reset forgets the copy and the node's books, and allows the next Run to replace the replicated schemas. conn is the
// connection that took the term.
//
// The markers stay, though none of them can be read here any more. etcd keeps only the newest, so the node may have the
// last copy of the rest.
func Reset(ctx context.Context, conn *pgx.Conn, term history.Term) error {
	// Asked here too, so that a node which cannot be copied keeps its books.
	if err := schema.RequireNoLocalData(ctx, conn); err != nil {
		return err
	}
	// A prepared batch would keep its locks for ever. With no batch below, Settle rolls it back and undoes nothing.
	if _, _, err := history.Settle(ctx, conn, term, math.MinInt64); err != nil {
		return err
	}
	statements := term.Statements()
	statements.Queue(schema.RetirePublications)
	// An older snapshot finds these empty too, so a read at D fails rather than miss its history.
	statements.Queue(`TRUNCATE tidemark.batches, tidemark.history, tidemark.commits, tidemark.turns, tidemark.dropped_columns`)
	statements.Queue(`DELETE FROM tidemark.sums`)
	// A refill that was given up must not be resumed on top of what comes next.
	statements.Queue(`DELETE FROM tidemark.restore`)
	// The copy undoes these changes to roles, so a later promotion must not log them.
	statements.Queue(`DELETE FROM tidemark.role_change_notes`)
	queueStart(statements, stageClear)
	return conn.SendBatch(ctx, statements).Close()
}

// queueStart forgets the copy so far, and all that was known of the rows that it will replace.
func queueStart(statements *pgx.Batch, stage string) {
	for _, table := range []string{"mends", "scans", "misplaced", "quarantine", "copy_snapshots", "copy_steps", "copy_pieces", "copy"} {
		statements.Queue(`DELETE FROM tidemark.` + table)
	}
	statements.Queue(`INSERT INTO tidemark.copy (stage) VALUES ($1)`, stage)
}

// Request asks a standby node's agent for a new copy, and ends its session. The node gives up what it has only once its
// twin has answered with a snapshot.
func Request(ctx context.Context, q database.Querier, reign fleet.Epoch) error {
	return request(ctx, q, reign, false)
}

// RequestAcceptingUnarchived is Request with an operator's consent to the loss of sync points that cannot be kept for the archive.
func RequestAcceptingUnarchived(ctx context.Context, q database.Querier, reign fleet.Epoch) error {
	return request(ctx, q, reign, true)
}

func request(ctx context.Context, q database.Querier, reign fleet.Epoch, acceptUnarchived bool) error {
	tag, err := q.Exec(ctx, `
		INSERT INTO tidemark.copy (stage, wanted_in, accepts_unarchived) SELECT $1, $2, $3 FROM tidemark.node WHERE side = 'standby' AND reign = $2
		ON CONFLICT (singleton) DO UPDATE SET wanted_in = excluded.wanted_in, accepts_unarchived = excluded.accepts_unarchived`,
		stageDone, int64(reign), acceptUnarchived)
	if err != nil {
		return err
	} else if tag.RowsAffected() == 0 {
		return problem.New(problem.Refused, "cannot copy into a server that is not a standby in reign %d", reign).
			WithHint(`If its cluster was the primary before a failover, run "tidemark rejoin".`)
	}
	_, err = q.Exec(ctx, `SELECT tidemark.take_term() FROM tidemark.node WHERE side = 'standby'`)
	return err
}

// Requested reports whether Run must be called although the node has sealed batches.
func Requested(ctx context.Context, q database.Querier) (bool, error) {
	s, err := readState(ctx, q)
	return s.wanted, err
}

// AcceptsUnarchived reports whether the copy that has been requested may destroy sync points that cannot be kept for the archive.
func AcceptsUnarchived(ctx context.Context, q database.Querier) (accepts bool, err error) {
	err = q.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tidemark.copy WHERE accepts_unarchived)`).Scan(&accepts)
	return accepts, err
}

// NoteFork records that the twin's log was found to lack the cut at u. The next copy forgets that.
func NoteFork(ctx context.Context, q database.Querier, u fleet.Timestamp) error {
	_, err := q.Exec(ctx, `
		INSERT INTO tidemark.copy AS c (stage, forked_at) VALUES ($1, $2)
		ON CONFLICT (singleton) DO UPDATE SET forked_at = excluded.forked_at WHERE c.forked_at < excluded.forked_at`, stageDone, int64(u))
	return err
}

// ForkedAt gives the highest U that NoteFork has recorded, or 0. The fork is over once the twin has sent a later cut.
func ForkedAt(ctx context.Context, q database.Querier) (u fleet.Timestamp, err error) {
	err = q.QueryRow(ctx, `SELECT coalesce(max(forked_at), 0) FROM tidemark.copy`).Scan(&u)
	return u, err
}

// NoteFirstPoint records where the node's markers begin, unless that is known. An audit can then tell a marker that was
// removed from one that the node never had.
func NoteFirstPoint(ctx context.Context, q database.Querier, number uint64) error {
	_, err := q.Exec(ctx, `UPDATE tidemark.copy SET first_point = $1 WHERE first_point IS NULL`, int64(number))
	return err
}

// readDefinitions gives the definitions under which the copy began.
func readDefinitions(ctx context.Context, q database.Querier) (map[change.TableID]change.Definition, error) {
	contents, batch := history.NewContents(), history.Batch{Full: true}
	if err := q.QueryRow(ctx, `SELECT summary FROM tidemark.copy`).Scan(&batch.Summary); err != nil {
		return nil, err
	}
	return contents.Definitions, contents.Advance(batch)
}

// openBooks ends the copy. The pieces' sums add up to the tables'.
func (c *copier) openBooks(ctx context.Context) error {
	return c.Term.Hold(ctx, c.Conn, func(tx pgx.Tx) error {
		statements := &pgx.Batch{}
		queueStoreLeftovers(statements, c.Log)
		schema.QueuePruneMadeTables(statements)
		if err := tx.SendBatch(ctx, statements).Close(); err != nil {
			return err
		}
		books := history.State{Contents: history.NewContents(), Sums: checksum.Tables{}}
		var stored []byte
		if err := tx.QueryRow(ctx, `
			UPDATE tidemark.copy SET stage = $1, ready_at = (SELECT max(clock) FROM tidemark.copy_snapshots)
			RETURNING (slot_lsn - '0/0')::bigint, summary`, stageDone).
			Scan(&books.Resume, &stored); err != nil {
			return err
		}
		if err := books.Advance(history.Batch{Full: true, Summary: stored}); err != nil {
			return err
		}
		if err := keepAheadIfJoining(ctx, tx); err != nil {
			return err
		}
		var id change.TableID
		var isLast bool
		rows, _ := tx.Query(ctx, `
			SELECT table_id, sum, first_page = max(first_page) OVER (PARTITION BY table_id) FROM tidemark.copy_pieces ORDER BY table_id, first_page`)
		if _, err := pgx.ForEachRow(rows, []any{(*int64)(&id), &stored, &isLast}, func() error {
			sum, err := checksum.ParseTable(stored)
			if err != nil {
				return err
			}
			sum.Add(books.Sum(id))
			books.Sums[id] = sum
			books.SetTable(id, sum)
			if isLast && !books.KeepsColumns(books.Definitions[id], sum.Rows()) {
				sum.ForgetColumns()
			}
			return nil
		}); err != nil {
			return err
		}
		return history.Start(ctx, tx, c.Term, books)
	})
}

// Overlap says which transactions the node's copy already holds. It is nil if the node has had no copy in this reign:
// transaction ids mean nothing on another primary.
func Overlap(ctx context.Context, q database.Querier) (*wire.Overlap, error) {
	var overlap wire.Overlap
	var snapshot string
	var tables []int64
	rows, _ := q.Query(ctx, `
		SELECT s.snapshot, c.ready_at, `+lastSnapshot+`,
		       ARRAY(SELECT DISTINCT table_id FROM tidemark.copy_pieces WHERE snapshot = s.number)
		FROM tidemark.copy_snapshots s, tidemark.copy c, tidemark.node n
		WHERE c.stage = $1 AND c.reign = n.reign ORDER BY s.number`, stageDone)
	_, err := pgx.ForEachRow(rows, []any{&snapshot, &overlap.ReadyAt, &overlap.LastSnapshot, &tables}, func() error {
		if len(overlap.Snapshots) == 0 || len(tables) > 0 {
			overlap.Snapshots = append(overlap.Snapshots, &wire.CopySnapshot{Snapshot: snapshot, Tables: tables})
		}
		tables = nil
		return nil
	})
	if err != nil || len(overlap.Snapshots) == 0 {
		return nil, err
	}
	return &overlap, nil
}
