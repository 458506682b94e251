package initcopy

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"syscall"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A snapshot cannot read a table that has been emptied or rewritten since. If that happens more often than the standby can fetch
// the table, the primary's agent sets its rows aside: one session locks the table just before the snapshot, reads it into a file,
// and lets go. A TRUNCATE then waits as long as it would for one scan, however slow the link or the standby is.
//
// That must be one session, and it must end before the schema is read. Any other would queue behind the TRUNCATE that it holds back.

const (
	// Small tables are set aside on suspicion, smallest first, up to suspectBytes in all. Any other must have spoiled
	// spoilsBeforeAside snapshots itself, so that a single VACUUM FULL does not cost a scan during which migrations wait.
	suspectBytes      = 64 << 20
	spoilsBeforeAside = 2

	// The session waits asideLockMillis for a lock, which is less than deadlock_timeout, so that it is the one to give way in a deadlock.
	asideLockMillis = "500"
	asideLockTries  = 8

	// asideReserve is the room that the file leaves on its disk, which may be the server's too.
	asideReserve = 128 << 20

	lockNotAvailable = "55P03"
)

// spoilers counts the snapshots that each table has spoiled by getting a new file.
type spoilers struct {
	mu     sync.Mutex
	tables map[change.TableID]spoiler
}

type spoiler struct {
	spoils int
	file   uint32 // that the last of those snapshots saw, so that each counts once
}

func (s *spoilers) note(table storedTable) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tables == nil {
		s.tables = map[change.TableID]spoiler{}
	}
	if was := s.tables[table.ID]; was.file != table.file {
		s.tables[table.ID] = spoiler{was.spoils + 1, table.file}
	}
}

func (s *spoilers) frequent() []int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	ids := []int64{}
	for id, table := range s.tables {
		if table.spoils >= spoilsBeforeAside {
			ids = append(ids, int64(id))
		}
	}
	return ids
}

// forget is for a table that has been sent whole, which later snapshots need not set aside.
func (s *spoilers) forget(id change.TableID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.tables, id)
}

// aside is the rows of some tables under a snapshot, each as the parcels of a single piece.
type aside struct {
	conn   *pgx.Conn // holds the tables' locks until they have been read
	tables []int64
	file   *os.File // has no name, so that it goes with the process
	places map[change.TableID]place
}

type place struct{ offset, size int64 }

// chooseAside gives the tables to set aside, and a statement that locks them. q must keep schema changes out. The suspects are those
// whose file is not the one that an earlier snapshot saw, if there is one.
func chooseAside(ctx context.Context, q database.Querier, frequent []int64, earlier *snapshot) (tables []int64, lock string, err error) {
	var ids, files []int64
	if earlier != nil {
		for id, table := range earlier.tables {
			ids = append(ids, int64(id))
			files = append(files, int64(table.file))
		}
	}
	if len(ids)+len(frequent) == 0 {
		return nil, "", nil
	}
	var names []string
	// The size of a table cannot be asked for without its lock, so this goes by pg_stat_file. Parents are locked first, as TRUNCATE does.
	err = q.QueryRow(ctx, `
		WITH suspect AS (
			SELECT id, sum(size) OVER (ORDER BY size, id) AS total
			FROM tidemark.tables JOIN unnest($1::bigint[], $2::bigint[]) was (id, file) USING (id) JOIN pg_class c ON c.oid = relid,
			     LATERAL (SELECT coalesce(sum((pg_stat_file(pg_relation_filepath(r), true)).size), 0) AS size
			              FROM unnest(ARRAY[c.oid, c.reltoastrelid]) r) s
			WHERE kind = 'table' AND pg_relation_filenode(relid)::bigint <> file),
		chosen AS (
			SELECT id, relid FROM tidemark.tables WHERE id = ANY ($3) OR id IN (SELECT id FROM suspect WHERE total <= $4)),
		locked AS (
			SELECT relid::regclass FROM chosen UNION SELECT a.relid FROM chosen, pg_partition_ancestors(chosen.relid) a)
		SELECT ARRAY(SELECT id FROM chosen),
		       ARRAY(SELECT 'ONLY ' || relid::text FROM locked ORDER BY (SELECT count(*) FROM pg_partition_ancestors(locked.relid)), relid)`,
		ids, files, frequent, int64(suspectBytes)).Scan(&tables, &names)
	return tables, `LOCK TABLE ` + strings.Join(names, ", ") + ` IN ACCESS SHARE MODE`, err
}

