package handoff

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/schema"
)

// A node that is restored from the archive gets the roles and secrets that it had at the sync point. The plan says what follows from that.
// If a role has changed since, a password or a membership that was revoked may come back, and the failover needs consent. It needs that
// unless records show otherwise: each logged schema change says if it has kept the roles, and a server notes the changes that are not logged.

// noteEarlierSecrets is for ways to a sync point before the newest. A node that gets there by its tables has seen no statement since.
func (s *scout) noteEarlierSecrets(ctx context.Context, ways Ways, point fleet.Marker) {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	var asking sync.WaitGroup
	for i := range ways {
		w := &ways[i]
		if w.EarlierSecrets = w.Source == FromArchive; w.EarlierSecrets {
			asking.Go(func() { w.revoked = s.findLoginChange(ctx, s.nodes[i], *w, point) })
		}
	}
	asking.Wait()
}

// findLoginChange says why something that was revoked may come back on a node, or is empty. The node's history has what is not archived yet.
// If that has gone with its disk, those statements are lost as any commit is, which is an objection of its own.
func (s *scout) findLoginChange(ctx context.Context, n *scouted, w Way, point fleet.Marker) string {
	var since roleRecords
	view, err := s.view()
	if err == nil {
		err = view.SchemaChangesAfter(ctx, w.catalog, archive.PointOf(point), since.add)
	}
	if err == nil && !w.silent && !w.empty {
		base, _ := w.catalog.BaseFor(point.Number)
		if err = since.askNode(ctx, n.conn, base.At.U, point.U); n.conn.IsClosed() && ctx.Err() == nil {
			err = nil // as for a node that was silent from the start
		}
	}
	if found := since.revoked(); found != "" || err == nil {
		return found
	}
	return "the statements since that sync point could not be read: " + err.Error()
}

// roleRecords is what the archive and a node show of changes to roles since a sync point.
type roleRecords struct {
	logged bool // a schema change does not say that it has kept the roles
	// dumped says that the primary has logged its whole schema, as it does after any change by hand. Only the node knows what that was.
	dumped       bool
	nodeAnswered bool
	unlogged     bool // the node has a note of a change by hand or by a copy
}

func (r *roleRecords) add(schemaChange []byte) {
	s, err := change.ParseSchemaChange(schemaChange)
	r.dumped = r.dumped || s.IsDump
	r.logged = r.logged || err != nil || !s.IsDump && !s.KeepsRoles
}

// askNode needs the base snapshot from which the node would be refilled, since its roles may be as old as that.
func (r *roleRecords) askNode(ctx context.Context, conn *pgx.Conn, base, point fleet.Timestamp) error {
	var text []byte
	rows, _ := conn.Query(ctx, `SELECT delta FROM tidemark.history WHERE u > $1 AND table_id = 0`, int64(point))
	_, err := pgx.ForEachRow(rows, []any{&text}, func() error {
		r.add(text)
		return nil
	})
	if err == nil {
		r.unlogged, err = schema.RolesChangedUnlogged(ctx, conn, base.Time())
	}
	r.nodeAnswered = err == nil
	return err
}

func (r roleRecords) revoked() string {
	switch {
	case r.logged:
		return "a statement since that sync point may have changed a role, a membership or a user mapping"
	case r.unlogged:
		return "a role, a membership or a user mapping has been changed by hand or by a copy, and that sync point may lack the change"
	case r.dumped && !r.nodeAnswered:
		return "something may have been changed by hand since that sync point, and its server cannot say whether that was a role"
	}
	return ""
}

func (f Facts) findRevokedPasswords() *problem.Error {
	i := slices.IndexFunc(f.ways, func(w Way) bool { return w.revoked != "" })
	if i < 0 {
		return nil
	}
	return refusal("cannot fail over without %s: a password or a membership that has been revoked may come back", FlagOldPasswords).
		WithDetail("%s would get back the roles and passwords of an earlier sync point. On %s, %s.",
			NameNodes(f.ways.nodesWhere(func(w Way) bool { return w.revoked != "" })), f.ways[i].Node, f.ways[i].revoked).
		WithHint("Keep those roles out with pg_hba.conf, and pass %s. Then change or revoke their passwords and memberships again on the new primary.", FlagOldPasswords)
}

func (ws Ways) nodesWhere(is func(Way) bool) (nodes []fleet.NodeName) {
	for _, w := range ws {
		if is(w) {
			nodes = append(nodes, w.Node)
		}
	}
	return nodes
}

func (ws Ways) lackingPasswords() []fleet.NodeName {
	return ws.nodesWhere(func(w Way) bool { return w.LacksPasswords })
}

// DescribePasswords names the nodes whose passwords an operator must see to afterwards. It is empty if there are none.
func (ws Ways) DescribePasswords() string {
	lines := ws.describeLackingKeys()
	if nodes := ws.nodesWhere(func(w Way) bool { return w.EarlierSecrets }); len(nodes) > 0 {
		lines = append(lines, fmt.Sprintf("On %s, passwords, options of foreign objects and custom settings go back to that sync point too. "+
			"A password that has been changed or revoked since may log in again, until you change it once more.", NameNodes(nodes)))
	}
	if nodes := ws.lackingPasswords(); len(nodes) > 0 {
		lines = append(lines, fmt.Sprintf("%s may open without the passwords of roles, user mappings and foreign servers: that part of the archive is "+
			"from before the upgrade and has none, so the server keeps those that it holds. When it ends, this command names the roles that have none.",
			NameNodes(nodes)))
	}
	return strings.Join(lines, "\n")
}
