package verify

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/scan"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// The guard looks again after guardEvery, or guardRest times as long as its last look took if that is longer.
	guardEvery = time.Second
	guardRest  = 10
)

// quarantine is what an agent remembers of tidemark.quarantine, the list of the tables that are known to read wrongly.
// Reads at D, proofs and handoffs consult that list. Sync points go on, since stopping them would mend nothing.
//
// Only examine puts a table's rows on the list or takes them off, and it looks only at the standby, as of one snapshot. So
// neither the primary's state nor a race with replication can raise a false alarm. But a primary that steps down begins with
// the tables on the list that its twin had found damaged, until examine has looked at them.
type quarantine struct {
	// writing is held while a verdict is stored and copied to etcd. Of two looks at a table, the one that began later counts.
	writing sync.Mutex
	judged  map[change.TableID]time.Time
	// inherited says that the list has got the entries of etcd's copy, since this server last began to lead.
	inherited bool

	mu       sync.Mutex
	tables   []store.DamagedTable
	settled  bool // the list is empty, and etcd's copy is too
	suspects map[suspect]bool
}

// suspect is a table that waits to be examined. It has either a name or an id.
type suspect struct {
	shard, table string
	id           change.TableID
}

func newQuarantine() *quarantine {
	return &quarantine{judged: map[change.TableID]time.Time{}, suspects: map[suspect]bool{}}
}

// Suspect has a table examined soon, because replication has met a row in it that it did not expect.
func (s *Service) Suspect(shard, table string) {
	s.quarantine.mu.Lock()
	defer s.quarantine.mu.Unlock()
	s.quarantine.suspects[suspect{shard: shard, table: table}] = true
}

// SuspectScanned has a table examined soon, because a scan could not read it, or its rows and history did not give its checksum.
func (s *Service) SuspectScanned(table change.TableID) {
	s.quarantine.mu.Lock()
	defer s.quarantine.mu.Unlock()
	s.quarantine.suspects[suspect{id: table}] = true
}

// suspectOwnPast has the tables examined that were found damaged while this node was the primary. The finding was its twin's, and
// means nothing there now that the twin has the good copy.
func (s *Service) suspectOwnPast(ctx context.Context, a *audit) error {
	tables, err := s.Store.DamagedAsPrimary(ctx, a.role, s.Server.Node)
	if err != nil || len(tables) == 0 {
		return err
	}
	// Until the node has a marker of this reign, its newest one may be from before it was the primary.
	for stored := uint64(0); stored < a.role.Base.Number; {
		if err := supervise.Pause(ctx, 100*time.Millisecond); err != nil {
			return err
		}
		err := a.connected(ctx, func(conn *pgx.Conn) (err error) {
			stored, err = history.LastMarker(ctx, conn)
			return err
		})
		if err != nil {
			return err
		}
	}
	suspects := map[suspect]bool{}
	for _, table := range tables {
		suspects[suspect{shard: table.Shard, table: table.Table}] = true
	}
	return a.review(ctx, suspects)
}

// guard examines the suspects, and the quarantined tables in case they have been put right. It also makes up for a copy to
// etcd that failed, or that a predecessor did not live to make. It does nothing while the node is well.
func (s *Service) guard(ctx context.Context, newAudit func() *audit) error {
	q := s.quarantine
	defer func() {
		q.writing.Lock()
		defer q.writing.Unlock()
		q.inherited = false
	}()
	for first, pause := true, time.Duration(0); supervise.Pause(ctx, pause) == nil; first = false {
		q.mu.Lock()
		suspects := maps.Clone(q.suspects)
		clear(q.suspects)
		q.settled = q.settled && !first && len(suspects) == 0
		idle := q.settled
		q.mu.Unlock()
		if pause = guardEvery; idle {
			continue
		}
		a, started := newAudit(), time.Now()
		if a.patience = 0; len(suspects) > 0 {
			a.meter.bytesPerSecond = 0 // until the verdict, the node does not apply, or may serve wrong rows
		}
		err := a.review(ctx, suspects)
		if err != nil { // a look that failed clears nobody
			q.mu.Lock()
			maps.Copy(q.suspects, suspects)
			q.mu.Unlock()
		}
		if err != nil && ctx.Err() == nil {
			s.Log.Warn("could not review the tables in quarantine", "error", err)
		} else {
			pause = max(guardEvery, guardRest*time.Since(started))
		}
	}
	return context.Cause(ctx)
}

