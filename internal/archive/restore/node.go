package restore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"
	"lukechampine.com/blake3"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/internal/sealing"
)

// The stages, as tidemark.restore stores them.
const (
	StageSchema = "schema"
	StageRows   = "rows"
	StageCheck  = "check"
	StageDone   = "done"
)

// A table with fewer rows than lateIndexRows keeps its indexes while it is loaded, which is cheaper than new files.
const lateIndexRows = 2000

// callsFunctions is a condition on pg_index. Nothing depends on the functions and operators that PostgreSQL comes with.
const callsFunctions = `EXISTS (
	SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = indexrelid AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass))`

// switchOff lacks the end of its condition. See switchIndexesOff.
const switchOff = `UPDATE pg_index SET indisvalid = false, indisready = false FROM tidemark.tables WHERE relid = indrelid AND `

// Progress says how far one node has come. Done and Total count statements, bytes of the archive, or pages.
type Progress struct {
	Node        fleet.NodeName
	Stage       string
	Done, Total int64
}

// plan is what must stay the same for a restore to be resumed.
type plan struct {
	Route     archive.Route `json:"route"`
	Salt      uint64        `json:"salt,string"`
	SieveRows int           `json:"sieve_rows"`
	LoadBytes int           `json:"load_bytes"`
	// Lanes share the largest tables. Each of the TableLanes has some of the others to itself. With none, all are shared.
	Lanes      int `json:"lanes"`
	TableLanes int `json:"table_lanes"`

	// Overflows is sieve.overflows. Ordered has the tables whose rows are stored in the archive's order.
	Overflows bool             `json:"overflows,omitempty"`
	Ordered   []change.TableID `json:"ordered,omitempty"`

	WithoutSecrets bool            `json:"without_secrets,omitempty"`
	At             fleet.Timestamp `json:"at,omitempty"` // the instant, or 0 for the sync point itself
}

// record is the row of tidemark.restore.
type record struct {
	point         uint64
	marker        []byte
	node          fleet.NodeName
	shard         string
	plan          plan
	stage         string // empty if there is no row
	schemaChanges int
}

func readRecord(ctx context.Context, q database.Querier) (r record, err error) {
	err = q.QueryRow(ctx, `SELECT point, marker, node, shard, plan, stage, schema_changes FROM tidemark.restore`).
		Scan(&r.point, &r.marker, &r.node, &r.shard, &r.plan, &r.stage, &r.schemaChanges)
	if errors.Is(err, pgx.ErrNoRows) {
		return record{}, nil
	}
	return r, err
}

// node is the restore of one node.
type node struct {
	*archive.Itinerary
	record
	advance   *Advance // nil for a sync point; else the itinerary has been extended by it
	archive   *archive.Archive
	server    config.Server
	log       *slog.Logger
	conn      *pgx.Conn // took the term
	workers   []*pgx.Conn
	term      history.Term
	jobs      int
	ahead     int    // loads that may wait for a connection
	scratch   string // the folder for long rows, if they must not be held whole
	wanted    map[change.TableID]bool
	result    Result
	conceding sync.Mutex // guards result.Concessions
	keys      sealing.Ring
	// remedies have come with the schema changes so far, and have not been run. See replay.
	remedies [][]byte
	// leavesSecretsOut is set if a key is lacking. Otherwise the itinerary has its secrets.
	leavesSecretsOut bool
	forAgent         bool // the server is one of the deployment's
	// acceptsDifferences lets a restore go on though an object is not built as it was dumped.
	acceptsDifferences bool
	// drill is nil for an ordinary restore. replacesDrill says that the target holds an earlier one.
	drill         *drill
	replacesDrill bool
	// rehearsal is set if conn is inside its transaction, and is the only worker.
	rehearsal *schema.Rehearsal

	mu       sync.Mutex
	progress Progress
	watcher  func(Progress)
}

func (n *node) at() fleet.Timestamp {
	if n.advance == nil {
		return 0
	}
	return n.advance.at
}

// goal tells one sync point or instant from all others.
func (n *node) goal() fleet.Digest {
	if n.advance == nil {
		return n.Marker.Hash()
	}
	return blake3.Sum256(fmt.Append(nil, n.Marker.Hash(), n.at()))
}

// continues reports whether the record is of the very restore that is asked for.
func (n *node) continues(r record, shard string) bool {
	return fleet.DigestFrom(r.marker) == n.goal() && r.node == n.Base.Node && r.shard == shard
}

