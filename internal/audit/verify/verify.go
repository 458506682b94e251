package verify

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/syncpoint/ledger"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Fleet is a command's way to a deployment.
type Fleet struct {
	Config    *config.Config
	Store     *store.Store
	Transport *transport.Transport
}

// Options say what to verify.
type Options struct {
	Point          uint64 // 0 for the newest
	Deep           bool
	Schemas        bool   // compare the schemas and roles, and read no rows
	Shard          string // only this one's tables, if set
	BytesPerSecond int64  // for each server; 0 for no bound
	// Progress, if set, is told the totals now and then, by one goroutine at a time.
	Progress func(rows, bytes int64)
	// Scanned, if set, is given a node's mismatches as soon as its scan has ended. The other nodes go on meanwhile.
	Scanned func(context.Context, []Mismatch) error
}

// Report is the outcome of a verification that ran to its end.
type Report struct {
	OK         bool         `json:"ok"`
	Point      uint64       `json:"point"`
	Checksum   fleet.Digest `json:"checksum"`
	Deep       bool         `json:"deep"`
	Nodes      int          `json:"nodes"`
	Tables     int64        `json:"tables"`
	Rows       int64        `json:"rows"` // as read, so a deep verification counts each on both sides
	Bytes      int64        `json:"bytes"`
	ElapsedMS  int64        `json:"elapsed_ms"`
	Mismatches []Mismatch   `json:"mismatches"`
	// Uncompared says for each node whose schemas and roles were to be compared, and could not be, why not.
	Uncompared map[fleet.NodeName]string `json:"schemas_not_compared,omitempty"`
	// Archived are the nodes whose rows were read from the archive. Bytes does not count those.
	Archived []fleet.NodeName `json:"archived,omitempty"`
}

// Point finds a sync point that the standby can still be read at, and checks the chain from it to the ledger's head.
// Number 0 is the head. each, if set, is given that chain.
func (f Fleet) Point(ctx context.Context, role fleet.Role, number uint64, each func(fleet.Marker)) (point fleet.Marker, err error) {
	head, err := f.Store.Head(ctx)
	switch number = cmp.Or(number, head.Number); {
	case err != nil:
		return point, err
	case head.Number == 0:
		return point, problem.New(problem.NoSuchPoint, "cannot find a sync point: none has been published yet").
			WithHint(`"tidemark status" says what the first one waits for.`)
	case number > head.Number:
		return point, problem.New(problem.NoSuchPoint, "cannot find sync point %d: the newest is %d", number, head.Number).WithHint(`"tidemark points" lists them.`)
	case number < role.Base.Number:
		return point, problem.New(problem.NoSuchPoint, "cannot read sync point %d: it is from before %q became the standby", number, role.Standby).
			WithHint(`"tidemark verify --archive --point %d" checks it in the archive, and "tidemark restore" brings it back.`, number)
	}
	err = ledger.NewCursor(f.Store, ledger.NewOlder(f.Config), number).ReadThrough(ctx, head, func(m fleet.Marker) error {
		if m.Predecessor() < number && number < m.Number {
			return problem.New(problem.NoSuchPoint, "cannot find sync point %d: its number was skipped when etcd was rebuilt or restored", number).
				WithHint("The ledger goes from sync point %d to %d. Ask for one of those.", m.Predecessor(), m.Number)
		}
		if m.Number == number {
			point = m
		}
		if each != nil {
			each(m)
		}
		return nil
	})
	return point, err
}

