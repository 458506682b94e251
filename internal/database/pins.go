package database

import (
	"context"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/stale"
)

// StaleEtcd is the code for an etcd that knows less than a server does, and RebuildHint goes with it.
const StaleEtcd, RebuildHint = stale.Code, stale.RebuildHint

// Pins is what a server remembers of etcd. It is how an etcd that has gone back is noticed, and what it is rebuilt from.
type Pins struct {
	// Role is the version of the newest role record that the server's agent has acted on.
	Role fleet.RoleVersion
	// Cluster is the id of the etcd cluster that first allowed the server a lease under that record's identity, if any has.
	Cluster string
	// Point is the newest sync point that the server has both applied and been told of.
	Point uint64
	Led   fleet.Led
}

// Witness gives the pins as the word of a server.
func (p Pins) Witness(name string, node fleet.NodeName) stale.Witness {
	return stale.Witness{Name: name, Node: node, Pinned: p.Role, Led: p.Led, Point: p.Point, LeasedFrom: p.Cluster}
}

// Outdates reports whether the server must not act on a role record.
func (p Pins) Outdates(role fleet.Role) bool { return p.CheckRole(role) != nil }

// ReadPins works on a replica too.
func ReadPins(ctx context.Context, q Querier) (p Pins, err error) {
	err = q.QueryRow(ctx, `
		SELECT identity, identity_since, highest_epoch, p.reign, changes, coalesce(etcd_cluster, ''), tidemark.newest_point(),
		       coalesce(n.reign, 0), CASE WHEN n.epoch >= identity_since THEN identity_at ELSE 0 END
		FROM tidemark.pins p LEFT JOIN tidemark.node n ON n.side = 'primary' AND n.epoch >= n.reign`).
		Scan(&p.Role.Identity, &p.Role.Since, &p.Role.Epoch, &p.Role.Reign, &p.Role.Changes, &p.Cluster, &p.Point, &p.Led.Reign, &p.Led.IdentityAt)
	return p, err
}

// PinRole stores a role record on a leader, unless it has that one. It fails if the leader has a later one.
func PinRole(ctx context.Context, q Querier, role fleet.Role) error {
	v := role.Version()
	_, err := q.Exec(ctx, `SELECT tidemark.pin_role($1, $2, $3, $4, $5, $6)`, v.Identity, int64(v.Since), int64(v.Epoch), int64(v.Reign), v.Changes, role)
	if err != nil {
		return err
	}
	return RequireRole(ctx, q, role)
}

// RequireRole fails if the server knows a later role record. An agent asks before it takes the term. Otherwise it would end, again and
// again, the session of the rebuild that has brought that record.
func RequireRole(ctx context.Context, q Querier, role fleet.Role) error {
	pins, err := ReadPins(ctx, q)
	if err != nil {
		return err
	}
	return pins.CheckRole(role)
}

// CheckRole refuses a role record that is older than one which the server knows.
func (p Pins) CheckRole(role fleet.Role) error { return p.Check(role, fleet.Marker{Number: p.Point}) }

// Check also refuses a ledger that lacks a sync point which the server holds. The head must be no older than the pins: it
// was read after them, or no sync point can have been published since it was.
func (p Pins) Check(role fleet.Role, head fleet.Marker) error {
	return stale.Judge(stale.Etcd{Role: role, Head: head}, stale.Anyone(), p.Witness("the server", "")).Err()
}

// RequireCurrent must pass before a standby node is rolled back to a head from etcd. Otherwise an etcd that was restored from
// a snapshot would undo sync points that were published, and then publish their numbers again.
//
// The caller holds the apply term. "tidemark rebuild" takes that term after it has pinned a new record, so nothing that
// passed this under the old one can still change the node.
func RequireCurrent(ctx context.Context, q Querier, role fleet.Role, head fleet.Marker) error {
	pins, err := ReadPins(ctx, q)
	if err != nil {
		return err
	}
	return pins.Check(role, head)
}

// pinsTimeout is what a server that hangs may cost a handoff.
const pinsTimeout = 1500 * time.Millisecond

// NewestPins gives the latest role record and sync point that any of these servers knows. Commands check etcd against the result
// before they act on what etcd says.
func NewestPins(ctx context.Context, servers []config.Server) (newest Pins) {
	for _, pins := range PinsOf(ctx, servers) {
		newest.Point = max(newest.Point, pins.Point)
		newest.Led = fleet.Led{Reign: max(newest.Led.Reign, pins.Led.Reign), IdentityAt: max(newest.Led.IdentityAt, pins.Led.IdentityAt)}
		if pins.Role.Compare(newest.Role) > 0 {
			newest.Role = pins.Role
		}
	}
	return newest
}

// PinsOf asks servers what they remember. It passes over those that do not answer in time.
func PinsOf(ctx context.Context, servers []config.Server) map[fleet.ServerName]Pins {
	known := map[fleet.ServerName]Pins{}
	ctx, cancel := context.WithTimeout(ctx, pinsTimeout)
	defer cancel()
	var mu sync.Mutex
	var all sync.WaitGroup
	for _, server := range servers {
		all.Go(func() {
			conn, err := Connect(ctx, server, "pins")
			if err != nil {
				return
			}
			defer Close(conn)
			pins, _ := ReadPins(ctx, conn) // a server that is not enrolled knows nothing
			mu.Lock()
			defer mu.Unlock()
			known[server.Name] = pins
		})
	}
	all.Wait()
	return known
}
