package initcopy

import (
	"regexp"
	"strings"

	"github.com/tidemark-db/tidemark/internal/wire"
)

// secretNames matches the names of the options that a standby's history leaves out too, in extension/sql/35_foreign.sql.
const secretNames = `pass|pwd|secret|token|credential`

var secretOption = regexp.MustCompile(`(?i)` + secretNames)

// RemoveMappingSecrets takes passwords and the like out of the steps that create user mappings and foreign servers, for a schema that is
// kept where auditors can read it.
func RemoveMappingSecrets(steps []*wire.CopyStep) {
	const start, separator, end = " OPTIONS (\n    ", ",\n    ", "\n);"
	for _, step := range steps {
		if step.Kind != "USER MAPPING" && step.Kind != "SERVER" {
			continue
		}
		at := clauseAt(step.Sql, start)
		if at < 0 {
			continue
		}
		options := step.Sql[at+len(start):]
		var following string // a server's step goes on to set its owner
		if closed := clauseAt(options, end); closed >= 0 {
			following = options[closed+len(end):]
			options = options[:closed]
		}
		var kept []string
		for rest := options; rest != ""; {
			option := rest
			rest = ""
			if next := clauseAt(option, separator); next >= 0 {
				option, rest = option[:next], option[next+len(separator):]
			}
			name := option[:max(clauseAt(option, " "), 0)]
			if name == "password_required" || !secretOption.MatchString(name) {
				kept = append(kept, option)
			}
		}
		if len(kept) == 0 {
			step.Sql = step.Sql[:at] + ";" + following
		} else {
			step.Sql = step.Sql[:at] + start + strings.Join(kept, separator) + end + following
		}
	}
}
