package rig

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/process"
	"github.com/tidemark-db/tidemark/lab/topology"
)

// The keeper does for the lab what Patroni does for an operator. PostgreSQL 15 does not replicate logical slots, so it
// keeps a copy of Tidemark's slot on every replica, never ahead of the leader's, ready for a promotion.
const (
	keeperDaemon = "keeper"
	logicalSlot  = "tidemark"
	tendInterval = 500 * time.Millisecond
	// tendPatience bounds how long the keeper holds a node's lock, and so how long a fault waits for it.
	tendPatience = time.Minute
)

// errNoWAL says that a copy made now could not be read: the slot starts before the replica's oldest WAL.
var errNoWAL = errors.New("the replica lacks the WAL from which the slot restarts")

func (l *Lab) startKeeper(ctx context.Context) error {
	if !replicated(l.Topology) {
		return nil
	}
	_, err := l.startDaemon(ctx, keeperDaemon)
	return err
}

// Keep is the body of the keeper's process.
func (l *Lab) Keep(ctx context.Context, log *slog.Logger) error {
	var all sync.WaitGroup
	for _, server := range l.Topology.Where(func(p topology.Process) bool { return p.Kind == topology.Server }) {
		all.Go(func() {
			reported := ""
			for ctx.Err() == nil {
				err := l.locked(ctx, server.Place(), func() error {
					ctx, cancel := context.WithTimeout(ctx, tendPatience)
					defer cancel()
					return l.tend(ctx, server)
				})
				if outcome := fmt.Sprint(err); outcome != reported {
					log.Info("tended", "server", server.Name, "error", err)
					reported = outcome
				}
				time.Sleep(tendInterval)
			}
		})
	}
	all.Wait()
	return nil
}

func (l *Lab) awaitSlotCopies(ctx context.Context) error {
	return inParallel(ctx, l.local(topology.Server), l.awaitSlotCopy)
}

func (l *Lab) awaitSlotCopy(ctx context.Context, server topology.Process) error {
	return until(ctx, server.Name+" has the slot", func() error {
		return l.locked(ctx, server.Place(), func() error { return l.tend(ctx, server) })
	})
}

func (l *Lab) running(p topology.Process) bool {
	_, state := l.look(p.ID())
	return state == process.Running
}

// slot is the state of the logical slot on one server.
type slot struct {
	exists, lost bool
	confirmed    string
}

func readSlot(ctx context.Context, conn *pgx.Conn) (s slot, err error) {
	err = conn.QueryRow(ctx, `SELECT restart_lsn IS NULL OR wal_status = 'lost', confirmed_flush_lsn::text
		FROM pg_replication_slots WHERE slot_name = $1 AND confirmed_flush_lsn IS NOT NULL`, logicalSlot).Scan(&s.lost, &s.confirmed)
	if errors.Is(err, pgx.ErrNoRows) {
		return s, nil
	}
	s.exists = true
	return s, err
}

// tend brings a replica's copy of the slot up to date. It leaves alone a node that is broken on purpose. The caller
// holds the node's lock.
func (l *Lab) tend(ctx context.Context, replica topology.Process) error {
	leader := l.leader(replica.Place())
	if leader.Name == replica.Name || !l.runs(replica) || l.underPatroni(replica) || !l.running(replica) || l.runs(leader) && !l.running(leader) {
		return nil
	}
	return l.connected(ctx, leader, func(source *pgx.Conn) error {
		original, err := readSlot(ctx, source)
		if err != nil {
			return err
		}
		missing := false
		err = l.connected(ctx, replica, func(conn *pgx.Conn) error {
			var follows bool
			if err := conn.QueryRow(ctx, "SELECT pg_is_in_recovery()").Scan(&follows); err != nil || !follows {
				return err // a deposed leader that has not been rewound yet
			}
			held, err := readSlot(ctx, conn)
			usable := original.exists && !original.lost
			switch {
			case err != nil:
			case held.exists && (held.lost || !usable):
				_, err = conn.Exec(ctx, "SELECT pg_drop_replication_slot($1)", logicalSlot)
				missing = usable
			case held.exists:
				_, err = conn.Exec(ctx, `SELECT pg_replication_slot_advance(slot_name, least($2::pg_lsn, pg_last_wal_replay_lsn()))
					FROM pg_replication_slots WHERE slot_name = $1 AND confirmed_flush_lsn < least($2::pg_lsn, pg_last_wal_replay_lsn())`,
					logicalSlot, original.confirmed)
			default:
				missing = usable
			}
			return err
		})
		if err != nil || !missing {
			return err
		}
		return l.copySlot(ctx, source, replica)
	})
}