func (a *audit) review(ctx context.Context, suspects map[suspect]bool) error {
	err := a.amendQuarantine(ctx, func(*pgx.Batch) {})
	var tables []int64
	if err == nil {
		tables, err = a.quarantined(ctx)
	}
	if err == nil && len(suspects) > 0 {
		err = a.connected(ctx, func(conn *pgx.Conn) error {
			_, contents, err := newestPublished(ctx, conn)
			for id, d := range contents.Definitions {
				if d.IsTable() && suspects[suspect{shard: d.Schema, table: d.Name}] && !slices.Contains(tables, int64(id)) {
					tables = append(tables, int64(id))
				}
			}
			return err
		})
	}
	if err != nil {
		return err
	}
	var scanned []int64
	for s := range suspects {
		if s.id != 0 && !slices.Contains(tables, int64(s.id)) {
			scanned = append(scanned, int64(s.id))
		}
	}
	damaged, err := a.examine(ctx, slices.Concat(tables, scanned))
	if err == nil && slices.ContainsFunc(scanned, func(id int64) bool { return !slices.Contains(damaged, id) }) {
		// The rows are right, so the fault may be in the history that the scan added to them.
		err = a.connected(ctx, func(conn *pgx.Conn) error { return a.aside().checkHistory(ctx, conn, "") })
	}
	return err
}

// quarantined lists the tables whose rows are on the list.
func (a *audit) quarantined(ctx context.Context) (tables []int64, err error) {
	err = a.connected(ctx, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, `SELECT ARRAY(SELECT table_id FROM tidemark.quarantine WHERE damaged = $1 AND reign = $2)`,
			InStandby, int64(a.role.Reign)).Scan(&tables)
	})
	return tables, err
}

// judge examines those of the tables that a scan has just found wrong, or that an earlier one did. It gives the damaged ones.
func (a *audit) judge(ctx context.Context, tables, wrong []int64) ([]int64, error) {
	listed, err := a.quarantined(ctx)
	if err != nil {
		return nil, err
	}
	return a.examine(ctx, slices.DeleteFunc(slices.Clone(tables), func(id int64) bool { return !slices.Contains(wrong, id) && !slices.Contains(listed, id) }))
}

// newestPublished gives a batch that no session will undo.
func newestPublished(ctx context.Context, conn *pgx.Conn) (u fleet.Timestamp, contents history.Contents, err error) {
	if err := conn.QueryRow(ctx, `
		SELECT coalesce(max(u), -1) FROM tidemark.batches WHERE u <= (SELECT u FROM tidemark.markers ORDER BY number DESC LIMIT 1)`).Scan(&u); err != nil {
		return u, contents, err
	}
	contents, err = history.ContentsAt(ctx, conn, u)
	return u, contents, err
}

// examine hashes tables as they are at the newest sync point, puts the damaged ones in quarantine, and lets the others out.
func (a *audit) examine(ctx context.Context, tables []int64) (damaged []int64, err error) {
	for some := range slices.Chunk(tables, roundTables) {
		if err := a.inParts(ctx, some, func(part []int64) error {
			found, err := a.examineOnce(ctx, part)
			if err == nil {
				damaged = append(damaged, found...)
			}
			return err
		}, nil); err != nil {
			return nil, err
		}
	}
	return damaged, nil
}

