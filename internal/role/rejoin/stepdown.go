package rejoin

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/primary/overflow"
	"github.com/tidemark-db/tidemark/internal/primary/resolver"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/promote"
	"github.com/tidemark-db/tidemark/internal/store"
)

// stepDown puts the server on the standby side of the reign, with the first stage that it needs.
func (f *follower) stepDown(ctx context.Context) error {
	o, err := lease.Observe(ctx, f.conn, f.Server.Name)
	if err != nil || o.Side == fleet.Standby && o.Reign == f.role.Reign {
		return err
	}
	if o.Reign >= f.role.Reign {
		return problem.New(database.StaleEtcd, "cannot follow reign %d: server %q is the %s of reign %d", f.role.Reign, f.Server.Name, o.Side, o.Reign).
			WithHint(`If this lasts, etcd was rebuilt without this cluster, and does not know that it had been promoted. Run "tidemark rebuild".`)
	}
	// Such a rebuild may also have taken too old a sync point as the base.
	if f.role.Course == fleet.Back {
		if err := database.RequireCurrent(ctx, f.conn, f.role, f.role.Base); err != nil {
			return err
		}
	}
	var first progress
	if o.Side == fleet.Primary {
		first, err = f.silence(ctx, o)
	} else {
		first, err = f.firstStageOfStandby(ctx, o)
	}
	if err != nil {
		return err
	}
	if o.Side == fleet.Primary && first.stage == stageStart { // a switchover has sealed it, and its log has nothing beyond the base
		err = recordListed(ctx, f.conn, f.role.Reign-1)
	} else {
		err = f.recordIdle(ctx, o)
	}
	if err != nil {
		return err
	}
	damaged, err := f.damagedAsPrimary(ctx)
	if err != nil {
		return err
	}
	statements := &pgx.Batch{}
	statements.Queue(`SELECT tidemark.take_side('standby', $1)`, int64(f.role.Reign))
	statements.Queue(`DELETE FROM tidemark.resuming`)
	if len(f.role.Dropped) > 0 {
		// No sync point covers a node that the failover has retired, so it may ask for these at any time.
		statements.Queue(`UPDATE tidemark.decisions SET expires = NULL WHERE expires IS NOT NULL`)
	}
	// These are known to read wrongly from the first moment. The scan that the standby begins at once lets out any that is well again.
	for _, table := range damaged {
		statements.Queue(`
			INSERT INTO tidemark.quarantine (table_id, reign, below_u, damaged, shard, name)
			SELECT t.id, $1, $2, 'standby', nspname, relname
			FROM tidemark.tables t JOIN pg_class c ON c.oid = t.relid JOIN pg_namespace n ON n.oid = relnamespace
			WHERE nspname = $3 AND relname = $4 OR t.id = $5
			ON CONFLICT (table_id, damaged) DO UPDATE SET reign = excluded.reign`, int64(f.role.Reign), int64(math.MaxInt64), table.Shard, table.Table, table.ID)
	}
	statements.Queue(`INSERT INTO tidemark.reigns (reign, base_u, todo, recopy, incomplete, untouched)
		SELECT $1, $2, $3, nullif($4, ''), $5 OR guessed_in = $7, $6 FROM tidemark.node`,
		int64(f.role.Reign), int64(f.role.Base.U), first.stage, first.recopy, first.incomplete, o.Side == fleet.Primary && first.recopy == "", int64(o.Reign))
	return f.conn.SendBatch(ctx, statements).Close()
}