// copySlot gives a replica the leader's slot, which takes a restart of the replica.
func (l *Lab) copySlot(ctx context.Context, leader *pgx.Conn, replica topology.Process) error {
	// Until the replica's feedback protects the copy, this temporary slot does. Otherwise the agent's confirms could
	// let the leader vacuum catalog rows that the copy needs. It ends with the connection.
	var restart, segment string
	err := leader.QueryRow(ctx, "SELECT FROM pg_copy_logical_replication_slot($1, $2, true)", logicalSlot, "pin_"+physicalSlot(replica)).Scan()
	if err != nil {
		return err
	}
	err = leader.QueryRow(ctx, "SELECT restart_lsn::text, pg_walfile_name(restart_lsn + 1) FROM pg_replication_slots WHERE slot_name = $1",
		logicalSlot).Scan(&restart, &segment)
	if err != nil {
		return err
	}
	files, err := readSlotFiles(ctx, leader)
	if err != nil {
		return err
	}
	// A segment's name is its timeline and then its position. A replica that was rewound may have it on an earlier timeline.
	hasWAL := func() error {
		if found, _ := filepath.Glob(filepath.Join(l.dataDir(replica), "pg_wal", "????????"+segment[8:])); len(found) == 0 {
			return fmt.Errorf("%w, %s", errNoWAL, restart)
		}
		return nil
	}
	if err := hasWAL(); err != nil {
		return err
	}
	// From here on the replica must not be left down, even if the caller stops waiting.
	restarting, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Minute)
	defer cancel()
	if err := l.table.Kill(restarting, replica.ID()); err != nil {
		return err
	}
	if err = hasWAL(); err == nil {
		err = l.writeSlotFiles(replica, files)
	}
	if err := errors.Join(err, l.startServer(restarting, replica), l.describe(ctx)); err != nil {
		return err
	}
	// Whatever else may keep the feedback away, the copy is then dropped and made again.
	ctx, giveUp := context.WithTimeout(ctx, tendPatience)
	defer giveUp()
	var held slot
	err = until(ctx, "the feedback of "+replica.Name+" shows", func() error {
		// The agent may have been making the slot anew while its file was read. That file says to discard it at a restart.
		if err := l.connected(ctx, replica, func(conn *pgx.Conn) (err error) {
			held, err = readSlot(ctx, conn)
			return err
		}); err != nil || !held.exists {
			return err
		}
		var shows bool
		err := leader.QueryRow(ctx, "SELECT active AND catalog_xmin IS NOT NULL FROM pg_replication_slots WHERE slot_name = $1",
			physicalSlot(replica)).Scan(&shows)
		if err != nil {
			return hopeless{err}
		} else if !shows {
			return errNotYet
		}
		return nil
	})
	if err != nil { // a copy that was unprotected for a moment cannot be trusted
		return errors.Join(err, l.exec(restarting, replica, "SELECT pg_drop_replication_slot($1)", logicalSlot))
	}
	if !held.exists {
		return fmt.Errorf("%s started without its copy of the slot", replica.Name)
	}
	return nil
}

// readSlotFiles reads the slot's state, and the saved snapshots. Without the snapshot at its restart position, decoding
// must wait for a consistent point again, and would silently skip the commits before that.
func readSlotFiles(ctx context.Context, leader *pgx.Conn) (map[string][]byte, error) {
	rows, _ := leader.Query(ctx, `SELECT path, pg_read_binary_file(path, 0, 1 << 28, true) FROM (
		SELECT 'pg_replslot/' || $1 || '/state' UNION ALL
		SELECT 'pg_logical/snapshots/' || name FROM pg_ls_dir('pg_logical/snapshots') name WHERE name LIKE '%.snap') files (path)`, logicalSlot)
	files := map[string][]byte{}
	var path string
	var content []byte
	_, err := pgx.ForEachRow(rows, []any{&path, &content}, func() error {
		if content != nil {
			files[path] = content
		}
		return nil
	})
	return files, err
}

func (l *Lab) writeSlotFiles(replica topology.Process, files map[string][]byte) error {
	dir := filepath.Join(l.dataDir(replica), "pg_replslot", logicalSlot)
	err := l.postgres.MakeDir(dir)
	if errors.Is(err, fs.ErrExist) {
		err = nil
	}
	for path, content := range files {
		err = errors.Join(err, l.postgres.WriteFile(filepath.Join(l.dataDir(replica), path), content))
	}
	if err != nil { // a slot's folder with no state would keep the server from starting
		return errors.Join(err, os.RemoveAll(dir))
	}
	return nil
}
