package restore

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/sealing"
)

const (
	// A restore's hold outlasts the command by up to holdFor, so that one that was interrupted can be resumed.
	holdFor    = 6 * time.Hour
	renewEvery = time.Hour
)

// Options says what to restore, and where.
type Options struct {
	Choice
	Target config.Cluster
	// Members are the deployment's own servers. A target that is one of them is not opened for writes.
	Members []config.Server
	// Shard, if set, is the only one to restore. So is Node, whose sync point is still checked against all nodes' digests.
	Shard  string
	Node   fleet.NodeName
	Jobs   int   // connections to each node
	Memory int64 // for the sieves of all nodes
	// Keys gives what the caller has of a node's keys. If it is nil, or lacks one, the node's secrets are left out.
	Keys func(node fleet.NodeName, needed []string) sealing.Ring
	// AcceptDifferences lists the objects that are not built as they were dumped in the result, where they would fail the restore.
	AcceptDifferences bool

	// Chosen, if set, is told the sync point, the time and the nodes before any is claimed. Progress is called from many goroutines.
	Chosen   func(fleet.Marker, fleet.Timestamp, []fleet.NodeName)
	Progress func(Progress)

	drill *drill // nil for an ordinary restore
}

// Result describes a restore that was checked.
type Result struct {
	Point    uint64          `json:"point"`
	Epoch    fleet.Epoch     `json:"epoch"`
	U        fleet.Timestamp `json:"u"`
	Checksum fleet.Digest    `json:"checksum"`
	Shard    string          `json:"shard,omitempty"`
	Node     fleet.NodeName  `json:"node,omitempty"`
	Nodes    int             `json:"nodes"`
	// At is the time up to which the target has the commits. If it is after U, it lies before the sync point NextPoint, and so many Commits
	// lead there from Point, counted on each node. ChecksumAt is that of the rows at that time, unless some of them were not hashed.
	At         fleet.Timestamp `json:"at"`
	NextPoint  uint64          `json:"next_point,omitempty"`
	Commits    int             `json:"commits,omitempty"`
	ChecksumAt fleet.Digest    `json:"checksum_at,omitzero"`
	// AddedLater are the nodes that only NextPoint covers. They were not members yet, and are not restored.
	AddedLater []fleet.NodeName `json:"added_later,omitempty"`
	// Tables, Rows and Bytes count what the final scan hashed.
	Tables       int   `json:"tables"`
	Rows         int64 `json:"rows"`
	Bytes        int64 `json:"bytes"`
	ArchiveBytes int64 `json:"archive_bytes"`
	// ResumedLoads were stored by an earlier run, and NodesDoneBefore were finished by one. Those are not scanned again.
	ResumedLoads    int   `json:"resumed_loads"`
	NodesDoneBefore int   `json:"nodes_done_before"`
	ElapsedMS       int64 `json:"elapsed_ms"`
	// WithoutSecrets names the nodes whose secrets were left out, for lack of a key or because the archive is too old to have them.
	WithoutSecrets []fleet.NodeName `json:"without_secrets,omitempty"`
	// Fenced names the nodes whose targets still refuse writes, since they may belong to the deployment.
	Fenced []fleet.NodeName `json:"fenced,omitempty"`
	// SchemaDifferences are the objects that this run has accepted. SchemaNotCompared is a sentence on what it could not compare.
	SchemaDifferences []string `json:"schema_differences,omitempty"`
	SchemaNotCompared string   `json:"schema_not_compared,omitempty"`
	// Concessions say where else this run has departed from the primary's schema, so as to restore the rows.
	Concessions []string `json:"concessions,omitempty"`
}

