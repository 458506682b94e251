package initcopy

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"lukechampine.com/blake3"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/pace"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Env is what the standby's side works with.
type Env struct {
	Config *config.Config
	Server config.Server
	Conn   *pgx.Conn // the connection that took Term
	Term   history.Term
	Twin   *grpc.ClientConn
	TwinID *wire.Twin
	// MayReplace, if set, asks for a new copy that no operator has requested. It is called once the twin has answered with a
	// snapshot, and the node keeps all that it has unless it gives nil.
	MayReplace func(context.Context) error
	// Progress, if set, is called often, by one goroutine at a time. It must not block.
	Progress func(Progress)
	// Judge and LeaveOut are schema.Loader's.
	Judge    func(context.Context, schema.Proof) error
	LeaveOut func(kind, name string, cause error) bool
	Log      *slog.Logger
}

// Progress says how far a copy has come, earlier attempts included.
type Progress struct {
	Stage string `json:"stage"` // salvage, snapshot, schema, rows, indexes or done
	// Done and Total count the primary's pages in the stage "rows", and statements in "schema" and "indexes".
	Done  int64 `json:"done"`
	Total int64 `json:"total"`
	// Rows and Bytes count what this attempt has stored.
	Rows  int64 `json:"rows"`
	Bytes int64 `json:"bytes"`
	// Start is where this attempt began the stage.
	Start pace.Start `json:"-"`
}

// copier is one attempt at a copy.
type copier struct {
	Env
	client  wire.SeedClient
	workers []*pgx.Conn
	// definitions are read before the first piece is stored.
	definitions map[change.TableID]change.Definition

	mu       sync.Mutex
	progress Progress
}

// Run starts or resumes the copy. It ends by opening the node's books at U = 0 and the slot's position. After an error
// it can be called again.
func Run(ctx context.Context, env Env) error {
	c := &copier{Env: env, client: wire.NewSeedClient(env.Twin)}
	defer c.closeWorkers()
	if err := c.connectWorkers(ctx); err != nil {
		return err
	}
	defer database.StartEndingBlockers(ctx, c.Server, c.Config.Agent.ReaderPatience, c.Log)()
	ctx, cancel := context.WithCancel(ctx)
	var skipping sync.WaitGroup
	defer skipping.Wait()
	defer cancel()
	skipping.Go(func() { _ = supervise.Retry(ctx, c.Log, "advancing the standby's slot", c.skipSlot) })

	started := time.Now()
	err := c.copyTables(ctx)
	for problem.Has(err, SnapshotLost) {
		c.Log.Warn("the copy needs a new snapshot", "reason", err)
		for i, conn := range c.workers {
			// A cancelled query closes its connection.
			database.Close(conn)
			if conn, err = schema.ConnectWorker(ctx, env.Server, "copy"); err != nil {
				return err
			}
			c.workers[i] = conn
		}
		err = c.copyTables(ctx)
	}
	if err != nil {
		return err
	}
	if err := c.loader().RunSteps(ctx, "indexes", false); err != nil {
		return c.prepareRetry(ctx, err)
	}
	if err := c.openBooks(ctx); err != nil {
		return err
	}
	c.startStage("done", 0, 0)
	c.Log.Info("the copy is complete", "rows", c.progress.Rows, "bytes", c.progress.Bytes, "took", time.Since(started).Round(time.Millisecond))
	return nil
}

func (c *copier) connectWorkers(ctx context.Context) error {
	for range max(1, c.Config.Agent.CopyWorkers) {
		conn, err := schema.ConnectWorker(ctx, c.Server, "copy")
		if err != nil {
			return err
		}
		c.workers = append(c.workers, conn)
	}
	return nil
}

func (c *copier) closeWorkers() {
	for _, conn := range c.workers {
		database.Close(conn)
	}
}

