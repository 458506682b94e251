package enrol

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/archive/archiver"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/promote"
	"github.com/tidemark-db/tidemark/internal/store"
)

// Retirement takes one node and its twin out of a deployment, while the others go on.
//
//  1. The primary's node is sealed, at a moment when it holds no shard.
//  2. A sync point passes its last commit. So that commit is on the standby, and no other node still needs its decisions.
//  3. The role record drops it, unless the epoch has ended, which would have lifted the seal.
//  4. Once a sync point is published without it, its slots are dropped.
//  5. Its standby's agent archives its last points. That needs nothing of this command, which only waits to see it.
//
// Both servers stay fenced. If it stops half way, it can be run again.
type Retirement struct {
	Config *config.Config
	Store  *store.Store
	Node   fleet.NodeName
}

// Check says why the node cannot be retired now. Otherwise it lists the tables that will no longer be replicated.
func (r Retirement) Check(ctx context.Context) (tables []string, err error) {
	role, err := r.role(ctx)
	if err != nil || slices.Contains(role.Retired, r.Node) {
		return nil, err
	}
	conn, _, err := r.connect(ctx, role.Primary)
	if err != nil {
		return nil, err
	}
	defer database.Close(conn)
	if err := r.checkNoShards(ctx, conn); err != nil {
		return nil, err
	}
	rows, _ := conn.Query(ctx, `SELECT relid::regclass::text FROM tidemark.tables JOIN pg_class c ON c.oid = relid WHERE relkind = 'r' ORDER BY 1`)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

// Run gives a sync point that no longer covers the node, once the archive has the last that does. leftovers says what
// could not be tidied up on its servers.
func (r Retirement) Run(ctx context.Context) (head fleet.Marker, leftovers, err error) {
	role, err := r.role(ctx)
	if err != nil {
		return head, nil, err
	}
	if !slices.Contains(role.Retired, r.Node) {
		if role, err = r.drop(ctx, role); err != nil {
			return head, nil, err
		}
	}
	// No marker can be published under the earlier record any more.
	if head, err = r.Store.Head(ctx); err != nil {
		return head, nil, err
	}
	if head, err = r.awaitPoint(ctx, head.U+1); err != nil {
		return head, nil, err
	}
	leftovers = errors.Join(r.letGo(ctx, role.Primary), r.letGo(ctx, role.Standby))
	keeper, covered := role.Keepers[r.Node]
	if !covered {
		return head, leftovers, nil
	}
	points, err := r.Store.LastPoints(ctx, role)
	if err != nil {
		return head, leftovers, err
	}
	last := points[r.Node]
	if last.Number == 0 {
		if last, err = r.findLastPoint(ctx, role, keeper); err != nil {
			return head, leftovers, err
		}
	}
	leftovers = errors.Join(leftovers, r.storeLastMarkers(ctx, keeper, last))
	return head, leftovers, r.awaitArchive(ctx, keeper, last)
}

// findLastPoint asks the node itself, for when a rebuild has lost etcd's note.
func (r Retirement) findLastPoint(ctx context.Context, role fleet.Role, keeper fleet.ClusterName) (fleet.Marker, error) {
	conn, _, err := r.connect(ctx, keeper)
	if err != nil {
		return fleet.Marker{}, err
	}
	defer database.Close(conn)
	return archiver.LastPoint(ctx, r.Config, r.Store, role, r.Node, conn)
}

func (r Retirement) role(ctx context.Context) (fleet.Role, error) {
	role, err := r.Store.Role(ctx)
	switch {
	case err != nil || slices.Contains(role.Retired, r.Node):
	case !slices.Contains(role.Nodes, r.Node):
		err = problem.New(problem.BadConfig, "cannot find node %q", r.Node).WithHint("Give --node one of %v.", role.Nodes)
	case len(role.Nodes) == 1:
		err = problem.New(problem.Refused, "cannot retire %q: it is the only node", r.Node).WithHint(`"tidemark remove" ends the deployment.`)
	case role.Paused():
		err = store.RequireUnpaused(role, "retire a node")
	case role.Phase != fleet.Open:
		err = problem.New(problem.Refused, "cannot retire a node during a handoff").WithHint("Try again when it has ended.")
	default:
		var head fleet.Marker
		if head, err = r.Store.Head(ctx); err == nil && role.AwaitsRejoin(head) {
			err = problem.New(problem.Refused, "cannot retire a node before %s has rejoined", role.Standby).WithHint(`Run "tidemark rejoin" first.`)
		}
	}
	return role, err
}

// connect reaches the leader that etcd has admitted, if there is one.
func (r Retirement) connect(ctx context.Context, cluster fleet.ClusterName) (*pgx.Conn, config.Server, error) {
	leader, err := r.Store.Leader(ctx, cluster, r.Node)
	if err != nil {
		return nil, config.Server{}, err
	}
	node := r.Config.Cluster(cluster).Node(r.Node)
	if len(node.Servers) == 0 {
		return nil, config.Server{}, problem.New(problem.BadConfig, "cannot find node %q in %s", r.Node, r.Config.Path).
			WithHint("Take it out of the file only after it is retired.")
	}
	if server, err := r.Config.Server(leader.Server); err == nil {
		node.Servers = []config.Server{server}
	}
	conn, server, err := database.ConnectLeader(ctx, node, "retire")
	if err == nil {
		if err = database.CheckIdentity(ctx, conn, r.Config.Deployment, server); err != nil {
			database.Close(conn)
		}
	}
	return conn, server, err
}

func (r Retirement) checkNoShards(ctx context.Context, q database.Querier) error {
	var shards []string
	if err := q.QueryRow(ctx, `SELECT ARRAY(SELECT name FROM tidemark.shards ORDER BY 1)`).Scan(&shards); err != nil || len(shards) == 0 {
		return err
	}
	return problem.New(problem.Refused, "cannot retire node %q: it still holds %d shards", r.Node, len(shards)).
		WithDetail("Among them are %s.", strings.Join(shards[:min(len(shards), 5)], ", ")).
		WithHint("Move them to other nodes first. Nothing was changed.")
}

func (r Retirement) drop(ctx context.Context, role fleet.Role) (fleet.Role, error) {
	clock, err := r.seal(ctx, role)
	if err != nil {
		return role, err
	}
	if _, err := r.awaitPoint(ctx, clock); err != nil {
		return role, err
	}
	if role, err = r.Store.SwapRole(ctx, role.Retire(r.Node)); err == nil && !slices.Contains(role.Retired, r.Node) {
		err = r.superseded("the role record changed")
	}
	return role, err
}

// seal gives a timestamp at or above all that the node will ever commit in this epoch.
func (r Retirement) seal(ctx context.Context, role fleet.Role) (fleet.Timestamp, error) {
	conn, server, err := r.connect(ctx, role.Primary)
	if err != nil {
		return 0, err
	}
	defer database.Close(conn)
	// A seal lasts for the epoch, so no shard may arrive between the look and the seal. Both are one statement, so that a command which is
	// frozen or cut off cannot be left holding the lock. A pipeline would not do: from PostgreSQL 18 on it is a transaction block, which drain refuses.
	if _, err := conn.Exec(ctx, fmt.Sprintf(`
		DO $$BEGIN
			PERFORM tidemark.hold_schema();
			PERFORM tidemark.drain(%d) WHERE NOT EXISTS (SELECT FROM tidemark.shards);
		END$$`, int64(role.Epoch))); err != nil {
		return 0, err
	}
	if err := r.checkNoShards(ctx, conn); err != nil {
		return 0, err
	}
	clock, err := promote.Drain(ctx, conn, role.Epoch)
	if err != nil {
		return 0, err
	}
	if err := r.checkNoShards(ctx, conn); err != nil { // a shard may have left and come back before the node was sealed
		return 0, err
	}
	o, err := lease.Observe(ctx, conn, server.Name)
	if err != nil {
		return 0, err
	}
	stored, err := r.Store.ReportSeal(ctx, role, r.Node, o.Leader, clock)
	if err == nil && !stored {
		err = r.superseded("its leader changed")
	}
	return clock, err
}

func (r Retirement) superseded(why string) error {
	return problem.New(problem.Superseded, "could not retire node %q: %s meanwhile", r.Node, why).WithHint("Run this again.")
}

func (r Retirement) awaitPoint(ctx context.Context, u fleet.Timestamp) (head fleet.Marker, err error) {
	err = promote.Await(ctx, func() (bool, error) {
		head, err = r.Store.Head(ctx)
		return head.U >= u, err
	})
	return head, err
}

// archivePatience is far more than the retired node's agent needs for one segment.
const archivePatience = time.Minute

// storeLastMarkers lets the standby be read at its last sync points, even if its agent is away.
func (r Retirement) storeLastMarkers(ctx context.Context, keeper fleet.ClusterName, last fleet.Marker) error {
	conn, _, err := r.connect(ctx, keeper)
	if err != nil {
		return err
	}
	defer database.Close(conn)
	return archiver.StoreMarkersThrough(ctx, r.Config, r.Store, conn, last)
}

// awaitArchive waits until a base snapshot and segments lead to the node's last sync point.
func (r Retirement) awaitArchive(ctx context.Context, keeper fleet.ClusterName, last fleet.Marker) error {
	if r.Config.Archive.URL == "" {
		return nil
	}
	kept, err := archive.Open(r.Config)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, archivePatience)
	defer cancel()
	var lacking error
	if err := promote.Await(ctx, func() (bool, error) {
		catalog, err := kept.CatalogFrom(ctx, r.Node, last.Number)
		if err != nil {
			return false, err
		}
		_, lacking = catalog.RouteTo(last.Number)
		return lacking == nil, nil
	}); err != nil {
		return problem.New(archive.NotYet, "could not see sync point %d in the archive, which is the last of the retired node %q", last.Number, r.Node).
			WithDetail("%v", cmp.Or(lacking, err)).
			WithHint("Keep its agents running, and run this again. Only its servers in %s have what the archive lacks.", keeper)
	}
	return nil
}

func (r Retirement) letGo(ctx context.Context, cluster fleet.ClusterName) error {
	conn, _, err := r.connect(ctx, cluster)
	if err != nil {
		return err
	}
	defer database.Close(conn)
	return errors.Join(history.LeaveLedger(ctx, conn), database.DropSlot(ctx, conn))
}
