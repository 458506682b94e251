package upgrade

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/release"
	"github.com/tidemark-db/tidemark/internal/store"
)

// UpdateStragglers updates each leader in the configuration that still has the former extension, and gives those that it has updated.
// Such a server has come back with an old disk, or its node has been retired, or its deployment removed. With no deployment, role is zero.
func (u *Upgrade) UpdateStragglers(ctx context.Context, role fleet.Role) ([]fleet.ServerName, error) {
	servers := slices.Concat(u.servers(role, true), u.servers(role, false))
	updated := make([]fleet.ServerName, len(servers))
	u.Say("updating the extension on any leader that still has the former one")
	err := each(ctx, servers, func(ctx context.Context, i int, server config.Server) error {
		ctx, cancel := context.WithTimeout(ctx, updatePatience)
		defer cancel()
		mustAnswer := role.Epoch == 0 || slices.Contains(role.Nodes, server.Node) // a retired node's servers may be gone for good
		changed, err := u.updateIfBehind(ctx, server, mustAnswer)
		if changed {
			updated[i] = server.Name
		}
		return err
	})
	for _, answer := range u.Store.AskMembersIfRestarted(ctx) {
		if errors.Is(answer, store.ErrAwaitsRestart) {
			err = errors.Join(err, answer)
		}
	}
	return slices.DeleteFunc(updated, func(name fleet.ServerName) bool { return name == "" }), err
}

func (u *Upgrade) updateIfBehind(ctx context.Context, server config.Server, mustAnswer bool) (changed bool, err error) {
	conn, err := database.Connect(ctx, server, "upgrade")
	if err != nil && mustAnswer {
		return false, err
	} else if err != nil {
		return false, nil
	}
	defer database.Close(conn)
	f, err := database.ReadFormats(ctx, conn)
	if err != nil {
		return false, fmt.Errorf("server %q: %w", server.Name, err)
	}
	// A restart would not help a catalog that this release cannot update.
	if err := (database.Formats{Catalog: f.Catalog}).Check(server); err != nil {
		return false, err
	}
	switch {
	case f.Library != 0 && f.Library < release.Format:
		return false, fmt.Errorf("server %q %w", server.Name, store.ErrAwaitsRestart)
	case f.Library != release.Format || f.Catalog != database.FormerExtensionVersion:
		return false, f.Check(server)
	case conn.PgConn().ParameterStatus("in_hot_standby") == "on": // a replica follows its leader
		return false, nil
	}
	if err := requireOurs(ctx, conn, u.Config, server); err != nil {
		return false, err
	}
	if err := database.UpdateExtension(ctx, conn); err != nil {
		return false, fmt.Errorf("could not update the extension of server %q: %w", server.Name, err)
	}
	return true, nil
}
