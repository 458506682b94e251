package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/promote"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// askEvery paces the waits for etcd, the standby and the archive.
const askEvery = 100 * time.Millisecond

// Drain is the first half. Its SQL runs on the extension of format 1.
type Drain struct {
	*Upgrade
	now store.Upgrading
	// The leaders of the members, in their order.
	primaries, standbys []*pgx.Conn
	// sealed says that some node of the primary may refuse writes because of this run or an earlier one.
	sealed bool
	// past says that the primary has this release's extension already, so it is etcd that has gone back.
	past bool
}

// PlanDrain checks all that can be known without a wait, and changes nothing. The caller closes the result.
func (u *Upgrade) PlanDrain(ctx context.Context, now store.Upgrading) (*Drain, error) {
	d := &Drain{Upgrade: u, now: now}
	if err := d.check(ctx); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

// Close drops the connections.
func (d *Drain) Close() {
	for _, conn := range slices.Concat(d.primaries, d.standbys) {
		if conn != nil {
			database.Close(conn)
		}
	}
}

func (d *Drain) check(ctx context.Context) (err error) {
	role := d.now.Role
	if d.primaries, err = d.connectLeaders(ctx, role.Primary); err != nil {
		return err
	}
	d.past = len(d.primaries) > 0
	for _, conn := range d.primaries {
		f, err := database.ReadFormats(ctx, conn)
		if err != nil {
			return err
		}
		d.past = d.past && f.Catalog == database.ExtensionVersion
	}
	if d.past {
		return nil
	}
	if err := d.requireRest(ctx, d.now); err != nil {
		return err
	}
	if d.standbys, err = d.connectLeaders(ctx, role.Standby); err != nil {
		return err
	}
	return each(ctx, d.servers(role, true), func(ctx context.Context, _ int, server config.Server) error { return d.requireReady(ctx, server) })
}

func (d *Drain) connectLeaders(ctx context.Context, cluster fleet.ClusterName) ([]*pgx.Conn, error) {
	conns := make([]*pgx.Conn, len(d.now.Role.Nodes))
	return conns, each(ctx, d.now.Role.Nodes, func(ctx context.Context, i int, name fleet.NodeName) (err error) {
		conns[i], err = d.connectLeader(ctx, cluster, name)
		return err
	})
}

// requireReady keeps writes from being stopped for a server that could not finish the upgrade.
func (d *Drain) requireReady(ctx context.Context, server config.Server) error {
	conn, err := database.Connect(ctx, server, "upgrade")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	f, err := database.ReadFormats(ctx, conn)
	if err != nil {
		return err
	}
	if err := requireOurs(ctx, conn, d.Config, server); err != nil {
		return err
	}
	leads := conn.PgConn().ParameterStatus("in_hot_standby") != "on"
	if leads && server.Cluster == d.now.Role.Primary {
		if err := d.requireSafeguards(ctx, conn, server); err != nil {
			return err
		}
	}
	var installed bool
	if err := conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_extension_update_paths('tidemark') WHERE source = $1 AND target = $2 AND path IS NOT NULL)`,
		database.FirstExtensionVersion, database.ExtensionVersion).Scan(&installed); err != nil {
		return fmt.Errorf("server %q: %w", server.Name, err)
	}
	switch {
	case !installed:
		return problem.New(problem.Refused, "cannot upgrade yet: the machine of server %q lacks version %s of the extension", server.Name, database.ExtensionVersion).
			WithDetail("Nothing was changed.").WithHint("Install this release's package on every server, and restart nothing.")
	case f.Catalog != database.FirstExtensionVersion, f.Library != 1 && leads:
		return problem.New(problem.Refused, "cannot drain the deployment: server %q does not run the former release", server.Name).
			WithDetail("Its library has format %d, and its extension has version %q. Nothing was changed.", f.Library, f.Catalog).
			WithHint("If it was restarted too early, restart it once more with the former package, and then install this one again.")
	}
	return requireNoDependants(ctx, conn, server)
}

// requireSafeguards asks for those that cannot be waived. Without some of them, this release would never open the server again.
func (d *Drain) requireSafeguards(ctx context.Context, conn *pgx.Conn, server config.Server) error {
	found, err := database.Shortfalls(ctx, conn, d.Config.Cluster(server.Cluster).Node(server.Node))
	if i := slices.IndexFunc(found, func(s database.Shortfall) bool { return s.Waiver == "" }); i >= 0 {
		return problem.New(problem.Refused, "cannot upgrade server %q yet: %s", server.Name, found[i].Fact).
			WithDetail("Nothing was changed.").WithHint("%s", found[i].Fix)
	}
	return err
}

// Run drains the primary and raises the format. If it fails before that, it opens the primary again under the former release.
func (d *Drain) Run(ctx context.Context) error {
	if !d.past {
		if err := d.drain(ctx); err != nil {
			return d.callOff(context.WithoutCancel(ctx), err)
		}
	}
	d.Say("raising the format in etcd")
	return d.Store.RaiseFormat(context.WithoutCancel(ctx), d.now)
}

func (d *Drain) drain(ctx context.Context) error {
	d.Say("checking that the standby and the archive keep up")
	sealed := make([]bool, len(d.primaries))
	err := d.catchUp(ctx, func(ctx context.Context, i int, conn *pgx.Conn) (clock fleet.Timestamp, err error) {
		err = conn.QueryRow(ctx, `SELECT clock, sealed_epoch >= $1 FROM tidemark.state()`, int64(d.now.Role.Epoch)).Scan(&clock, &sealed[i])
		return clock, err
	})
	if d.sealed = slices.Contains(sealed, true); err != nil {
		return err
	}
	d.Say("stopping writes, and finishing the transactions across nodes")
	d.sealed = true
	return d.catchUp(ctx, func(ctx context.Context, _ int, conn *pgx.Conn) (fleet.Timestamp, error) {
		return promote.Quiesce(ctx, conn, d.now.Role.Epoch)
	})
}

// catchUp takes a reading of each primary's clock, and waits for a sync point above them all to be applied and archived.
func (d *Drain) catchUp(ctx context.Context, read func(context.Context, int, *pgx.Conn) (fleet.Timestamp, error)) error {
	ctx, cancel := context.WithTimeout(ctx, d.Deadline)
	defer cancel()
	clocks := make([]fleet.Timestamp, len(d.primaries))
	if err := each(ctx, d.primaries, func(ctx context.Context, i int, conn *pgx.Conn) (err error) {
		if clocks[i], err = read(ctx, i, conn); err != nil {
			return fmt.Errorf("node %q: %w", d.now.Role.Nodes[i], err)
		}
		return nil
	}); err != nil {
		return err
	}
	var point fleet.Marker
	if err := await(ctx, func() (err error) {
		if point, err = d.Store.Head(ctx); err == nil && point.U < slices.Max(clocks) {
			return fmt.Errorf("the last sync point is %v behind the primary", slices.Max(clocks).Sub(point.U))
		}
		return err
	}); err != nil {
		return err
	}
	if d.sealed {
		d.Say("waiting until the last sync point is stored and archived")
	}
	return each(ctx, d.now.Role.Nodes, func(ctx context.Context, i int, node fleet.NodeName) error {
		return await(ctx, func() error { return d.holds(ctx, d.standbys[i], node, point.Number) })
	})
}

// holds says what a node of the standby or its archive lacks of a sync point. A node stores a marker only once its batch has committed.
func (d *Drain) holds(ctx context.Context, standby *pgx.Conn, node fleet.NodeName, number uint64) error {
	var newest uint64
	if err := standby.QueryRow(ctx, `SELECT tidemark.newest_point()`).Scan(&newest); err != nil || newest < number {
		return cmp.Or(err, fmt.Errorf("node %q of the standby lacks sync point %d", node, number))
	}
	if d.Config.Archive.URL == "" || d.AcceptUnarchived {
		return nil
	}
	kept, err := archive.Open(d.Config)
	if err != nil {
		return err
	}
	catalog, err := kept.CatalogFrom(ctx, node, number)
	if err == nil {
		_, err = catalog.RouteTo(number)
	}
	return err
}

// await tries until there is no error, and gives the last one that says more than that time is up.
func await(ctx context.Context, try func() error) error {
	var last error
	for {
		err := try()
		if err == nil {
			return nil
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		if supervise.Pause(ctx, askEvery) != nil {
			return last
		}
	}
}

// callOff lets writes go on. A seal is for good, so that takes a new epoch.
func (d *Drain) callOff(ctx context.Context, cause error) error {
	const hint = `Mend that with the release that is running, and run this again. A longer --deadline may help, or --accept-unarchived if only the archive is behind.`
	if !d.sealed {
		return problem.New(problem.Refused, "could not drain the deployment: %w", cause).WithDetail("Nothing was changed.").WithHint(hint)
	}
	if err := d.Store.Reopen(ctx, d.now); err != nil {
		return problem.New(problem.Unreachable, "could not drain the deployment, nor open it again: %w", errors.Join(cause, err)).
			WithHint("Run this again at once: %s may refuse writes until then.", d.now.Role.Primary)
	}
	return problem.New(problem.Refused, "could not drain the deployment: %w", cause).
		WithDetail("It goes on under the former release, in epoch %d.", d.now.Role.Epoch+1).WithHint(hint)
}
