package schema

import (
	"regexp"
	"strings"

	"github.com/tidemark-db/tidemark/internal/wire"
)

var orderedHead = regexp.MustCompile(`(?m)^(?:CREATE INDEX ` + identifier + ` ON (` + identifier + `)\.(` + identifier + `) USING brin |ALTER TABLE (` +
	identifier + `)\.(` + identifier + `) CLUSTER ON )`)

// OrderedTables gives the schema and the name of each table of a dump whose users rely on the order of its rows: it has a BRIN index, or
// is clustered.
func OrderedTables(dump *wire.CopySchema) map[[2]string]bool {
	unquote := func(name string) string {
		if quoted, found := strings.CutPrefix(name, `"`); found {
			return strings.ReplaceAll(strings.TrimSuffix(quoted, `"`), `""`, `"`)
		}
		return name
	}
	tables := map[[2]string]bool{}
	for _, s := range dump.GetSteps() {
		if s.Kind != "INDEX" && s.Kind != "CONSTRAINT" {
			continue
		}
		if match := orderedHead.FindStringSubmatch(s.Sql); match != nil {
			tables[[2]string{unquote(match[1] + match[3]), unquote(match[2] + match[4])}] = true
		}
	}
	return tables
}