// firstStageOfStandby is for a server that is still the standby of an earlier reign: it never opened, or its disk is from before it did.
func (f *follower) firstStageOfStandby(ctx context.Context, o lease.Observation) (progress, error) {
	older, err := f.olderDisk(ctx, o)
	if err != nil {
		return progress{}, err
	}
	if older != "" && f.role.Diverged {
		return doubt(older), nil
	}
	// It had stepped down to undo its own commits, and another handoff came before it had finished.
	own, err := promote.HoldsOwnCommits(ctx, f.conn)
	if err != nil {
		return progress{}, err
	}
	if own && f.role.Course == fleet.Back {
		return readProgress(ctx, f.conn, o.Reign)
	}
	if own {
		return doubt("it had not finished undoing the commits of an earlier reign"), nil
	}
	if f.role.Course == fleet.Across {
		// A rebuilt etcd does not know whether the node has had a lease since.
		return progress{stage: stageRecopy, recopy: "its disk is from before the last reign", incomplete: true}, nil
	}
	// The last handoff got stuck, so this node may hold a better copy than its twin has been shown to.
	if err := f.needConsent(ctx); err != nil {
		return progress{}, err
	}
	reach, err := history.ReachOf(ctx, f.conn, f.role.Origin().U)
	if f.role.Course == fleet.Back && reach.U == f.role.Origin().U {
		return progress{stage: stageStart}, err
	}
	return progress{stage: stageRecopy, recopy: "the handoff before this one got stuck"}, err
}

// olderDisk says why the server's disk is not the one with which the node last took writes, or is empty if nothing shows that.
func (f *follower) olderDisk(ctx context.Context, o lease.Observation) (string, error) {
	later, err := f.Store.LeasedBetween(ctx, o.Reign, f.role.Reign, f.Server.Cluster, f.Server.Node)
	if err != nil {
		return "", err
	}
	if later {
		return "its disk is from before the last reign in which it took writes", nil
	}
	if o.Side != fleet.Primary {
		return "", nil
	}
	own := f.role
	own.Reign = o.Reign
	incumbent, err := f.Store.Incumbent(ctx, own, f.Server.Cluster, f.Server.Node)
	if err != nil {
		return "", err
	}
	env := f.Env
	env.TakeDisk = f.consent.Discard
	return lease.FormerPrimaryLacks(ctx, env, f.conn, own, o, incumbent)
}

// silence makes sure that the old primary's log has all that it will ever commit, and gives the stage that follows.
func (f *follower) silence(ctx context.Context, o lease.Observation) (progress, error) {
	ended := f.role.Reign - 1
	var drained bool // by the switchover
	if err := f.conn.QueryRow(ctx, `SELECT drained_epoch = $1 AND $2 FROM tidemark.node`, int64(ended), !f.role.Diverged).Scan(&drained); err != nil {
		return progress{}, err
	}
	if drained {
		if atBase, err := f.endsAtBase(ctx, o); err != nil || atBase {
			return progress{stage: stageStart}, err
		}
	}
	if err := f.needConsent(ctx); err != nil {
		return progress{}, err
	}
	older, err := f.olderDisk(ctx, o)
	if err != nil {
		return progress{}, err
	}
	if older != "" && !f.consent.Discard {
		return progress{}, f.unreported(older)
	}
	// Every node of the old primary is drained before a switchover ends. So this disk may lack commits below the base, and a scan
	// would not notice those that changed no row.
	if older == "" && !f.role.Diverged && !drained && f.consent.Discard {
		older = "its disk is from before the end of the switchover"
	}
	if older == "" {
		if err := resolver.VouchForDecisions(ctx, f.conn); err != nil {
			return progress{}, err
		}
	}
	return progress{stage: stageSave, recopy: older, incomplete: older != ""}, promote.Await(ctx, func() (quiet bool, err error) {
		if err := f.finishPrepared(ctx); err != nil {
			return false, err
		}
		statements := &pgx.Batch{}
		// drain comes first. From PostgreSQL 18 on the rest of a pipeline is a transaction block, which it refuses.
		statements.Queue(`SELECT tidemark.drain($1) IS NOT NULL`, int64(ended)).QueryRow(func(row pgx.Row) error { return row.Scan(&quiet) })
		// If the agent stops here, the next attempt must not take this drain for the switchover's.
		statements.Queue(`UPDATE tidemark.node SET drained_epoch = 0 WHERE $1`, !f.role.Diverged)
		err = f.conn.SendBatch(ctx, statements).Close()
		return quiet, err
	})
}

