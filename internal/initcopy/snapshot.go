package initcopy

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// snapshot is an exported snapshot of the primary, and what it saw. Nothing in it changes once it is taken.
//
// It holds no lock on a table. A migration that waited hours for such a lock would make every later query of that table
// wait behind it. A reader locks its table for one piece, and checks that the table is still as the snapshot saw it.
type snapshot struct {
	holder *pgx.Conn // the snapshot lives as long as this connection's transaction
	shield *pgx.Conn // keeps schema changes out, while it lasts
	export string
	plan   *wire.CopyPlan
	tables map[change.TableID]storedTable

	aside    *aside    // nil unless some tables have been read already
	spoilers *spoilers // the Service's

	stopWatch func() // see database.EndSilentSessions
}

type storedTable struct {
	change.Definition
	file uint32
}

// shieldLimit is the longest that a snapshot keeps migrations waiting once it is taken. The server enforces it.
const shieldLimit = "15s"

// takeSnapshot keeps schema changes out while it reads the schema. If shielded, it goes on doing so for a while, and
// sets aside the tables that are emptied or rewritten often, in a file in the folder. earlier may be nil.
func takeSnapshot(ctx context.Context, server config.Server, folder string, shielded bool, earlier *snapshot, spoilers *spoilers) (_ *snapshot, err error) {
	guard, err := database.Connect(ctx, server, "copy guard")
	if err != nil {
		return nil, err
	}
	defer database.Close(guard)
	s := &snapshot{spoilers: spoilers, plan: &wire.CopyPlan{DigestsBytes: true}}
	slot, err := database.EnsureSlot(ctx, guard)
	if err != nil {
		return nil, fmt.Errorf("could not create the replication slot: %w", err)
	}
	log, err := database.ReadLog(ctx, guard)
	if err != nil {
		return nil, err
	}
	if s.plan.Slot = uint64(slot); len(log.Overflow) > 0 {
		s.plan.OverflowFrom = uint64(log.Start())
	}
	if err := trackStrays(ctx, guard); err != nil {
		return nil, err
	}
	if err := finishAbandonedDetaches(ctx, guard); err != nil {
		return nil, err
	}
	// A commit is in the log before it is visible, for as long as the synchronous replica takes to answer.
	if err := database.AwaitRunning(ctx, guard); err != nil {
		return nil, err
	}
	if s.holder, err = database.Connect(ctx, server, "copy snapshot"); err != nil {
		return nil, err
	}
	if s.shield, err = database.Connect(ctx, server, "copy shield"); err != nil {
		database.Close(s.holder)
		return nil, err
	}
	if s.stopWatch, err = database.EndSilentSessions(ctx, server, database.SilenceLimit); err != nil {
		database.Close(s.holder)
		database.Close(s.shield)
		return nil, err
	}
	defer func() {
		if err != nil {
			s.close()
		}
	}()

	// pg_dump and the definitions read parts of the catalog as they are now, not as the snapshot saw them.
	tx, err := s.shield.Begin(ctx)
	if err != nil {
		return nil, err
	}
	if err := database.HoldSchema(ctx, tx); err != nil {
		return nil, err
	}
	if shielded {
		if s.aside, err = lockAside(ctx, server, tx, spoilers.frequent(), earlier); err != nil {
			return nil, err
		}
	}
	describe := func() error { return s.describe(ctx, server, folder) }
	if s.aside != nil {
		err = describe() // those tables can be set aside only once, so the standby's next request is the second attempt
	} else {
		err = schema.OutlastReindexing(ctx, server, "copy snapshot", describe)
	}
	if err != nil {
		return nil, err
	}
	if _, err := tx.Exec(ctx, `SET LOCAL idle_in_transaction_session_timeout = '`+shieldLimit+`'`); err != nil {
		return nil, err
	}
	if !shielded {
		database.Close(s.shield)
	}
	positions, _ := guard.Query(ctx, `
		SELECT id, value, called FROM tidemark.sequence_values()
		UNION ALL SELECT $1, tidemark.unused_xid_epoch(), true`, int64(history.XidEpochSample))
	if s.plan.Sequences, err = history.CollectPositions(positions); err != nil {
		return nil, err
	}
	// Not on the holder, which would keep the locks. If a table has gone or shrunk since, its reader finds out.
	if s.plan.Pages, err = collectPairs(ctx, guard, `
		SELECT id, coalesce(pg_relation_size(relid), 0) / current_setting('block_size')::int
		FROM tidemark.tables WHERE kind = 'table'`); err != nil {
		return nil, err
	}
	for id := range s.plan.Pages {
		if s.aside.has(change.TableID(id)) {
			s.plan.Pages[id] = 1 // so that the standby asks for all of it as one piece
		}
	}
	if err := guard.QueryRow(ctx, `SELECT tidemark.clock(), `+database.MajorSQL+`, `+database.LocaleSQL).Scan(&s.plan.Clock, &s.plan.Major, &s.plan.Locale); err != nil {
		return nil, err
	}
	if s.plan.Handle, err = database.NoteLent(ctx, guard); err != nil {
		return nil, err
	}
	// Else a promoted replica could lack commits that the snapshot saw, and give out their transaction ids again.
	return s, database.MakeDurable(ctx, guard)
}