// skipSlot keeps the node's own slot from holding on to all the WAL that the copy writes.
func (c *copier) skipSlot(ctx context.Context) error {
	conn, err := database.Connect(ctx, c.Server, "copy")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	return supervise.Every(ctx, time.Second, func(ctx context.Context) error {
		_, err := database.SkipSlot(ctx, conn)
		return err
	})
}

// copyTables takes the copy to where every table has its rows.
func (c *copier) copyTables(ctx context.Context) error {
	state, err := readState(ctx, c.Conn)
	if err != nil {
		return err
	}
	state.wanted = state.wanted || c.MayReplace != nil
	if err := c.mayCopy(ctx, state); err != nil {
		return err
	}
	if state.stage == stageRows && state.reign == c.TwinID.Reign && state.unfinished == 0 && state.handle != "" && !state.wanted {
		return nil
	}
	c.startStage("snapshot", 0, 0)
	if state.wanted {
		state.handle = "" // the operator may have changed the primary, so that this copy can succeed
	}
	plan, err := c.open(ctx, state)
	if err != nil {
		return fmt.Errorf("could not get a snapshot from the twin: %w", err)
	}
	if err := cmp.Or(database.RequireMajor(ctx, c.Conn, c.Server.Name, plan.Major), database.RequireLocale(ctx, c.Conn, c.Server.Name, database.Locale(plan.Locale))); err != nil {
		_, _ = c.client.Release(ctx, &wire.SeedRelease{Twin: c.TwinID, Handle: plan.Handle, Failed: true}) // else it expires
		return err
	}
	if c.MayReplace != nil {
		if err := c.MayReplace(ctx); err != nil {
			_, _ = c.client.Release(ctx, &wire.SeedRelease{Twin: c.TwinID, Handle: plan.Handle, Failed: true}) // else it expires
			return err
		}
		c.MayReplace = nil // a later snapshot continues this copy
	}
	// The steps above can take long, and an operator may have made a table meanwhile.
	if state.obstacle(plan, c.TwinID.Reign) != "" {
		if err := c.mayStartAgain(ctx, state); err != nil {
			_, _ = c.client.Release(ctx, &wire.SeedRelease{Twin: c.TwinID, Handle: plan.Handle, Failed: true}) // else it expires
			return err
		}
	}
	err = c.copyUnder(ctx, state, plan)
	// A snapshot holds back vacuum on the primary, so it is kept only for an attempt that was interrupted. What this server has
	// refused it would refuse again, unless that came from a change on the primary, which only a new snapshot shows.
	refusal := database.ServerError(err)
	failed := refusal.SeverityUnlocalized == "ERROR" && refusal.Code != database.StaleTerm
	if err == nil || failed {
		_, _ = c.client.Release(ctx, &wire.SeedRelease{Twin: c.TwinID, Handle: plan.Handle, Failed: failed}) // else it expires
	}
	return err
}

// copyUnder does what is left of copyTables once the twin has answered with a snapshot.
func (c *copier) copyUnder(ctx context.Context, state state, plan *wire.CopyPlan) error {
	if why := state.obstacle(plan, c.TwinID.Reign); why != "" {
		c.Log.Info("the copy starts from nothing", "reason", why)
		if state.wanted {
			if err := Reset(ctx, c.Conn, c.Term); err != nil {
				return err
			}
		}
		if err := c.begin(ctx, plan); err != nil {
			return err
		}
		state.stage, state.handle = stageSchema, plan.Handle
	}
	if state.stage == stageSchema {
		if err := c.loader().RunSteps(ctx, "schema", true); err != nil {
			return err
		}
		if err := c.bindFirst(ctx); err != nil {
			return err
		}
	}
	if state.handle != plan.Handle {
		if err := c.changeSnapshot(ctx, plan); err != nil {
			return err
		}
	}
	// Any that are left are indexes which prepareRetry has moved before the rows.
	if err := c.loader().RunSteps(ctx, "schema", true); err != nil {
		return err
	}
	return c.copyPieces(ctx, plan)
}

