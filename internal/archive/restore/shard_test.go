package restore_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

func TestOneShardIsRestoredWithWhatItUsesOfAnother(t *testing.T) {
	s := startSite(t, rig.Options{},
		`CREATE TYPE shard_0000.state AS ENUM ('open', 'paid')`,
		`CREATE TABLE shard_0000.split (id serial PRIMARY KEY, state shard_0000.state)`,
		`CREATE TABLE shard_0001.split (LIKE shard_0000.split INCLUDING ALL)`,
		`INSERT INTO shard_0000.split (state) VALUES ('open')`,
		`INSERT INTO shard_0001.split (state) VALUES ('paid')`,
		`CREATE TABLE shard_0001.whole (id int) PARTITION BY LIST (id)`,
		`CREATE TABLE shard_0000.part PARTITION OF shard_0001.whole DEFAULT`)
	pgtest.Must(t, s.load.Abort())
	point := s.archived()

	s.restore(point, "--shard shard_0001")
	if s.digest(s.target(), "shard_0001.split") != s.digest(s.Leaders("east")[0], "shard_0001.split") {
		t.Error("the shard has other rows than on the primary")
	}
	if ask[bool](s, s.target(), `SELECT EXISTS (SELECT FROM pg_tables WHERE schemaname = 'shard_0000')`) {
		t.Error("a table of the other shard is left")
	}
	if id := ask[int](s, s.target(), `INSERT INTO shard_0001.split (state) VALUES ('open') RETURNING id`); id <= 2 {
		t.Errorf("the other shard's sequence gives %d again", id)
	}

	t.Log("a partition cannot be restored without its parent")
	s.fails(refused, "shard_0000.part.id", "restore --shard shard_0000 --point", point.Number, s.into())
}

func TestOneShardIsRestoredWithWhatItsTypesAndViewsUseOfAnother(t *testing.T) {
	s := startSite(t, rig.Options{},
		`CREATE TYPE shard_0000.currency AS ENUM ('eur', 'usd')`,
		`CREATE FUNCTION shard_0000.ok(int) RETURNS bool IMMUTABLE RETURN $1 > 0`,
		`CREATE TABLE shard_0000.tickets (id serial)`,
		`CREATE DOMAIN shard_0001.amount AS int CONSTRAINT positive CHECK (shard_0000.ok(VALUE))`,
		`CREATE TYPE shard_0001.price AS (amount shard_0001.amount, currency shard_0000.currency)`,
		`CREATE TABLE shard_0001.orders AS SELECT (5, 'eur')::shard_0001.price AS price`,
		`CREATE VIEW shard_0001.priced AS SELECT 'eur'::shard_0000.currency, nextval('shard_0000.tickets_id_seq')`)
	pgtest.Must(t, s.load.Abort())
	s.restore(s.archived(), "--shard shard_0001")
	const kept = `SELECT concat_ws(' ', price, currency, (SELECT conname FROM pg_constraint WHERE contypid = 'shard_0001.amount'::regtype),
		(SELECT count(*) FROM pg_tables WHERE schemaname = 'shard_0000')) FROM shard_0001.orders, shard_0001.priced`
	if got := ask[string](s, s.target(), kept); got != "(5,eur) eur positive 0" {
		t.Errorf("the shard has %s", got)
	}
}
