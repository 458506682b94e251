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
	s := pgtest.Start(t)
	s.Exec(`CREATE TABLE cards (id int PRIMARY KEY, number text);
		CREATE PUBLICATION masked FOR TABLE cards (id); CREATE PUBLICATION inserts FOR TABLE cards (id) WITH (publish = 'insert')`)
	server := config.Server{Name: "east-n0", Cluster: "east", Node: "n0", Conninfo: s.Conninfo(pgserver.Superuser)}
	c := serverCheck{&serverFacts{}, &Report{}, &config.Config{Deployment: "d"}, server}
	pgtest.Must(t, c.gather(t.Context(), c.cfg, server))
	c.checkTables()
	if got := fmt.Sprint(*c.report); c.report.Count(Failure) != 1 || !strings.Contains(got, "cards in masked") || strings.Contains(got, "in inserts") {
		t.Fatalf("the report is %s", got)
	}
}
