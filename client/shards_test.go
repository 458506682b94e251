package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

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

func TestACallThroughTheSearchPathFollowsItsShard(t *testing.T) {
	t.Parallel()
	var config client.Config
	var servers []*pgtest.Server
	for _, node := range []string{"a", "b"} {
		s := pgtest.Start(t)
		s.Exec(`CREATE SCHEMA away; CREATE DOMAIN away.cents int; CREATE FUNCTION away.pay() RETURNS int RETURN 1`)
		s.Exec(`SELECT tidemark.enrol('d', 'east', $1, 'primary', 1, 'shard_*', '{}')`, node)
		s.Exec(`SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 600000, 20000)`)
		config.Servers = append(config.Servers, client.Server{Node: node, Cluster: "east", Conninfo: s.Conninfo("postgres") + " search_path=shard_x"})
		servers = append(servers, s)
	}
	servers[0].Exec(`ALTER SCHEMA away RENAME TO shard_x`)
	c, err := client.New(config)
	pgtest.Must(t, err)
	defer c.Close()

	for i, sql := range []string{`SELECT 1`, `SELECT pay()`, `SELECT 1::cents`} {
		batch := &pgx.Batch{}
		batch.Queue(sql)
		if got, err := c.Commit(t.Context(), client.Part{Shard: "shard_x", Batch: batch}); err != nil || got.Node != config.Servers[i%2].Node {
			t.Fatalf("%s gave %+v: %v", sql, got, err)
		}
		servers[i%2].Exec(`ALTER SCHEMA shard_x RENAME TO away`)
		servers[1-i%2].Exec(`ALTER SCHEMA away RENAME TO shard_x`)
	}
}