// Run verifies a sync point. Damage is in the report; an error means that it could not tell.
func (f Fleet) Run(ctx context.Context, o Options) (Report, error) {
	started := time.Now()
	role, err := f.Store.Role(ctx)
	if err != nil {
		return Report{}, err
	}
	report := Report{Deep: o.Deep, Mismatches: []Mismatch{}, Uncompared: map[fleet.NodeName]string{}}
	point, err := f.Point(ctx, role, o.Point, nil)
	report.Point, report.Checksum = cmp.Or(o.Point, point.Number), point.Checksum
	request := wire.CheckRequest{Read: !o.Schemas && (!o.Deep || o.Point != 0), Deep: o.Deep}
	if problem.Has(err, problem.Corrupt) {
		// There is no marker to trust. The nodes can still say whose copy of the ledger is at fault.
		report.Mismatches = append(report.Mismatches, Mismatch{In: InMarkers, Detail: err.Error() + "."})
		request.Read, request.Deep = false, false
		point, err = f.Point(ctx, role, 0, nil)
	}
	if err != nil {
		return Report{}, err
	}

	var mu sync.Mutex
	var parts []checksum.Part
	var absent error // why a node that was added lacks the point. That is as it should be, unless the point covers it.
	group, groupCtx := errgroup.WithContext(ctx)
	for _, node := range role.Nodes {
		group.Go(func() error {
			before := &wire.CheckReply{}
			var own []Mismatch
			err := f.check(groupCtx, role, node, &wire.CheckRequest{
				Point: wire.NewMarker(point), Read: request.Read, Deep: request.Deep, Schemas: o.Schemas, Shard: o.Shard, BytesPerSecond: o.BytesPerSecond,
			}, func(reply *wire.CheckReply, found []Mismatch) {
				mu.Lock()
				defer mu.Unlock()
				report.Rows, report.Bytes, before = report.Rows+reply.Rows-before.Rows, report.Bytes+reply.Bytes-before.Bytes, reply
				report.Tables, report.Mismatches = report.Tables+reply.Tables, append(report.Mismatches, found...)
				own = append(own, found...)
				if reply.Uncompared != "" {
					report.Uncompared[node] = reply.Uncompared
				}
				if len(reply.Digest) > 0 {
					parts = append(parts, checksum.Part{Name: string(node), Digest: fleet.DigestFrom(reply.Digest)})
				}
				if o.Progress != nil {
					o.Progress(report.Rows, report.Bytes)
				}
			})
			if err == nil && o.Scanned != nil && len(own) > 0 {
				return o.Scanned(groupCtx, own)
			}
			if problem.Has(err, problem.NoSuchPoint) && slices.Contains(role.Added, node) {
				mu.Lock()
				defer mu.Unlock()
				absent, err = err, nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return Report{}, err
	}
	hasShard := report.Tables > 0
	if len(parts) < point.Nodes && len(role.Retired) > 0 {
		a, retired, err := f.retiredSince(ctx, role, point)
		if err == nil {
			err = report.addArchived(ctx, a, retired)
		}
		if err != nil {
			return Report{}, err
		}
		for _, it := range retired {
			parts = append(parts, checksum.Part{Name: string(it.Base.Node), Digest: it.Contents.Digest()})
			for _, d := range it.Contents.Definitions {
				hasShard = hasShard || d.Schema == o.Shard
			}
		}
	}
	if report.Nodes = len(parts); len(parts) < point.Nodes && absent != nil {
		return Report{}, absent
	}
	if o.Shard != "" && !hasShard && len(report.Mismatches) == 0 {
		return Report{}, problem.New(problem.BadConfig, "cannot verify shard %q: no node has tables in it", o.Shard).WithHint("Give the name of its schema.")
	}
	unexplained := !slices.ContainsFunc(report.Mismatches, func(m Mismatch) bool { return m.In == InRecords })
	if got := checksum.RollUp(checksum.Fleet, parts); got != point.Checksum && unexplained {
		report.Mismatches = append(report.Mismatches, Mismatch{
			In: InRecords, First: point.Number, Last: point.Number,
			Detail: fmt.Sprintf("The nodes' digests add up to %s, but the marker has %s.", got.Short(), point.Checksum.Short()),
		})
	}
	slices.SortFunc(report.Mismatches, func(a, b Mismatch) int {
		return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Table, b.Table), cmp.Compare(a.Object, b.Object),
			cmp.Compare(a.First, b.First))
	})
	report.OK, report.ElapsedMS = len(report.Mismatches) == 0, time.Since(started).Milliseconds()
	return report, nil
}

// check has one node verify itself, and passes on each reply.
func (f Fleet) check(ctx context.Context, role fleet.Role, node fleet.NodeName, request *wire.CheckRequest, each func(*wire.CheckReply, []Mismatch)) error {
	return f.call(ctx, role, node, func(client wire.AuditClient, id *wire.Twin) error {
		request.Node = id
		stream, err := client.Check(ctx, request)
		for err == nil {
			var reply *wire.CheckReply
			if reply, err = stream.Recv(); err != nil {
				break
			}
			if len(reply.Mismatches) == 0 {
				each(reply, nil)
				continue
			}
			var found []Mismatch
			if err = json.Unmarshal(reply.Mismatches, &found); err == nil {
				each(reply, found)
			}
			break
		}
		return err
	})
}

// call reaches the agent of a standby node's leader. It waits a little for one that is starting or changing its duty.
func (f Fleet) call(ctx context.Context, role fleet.Role, node fleet.NodeName, rpc func(wire.AuditClient, *wire.Twin) error) error {
	for giveUp := time.Now().Add(commandPatience / 3); ; {
		conn, err := dialLeader(ctx, f.Config, f.Store, f.Transport, role.Standby, node)
		if err == nil {
			err = wire.FromStatus(rpc(wire.NewAuditClient(conn),
				&wire.Twin{Deployment: f.Config.Deployment, Cluster: string(role.Standby), Node: string(node), Reign: uint64(role.Reign)}))
			conn.Close()
		}
		if err == nil {
			return nil
		}
		if problem.From(err) == nil {
			err = problem.New(problem.Unreachable, "could not get an answer from its agent: %w", err).WithHint(`"tidemark status" shows which agents are up.`)
		}
		if !problem.Has(err, problem.Unreachable) || time.Now().After(giveUp) || supervise.Pause(ctx, 200*time.Millisecond) != nil {
			return fmt.Errorf("standby node %q: %w", node, err)
		}
	}
}
