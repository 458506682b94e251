package probe

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/redact"
	"github.com/tidemark-db/tidemark/internal/timekeeper"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// patience is how long an answer waits for the server. It is well within what callers give the agent.
	patience = 700 * time.Millisecond
	// One look serves all callers for freshFor, so that any number of viewers cost the server a few queries a second.
	freshFor = 200 * time.Millisecond
	// giveUpAfter replaces a connection whose server has vanished in silence.
	giveUpAfter = 10 * time.Second
	// A look that follows an unanswered one within unbrokenWithin, as the console's do, continues the same silence.
	unbrokenWithin = 3 * time.Second
)

// NoReplica is the code for a leader whose commits wait for a synchronous replica.
const NoReplica problem.Code = "no_replica"

// TableLocked is the code for a server on which one of the extension's tables cannot be read. If its description has an epoch,
// that and whether it is writable are known all the same.
const TableLocked problem.Code = "table_locked"

// Server looks into an agent's PostgreSQL server, on one connection. It is safe for concurrent use.
type Server struct {
	server config.Server
	conn   *pgx.Conn // belongs to the look in progress

	mu      sync.Mutex
	newest  *look
	shards  []string // kept for when the server is down
	dataDir string
}

type look struct {
	began time.Time
	// asked is when the first of the looks began that have gone unanswered without a break, up to this one.
	asked time.Time
	// gaveUp is when this one ran out of time, if it did.
	gaveUp time.Time
	done   chan struct{}
	result *wire.Database // set before done is closed
	// alone is set as soon as the server has said that it needs a synchronous replica and has none.
	alone atomic.Bool
}

// HintNoReplica is the advice for a leader whose commits wait for a replica. The leader may be the one that has gone back.
const HintNoReplica = "Start or resume a replica of this node, and do not fail over. If one is ahead of its leader and cannot follow, " +
	"it has commits that the leader lacks: keep its disk. Make a new one only in place of one that is behind or lost."

// NewServer connects when it is first asked.
func NewServer(server config.Server) *Server { return &Server{server: server} }

// Describe fills in the database and its disk.
func (s *Server) Describe(ctx context.Context, status *wire.ProcessStatus) {
	l := s.join()
	select {
	case <-l.done:
		status.Database = l.result
	case <-ctx.Done():
	case <-time.After(patience - time.Since(l.began)):
	}
	s.mu.Lock()
	shards, dataDir := s.shards, s.dataDir
	s.mu.Unlock()
	if status.Database == nil && l.alone.Load() {
		status.Database = &wire.Database{Shards: shards, LacksReplica: true, Failure: Failure(
			problem.New(NoReplica, "the server is up, but commits nothing until it has a synchronous replica").
				WithHint("%s", HintNoReplica))}
	} else if status.Database == nil {
		status.Database = &wire.Database{Shards: shards, Failure: Failure(
			problem.New(problem.Unreachable, "server %q has not answered for at least %v", s.server.Name, time.Since(l.asked).Truncate(100*time.Millisecond)).
				WithHint("Check whether it is paused or overloaded, or its disk is stuck."))}
	}
	status.DataDisk = MeasureDisk(dataDir)
}

