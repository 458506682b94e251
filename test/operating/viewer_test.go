package operating

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestOnlyAnOperatorsStatusQuotesARow(t *testing.T) {
	d := start(t)
	const card = "4111222233334444"
	primary := d.connect(d.Leaders("east")[0].Conninfo)
	d.exec(primary, fmt.Sprintf(`CREATE TABLE cards (number text);
		CREATE FUNCTION fits(number text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
			IF current_setting('port') <> '%d' THEN RAISE 'cannot index %%', number; END IF;
			RETURN number;
		END $$;
		CREATE INDEX ON cards (fits(number))`, primary.Config().Port))
	d.exec(primary, "INSERT INTO cards VALUES ('"+card+"')")
	statusAs := func(name string) string {
		out, _ := d.Output(t.Context(), "--as", name, "status", "--all", "--json")
		return string(out)
	}
	pgtest.Eventually(t, "the operator is told of the row", func() bool { return strings.Contains(statusAs("operator"), card) })
	for _, name := range []string{"viewer", "west-n1-a"} {
		pgtest.Eventually(t, name+" is told of the error", func() bool {
			shown := statusAs(name)
			if strings.Contains(shown, card) {
				t.Fatalf("%s is shown the row: %s", name, shown)
			}
			return strings.Contains(shown, "SQLSTATE P0001")
		})
	}
}
