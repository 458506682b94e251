package schema

import (
	"strings"
	"testing"
)

func TestTheRolesThatAStatementChanges(t *testing.T) {
	for sql, want := range map[string]string{
		`CREATE ROLE Reporting NOLOGIN`:                       "reporting",
		"-- a note\ncreate /* x */ user\"Two \"\"words\"\"\"": `Two "words"`,
		`ALTER GROUP staff ADD USER ann`:                      "staff",
		`DROP ROLE IF EXISTS ann , "Bob"`:                     "ann|Bob",
		`CREATE VIEW v AS SELECT 1 GROUP BY reporting`:        "",
		`CREATE ROLE U&"d\0061ta"`:                            "unknown",
	} {
		names, known := rolesChangedBy(sql)
		if !known {
			names = []string{"unknown"}
		}
		if got := strings.Join(names, "|"); got != want {
			t.Errorf("%s gave %q, not %q", sql, got, want)
		}
	}
}
