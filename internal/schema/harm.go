package schema

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// InstallWouldDrop names something that Install would destroy on a server that Tidemark has not enrolled, or is empty. Install drops every
// object outside the excluded schemas.
func InstallWouldDrop(ctx context.Context, q database.Querier, excluded []string) (string, error) {
	var object *string
	err := q.QueryRow(ctx, `
		SELECT (SELECT pg_describe_object(class, object, 0) FROM (
		            SELECT classid, objid FROM pg_depend JOIN pg_namespace n ON (n.tableoid, n.oid) = (refclassid, refobjid)
		            WHERE nspname !~ '^pg_' AND nspname <> ALL ($1)
		            UNION ALL SELECT class, object FROM (`+objectsInNoSchema+`) o
		        ) objects (class, object) ORDER BY object LIMIT 1)`, append([]string{"information_schema", "tidemark"}, excluded...)).Scan(&object)
	if object == nil {
		return "", err
	}
	return fmt.Sprintf("It is not empty: it has the %s.", *object), err
}

// RestoreWouldAlterRole names a role that another database of the server may need, and that Install or one of the schema changes after it
// would alter. It is empty if there is none. enrolled says that the server holds an earlier restore, whose own roles do not count.
func RestoreWouldAlterRole(ctx context.Context, q database.Querier, schema *wire.CopySchema, changes [][]byte, enrolled bool) (string, error) {
	named, unknown := []string{}, false
	for _, text := range changes {
		s, err := change.ParseSchemaChange(text)
		if err != nil {
			return "", err
		}
		for _, sql := range append(s.Then, s.SQL) {
			names, known := rolesChangedBy(sql)
			named, unknown = append(named, names...), unknown || !known
		}
	}
	altered := `(` + isAdopted(`$1`) + ` OR oid >= 16384 AND rolname NOT IN (session_user, 'tidemark_peer', 'tidemark_lease') AND ($3 OR rolname = ANY ($2::text[]::name[])))`
	if enrolled {
		// Install disables any role that was made since.
		altered = `(` + altered + ` OR oid >= 16384 AND oid NOT IN (SELECT tidemark.own_roles()) AND NOT $1::jsonb -> 'own' ? rolname)
			AND oid NOT IN (TABLE tidemark.replicated_roles)`
	}
	var role, other *string
	err := q.QueryRow(ctx, `
		SELECT (SELECT min(rolname::text) FROM pg_roles WHERE `+altered+`),
		       (SELECT min(datname::text) FROM pg_database d WHERE datname <> current_database() AND NOT datistemplate
		        AND (oid >= 16384 AND datname <> 'postgres' OR EXISTS (SELECT FROM pg_shdepend WHERE dbid = d.oid)))`,
		string(schema.Roles), named, unknown).Scan(&role, &other)
	if role == nil || other == nil {
		return "", err
	}
	return fmt.Sprintf("Its role %q would be changed to match the deployment's roles, also for its database %q.", *role, *other), err
}

const (
	gap      = `(?:\s|--[^\n]*|/\*.*?\*/)`
	roleName = `"(?:[^"]|"")+"|[\w$\x{80}-\x{10FFFF}]+`
)

var (
	// roleStatement captures what follows the words that begin a statement on roles.
	roleStatement = regexp.MustCompile(`(?is)^` + gap + `*(CREATE|ALTER|DROP)` + gap + `+(?:ROLE|USER|GROUP)\b(?:` + gap + `+IF` + gap + `+EXISTS\b)?(.*)`)
	nextRole      = regexp.MustCompile(`(?s)^` + gap + `*(` + roleName + `)` + gap + `*(.*)`)
)

// rolesChangedBy gives the roles that a statement creates, alters or drops. known is false if they are spelled with escapes.
func rolesChangedBy(sql string) (names []string, known bool) {
	match := roleStatement.FindStringSubmatch(sql)
	if match == nil {
		return nil, true
	}
	for rest, more := match[2], true; more; rest, more = strings.CutPrefix(match[2], ",") {
		if match = nextRole.FindStringSubmatch(rest); match == nil || strings.HasPrefix(match[2], "&") {
			return nil, false
		}
		if name := match[1]; name[0] == '"' {
			names = append(names, strings.ReplaceAll(name[1:len(name)-1], `""`, `"`))
		} else {
			names = append(names, strings.Map(foldASCII, name))
		}
	}
	return names, true
}

func foldASCII(r rune) rune {
	if 'A' <= r && r <= 'Z' {
		return r + 'a' - 'A'
	}
	return r
}
