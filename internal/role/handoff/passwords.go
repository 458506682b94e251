package handoff

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// A node that is restored from the archive gets the roles and secrets that it had at the sync point. The plan says what follows from that.
// If a role has been altered or dropped since, a password that was revoked may log in again, and the failover needs consent.

// changesLogin matches the start of a statement that can revoke a password. History keeps no password in the text, and any ALTER counts.
var changesLogin = regexp.MustCompile(`(?is)^` + blank + `*(ALTER|DROP)` + blank + `+(ROLE|USER|GROUP)\b`)

const blank = `(\s|--[^\n]*|/\*.*\*/)`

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

// findLoginChange says why a revoked password may come back on a node, or is empty. The node's history has what is not archived yet.
// If that has gone with its disk, those statements are lost as any commit is, which is an objection of its own.
func (s *scout) findLoginChange(ctx context.Context, n *scouted, w Way, point fleet.Marker) (found string) {
	look := func(text []byte) {
		statement, err := change.ParseSchemaChange(text)
		if err != nil || slices.ContainsFunc(append(statement.Then, statement.SQL), changesLogin.MatchString) {
			found = "a role or a user mapping has been altered or dropped since that sync point"
		}
	}
	view, err := s.view()
	if err == nil {
		err = view.SchemaChangesAfter(ctx, w.catalog, archive.PointOf(point), look)
	}
	if err == nil && found == "" && !w.silent && !w.empty {
		var text []byte
		rows, _ := n.conn.Query(ctx, `SELECT delta FROM tidemark.history WHERE u > $1 AND table_id = 0`, int64(point.U))
		_, err = pgx.ForEachRow(rows, []any{&text}, func() error {
			look(text)
			return nil
		})
		if n.conn.IsClosed() && ctx.Err() == nil {
			return found // as for a node that was silent from the start
		}
	}
	if err != nil {
		return "the statements since that sync point could not be read: " + err.Error()
	}
	return found
}

func (f Facts) findRevokedPasswords() *problem.Error {
	i := slices.IndexFunc(f.ways, func(w Way) bool { return w.revoked != "" })
	if i < 0 {
		return nil
	}
	return refusal("cannot fail over without %s: a password that has been revoked may log in again", FlagOldPasswords).
		WithDetail("%s would get back the roles and passwords of an earlier sync point. On %s, %s.",
			NameNodes(f.ways.nodesWhere(func(w Way) bool { return w.revoked != "" })), f.ways[i].Node, f.ways[i].revoked).
		WithHint("Keep those roles out with pg_hba.conf, and pass %s. Then change or revoke their passwords again on the new primary.", FlagOldPasswords)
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