// queueRecord starts a restore.
func (n *node) queueRecord(statements *pgx.Batch, shard string, memory int64) {
	hash, p := n.goal(), n.parallelPlan(memory)
	p.Route, p.WithoutSecrets, p.At = n.Route, n.leavesSecretsOut, n.at()
	statements.Queue(`DELETE FROM tidemark.restore`)
	statements.Queue(`DELETE FROM tidemark.restore_loads`)
	statements.Queue(`INSERT INTO tidemark.restore (point, marker, node, shard, plan, stage) VALUES ($1, $2, $3, $4, $5, $6)`,
		int64(n.Point), hash[:], n.Base.Node, shard, p, StageSchema)
}

// newPlan gives one with a single lane.
func newPlan(memory int64) plan {
	return plan{Salt: rand.Uint64(), SieveRows: int(max(memory/goneBytes, 1)), LoadBytes: loadBytes, Lanes: 1, Overflows: true}
}

// parallelPlan gives one that keeps the node's connections busy.
func (n *node) parallelPlan(memory int64) plan {
	p := newPlan(memory)
	p.Lanes, p.TableLanes = lanesFor(n.jobs), tableLanesFor(n.jobs)
	ordered := schema.OrderedTables(n.Manifest.GetSchema())
	for id, d := range n.Contents.Definitions {
		if ordered[[2]string{d.Schema, d.Name}] {
			p.Ordered = append(p.Ordered, id)
		}
	}
	return p
}

// run takes a node whose term we hold, and whose workers are connected, from wherever it is to a good check.
func (n *node) run(ctx context.Context) (sums checksum.Tables, err error) {
	defer n.closeWorkers()
	if n.record, err = readRecord(ctx, n.conn); err != nil {
		return nil, err
	}
	if err := n.follow(ctx); err != nil { // the archive may have gained a base or a segment since the first attempt
		return nil, err
	}
	if err := n.raiseXids(ctx); err != nil {
		return nil, err
	}
	// Only the restore of one shard needs the schema to know which tables it wants.
	if n.shard != "" {
		if err := n.prepareTables(ctx); err != nil {
			return nil, err
		}
	}
	if err := n.chooseTables(ctx); err != nil {
		return nil, err
	}
	scanner := startScanner(n.Contents, n.jobs)
	defer scanner.stop()
	if n.stage == StageSchema || n.stage == StageRows {
		if err := n.loadRows(ctx, scanner); err != nil {
			return nil, err
		}
		n.Contents.NarrowSequences(max(n.Marker.U, n.at()))
		if err := n.Contents.MoveSequences(ctx, n.conn, n.term, history.Move{}); err != nil {
			return nil, err
		}
		if err := n.moveTo(ctx, n.term.Statements(), StageCheck); err != nil {
			return nil, err
		}
	}
	n.enter(StageCheck)
	if err := n.rejected(initcopy.Complete(ctx, n.seedEnv(), n.workers)); err != nil {
		return nil, err
	}
	n.enter(StageCheck) // which counts pages from here on
	return n.check(ctx, scanner)
}

// prepareTables sees the first stage through, unless it is over.
func (n *node) prepareTables(ctx context.Context) error {
	if n.stage != StageSchema {
		return nil
	}
	n.enter(StageSchema)
	if err := n.withStandIns(ctx, n.createSchema); err != nil {
		return err
	}
	return n.switchIndexesOff(ctx)
}

func (n *node) moveTo(ctx context.Context, statements *pgx.Batch, stage string) error {
	statements.Queue(`UPDATE tidemark.restore SET stage = $1`, stage)
	n.stage = stage
	return n.conn.SendBatch(ctx, statements).Close()
}

func (n *node) seedEnv() initcopy.Env {
	env := initcopy.Env{
		Server: n.server, Conn: n.conn, Term: n.term, Log: slog.New(slog.DiscardHandler),
		Progress: func(copied initcopy.Progress) {
			n.report(func(p *Progress) { p.Done, p.Total = copied.Done, copied.Total })
		},
	}
	// A node of the deployment must get its rows back whatever its schema lacks, and records the differences.
	if n.forAgent {
		env.Log = n.log
	} else {
		env.Judge = n.judgeSchema
	}
	env.LeaveOut = n.leaveOut
	return env
}

