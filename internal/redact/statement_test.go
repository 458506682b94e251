package redact

import (
	"strings"
	"testing"
)

func TestAStatementIsCutBeforeItsFirstValue(t *testing.T) {
	for sql, want := range map[string]string{
		"": "",
		"CREATE INDEX i1\n\tON \"Shard 7\".t (a, b);":               `CREATE INDEX i1 ON "Shard 7".t (a, b);`,
		"/* app:web/1 */ -- x\nUPDATE t SET a = a - b WHERE c=4111": "UPDATE t SET a ...",
		"SET app.tenant TO acme":                                    "SET app.tenant ...",
		"INSERT INTO total VALUES (true)":                           "INSERT INTO total VALUES ( ...",
		`ALTER ROLE r PASSWORD E'se\'cret'`:                         "ALTER ROLE r PASSWORD E ...",
		"DO $x$ secret $x$":                                         "DO ...",
		"DELETE FROM überweisung -- secret":                         "DELETE FROM überweisung ...",
		"/* a /* b */ secret */ SELECT":                             "...",
		"SELECT a/* secret */":                                      "SELECT a ...",
		"SELECT " + strings.Repeat("é", 500):                        "SELECT " + strings.Repeat("é", 193) + " ...",
	} {
		if got := Statement(sql); got != want {
			t.Errorf("%q gave %q, and not %q", sql, got, want)
		}
	}
}