// join gives the look that is in progress or still fresh, or else begins one.
func (s *Server) join() *look {
	s.mu.Lock()
	defer s.mu.Unlock()
	if l := s.newest; l != nil && (l.result == nil || time.Since(l.began) < freshFor) {
		return l
	}
	l := &look{began: time.Now(), done: make(chan struct{})}
	if l.asked = l.began; s.newest != nil && l.began.Sub(s.newest.gaveUp) < unbrokenWithin {
		l.asked = s.newest.asked
	}
	s.newest = l
	go func() {
		defer close(l.done)
		ctx, cancel := context.WithTimeout(context.Background(), giveUpAfter)
		defer cancel()
		result, dataDir, err := s.query(ctx, l)
		if err != nil && s.conn != nil && s.conn.IsClosed() { // the server may have restarted since the last look
			result, dataDir, err = s.query(ctx, l)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if err != nil {
			result = &wire.Database{Shards: s.shards, Failure: Failure(err), Writable: result.GetWritable(), Epoch: result.GetEpoch(), LeaseMs: result.GetLeaseMs()}
		}
		if pgconn.Timeout(err) || errors.Is(err, context.DeadlineExceeded) {
			l.gaveUp = time.Now()
		}
		if dataDir != "" {
			s.dataDir = dataDir
		}
		l.result, s.shards = result, result.Shards
	}()
	return l
}

// aloneSQL is asked first and by itself. A leader that has had no replica since it started or was promoted cannot commit its
// clock's first ceiling, and tidemark.state() waits for that longer than patience. It must not be taken for a server that is down.
const aloneSQL = `
SELECT current_setting('synchronous_standby_names') <> '' AND NOT pg_is_in_recovery()
   AND NOT EXISTS (SELECT FROM ` + database.SynchronousSQL + `)`

// statementSQL leaves out text that may not be valid UTF-8, which would fail the whole look. A session's is in its own database's encoding.
const statementSQL = `CASE WHEN datname <> current_database() THEN NULL WHEN getdatabaseencoding() = 'UTF8' THEN query ELSE substring(query FROM '^[\t-~]*') END`

// describeSQL gives a wire.Database. It reads pg_locks, which is costly, only when something has been waiting.
const describeSQL = `
WITH log AS (SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END AS flushed)
SELECT json_build_object(
    'shards', ARRAY(SELECT name FROM tidemark.shards ORDER BY name),
    'replica', pg_is_in_recovery(),
    'strays', CASE WHEN s.writable THEN ` + database.StraysSQL + ` END,
    'pins', (SELECT row_to_json(p) FROM (
        SELECT identity, identity_since, highest_epoch, pins.reign, changes, etcd_cluster, tidemark.newest_point() AS point,
               n.reign AS led_reign, CASE WHEN n.epoch >= identity_since THEN identity_at END AS led_identity_at
        FROM tidemark.pins LEFT JOIN tidemark.node n ON n.side = 'primary' AND n.epoch >= n.reign) p),
    'writable', s.writable AND NOT pg_is_in_recovery(), 'epoch', s.epoch, 'lease_ms', s.lease_ms, 'clock', s.clock, 'resolved', s.resolved,
    'lease_in_doubt', s.lease_ms > 0 AND tidemark.lease_wall_ms() = 0,
    'partner', (SELECT partner FROM tidemark.hearing() WHERE s.writable AND s.lease_ms > 0),
    'sealed', s.sealed_epoch >= s.epoch AND s.epoch > 0,
    'max_loss', (SELECT row_to_json(m) FROM tidemark.max_loss_state() m WHERE s.side = 'primary'),
    'write_stall', tidemark.write_stall(), 'mark_stall', tidemark.mark_stall(),
    'unconfirmed_wal_bytes', greatest(0, flushed - slot.confirmed_flush_lsn),
    'oldest_writer', (
        SELECT json_build_object('pid', pid, 'age_ms', (extract(epoch FROM now() - xact_start) * 1000)::bigint,
                                 'name', concat_ws(', ', usename, datname, nullif(application_name, ''), state), 'statement', ` + statementSQL + `)
        FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND xact_start < now() - interval '1 s' ORDER BY age(backend_xid) DESC LIMIT 1),
    'applier', (
        SELECT json_build_object('pid', pid, 'name', wait_event_type || '/' || wait_event, 'age_ms', (extract(epoch FROM now() - query_start) * 1000)::bigint)
        FROM pg_stat_activity WHERE application_name IN ('tidemark apply', 'tidemark seal') AND state = 'active' AND query_start < now() - interval '0.3 s'
        ORDER BY query_start LIMIT 1),
    'clock_ahead_ms', greatest(0, (s.clock - tidemark.agreed_time()) / 1000),
    'wall_clock_error_ms', (extract(epoch FROM clock_timestamp()) * 1000)::bigint - tidemark.agreed_time() / 1000,
    'retained_wal_bytes', greatest(0, flushed - slot.restart_lsn),
    'retained_wal_limit', greatest(0, pg_size_bytes(current_setting('max_slot_wal_keep_size'))),
    'undecoded_wal_bytes', greatest(0, flushed - (SELECT sent_lsn FROM pg_stat_replication WHERE pid = slot.active_pid)),
    'lacks_replica', (current_setting('synchronous_standby_names') <> '' OR current_setting('tidemark.require_replica')::boolean) AND NOT pg_is_in_recovery() AND (
        NOT EXISTS (SELECT FROM ` + database.SynchronousSQL + `)
        OR EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND xact_start < now() - interval '0.5 s')
           AND NOT EXISTS (SELECT FROM ` + database.SynchronousSQL + ` WHERE flush_lsn >= flushed)),
    'prepared', (
        SELECT json_build_object('name', gid, 'age_ms', (extract(epoch FROM now() - prepared) * 1000)::bigint, 'shards', ARRAY(
            WITH locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE pid IS NULL)
            SELECT DISTINCT n.nspname FROM locks own JOIN locks held USING (virtualtransaction)
              JOIN pg_class c ON c.oid = held.relation JOIN pg_namespace n ON n.oid = c.relnamespace
             WHERE own.transactionid = p.transaction AND held.mode <> 'AccessShareLock' AND n.nspname IN (TABLE tidemark.shards)))
        FROM (SELECT * FROM pg_prepared_xacts WHERE database = current_database() AND prepared < now() - interval '0.3 s'
               ORDER BY prepared LIMIT 1) p),
    'blocker', (
        SELECT json_build_object('pid', blocker, 'shards', array_remove(ARRAY[n.nspname], NULL), 'table', c.relname,
                                 'age_ms', (extract(epoch FROM now() - w.query_start) * 1000)::bigint,
                                 'name', (SELECT concat_ws(', ', usename, nullif(application_name, '')) FROM pg_stat_activity WHERE pid = blocker),
                                 'statement', (SELECT ` + statementSQL + ` FROM pg_stat_activity WHERE pid = blocker))
        FROM (SELECT pid, query_start, (pg_blocking_pids(pid))[1] AS blocker,
                     (SELECT relation FROM pg_locks l WHERE l.pid = a.pid AND relation IS NOT NULL AND (NOT granted OR locktype = 'tuple') LIMIT 1)
                FROM pg_stat_activity a
               WHERE application_name IN ('tidemark apply', 'tidemark seal', 'tidemark lease') AND wait_event_type = 'Lock' AND query_start < now() - interval '0.3 s'
               ORDER BY query_start LIMIT 1) w
          LEFT JOIN pg_class c ON c.oid = w.relation LEFT JOIN pg_namespace n ON n.oid = c.relnamespace)
), current_setting('data_directory')
FROM log, tidemark.state() s LEFT JOIN pg_replication_slots slot ON slot.slot_name = $1`

func (s *Server) query(ctx context.Context, l *look) (result *wire.Database, dataDir string, err error) {
	if s.conn == nil || s.conn.IsClosed() {
		if s.conn, err = database.Connect(ctx, s.server, "status"); err != nil {
			return nil, "", err
		}
		if _, err := s.conn.Exec(ctx, `SET lock_timeout = 400`); err != nil {
			return nil, "", err
		}
	}
	var alone bool
	if err := s.conn.QueryRow(ctx, aloneSQL).Scan(&alone); err != nil {
		return nil, "", err
	}
	l.alone.Store(alone)
	var text []byte
	err = s.conn.QueryRow(ctx, describeSQL, database.SlotName).Scan(&text, &dataDir)
	if code := database.ServerError(err).Code; code == "3F000" || code == "42P01" { // no such schema, no such table
		_ = s.conn.QueryRow(ctx, `SHOW data_directory`).Scan(&dataDir)
		err = problem.New(database.NotEnrolled, "server %q is not enrolled", s.server.Name).WithHint(`Run "tidemark init".`)
	}
	if database.ServerError(err).Code == "55P03" { // the lock timeout
		return s.readLease(ctx), dataDir, s.nameLockHolder(ctx, err)
	}
	if err != nil {
		return nil, dataDir, err
	}
	result = &wire.Database{}
	err = protojson.Unmarshal(text, result)
	for _, hold := range []*wire.Hold{result.OldestWriter, result.Blocker} {
		if hold != nil {
			hold.Statement = redact.Statement(hold.Statement)
		}
	}
	if err != nil || result.Replica || result.MaxLoss == nil { // only a primary has that
		return result, dataDir, err
	}
	result.Sound, err = timekeeper.Verdicts(ctx, s.conn)
	return result, dataDir, err
}

// readLease gives what a leader knows without its tables, or else nil. The subquery keeps a replica from waiting for the lock again.
func (s *Server) readLease(ctx context.Context) *wire.Database {
	db := &wire.Database{}
	if s.conn.QueryRow(ctx, `SELECT writable, epoch, lease_ms FROM tidemark.state() WHERE (SELECT NOT pg_is_in_recovery())`).Scan(&db.Writable, &db.Epoch, &db.LeaseMs) != nil {
		return nil
	}
	return db
}

// nameLockHolder explains a look that could not read the extension's tables. The renewal of a lease cannot read them either.
func (s *Server) nameLockHolder(ctx context.Context, timeout error) error {
	var table string
	var pid *int
	var replayed bool
	if s.conn.QueryRow(ctx, `
		SELECT c.oid::regclass::text, l.pid, pg_is_in_recovery() FROM pg_locks l JOIN pg_class c ON c.oid = l.relation
		WHERE l.mode = 'AccessExclusiveLock' AND c.relnamespace = 'tidemark'::regnamespace
		  AND l.database = (SELECT oid FROM pg_database WHERE datname = current_database()) ORDER BY l.granted DESC LIMIT 1`).Scan(&table, &pid, &replayed) != nil {
		return timeout
	}
	if replayed { // No session of a replica can take such a lock.
		return problem.New(TableLocked, "the replica has replayed its leader's lock on %s", table).
			WithHint("End the transaction that holds it on the node's leader.")
	}
	if pid == nil {
		return problem.New(TableLocked, "a prepared transaction holds a lock on %s", table).
			WithHint("Find it in pg_prepared_xacts, and end it with tidemark.internal on.")
	}
	return problem.New(TableLocked, "pid %d holds, or is first in line for, a lock on %s", *pid, table).
		WithHint("End that transaction on %s: SELECT pg_terminate_backend(%d).", s.server.Name, *pid)
}