// endsAtBase reports whether a disk that a switchover has drained holds just the commits of the base, so that it needs no scan.
//
// The record of a drain is the last thing that a switchover writes. The seal would not do: it is stored when the drain begins, before
// the commits that the drain waits for. And a leader that was replaced may have drained too, so the disk is checked like any other.
func (f *follower) endsAtBase(ctx context.Context, o lease.Observation) (bool, error) {
	var older string
	var beyond bool
	var checks errgroup.Group // no sync point is published meanwhile, and the first may cross the link
	checks.Go(func() (err error) {
		older, err = f.olderDisk(ctx, o)
		return err
	})
	checks.Go(func() (err error) {
		beyond, err = f.committedBeyondBase(ctx)
		return err
	})
	err := checks.Wait()
	return older == "" && !beyond, err
}

// finishPrepared ends the node's prepared transactions as their homes decided. After a failover all of them lie above the base, so
// the rewind takes back those that are committed here. But their clients may have been told of success, so the report must have them.
func (f *follower) finishPrepared(ctx context.Context) error {
	admitted := func(ctx context.Context, node fleet.NodeName) (home resolver.Home, err error) {
		if home.Leader, err = f.Store.Leader(ctx, f.Server.Cluster, node); err != nil {
			return home, err
		}
		reports, err := f.Store.Reports(ctx, f.role.Reign, store.Following)
		home.Asks = AsksForMore(reports[node], f.consent.Revision)
		return home, err
	}
	err := resolver.FinishDeposed(ctx, f.conn, f.configured(), f.role, admitted, f.consent.Discard, f.Log)
	if errors.Is(err, resolver.ErrNeedsGuess) {
		return problem.New(Unreported, "cannot list all that server %q lost: %w", f.Server.Name, err).
			WithDetail("The transaction stays prepared. After a guess the report may have half of it, and this cluster can return only to a sync point.").
			WithHint(`Give that node its own disk, and run "tidemark rejoin" again. If the disk is gone for good, add --discard-unreported.`)
	}
	return err
}

// configured reads the configuration again, for a node that the operator has put back since the agent started.
func (f *follower) configured() config.Cluster {
	if fresh, err := f.Config.Reload(); err == nil {
		return fresh.Cluster(f.Server.Cluster)
	}
	return f.Config.Cluster(f.Server.Cluster)
}

// committedBeyondBase checks a seal against the log. Only a session that passes the fence could have broken it. With no
// slot left, the seal has to do.
func (f *follower) committedBeyondBase(ctx context.Context) (beyond bool, err error) {
	_, _, err = f.readLog(ctx, f.role.Base.U, func(*change.Record, io.Reader) error {
		beyond = true
		return nil
	})
	return beyond, err
}

// readLog visits every change that was committed above a timestamp, in log order, from the overflow and then the slot, which it does not move. It is false if
// there is no slot, or one that would skip commits. first is the time of the first commit or mark that the slot shows.
// A row that is too long to hold is not in its record, and long gives it as a delta.
func (f *follower) readLog(ctx context.Context, above fleet.Timestamp, visit func(r *change.Record, long io.Reader) error) (first fleet.Timestamp, found bool, err error) {
	conn, err := database.Connect(ctx, f.Server, "rejoin")
	if err != nil {
		return 0, false, err
	}
	defer database.Close(conn)
	// First, since whoever has the slot may still move it.
	if err := database.FreeSlot(ctx, conn); err != nil {
		return 0, false, err
	}
	log, err := database.ReadLog(ctx, conn)
	if err != nil || log.Slot == 0 {
		return 0, false, err
	}
	led, err := lastLed(ctx, conn)
	if err != nil {
		return 0, false, err
	}
	visitLost := func(r *change.Record, long io.Reader) error {
		if first == 0 {
			first = max(r.Commit.Timestamp, r.Mark.Resolved)
		}
		if r.Kind != change.KindRow && r.Kind != change.KindSchema && r.Kind != change.KindSetval || r.Commit.Timestamp <= above || r.Commit.LSN < led.pin {
			return nil
		}
		return visit(r, long)
	}
	for _, span := range log.Overflow {
		if span.Through <= above {
			first = cmp.Or(first, span.Through) // it has no lost commit, and nor has the log before it
		} else if span.From < log.Slot {
			if err := f.readSpan(ctx, span, min(span.To, log.Slot), visitLost); err != nil {
				return first, true, err
			}
		}
	}
	// Unlike a stream, this knows where the log ends.
	var size int64
	rows, _ := conn.Query(ctx, `
		SELECT octet_length(data), tidemark.pieces(data) FROM pg_logical_slot_peek_binary_changes($1, NULL, NULL, 'format', '1')`, database.SlotName)
	err = database.EachDelta(rows, []any{&size}, func(message change.Flow) error { return eachRecord(message, size, visitLost) })
	if database.ServerError(err).Code == database.SlotAhead {
		return 0, false, nil
	} else if err != nil {
		return first, true, err
	}
	// The agent of a node that the failover has retired may not have heard of that, and may have added a span since.
	if slot, err := database.SlotPosition(ctx, conn); err != nil || slot != log.Slot {
		return first, true, cmp.Or(err, errors.New("the replication slot has moved while it was read"))
	}
	return first, true, nil
}