// leaveOut is schema.Loader.LeaveOut.
func (n *node) leaveOut(kind, name string, cause error) bool {
	switch {
	case n.acceptsConflict(cause):
		n.concede("left out an object that the rows do not fit", kind+" "+name, "error", cause)
		return true
	case !n.Manifest.GetSchema().GetLogged() || !schema.IsLacking(cause):
		return false
	case n.forAgent && (kind == "INDEX" || kind == "CONSTRAINT"):
		return false // a node that is to take writes cannot do without its keys
	}
	// An operator may have made an object by hand on the primary just because no other server can have it. That must not cost the rows.
	n.concede("left out an object of the primary that this server cannot have", kind+" "+name, "error", cause)
	return true
}

// acceptsConflict reports whether the rows are restored although they break an index or a constraint. The primary may have lost that while
// nothing was logged, and the archive learns so only from its next dump. The rows are still checked against the sync point's checksum.
func (n *node) acceptsConflict(cause error) bool {
	const noKeyToReferTo = "42830" // a foreign key's unique index has been left out
	return n.acceptsDifferences && (isViolation(cause) || database.ServerError(cause).Code == noKeyToReferTo)
}

func isViolation(err error) bool { return strings.HasPrefix(database.ServerError(err).Code, "23") }

// createSchema leaves the indexes until the rows are in. A schema change may name them, however, and so may the statements
// of another shard, so with either it creates them at once. It does so too if rows could conflict in one, or if one may have to stay
// unbuilt, since only a rebuild can allow that.
func (n *node) createSchema(ctx context.Context) error {
	if err := initcopy.Install(ctx, n.seedEnv(), n.workers, n.Manifest.Schema); err != nil {
		return err
	}
	if !n.needsWholeSchema() {
		return nil
	}
	if err := initcopy.Complete(ctx, n.seedEnv(), n.workers); err != nil {
		return err
	}
	conn, err := database.ConnectUnsynced(ctx, n.server, "restore")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	// Replay would set this for each statement, and every change of it discards the session's plans.
	if _, err := conn.Exec(ctx, `SET session_replication_role = replica`); err != nil {
		return err
	}
	n.recallRemedies(n.schemaChanges)
	for i := n.schemaChanges; i < len(n.SchemaChanges); i++ {
		if err := n.replay(ctx, conn, i); err != nil {
			return err
		}
		n.report(func(p *Progress) { p.Done, p.Total = int64(i+1), int64(len(n.SchemaChanges)) })
	}
	if n.shard == "" {
		return nil
	}
	return n.dropOtherShards(ctx, conn)
}

// needsWholeSchema reports whether the indexes must be created before the rows. See createSchema.
func (n *node) needsWholeSchema() bool {
	return len(n.SchemaChanges) > 0 || n.shard != "" || schema.RowsMayConflict(n.Manifest.Schema) || n.mayLackSetting()
}

// chooseTables wants all, or else those of the shard and of the schemas that are no shards, which it may refer to.
func (n *node) chooseTables(ctx context.Context) error {
	n.wanted = map[change.TableID]bool{}
	rows, _ := n.conn.Query(ctx, `SELECT nspname::text FROM pg_namespace EXCEPT SELECT name FROM tidemark.shards`)
	present := map[string]bool{n.shard: true}
	var name string
	_, err := pgx.ForEachRow(rows, []any{&name}, func() error {
		present[name] = true
		return nil
	})
	for id, d := range n.Contents.Definitions {
		if d.IsTable() && (n.shard == "" || present[d.Schema]) {
			n.wanted[id] = true
		}
	}
	return err
}

// switchIndexesOff leaves any that exist as an interrupted CREATE INDEX CONCURRENTLY would. That keeps their definitions and all
// that depends on them, whatever the schema changes have made of those. One that calls a function other than PostgreSQL's own
// is switched off however small its table is, because the function may read another table.
//
// It also empties the tables that extensions' scripts have filled.
func (n *node) switchIndexesOff(ctx context.Context) error {
	var large []int64
	for id, table := range n.Contents.Tables {
		if table.Rows >= lateIndexRows {
			large = append(large, int64(id))
		}
	}
	statements := n.term.Statements()
	statements.Queue(switchOff+`(id = ANY ($1) OR `+callsFunctions+`)`, large)
	statements.Queue(`SELECT tidemark.clear_table(relid) FROM tidemark.tables WHERE CASE WHEN kind = 'table' THEN pg_relation_size(relid) > 0 END`)
	return n.moveTo(ctx, statements, StageRows)
}

func (n *node) enter(stage string) {
	n.report(func(p *Progress) { *p = Progress{Node: n.Base.Node, Stage: stage} })
}

func (n *node) report(update func(*Progress)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if update(&n.progress); n.watcher != nil && n.progress.Stage != "" {
		n.watcher(n.progress)
	}
}
