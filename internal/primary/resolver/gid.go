package resolver

import (
	"strings"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// gidSize is PostgreSQL's bound on an identifier, with its terminator.
const gidSize = 200

// homeOf reads "tidemark:<home>:<unique>". It must accept exactly what the extension does: a transaction that holds back
// marks and that no resolver lists would stop sync points for good.
func homeOf(gid string) (home fleet.NodeName, ok bool) {
	rest, ours := strings.CutPrefix(gid, "tidemark:")
	name, unique, _ := strings.Cut(rest, ":")
	return fleet.NodeName(name), ours && name != "" && unique != "" && !strings.Contains(gid, "@") && len(gid) < gidSize
}
