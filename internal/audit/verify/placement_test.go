package verify_test

import (
	"context"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// The standby's functions are replaced, to stand in for a setting and for a library that differ there.
func TestAStandbyThatWouldLookInOtherPartitionsIsNamed(t *testing.T) {
	t.Parallel()
	s := site{T: t, Lab: labtest.Start(t, rig.Options{Nodes: 1, Tune: withoutScans, Populate: func(ctx context.Context, lab *rig.Lab) error {
		return trial.Exec(ctx, lab.Leaders("east")[0].AdminConninfo, `
			CREATE SCHEMA shard_0;
			SET search_path = shard_0;
			CREATE FUNCTION bucket(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN id % 2; END';
			CREATE TABLE balances (id int) PARTITION BY LIST (bucket(id));
			CREATE TABLE even PARTITION OF balances FOR VALUES IN (0) PARTITION BY RANGE (id); CREATE TABLE all_even PARTITION OF even DEFAULT;
			CREATE TABLE odd PARTITION OF balances FOR VALUES IN (1);
			INSERT INTO balances SELECT generate_series(1, 8);

			CREATE TABLE names (name text COLLATE "en-x-icu") PARTITION BY RANGE (name);
			CREATE TABLE early PARTITION OF names FOR VALUES FROM ('a') TO ('m'); INSERT INTO names VALUES ('Ann');

			CREATE COLLATION german (PROVIDER = icu, LOCALE = 'de'); CREATE TABLE payees (name text COLLATE german PRIMARY KEY);

			-- This key cannot be worked out by anybody but the application.
			SET app.shift = 0;
			CREATE FUNCTION shifted(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN id + current_setting('app.shift')::int; END$$;
			CREATE TABLE private (id int) PARTITION BY LIST (shifted(id)); CREATE TABLE one PARTITION OF private FOR VALUES IN (1);
			INSERT INTO private VALUES (1)`)
	}})}
	refusal := func(want string) {
		t.Helper()
		// After a stall the command may first refuse for another reason. It must never agree.
		pgtest.Eventually(t, "a switchover names "+want, func() bool {
			_, err := s.Output(t.Context(), "switchover", "--dry-run")
			if err == nil {
				t.Fatalf("a switchover should have named %s, and would go ahead", want)
			}
			return strings.Contains(err.Error(), want)
		})
	}
	failoverRefusal := func(want string) {
		t.Helper()
		pgtest.Eventually(t, "a failover names "+want, func() bool {
			_, _ = s.Output(t.Context(), "verify", "--schemas") // a failover goes by what a comparison has recorded
			_, err := s.Output(t.Context(), "failover", "--dry-run")
			return err != nil && strings.Contains(err.Error(), want)
		})
	}
	const bucket = `CREATE OR REPLACE FUNCTION shard_0.bucket(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS `
	s.fresh()
	s.tamper(bucket + `'BEGIN RETURN 1; END'`)
	s.expect("--deep --shard shard_0", "partitions shard_0.all_even")
	s.expectObjects("partitions: all_even", "schema: function shard_0.bucket(integer)")
	refusal("shard_0.all_even on node n0")
	failoverRefusal("shard_0.all_even holds rows that belong in another partition")
	s.tamper(bucket + `'BEGIN RETURN id % 2; END'`)
	s.expectObjects()

	t.Log("both libraries are upgraded, and only the primary's indexes are built again")
	onPrimary := func(sql string) {
		t.Helper()
		pgtest.Eventually(t, "the primary takes "+sql, func() bool { return trial.Exec(t.Context(), s.Leaders("east")[0].AdminConninfo, sql) == nil })
	}
	const upgraded = `UPDATE pg_collation SET collversion = 'earlier' WHERE collname = 'german'`
	onPrimary(`SET tidemark.internal = on;` + upgraded)
	s.tamper(upgraded)
	onPrimary(`REINDEX TABLE shard_0.payees; ALTER COLLATION shard_0.german REFRESH VERSION`)
	s.fresh()
	refusal("collation shard_0.german on node n0")
	s.tamper(`REINDEX TABLE shard_0.payees; ALTER COLLATION shard_0.german REFRESH VERSION`)
	pgtest.Eventually(t, "a switchover would go ahead", func() bool {
		_, err := s.Output(t.Context(), "switchover", "--dry-run")
		return err == nil
	})
	onPrimary(`DROP TABLE IF EXISTS shard_0.payees`)
	s.fresh()

	s.tamper(`CREATE OR REPLACE FUNCTION pg_catalog.pg_collation_actual_version(oid) RETURNS text LANGUAGE sql AS $$SELECT text 'another'$$`)
	refusal(`library version of collation "en-x-icu" on node n0`)
	failoverRefusal(`library version of collation "en-x-icu" is not its twin's`)

	t.Log("nobody verifies while the standby's library is put back, and the primary's is upgraded")
	s.tamper(`CREATE OR REPLACE FUNCTION pg_catalog.pg_collation_actual_version(oid) RETURNS text STRICT LANGUAGE internal AS 'pg_collation_actual_version'`)
	pgtest.Eventually(t, "the finding is taken back", func() bool {
		return ask[bool](s, "west", `SELECT mismatches = '[]' FROM tidemark.scans`)
	})
	onPrimary(`SET tidemark.internal = on;
		CREATE OR REPLACE FUNCTION pg_catalog.pg_collation_actual_version(oid) RETURNS text LANGUAGE sql AS $$SELECT text 'another'$$`)
	pgtest.Must(t, s.Restart(t.Context(), "server:east"))
	// A migration would hold up a dump of the schema, and must not hold up this comparison.
	migration, err := pgx.Connect(t.Context(), s.Leaders("east")[0].AdminConninfo)
	pgtest.Must(t, err)
	defer migration.Close(t.Context())
	_, err = migration.Exec(t.Context(), `SET tidemark.internal = on; BEGIN; LOCK TABLE shard_0.private`)
	pgtest.Must(t, err)
	pgtest.Eventually(t, "a failover names the collation", func() bool {
		_, err := s.Output(t.Context(), "failover", "--dry-run")
		return err != nil && strings.Contains(err.Error(), `library version of collation "en-x-icu" is not its twin's`)
	})
	pgtest.Must(t, migration.Close(t.Context()))

	t.Log("the last key that sorts by the collation is dropped")
	onPrimary(`DROP TABLE IF EXISTS shard_0.names`)
	pgtest.Eventually(t, "the finding goes with the key", func() bool {
		return ask[bool](s, "west", `SELECT mismatches = '[]' FROM tidemark.scans`)
	})

	t.Log("the primary sorts a new row otherwise, and nothing but apply can show it")
	onPrimary(`SET tidemark.internal = on;
		CREATE OR REPLACE FUNCTION pg_catalog.pg_collation_actual_version(oid) RETURNS text STRICT LANGUAGE internal AS 'pg_collation_actual_version'`)
	onPrimary(`
		CREATE COLLATION IF NOT EXISTS shard_0.digits (PROVIDER = icu, LOCALE = 'de');
		CREATE TABLE IF NOT EXISTS shard_0.codes (code text COLLATE shard_0.digits PRIMARY KEY) PARTITION BY RANGE (code);
		CREATE TABLE IF NOT EXISTS shard_0.low PARTITION OF shard_0.codes FOR VALUES FROM (MINVALUE) TO ('500')`)
	onPrimary(`SET tidemark.internal = on; UPDATE pg_collation SET colliculocale = 'de-u-kn' WHERE collname = 'digits'`)
	onPrimary(`INSERT INTO shard_0.codes VALUES ('6') ON CONFLICT DO NOTHING`)
	s.fresh()
	pgtest.Eventually(t, "a failover names the partition", func() bool {
		_, err := s.Output(t.Context(), "failover", "--dry-run")
		return err != nil && strings.Contains(err.Error(), "shard_0.low holds rows that belong in another partition")
	})
	refusal("shard_0.low on node n0")
	onPrimary(`DELETE FROM shard_0.codes`)
	pgtest.Eventually(t, "a scan that finds no such row takes the note back", func() bool {
		_, _ = s.Output(t.Context(), "verify", "--deep", "--shard", "shard_0")
		return ask[bool](s, "west", `SELECT NOT EXISTS (SELECT FROM tidemark.misplaced)`)
	})
}
