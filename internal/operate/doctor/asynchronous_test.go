package doctor

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAnAsynchronousCommitThatWillWaitIsNamed(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t, "synchronous_commit = local")
	s.Exec(`CREATE ROLE loader; ALTER ROLE loader SET synchronous_commit = off; CREATE ROLE clerk; ALTER ROLE clerk SET synchronous_commit = on`)
	server := config.Server{Name: "east-n0", Cluster: "east", Node: "n0", Conninfo: s.Conninfo(pgserver.Superuser)}
	c := serverCheck{&serverFacts{}, &Report{}, &config.Config{Deployment: "d"}, server}
	pgtest.Must(t, c.gather(t.Context(), c.cfg, server))
	c.checkSettings()
	if got := fmt.Sprint(*c.report); !strings.Contains(got, "lower for role loader, the server") {
		t.Fatalf("the report is %s", got)
	}
}
