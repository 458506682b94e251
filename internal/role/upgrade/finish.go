package upgrade

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/release"
	"github.com/tidemark-db/tidemark/internal/store"
)

// updatePatience bounds the update of one server. A leader whose synchronous replica is away would wait for ever.
const updatePatience = 2 * time.Minute

// Finish is the second half. Each leader is updated by itself, so the standby can be promoted even if the primary is lost meanwhile.
// It also serves for a server that comes back later, as with an old disk. It gives the servers that it has updated.
func (u *Upgrade) Finish(ctx context.Context, now store.Upgrading) (updated []fleet.ServerName, err error) {
	role := now.Role
	members := u.servers(role, true)
	servers := slices.Concat(members, u.servers(role, false))
	outcomes := make([]outcome, len(servers))
	u.Say("updating the extension on the leaders that have been restarted")
	_ = each(ctx, servers, func(ctx context.Context, i int, server config.Server) error {
		ctx, cancel := context.WithTimeout(ctx, updatePatience)
		defer cancel()
		outcomes[i] = u.update(ctx, server, role)
		return nil
	})

	var failures []error
	ready := map[fleet.ClusterName][]fleet.NodeName{}
	mayOpen := true
	for i, o := range outcomes {
		server := servers[i]
		if o.updated {
			updated = append(updated, server.Name)
		}
		if o.leads && o.err == nil {
			ready[server.Cluster] = append(ready[server.Cluster], server.Node)
		}
		// A retired node's servers may be gone for good.
		if o.err != nil && (o.answers || i < len(members) || role.Epoch == 0) {
			failures = append(failures, o.err)
			mayOpen = mayOpen && !(o.answers && server.Cluster == role.Primary && i < len(members))
		}
	}
	for _, node := range role.Nodes {
		if !slices.Contains(ready[role.Primary], node) {
			mayOpen = false
			if len(failures) == 0 && now.Drained {
				failures = append(failures, fmt.Errorf("node %q of %s has no leader", node, role.Primary))
			}
		}
	}
	if now.Drained && mayOpen && role.Phase == fleet.Open {
		// An etcd that was restored from between the halves may name a primary that has been deposed since.
		if err := database.NewestPins(ctx, members).Check(role, now.Head.Marker); err != nil {
			return updated, err
		}
		u.Say("opening the primary in a new epoch")
		failures = append(failures, u.Store.Reopen(ctx, now))
	}
	// After the opening, since a member that is silent takes time, and an old one is no reason to keep writes stopped.
	for _, answer := range u.Store.AskMembersIfRestarted(ctx) {
		if errors.Is(answer, store.ErrAwaitsRestart) {
			failures = append(failures, answer)
		}
	}
	return updated, errors.Join(failures...)
}

// outcome is how it went on one server.
type outcome struct {
	answers, leads, updated bool
	err                     error
}

func (u *Upgrade) update(ctx context.Context, server config.Server, role fleet.Role) outcome {
	conn, err := database.Connect(ctx, server, "upgrade")
	if err != nil {
		return outcome{err: err}
	}
	defer database.Close(conn)
	o := outcome{answers: true, leads: conn.PgConn().ParameterStatus("in_hot_standby") != "on"}
	f, err := database.ReadFormats(ctx, conn)
	switch {
	case err != nil:
		o.err = fmt.Errorf("server %q: %w", server.Name, err)
	case f.Library != 0 && f.Library < release.Format:
		o.err = fmt.Errorf("server %q %w", server.Name, store.ErrAwaitsRestart)
	case f.Library != release.Format || f.Catalog != database.FirstExtensionVersion && f.Catalog != database.FormerExtensionVersion:
		o.err = f.Check(server)
	case o.leads: // a replica follows its leader
		o.err = u.updateLeader(ctx, conn, server, role, f)
		o.updated = o.err == nil
	}
	return o
}

func (u *Upgrade) updateLeader(ctx context.Context, conn *pgx.Conn, server config.Server, role fleet.Role, f database.Formats) error {
	if err := requireOurs(ctx, conn, u.Config, server); err != nil {
		return err
	}
	if f.Catalog == database.FirstExtensionVersion {
		if err := requireDrained(ctx, conn, server, role); err != nil {
			return err
		}
	}
	if err := database.UpdateExtension(ctx, conn); err != nil {
		return fmt.Errorf("could not update the extension of server %q: %w", server.Name, err)
	}
	return nil
}

// requireDrained refuses a server of format 1 that has work under way, which this release would judge by other rules.
func requireDrained(ctx context.Context, conn *pgx.Conn, server config.Server, role fleet.Role) error {
	var prepared *string
	var open bool
	if err := conn.QueryRow(ctx, `
		SELECT (SELECT min(gid) FROM pg_prepared_xacts WHERE database = current_database() AND gid LIKE 'tidemark:%'),
		       EXISTS (SELECT FROM tidemark.node WHERE side = 'primary' AND drained_epoch < greatest(epoch, reign))`).Scan(&prepared, &open); err != nil {
		return fmt.Errorf("server %q: %w", server.Name, err)
	}
	if prepared != nil {
		return problem.New(problem.Refused, "cannot update server %q: transaction %q is still prepared there", server.Name, *prepared).
			WithHint("Its disk is from before the drain. Bring back the node's own disk, or finish the transaction by hand as its home decided.")
	}
	// With a role record of this format, such a disk is an old one, and gets no lease. With none, nothing shows that there was a drain.
	if open && role.Epoch == 0 {
		return problem.New(problem.Refused, "cannot update server %q: it has not been drained, and etcd does not have the deployment", server.Name).
			WithHint(`Run "tidemark rebuild" of the former release first.`)
	}
	return nil
}
