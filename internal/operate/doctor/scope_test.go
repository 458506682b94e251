package doctor

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAnEditOfTheFileThatHasNoEffectIsAFailure(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	server := config.Server{Name: "east-n0", Cluster: "east", Node: "n0", Conninfo: s.Conninfo(pgserver.Superuser)}
	expect := func(want, shards string, excluded ...string) {
		t.Helper()
		c := serverCheck{&serverFacts{}, &Report{}, &config.Config{Deployment: "d", Shards: shards, ExcludeSchemas: excluded}, server}
		pgtest.Must(t, c.gather(t.Context(), c.cfg, server))
		c.checkExtension()
		if got := fmt.Sprint(*c.report); strings.Contains(got, "goes by") != (want != "") || !strings.Contains(got, want) {
			t.Errorf("with %q and %q it does not find %q: %s", shards, excluded, want, got)
		}
	}
	expect("", "any_*", "thing")
	s.Exec(`SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'shard_*', '{scratch,reports}')`)
	expect("", "shard_*", "reports", "scratch")
	expect("exclude_schemas: [reports, scratch]", "shard_*", "scratch")
	expect(`shards: "shard_*"`, "tenant_*", "reports", "scratch")
}
