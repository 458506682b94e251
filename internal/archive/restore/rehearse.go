package restore

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/schema"
)

// outOfMemory is also what PostgreSQL says when its table of locks is full.
const outOfMemory = "53200"

// Rehearse restores an itinerary on a standby's server, rows and indexes included, checks the result, and takes all of it back.
// The server's tables may be given up on its word, so a rehearsal that cannot be completed is an error like any other.
//
// It is one transaction. The old tables keep their files until that ends, and it holds a lock on every object, old and new.
func Rehearse(ctx context.Context, cfg *config.Config, a *archive.Archive, it *archive.Itinerary, server config.Server, term history.Term) error {
	return (&node{Itinerary: it, archive: a, server: server, term: term}).understudy(cfg).runRehearsal(ctx, cfg)
}

// LocksWanted gives the max_locks_per_transaction that a standby's server needs to rehearse its refill to a sync point. It is 0 if the server
// has that, or if the rehearsal is waived. A rehearsal locks every object that it drops, and about half as many that it creates.
func LocksWanted(ctx context.Context, q database.Querier, point uint64) (wanted int, err error) {
	err = q.QueryRow(ctx, `
		SELECT CASE WHEN wanted > current_setting('max_locks_per_transaction')::int
		             AND NOT EXISTS (SELECT FROM tidemark.waived_rehearsals WHERE point = $1) THEN wanted ELSE 0 END
		FROM (SELECT ceil(1.5 * count(DISTINCT (classid, objid)) / (current_setting('max_connections')::int + current_setting('max_prepared_transactions')::int))::int
		      FROM pg_depend WHERE objid >= 16384) need (wanted)`, int64(point)).Scan(&wanted)
	return wanted, err
}

// understudy gives a node that can rehearse what this one is to do.
func (n *node) understudy(cfg *config.Config) *node {
	return &node{Itinerary: n.Itinerary, archive: n.archive, server: n.server, term: n.term, leavesSecretsOut: n.leavesSecretsOut,
		log: slog.New(slog.DiscardHandler), jobs: 1, scratch: scratchOf(cfg, n.server)}
}

func (n *node) runRehearsal(ctx context.Context, cfg *config.Config) error {
	it := n.Itinerary
	n.plan = newPlan(refillMemory(cfg))
	n.plan.Route = it.Route
	if err := n.openForAgent(cfg); err != nil {
		return err
	}
	weight, err := weigh(ctx, n.archive, it, n.scratch)
	if err != nil {
		return err
	}
	r, err := n.seedEnv().Loader().BeginRehearsal(ctx, it.Manifest.Schema)
	if err != nil {
		return err
	}
	defer r.Close(ctx)
	n.rehearsal = r
	n.conn = r.Conn
	n.workers = []*pgx.Conn{r.Conn}
	err = n.rehearseWithinRoom(ctx, weight)
	if database.ServerError(err).Code == outOfMemory {
		return fmt.Errorf("the rehearsal needs more locks or memory than the server has; raise max_locks_per_transaction, and restart it: %w", err)
	}
	return err
}

func (n *node) rehearseStatements(ctx context.Context) error {
	if err := n.rehearsal.Install(ctx); err != nil {
		return err
	}
	if n.needsWholeSchema() {
		if err := n.rehearsal.Complete(ctx); err != nil {
			return err
		}
	}
	n.recallRemedies(0)
	for i := range n.SchemaChanges {
		if err := n.replay(ctx, n.conn, i); err != nil {
			return err
		}
	}
	return nil
}

// rehearse takes the stages of run in the same order, on one connection.
func (n *node) rehearse(ctx context.Context) error {
	if err := n.withStandIns(ctx, n.rehearseStatements); err != nil {
		return err
	}
	if err := n.switchIndexesOff(ctx); err != nil {
		return err
	}
	if err := n.chooseTables(ctx); err != nil {
		return err
	}
	first, err := n.extensionTables(ctx)
	if err != nil {
		return err
	}
	firstCounts, counts := n.countRows(first)
	for _, tables := range []map[change.TableID]int64{firstCounts, counts} {
		if err := n.sift(ctx, tables, nil, func(l load) error {
			if l.long != nil {
				return n.storeLong(ctx, n.conn, l)
			}
			_, err := n.conn.Exec(ctx, `SELECT tidemark.load_unchecked($1, NULL, 0, $2, $3)`, int64(n.term), l.tables, l.deltas)
			return err
		}); err != nil {
			return n.rejected(err)
		}
	}
	// A foreign key that is yet to be created may rest on an index that is switched off.
	off, err := n.indexesOff(ctx)
	if err != nil {
		return err
	}
	if err := work(ctx, n, off, n.reindex); err != nil {
		return err
	}
	if err := n.rehearsal.Complete(ctx); err != nil {
		return n.rejected(err)
	}
	scanner := startScanner(n.Contents, n.jobs)
	defer scanner.stop()
	_, err = n.check(ctx, scanner)
	return err
}

// rehearseRefill is Rehearse, unless the node has no rows to lose or an operator has given them up.
func (n *node) rehearseRefill(ctx context.Context, cfg *config.Config) error {
	var needless, waived bool
	if err := n.conn.QueryRow(ctx, `
		SELECT NOT EXISTS (SELECT FROM tidemark.tables) OR EXISTS (SELECT FROM tidemark.copy WHERE stage IN ('schema', 'rows')),
		       EXISTS (SELECT FROM tidemark.waived_rehearsals WHERE point = $1)`, int64(n.Point)).Scan(&needless, &waived); err != nil || needless {
		return err
	}
	if waived {
		n.log.Warn("an operator has waived the rehearsal, so the node gives up its tables first", "point", n.Point)
		return nil
	}
	n.log.Info("rehearsing the refill", "point", n.Point)
	err := n.understudy(cfg).runRehearsal(ctx, cfg)
	if err == nil || problem.Has(err, schema.LocalData) {
		return err
	}
	var detail string
	if p := problem.From(err); p != nil {
		detail = p.Detail + " "
	}
	return problem.New(problem.Refused, "%w", err).
		WithDetail(`%sThat was a rehearsal, so the node has kept its tables. To give them up without one, although the refill may then leave it empty, `+
			`run there: SET tidemark.internal = on; INSERT INTO tidemark.waived_rehearsals VALUES (%d)`, detail, n.Point).
		WithHint("Mend the cause, and the agent goes on by itself.")
}