// lockAside must come before the snapshot is taken. It gives nil if no table needs to be set aside.
func lockAside(ctx context.Context, server config.Server, q database.Querier, frequent []int64, earlier *snapshot) (*aside, error) {
	tables, lock, err := chooseAside(ctx, q, frequent, earlier)
	if err != nil || len(tables) == 0 {
		return nil, err
	}
	conn, err := database.Connect(ctx, server, "copy reader")
	if err != nil {
		return nil, err
	}
	for try := 1; ; try++ {
		_, err = conn.Exec(ctx, `BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL lock_timeout = `+asideLockMillis+`; `+lock)
		if err == nil {
			return &aside{conn: conn, tables: tables, places: map[change.TableID]place{}}, nil
		}
		if try < asideLockTries && database.ServerError(err).Code == lockNotAvailable {
			_, err = conn.Exec(ctx, `ROLLBACK`)
		}
		if err != nil {
			database.Close(conn)
			return nil, fmt.Errorf("could not lock the tables that are emptied often: %w", err)
		}
	}
}

// fill reads the tables under an exported snapshot, into a file in the folder, and releases their locks.
func (a *aside) fill(ctx context.Context, export, folder string, plan *wire.CopyPlan) (err error) {
	defer database.Close(a.conn)
	if _, err := a.conn.Exec(ctx, `SET TRANSACTION SNAPSHOT '`+export+`'`); err != nil {
		return err
	}
	if a.file, err = createUnnamed(folder); err != nil {
		return fmt.Errorf("could not set aside the tables that are emptied often: %w", err)
	}
	var end int64
	out := newPacker(func(parcel *wire.Parcel) error {
		var disk syscall.Statfs_t
		if syscall.Fstatfs(int(a.file.Fd()), &disk) == nil && disk.Blocks > 0 && disk.Bavail*uint64(disk.Bsize) < asideReserve {
			return problem.New(problem.Refused, "could not set aside the tables that are emptied often: %s is nearly full", folder).
				WithHint("Make room in state_dir on the primary. Or pause what empties or rewrites tables there, and restart that agent.")
		}
		written, err := protodelim.MarshalTo(a.file, parcel)
		end += int64(written)
		return err
	})
	for _, id := range a.tables {
		start := end
		if err := a.readTable(ctx, id, newPieceDigest(), out); err != nil {
			return err
		}
		a.places[change.TableID(id)] = place{start, end - start}
	}
	return nil
}

func (a *aside) readTable(ctx context.Context, id int64, digest pieceDigest, out packer) error {
	var text []byte
	var pages int64
	if err := a.conn.QueryRow(ctx, `
		SELECT tidemark.definition(id)::text, pg_relation_size(relid) / current_setting('block_size')::int FROM tidemark.tables WHERE id = $1`, id).
		Scan(&text, &pages); err != nil {
		return err
	}
	table, err := change.ParseDefinition(text)
	if err != nil {
		return err
	}
	if err := (refusedRow{table: table, end: pages}).check(ctx, a.conn, pages); err != nil {
		return err
	}
	return sendPiece(ctx, a.conn, &wire.CopyPiece{Table: id, Pages: pages}, digest, out)
}

func createUnnamed(folder string) (*os.File, error) {
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(folder, "aside-")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}

// has is false of every table if a is nil.
func (a *aside) has(id change.TableID) bool {
	if a == nil {
		return false
	}
	_, found := a.places[id]
	return found
}

// send gives a table's parcels again.
func (a *aside) send(id change.TableID, send func(*wire.Parcel) error) error {
	in := bufio.NewReader(io.NewSectionReader(a.file, a.places[id].offset, a.places[id].size))
	for {
		parcel := &wire.Parcel{}
		err := protodelim.UnmarshalFrom(in, parcel)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = send(parcel)
		}
		if err != nil {
			return err
		}
	}
}

func (a *aside) close() {
	if a == nil {
		return
	}
	database.Close(a.conn)
	if a.file != nil {
		_ = a.file.Close() // nothing in it is needed any more
	}
}