func (s *snapshot) close() {
	database.Close(s.holder)
	database.Close(s.shield)
	s.aside.close()
	s.stopWatch()
}

// trackStrays gives an identity to tables that were made behind the extension's back. Only a copy can bring them over.
func trackStrays(ctx context.Context, conn *pgx.Conn) error {
	for {
		// Writers queue behind the lock that this takes.
		tag, err := conn.Exec(ctx, `SELECT set_config('lock_timeout', '100', true), tidemark.track(r) FROM (SELECT tidemark.untracked() LIMIT 1) u (r)`)
		if err != nil || tag.RowsAffected() == 0 {
			return err
		}
	}
}

// finishAbandonedDetaches ends each concurrent detach that was interrupted, since no dump can be made while one is pending.
//
// PostgreSQL has no way back from that state, and queries already pass the partition over. A detach that may still be running is
// left alone, because it would fail if we finished first.
func finishAbandonedDetaches(ctx context.Context, conn *pgx.Conn) error {
	rows, _ := conn.Query(ctx, `
		SELECT format('ALTER TABLE %s DETACH PARTITION %s FINALIZE', inhparent::regclass, inhrelid::regclass)
		FROM pg_inherits WHERE inhdetachpending AND NOT EXISTS (
			SELECT FROM pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid()
			AND (state = 'active' AND query ~* '\mdetach\M' OR state = 'disabled' AND wait_event = 'virtualxid'))`)
	statements, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	for _, statement := range statements {
		// It waits for older transactions, and users of the partition queue behind it. It must not fire event triggers.
		if _, err := conn.Exec(ctx, `SET LOCAL lock_timeout = 500; SET LOCAL session_replication_role = replica; `+statement); err != nil {
			return problem.New(problem.Refused, "could not finish an interrupted detach, which a copy needs: %w", err).
				WithHint("The copy tries again by itself. If long transactions keep it out, run this on the primary: %s", statement)
		}
	}
	return nil
}