func (a *audit) examineOnce(ctx context.Context, tables []int64) (damaged []int64, err error) {
	began, look, t := time.Now(), a.aside(), newTally(&wire.ScanRequest{Tables: tables})
	look.hasLastWord = true
	r, err := look.openReader(ctx, tables, scan.Present, t)
	if err != nil {
		return nil, err
	}
	// It stays open until the verdict is stored. Its lock on tidemark.batches keeps a new copy from beginning in between.
	defer r.close()
	contents, err := look.countAtNewest(ctx, r, tables)
	if problem.Has(err, problem.NoSuchPoint) {
		return nil, nil // a new copy has begun, and has emptied the list
	} else if err != nil {
		return nil, err
	}
	for _, id := range tables {
		table := change.TableID(id)
		if contents.Definitions[table].IsTable() && (t.sums[table].Digest() != recorded(contents, table) || t.unreadable[table] != "" ||
			slices.ContainsFunc(look.found, func(m Mismatch) bool { return m.TableID == table })) {
			damaged = append(damaged, id)
		}
	}
	look.meter.bytesPerSecond = 0 // the verdict must not wait, and the guard rests afterwards
	indexes, err := look.damagedIndexes(ctx, without(tables, damaged), nil)
	if err != nil {
		return nil, err
	}
	for table := range indexes {
		if contents.Definitions[table].IsTable() {
			damaged = append(damaged, int64(table))
		}
	}
	return damaged, a.amendQuarantine(ctx, func(statements *pgx.Batch) {
		for _, id := range tables {
			table := change.TableID(id)
			if a.quarantine.judged[table].After(began) {
				continue
			}
			if a.quarantine.judged[table] = began; slices.Contains(damaged, id) {
				a.queueQuarantine(statements, inTable(contents.Definitions[table], InStandby, ""), math.MaxInt64)
			} else {
				queueRelease(statements, table)
			}
			if !contents.Definitions[table].IsTable() {
				a.queueQuarantineOfPast(statements, table)
			}
		}
	})
}

// countAtNewest counts the tables at the sync point that is the newest when the scan ends, and gives its contents.
func (a *audit) countAtNewest(ctx context.Context, r *reader, tables []int64) (history.Contents, error) {
	u, contents, err := newestPublished(ctx, r.Conn)
	if err != nil {
		return contents, err
	}
	r.tally.bind(contents.Definitions)
	if err := r.countStandby(ctx, tables, u); err != nil {
		return contents, err
	}
	if err := r.finish(ctx); err != nil {
		return contents, err
	}
	if r.Renewed() {
		if u, contents, err = newestPublished(ctx, r.Conn); err != nil {
			return contents, err
		}
	}
	return contents, a.settleAt(ctx, r, tables, scan.Present, u, contents)
}

// queueQuarantine refuses a table at the batches below a U.
func (a *audit) queueQuarantine(statements *pgx.Batch, m Mismatch, below fleet.Timestamp) {
	statements.Queue(`
		INSERT INTO tidemark.quarantine (table_id, reign, below_u, damaged, shard, name)
		SELECT $1, reign, $2, $3, $4, $5 FROM tidemark.node WHERE side = 'standby' AND reign = $6
		ON CONFLICT (table_id, damaged) DO UPDATE SET below_u = greatest(quarantine.below_u, excluded.below_u), shard = excluded.shard, name = excluded.name`,
		int64(m.TableID), int64(below), m.In, m.Shard, m.Table, int64(a.role.Reign))
}

// queueRelease lets a table out whose present columns are right. If it has lost a column, the damage may have gone with that, and be
// hidden in its rows. So the time before the drop stays refused.
func queueRelease(statements *pgx.Batch, table change.TableID) {
	statements.Queue(`
		WITH released AS (DELETE FROM tidemark.quarantine WHERE table_id = $1 AND damaged = $2 RETURNING *)
		INSERT INTO tidemark.quarantine (table_id, reign, below_u, damaged, shard, name)
		SELECT table_id, reign, max(u), $3, shard, name FROM released JOIN `+keptColumns+` k USING (table_id) GROUP BY table_id, reign, shard, name
		ON CONFLICT (table_id, damaged) DO UPDATE SET below_u = greatest(quarantine.below_u, excluded.below_u)`, int64(table), InStandby, InHistory)
}

// queueQuarantineOfPast is for a table under suspicion whose id has ended. If its files were set aside, nobody can mend them any more.
// They are no part of the present, so only the reads that need them are refused.
func (a *audit) queueQuarantineOfPast(statements *pgx.Batch, table change.TableID) {
	statements.Queue(`
		INSERT INTO tidemark.quarantine (table_id, reign, below_u, damaged, shard, name)
		SELECT table_id, reign, u, $2, definition->>'schema', definition->>'name'
		FROM tidemark.node, tidemark.discarded_tables JOIN tidemark.former_definitions USING (table_id, u)
		WHERE table_id = $1 AND side = 'standby' AND reign = $3
		ON CONFLICT (table_id, damaged) DO UPDATE SET below_u = excluded.below_u`, int64(table), InHistory, int64(a.role.Reign))
}

