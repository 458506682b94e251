package doctor

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAColumnListThatWouldBreakUpdatesIsAFailure(t *testing.T) {
	t.Parallel()
	for oldRows, failures := range map[string]int{"capture": 0, "full": 1} {
		s := pgtest.Start(t, "tidemark.old_rows = "+oldRows)
		s.Exec(`CREATE TABLE cards (id int PRIMARY KEY, number text);
			CREATE PUBLICATION masked FOR TABLE cards (id); CREATE PUBLICATION inserts FOR TABLE cards (id) WITH (publish = 'insert')`)
		server := config.Server{Name: "east-n0", Cluster: "east", Node: "n0", Conninfo: s.Conninfo(pgserver.Superuser)}
		c := serverCheck{&serverFacts{}, &Report{}, &config.Config{Deployment: "d"}, server}
		pgtest.Must(t, c.gather(t.Context(), c.cfg, server))
		c.checkTables()
		if got := fmt.Sprint(*c.report); c.report.Count(Failure) != failures || strings.Count(got, "cards in masked") != failures || strings.Contains(got, "in inserts") {
			t.Fatalf("with %s, the report is %s", oldRows, got)
		}
		c.checkSettings()
		if got := fmt.Sprint(*c.report); strings.Count(got, "old_rows is full") != failures {
			t.Fatalf("with %s, the report is %s", oldRows, got)
		}
	}
}