// Run restores a sync point or an instant, or goes on with a restore of it.
func Run(ctx context.Context, o Options) (Result, error) {
	started := time.Now()
	release := func() {}
	defer func() { release() }()
	marker, itineraries, confirmed, err := o.propose(ctx, func(m fleet.Marker) error {
		placed, err := hold(ctx, o.Archive, m, o.Log)
		if err == nil {
			release = placed
		}
		return err
	})
	var nodes map[fleet.NodeName]*node
	var instant *Instant
	if err == nil {
		instant, err = o.Instant(ctx, itineraries)
	}
	if err == nil && instant != nil {
		err = o.begin().confirm(ctx, instant.After)
	}
	if err == nil {
		nodes, err = o.assign(itineraries, instant)
	}
	defer func() {
		for _, n := range nodes {
			n.close()
		}
	}()
	if err == nil {
		err = o.restore(ctx, marker, nodes, confirmed)
	}
	if err := cmp.Or(confirmed(), err); err != nil {
		return Result{}, err
	}
	r := Result{Point: marker.Number, Epoch: marker.Epoch, U: marker.U, Checksum: marker.Checksum, Shard: o.Shard, Nodes: len(nodes)}
	for _, n := range nodes {
		r.Tables, r.Rows, r.Bytes = r.Tables+n.result.Tables, r.Rows+n.result.Rows, r.Bytes+n.result.Bytes
		r.ArchiveBytes, r.ResumedLoads = r.ArchiveBytes+n.result.ArchiveBytes, r.ResumedLoads+n.result.ResumedLoads
		r.NodesDoneBefore += n.result.NodesDoneBefore
		r.Fenced = append(r.Fenced, n.result.Fenced...)
		r.SchemaDifferences = append(r.SchemaDifferences, n.result.SchemaDifferences...)
		r.SchemaNotCompared = cmp.Or(r.SchemaNotCompared, n.result.SchemaNotCompared)
		r.Concessions = append(r.Concessions, n.result.Concessions...)
		if !n.hasSecrets() {
			r.WithoutSecrets = append(r.WithoutSecrets, n.Base.Node)
		}
	}
	r.Node = o.Node
	r.describe(instant)
	slices.Sort(r.WithoutSecrets)
	slices.Sort(r.Fenced)
	slices.Sort(r.SchemaDifferences)
	slices.Sort(r.Concessions)
	r.Concessions = slices.Compact(r.Concessions)
	r.ElapsedMS = time.Since(started).Milliseconds()
	return r, nil
}

// describe takes nil for a sync point.
func (r *Result) describe(instant *Instant) {
	if instant == nil {
		r.At, r.ChecksumAt = r.U, r.Checksum
		return
	}
	r.At, r.NextPoint = instant.At, instant.After.Number
	for _, n := range instant.Nodes {
		r.Commits += n.Commits
	}
	for _, joined := range instant.Joined {
		r.AddedLater = append(r.AddedLater, joined.Node)
	}
	if r.Shard == "" && r.Node == "" && r.NodesDoneBefore == 0 {
		r.ChecksumAt = instant.Checksum()
	}
}