// describe exports the snapshot. Under it, it reads the tables that are to be set aside, and then the schema.
func (s *snapshot) describe(ctx context.Context, server config.Server, folder string) (err error) {
	if s.export != "" { // by an earlier attempt
		if _, err := s.holder.Exec(ctx, `ROLLBACK`); err != nil {
			return err
		}
	}
	if _, err := s.holder.Exec(ctx, `BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL lock_timeout = `+schema.LockPatience); err != nil {
		return err
	}
	var detaching []string
	dump := &wire.CopySchema{}
	s.plan.Schema = dump
	if err := s.holder.QueryRow(ctx, `
		SELECT pg_export_snapshot(), pg_current_snapshot()::text, to_regnamespace('public') IS NOT NULL,
		       ARRAY(SELECT inhrelid::regclass::text FROM pg_inherits WHERE inhdetachpending LIMIT 5), (`+schema.ReadRoles+`)`).
		Scan(&s.export, &s.plan.Snapshot, &dump.HasPublic, &detaching, &dump.Roles); err != nil {
		return err
	}
	// The detach is in the log already, but pg_dump would show the partition as attached.
	if len(detaching) > 0 {
		return problem.New(problem.Refused, "could not copy server %q: a partition is being detached", server.Name).
			WithDetail("It is one of %q.", detaching).WithHint("The copy starts by itself once that statement has ended.")
	}
	if s.aside != nil {
		if err := s.aside.fill(ctx, s.export, folder, s.plan); err != nil {
			return err
		}
	}
	if _, err := s.holder.Exec(ctx, `SAVEPOINT unlocked`); err != nil {
		return err
	}
	s.tables = map[change.TableID]storedTable{}
	var text []byte
	var file uint32
	var oid int64
	s.plan.Oids = map[int64]int64{}
	// Nothing keeps a TRUNCATE out, so a table may have another id by now than the snapshot saw.
	rows, _ := s.holder.Query(ctx, `
		SELECT (d || jsonb_build_object('id', t.id::text))::text, c.relfilenode, c.oid::bigint
		FROM tidemark.definitions() d JOIN tidemark.tables t ON t.relid = format('%I.%I', d->>'schema', d->>'name')::regclass
		JOIN pg_class c ON c.oid = t.relid ORDER BY t.id`)
	if _, err := pgx.ForEachRow(rows, []any{&text, &file, &oid}, func() error {
		d, err := change.ParseDefinition(slices.Clone(text))
		s.plan.Oids[int64(d.ID)] = oid
		s.tables[d.ID], dump.Definitions = storedTable{d, file}, append(dump.Definitions, d.JSON)
		return err
	}); err != nil {
		return err
	}
	if err := s.holder.QueryRow(ctx, `
		SELECT ARRAY(SELECT id FROM tidemark.tables WHERE relid IN (
			SELECT indrelid FROM pg_index JOIN pg_class i ON i.oid = indexrelid JOIN pg_am a ON a.oid = relam WHERE amname = 'brin' OR indisclustered))`).
		Scan(&s.plan.Ordered); err != nil {
		return err
	}
	_, err = s.holder.Exec(ctx, `ROLLBACK TO unlocked`)
	if err != nil {
		return err
	}
	dump.Steps, dump.Fingerprint, err = schema.Dump(ctx, server, s.holder, s.export, "copy dump")
	return err
}

func collectPairs(ctx context.Context, q database.Querier, sql string) (map[int64]int64, error) {
	pairs := map[int64]int64{}
	var key, value int64
	rows, _ := q.Query(ctx, sql)
	_, err := pgx.ForEachRow(rows, []any{&key, &value}, func() error {
		pairs[key] = value
		return nil
	})
	return pairs, err
}

// join opens a connection that reads under the snapshot.
func (s *snapshot) join(ctx context.Context, server config.Server) (*pgx.Conn, error) {
	conn, err := database.Connect(ctx, server, "copy reader")
	if err != nil {
		return nil, err
	}
	if _, err = conn.Exec(ctx, `BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT '`+s.export+`'`); err != nil {
		database.Close(conn)
		if database.ServerError(err).Code == "" {
			return nil, err
		}
		return nil, problem.New(SnapshotLost, "could not go on with the copy under its snapshot: %w", err)
	}
	// A server that has restarted may give the same name to another snapshot.
	var seen string
	if err = conn.QueryRow(ctx, `SELECT pg_current_snapshot()::text`).Scan(&seen); err == nil && seen != s.plan.Snapshot {
		err = problem.New(SnapshotLost, "could not go on with the copy: server %q has restarted", server.Name)
	}
	if err != nil {
		database.Close(conn)
		return nil, err
	}
	return conn, nil
}

