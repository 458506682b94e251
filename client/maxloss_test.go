package client_test

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestOutcomesUnderMaxLossAcrossNodes(t *testing.T) {
	t.Parallel()
	var config client.Config
	var nodes []*pgx.Conn
	for _, name := range []string{"a", "b"} {
		s := startPrimary(t, name, "CREATE SCHEMA shard_"+name+"; CREATE TABLE shard_"+name+".t (a int)")
		config.Servers = append(config.Servers, client.Server{Node: name, Conninfo: s.Conninfo("postgres") + " tidemark.max_loss_timeout=10min"})
		nodes = append(nodes, s.Connect("postgres"))
	}
	c, err := client.New(config)
	pgtest.Must(t, err)
	defer c.Close()
	tell := func(through string, suspendedMillis int) {
		for _, node := range nodes {
			ask[bool](t, node, `SELECT tidemark.note_secured(1, `+through+`, false, $1)`, suspendedMillis)
		}
	}
	pay := func(key int) (client.Receipt, error) {
		return c.WithMaxLoss(0).Commit(t.Context(), insert("shard_a", key), insert("shard_b", key))
	}
	// payHeld returns once the client has committed the other part, which no agent would here. A slow machine makes it try again.
	payHeld := func(key int) <-chan error {
		for outcome := make(chan error, 1); ; {
			tell("tidemark.clock()", 0)
			go func() { _, err := pay(key); outcome <- err }()
			pgtest.Eventually(t, "the part is committed", func() bool {
				return len(outcome) > 0 || ask[bool](t, nodes[1], `SELECT count(*) = 1 FROM shard_b.t WHERE a = $1`, key)
			})
			if len(outcome) == 0 {
				return outcome
			}
			if err := <-outcome; !errors.Is(err, client.ErrMaxLoss) {
				t.Fatalf("nothing is secured, and the client gave %v", err)
			}
		}
	}

	tell("1", 600_000)
	if receipt, err := pay(1); err != nil || !receipt.Unprotected {
		t.Errorf("under a suspension: %+v, %v", receipt, err)
	}
	tell("1", 0)
	_, err = c.WithMaxLoss(0).Transact(t.Context(), []string{"shard_a", "shard_b"}, pgx.TxOptions{}, func(client.Tx) error { return nil })
	if !errors.Is(err, client.ErrRefused) || !errors.Is(err, client.ErrMaxLoss) {
		t.Errorf("with an old watermark: %v", err)
	}

	outcome := payHeld(2)
	tell("tidemark.clock()", 0)
	pgtest.Must(t, <-outcome)

	outcome = payHeld(3)
	pgtest.Eventually(t, "the wait is cancelled", func() bool {
		ask[int](t, nodes[0], `SELECT count(pg_cancel_backend(pid)) FROM pg_stat_activity WHERE query LIKE 'COMMIT%'`)
		return len(outcome) > 0
	})
	if err := <-outcome; !errors.Is(err, client.ErrUnknown) || errors.Is(err, client.ErrMaxLoss) {
		t.Errorf("after a cancelled wait: %v", err)
	}
	if rows := ask[int](t, nodes[0], `SELECT count(*) FROM shard_a.t`) + ask[int](t, nodes[1], `SELECT count(*) FROM pg_prepared_xacts`); rows != 3 {
		t.Errorf("%d rows and prepared transactions", rows)
	}
	if _, err := c.WithMaxLoss(-1).Commit(t.Context(), insert("shard_a", 4)); !errors.Is(err, client.ErrRefused) {
		t.Errorf("with a negative bound: %v", err)
	}
}

func TestTheWarningOfASuspensionComesWithAnErrorAndFromAnyNode(t *testing.T) {
	t.Parallel()
	config := client.Config{Connections: 1}
	var nodes []*pgx.Conn
	for _, name := range []string{"a", "b"} {
		s := startPrimary(t, name, "CREATE SCHEMA shard_"+name+"; CREATE TABLE shard_"+name+".t (a int PRIMARY KEY)")
		config.Servers = append(config.Servers, client.Server{Node: name, Conninfo: s.Conninfo("postgres")})
		nodes = append(nodes, s.Connect("postgres"))
		ask[bool](t, nodes[len(nodes)-1], `SELECT tidemark.note_secured(1, 1, false, 600000)`)
	}
	c, err := client.New(config)
	pgtest.Must(t, err)
	defer c.Close()
	p := c.WithMaxLoss(0)
	_, err = p.Commit(t.Context(), insert("shard_b", 1))
	pgtest.Must(t, err)

	expectWarning := func(how string) func(client.Receipt, error) {
		return func(receipt client.Receipt, err error) {
			if !receipt.Unprotected || database.ServerError(err).Code != "23505" {
				t.Errorf("a retry %s gave %+v: %v", how, receipt, err)
			}
		}
	}
	expectWarning("on one node")(p.Commit(t.Context(), insert("shard_b", 1)))
	expectWarning("on a part")(p.Commit(t.Context(), part("shard_a", "SELECT"), insert("shard_b", 1)))
	expectWarning("in Transact")(p.Transact(t.Context(), []string{"shard_a", "shard_b"}, pgx.TxOptions{}, func(tx client.Tx) error {
		_, err := tx.On("shard_b").Exec(t.Context(), "INSERT INTO shard_b.t VALUES (1)")
		return err
	}))
	if receipt, err := c.Commit(t.Context(), insert("shard_b", 2)); err != nil || receipt.Unprotected {
		t.Errorf("the connection's next transaction, which has no bound, gave %+v: %v", receipt, err)
	}
}
