package initcopy

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/wire"
)

func TestAForeignServerIsArchivedWithoutItsSecrets(t *testing.T) {
	const create, owner = "CREATE SERVER s FOREIGN DATA WRAPPER w", "\n\nALTER SERVER s OWNER TO app;"
	for options, want := range map[string]string{
		" OPTIONS (\n    host 'a',\n    password 'open\n);'\n);": " OPTIONS (\n    host 'a'\n);",
		" OPTIONS (\n    password 'open'\n);":                    ";",
		";":                                                      ";",
	} {
		step := &wire.CopyStep{Kind: "SERVER", Sql: create + options + owner}
		RemoveMappingSecrets([]*wire.CopyStep{step})
		if step.Sql != create+want+owner {
			t.Errorf("%q became %q", options, step.Sql)
		}
	}
}