// usable reports whether the snapshot still exists, and the log can still continue from it.
func (s *snapshot) usable(ctx context.Context, server config.Server) bool {
	conn, err := s.join(ctx, server)
	if err != nil {
		return ctx.Err() != nil // a caller that went away is no reason to drop it
	}
	defer database.Close(conn)
	if _, err := conn.Exec(ctx, `ROLLBACK`); err != nil { // the snapshot does not see the overflow
		return ctx.Err() != nil
	}
	log, err := database.ReadLog(ctx, conn)
	return ctx.Err() != nil || err == nil && log.Slot != 0 && uint64(log.Start()) <= s.plan.Slot
}

// read sends each piece's rows, and then their digest.
func (s *snapshot) read(ctx context.Context, server config.Server, pieces []*wire.CopyPiece, out packer) error {
	conn, err := s.join(ctx, server)
	if err != nil {
		return err
	}
	defer database.Close(conn)
	for _, piece := range pieces {
		if id := change.TableID(piece.Table); s.aside.has(id) {
			if err := s.aside.send(id, out.send); err != nil {
				return err
			}
			s.spoilers.forget(id)
			continue
		}
		if _, exists := s.tables[change.TableID(piece.Table)]; !exists { // see fingerprint
			if err := out.send(&wire.Parcel{Digest: newPieceDigest().bytes()}); err != nil {
				return err
			}
			continue
		}
		if err := s.lockUnchanged(ctx, conn, change.TableID(piece.Table)); err != nil {
			return err
		}
		if err := s.admit(ctx, conn, piece); err != nil {
			return err
		}
		if err := sendPiece(ctx, conn, piece, newPieceDigest(), out); err != nil {
			return err
		}
		if _, err := conn.Exec(ctx, `ROLLBACK TO piece; RELEASE piece`); err != nil {
			return err
		}
	}
	return nil
}

// sendPiece needs the lock on the piece's table.
func sendPiece(ctx context.Context, conn *pgx.Conn, piece *wire.CopyPiece, digest pieceDigest, out packer) error {
	var size int64
	rows, _ := conn.Query(ctx, `SELECT octet_length(d), tidemark.pieces(d) FROM (SELECT tidemark.page_images($1, $2, $3) d) deltas`,
		piece.Table, piece.FirstPage, piece.Pages)
	if err := database.EachDelta(rows, []any{&size}, func(delta change.Flow) error {
		if delta.Rest != nil {
			return out.packLong(size, func(w io.Writer) error { return digest.ApplyFlow(change.Flow{Rest: io.TeeReader(delta.Reader(), w)}) })
		}
		return cmp.Or(digest.ApplyFlow(delta), out.pack(delta.Head))
	}); err != nil {
		return err
	}
	return out.send(&wire.Parcel{Digest: digest.bytes()})
}

// lockUnchanged locks a table inside a savepoint, and fails unless the snapshot can still read it as it was.
func (s *snapshot) lockUnchanged(ctx context.Context, conn *pgx.Conn, id change.TableID) error {
	was := s.tables[id]
	var file uint32
	var text []byte
	var retyped bool
	statements := &pgx.Batch{}
	statements.Queue(`SAVEPOINT piece`)
	// A scan of no pages takes the lock, and keeps it.
	statements.Queue(`SELECT tidemark.page_images($1, 0, 0)`, int64(id))
	statements.Queue(`SELECT pg_relation_filenode(relid), tidemark.definition(id)::text, tidemark.types_have_changed(id) FROM tidemark.tables WHERE id = $1`, int64(id)).
		QueryRow(func(row pgx.Row) error { return row.Scan(&file, &text, &retyped) })
	if err := conn.SendBatch(ctx, statements).Close(); err != nil {
		if database.ServerError(err).SeverityUnlocalized != "ERROR" {
			return err
		}
		return problem.New(SnapshotLost, "could not copy %v: %w", was, err)
	}
	if file != was.file {
		s.spoilers.note(was)
	}
	is, err := change.ParseDefinition(text)
	if err == nil && (retyped || file != was.file || !slices.Equal(is.Columns, was.Columns)) {
		return problem.New(SnapshotLost, "could not copy %v: it was altered or rewritten meanwhile", was).
			WithHint("The copy goes on by itself. It ends sooner if migrations wait for it.")
	}
	return err
}