// bindFirst gives the tables the ids that the copy's first snapshot saw. See planDigest.
func (c *copier) bindFirst(ctx context.Context) error {
	var stored []byte
	if err := c.Conn.QueryRow(ctx, `SELECT schema FROM tidemark.copy`).Scan(&stored); err != nil {
		return err
	}
	first := &wire.CopyPlan{Schema: &wire.CopySchema{}}
	if err := proto.Unmarshal(stored, first.Schema); err != nil {
		return err
	}
	return c.bind(ctx, first)
}

func (c *copier) open(ctx context.Context, from state) (*wire.CopyPlan, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := c.client.Open(ctx, &wire.SeedOpen{Twin: c.TwinID, Handle: from.handle, LastSnapshot: from.lastSnapshot})
	if err != nil {
		return nil, wire.FromStatus(err)
	}
	b, _, err := newUnpacker(stream.Recv).unpack()
	if err != nil {
		return nil, err
	}
	plan := &wire.CopyPlan{}
	if err := proto.Unmarshal(b, plan); err != nil || plan.Schema == nil {
		return nil, problem.New(problem.Corrupt, "could not parse the plan of the copy")
	}
	return plan, nil
}

// obstacle says why the copy so far cannot go on under this plan, or is empty if it can.
func (s state) obstacle(plan *wire.CopyPlan, reign uint64) string {
	switch {
	case s.wanted:
		return "a new one has been asked for"
	case !s.unfinishedCopy():
		return "there is none yet"
	case s.reign != reign:
		return "it was made in an earlier reign"
	case cmp.Or(plan.OverflowFrom, plan.Slot) > s.slot:
		return "the primary's slot was lost"
	case plan.LacksLastSnapshot:
		return "the primary's log may lack commits that it was read with, as after an old disk"
	case !bytes.Equal(s.fingerprint, planDigest(plan)):
		return "the primary's schema has changed"
	}
	return ""
}

// planDigest goes by the primary's OIDs and not by ids, so that a copy can go on after the TRUNCATE of a large table. It keeps the ids
// of its first snapshot. A later one has no rows for an id that has ended, and the stream brings the TRUNCATE and all that followed.
func planDigest(plan *wire.CopyPlan) []byte {
	dump := proto.CloneOf(plan.Schema)
	for i, text := range dump.Definitions {
		d, _ := change.ParseDefinition(text) // begin reports one that is malformed
		dump.Definitions[i] = bytes.Replace(text, fmt.Appendf(nil, `"%d"`, d.ID), fmt.Append(nil, plan.Oids[int64(d.ID)]), 1)
	}
	slices.SortFunc(dump.Definitions, bytes.Compare)
	b, _ := proto.MarshalOptions{Deterministic: true}.Marshal(dump)
	digest := blake3.Sum256(b)
	return digest[:]
}

// Loader gives the loader that works on env's server with these workers, and reports its progress as a copy does.
func (env Env) Loader(workers ...*pgx.Conn) *schema.Loader {
	return (&copier{Env: env, workers: workers}).loader()
}

func (c *copier) loader() *schema.Loader {
	return &schema.Loader{
		Server: c.Server, Conn: c.Conn, Term: c.Term, Workers: c.workers, Log: c.Log, Judge: c.Judge, LeaveOut: c.LeaveOut,
		Started: func(stage string, steps int) { c.startStage(stage, 0, int64(steps)) },
		Ran:     func(steps int) { c.report(func(p *Progress) { p.Done += int64(steps) }) },
	}
}

func (c *copier) startStage(stage string, done, total int64) {
	c.report(func(p *Progress) {
		p.Stage, p.Done, p.Total = stage, done, total
		p.Start = pace.Start{At: time.Now(), Done: done, Bytes: p.Bytes}
	})
}

func (c *copier) report(update func(*Progress)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if update(&c.progress); c.Progress != nil {
		c.Progress(c.progress)
	}
}