// readSpan visits the records of a span of the slot's overflow up to a position, as readLog does.
func (f *follower) readSpan(ctx context.Context, span database.Span, to fleet.LSN, visit func(r *change.Record, long io.Reader) error) error {
	in := overflow.ReadSpan(ctx, f.Config, f.Server, span, span.From, to)
	defer in.Close()
	for {
		records, row, err := in.Next()
		if err == io.EOF {
			return nil
		} else if err == nil {
			err = change.EachRecord(records, func(r *change.Record) error { return visit(r, nil) })
		}
		if err == nil && row != nil {
			err = visit(&change.Record{Kind: change.KindRow, Commit: row.Commit, Table: row.Table}, row.Delta.Reader())
		}
		if err != nil {
			return err
		}
	}
}

// eachRecord visits the records of one message of the log, as readLog does.
func eachRecord(message change.Flow, size int64, visit func(r *change.Record, long io.Reader) error) error {
	visitHeld := func(r *change.Record) error { return visit(r, nil) }
	if message.Rest == nil {
		return change.EachRecord(message.Head, visitHeld)
	}
	in := message.Reader()
	head := make([]byte, min(size, longestHeld))
	if _, err := io.ReadFull(in, head); err != nil {
		return err
	}
	if size > longestHeld {
		if before, row := change.SplitLong(head, size); row != nil {
			if err := change.EachRecord(before, visitHeld); err != nil {
				return err
			}
			row.Delta.Rest = in
			return visit(&change.Record{Kind: change.KindRow, Commit: row.Commit, Table: row.Table}, row.Delta.Reader())
		}
	}
	rest, err := io.ReadAll(in) // of a schema change, whose length the primary bounds
	if err != nil {
		return err
	}
	return change.EachRecord(append(head, rest...), visitHeld)
}

// lead is the last reign in which the node was the primary.
type lead struct {
	reign fleet.Epoch
	baseU fleet.Timestamp
	// pin is where that reign starts in the log. The commits before it applied the twin's rows, and their timestamps say only when.
	pin fleet.LSN
}

func lastLed(ctx context.Context, q database.Querier) (l lead, err error) {
	err = q.QueryRow(ctx, `
		SELECT coalesce(max(reign), 1), coalesce(max(base_u), 0), coalesce(max(pin) - '0/0', 0)::bigint
		FROM (SELECT * FROM tidemark.reigns WHERE pin IS NOT NULL ORDER BY reign DESC LIMIT 1) last`).Scan(&l.reign, &l.baseU, &l.pin)
	return l, err
}

// undoFloor is the U above which the node's history holds only what the save stored. Older history is from its time as the standby.
func (f *follower) undoFloor(ctx context.Context) (fleet.Timestamp, error) {
	led, err := lastLed(ctx, f.conn)
	return max(f.role.Origin().U, led.baseU), err
}