// assign gives each node that has something to restore its twin in the target.
func (o Options) assign(itineraries []*archive.Itinerary, instant *Instant) (map[fleet.NodeName]*node, error) {
	for i, it := range itineraries {
		itineraries[i] = instant.of(it.Base.Node).extend(it)
	}
	point := itineraries[0].Point
	if o.Node != "" {
		if itineraries = slices.DeleteFunc(itineraries, func(it *archive.Itinerary) bool { return it.Base.Node != o.Node }); len(itineraries) == 0 {
			return nil, problem.New(problem.Refused, "cannot restore node %q: sync point %d does not cover it", o.Node, point).
				WithHint(`"tidemark proof --point %d" lists the nodes of that time.`, point)
		}
	}
	if o.Shard != "" {
		itineraries = slices.DeleteFunc(itineraries, func(it *archive.Itinerary) bool {
			return !slices.ContainsFunc(slices.Collect(maps.Values(it.Contents.Definitions)), func(d change.Definition) bool { return d.Schema == o.Shard })
		})
		if len(itineraries) == 0 {
			return nil, problem.New(problem.Refused, "cannot restore shard %q: it had no tables at sync point %d", o.Shard, point).
				WithHint(`"tidemark proof --point %d" lists the shards of that time.`, point)
		}
	}
	nodes := map[fleet.NodeName]*node{}
	for _, it := range itineraries {
		name := it.Base.Node
		if len(itineraries) == 1 && len(o.Target.Nodes) == 1 {
			name = o.Target.Nodes[0].Name
		} else if o.Target.Node(name).Name == "" {
			return nil, problem.New(problem.BadConfig, "cannot restore node %q: the target has no node of that name", name).
				WithHint("Give the target a node for each of the %d that sync point %d needs.", len(itineraries), point)
		}
		nodes[name] = &node{Itinerary: it, advance: instant.of(it.Base.Node), archive: o.Archive, log: o.Log, jobs: o.Jobs, ahead: loadsAhead * o.Jobs, watcher: o.Progress}
		nodes[name].drill, nodes[name].acceptsDifferences = o.drill, o.AcceptDifferences
		var keys sealing.Ring
		if o.Keys != nil {
			keys = o.Keys(it.Base.Node, it.KeysNeeded())
		}
		if err := nodes[name].openIfPossible(keys); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}

// restore changes no node before all are accepted, claims none before the marker is confirmed, and opens none before all
// are checked.
func (o Options) restore(ctx context.Context, marker fleet.Marker, nodes map[fleet.NodeName]*node, confirmed func() error) error {
	at, flag := marker.U, fmt.Sprint("--point ", marker.Number)
	if o.Point == 0 {
		at, flag = fleet.TimestampAt(o.At), "--at "+o.At.UTC().Format(time.RFC3339Nano)
	}
	each := func(do func(context.Context, fleet.NodeName, *node) error) error {
		group, ctx := errgroup.WithContext(ctx)
		for name, n := range nodes {
			group.Go(func() error {
				if n.stage == StageDone {
					return nil
				}
				err := do(ctx, name, n)
				if err != nil && problem.From(err) == nil {
					err = problem.New(Interrupted, "could not restore node %q: %w", n.Base.Node, err).
						WithHint(`Run the command again with %s. It goes on where it stopped.`, flag)
				}
				return err
			})
		}
		return group.Wait()
	}
	if err := each(func(ctx context.Context, name fleet.NodeName, n *node) (err error) {
		if n.conn, n.server, err = database.ConnectLeader(ctx, o.Target.Node(name), "restore"); err != nil {
			return err
		}
		if o.drill != nil {
			return o.drill.inspect(ctx, n)
		}
		return n.inspect(ctx, o.Shard)
	}); err != nil {
		return err
	}
	if err := each(func(ctx context.Context, _ fleet.NodeName, n *node) error { return n.warmUp(ctx) }); err != nil {
		return err
	}
	if err := confirmed(); err != nil {
		return err
	}
	own := newMembers(ctx, o.Members)
	if o.drill == nil {
		go own.identities()
	}
	var names []fleet.NodeName
	for _, n := range nodes {
		if names = append(names, n.Base.Node); n.stage == StageDone {
			n.result.NodesDoneBefore = 1
		}
	}
	if slices.Sort(names); o.Chosen != nil {
		o.Chosen(marker, at, names)
	}
	if err := each(func(ctx context.Context, _ fleet.NodeName, n *node) error {
		if err := n.claim(ctx, o.Shard, o.Memory/int64(len(nodes))); err != nil {
			return err
		}
		_, err := n.run(ctx)
		return err
	}); err != nil {
		return err
	}
	return each(func(ctx context.Context, _ fleet.NodeName, n *node) error { return n.release(ctx, own) })
}

// Interrupted is the code for a restore that can be resumed.
const Interrupted problem.Code = "restore_interrupted"

// hold keeps expiry from a restore's objects until release is called. If ctx has ended by then, the hold is left to lapse.
func hold(ctx context.Context, a *archive.Archive, m fleet.Marker, log *slog.Logger) (release func(), err error) {
	place := func(ctx context.Context) (archive.Hold, error) {
		h := archive.Hold{Point: archive.PointOf(m), Name: "restore-" + rand.Text()[:10], Reason: "a restore", Earlier: true, Placed: time.Now().UTC()}
		h.Until = a.StartOfHold(ctx, h.Placed).Add(holdFor)
		return h, a.Place(ctx, h)
	}
	held, err := place(ctx)
	if problem.Has(err, archive.Unavailable) {
		// An auditor may only read. What expires meanwhile is then a missing object, which is an error like any other.
		if err := a.RequireKept(ctx, held.Point); err != nil {
			return nil, err
		}
		log.Warn("could not place a hold, so the sync point may expire during the restore", "error", err)
		return func() {}, nil
	} else if err != nil {
		return nil, err
	}
	stop, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		for tick := time.Tick(renewEvery); ; {
			select {
			case <-stop:
				_ = a.Release(ctx, held)
				return
			case <-ctx.Done():
				return
			case <-tick:
				if next, err := place(ctx); err == nil {
					_ = a.Release(ctx, held)
					held = next
				}
			}
		}
	}()
	return func() { close(stop); <-done }, nil
}