// inherit puts the tables of etcd's copy on the list, until examine has looked at them. An entry does not wait for a replica, so one
// that has been promoted may have the damage and lack the entry.
func (a *audit) inherit(ctx context.Context) error {
	listed, err := a.Store.Quarantine(ctx, a.role)
	if listed = slices.DeleteFunc(listed, func(d store.DamagedTable) bool { return d.Node != a.Server.Node }); err != nil || len(listed) == 0 {
		return err
	}
	return a.connected(ctx, func(conn *pgx.Conn) error {
		_, contents, err := newestPublished(ctx, conn)
		if problem.Has(err, problem.NoSuchPoint) {
			return nil // a new copy has begun
		} else if err != nil {
			return err
		}
		statements := &pgx.Batch{}
		for _, d := range contents.Definitions {
			if d.IsTable() && slices.ContainsFunc(listed, func(t store.DamagedTable) bool { return t.Shard == d.Schema && t.Table == d.Name }) {
				a.queueQuarantine(statements, inTable(d, InStandby, ""), math.MaxInt64)
			}
		}
		if err := database.CommitLocally(ctx, conn); err != nil {
			return err
		}
		return conn.SendBatch(ctx, statements).Close()
	})
}

// amendQuarantine changes the list, and copies it to etcd. Damaged history does not matter to a handoff, and is left out.
func (a *audit) amendQuarantine(ctx context.Context, queue func(*pgx.Batch)) error {
	q := a.quarantine
	q.writing.Lock()
	defer q.writing.Unlock()
	// With no retry here: the lock is held, and the caller knows whether its verdict is still good.
	once := a.aside()
	once.patience = 0
	var uninherited error
	if !q.inherited {
		uninherited = once.inherit(ctx)
		q.inherited = uninherited == nil
	}
	statements := &pgx.Batch{}
	statements.Queue(`DELETE FROM tidemark.quarantine WHERE reign < $1`, int64(a.role.Reign))
	queue(statements)
	var tables, onPrimary []store.DamagedTable
	collect := func(into *[]store.DamagedTable) func(pgx.Rows) error {
		return func(rows pgx.Rows) (err error) {
			*into, err = pgx.CollectRows(rows, pgx.RowToStructByPos[store.DamagedTable])
			return err
		}
	}
	statements.Queue(`SELECT $1::text, shard, name, found, false, 0::bigint FROM tidemark.quarantine WHERE damaged = $2 ORDER BY 2, 3`, a.Server.Node, InStandby).
		Query(collect(&tables))
	statements.Queue(`
		SELECT $1::text, m ->> 'shard', m ->> 'table', finished, true, coalesce((m ->> 'table_id')::bigint, 0)
		FROM tidemark.scans, jsonb_array_elements(mismatches) m
		WHERE reign = $2 AND m ->> 'in' IN ($3, $4) ORDER BY 2, 3`, a.Server.Node, int64(a.role.Reign), InPrimary, InBoth).
		Query(collect(&onPrimary))
	err := once.connected(ctx, func(conn *pgx.Conn) error {
		// Nobody would see the entry while its commit waited for a replica that is down.
		if err := database.CommitLocally(ctx, conn); err != nil {
			return err
		}
		return conn.SendBatch(ctx, statements).Close()
	})
	q.mu.Lock()
	if q.settled = false; err == nil {
		if len(tables) > len(q.tables) {
			a.Log.Error("tables are in quarantine: reads at D, proofs and handoffs are refused", "tables", tables, "hint", `Run "tidemark repair".`)
		}
		q.tables = tables
	}
	q.mu.Unlock()
	if err = cmp.Or(err, uninherited); err == nil {
		err = a.Store.SetQuarantine(ctx, a.role.Reign, a.Server.Node, slices.Concat(tables, onPrimary))
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.settled = err == nil && len(tables) == 0
	return err
}
