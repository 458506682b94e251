package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAShardThatTwoNodesHaveIsRefused(t *testing.T) {
	t.Parallel()
	var config client.Config
	start := func(node string) *pgtest.Server {
		s := pgtest.Start(t)
		s.Exec("CREATE SCHEMA shard_x; CREATE TABLE shard_x.t (a int PRIMARY KEY)")
		s.Exec(`SELECT tidemark.enrol('d', 'east', $1, 'primary', 1, 'shard_*', '{}')`, node)
		s.Exec(`SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 600000, 20000)`)
		config.Servers = append(config.Servers, client.Server{Node: node, Cluster: "east", Conninfo: s.Conninfo("postgres")})
		return s
	}
	a, _ := start("a"), start("b")
	c, err := client.New(config)
	pgtest.Must(t, err)
	defer c.Close()
	c.SetSecondOpinion(time.Minute)

	if got, err := c.Commit(t.Context(), insert("shard_x", 1)); !errors.Is(err, client.ErrRefused) || !errors.Is(err, client.ErrAmbiguousShard) {
		t.Fatalf("the commit gave %+v, and the error %v", got, err)
	}
	a.Exec("ALTER SCHEMA shard_x RENAME TO elsewhere")
	if got, err := c.Commit(t.Context(), insert("shard_x", 1)); err != nil || got.Node != "b" {
		t.Fatalf("want a commit on the only node that has the shard now, got %+v: %v", got, err)
	}
}
