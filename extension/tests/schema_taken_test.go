package extension_test

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// Each statement here once committed on the primary and stopped the standby, which now takes it.

func TestSchemaSerialColumnBesideATypeOfThatName(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE serial (number text); CREATE TYPE bigserial AS ENUM ('a'); CREATE TABLE t (name text); INSERT INTO t VALUES (1), (2)`)
	w.replicates(`ALTER TABLE t ADD id serial`)
	w.replicates(`ALTER TABLE t ADD big bigserial`)
	w.logs(`ALTER TABLE t ADD other s.serial`, 1, 0)
	w.replicates()
}

func TestSchemaValidationPassesOverRowsThatCameMeanwhile(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE payments (created timestamptz DEFAULT now()); CREATE TABLE refunds () INHERITS (payments);
		ALTER TABLE payments ADD CONSTRAINT past CHECK (created <= now()) NOT VALID, ADD CONSTRAINT own CHECK (created <= now()) NO INHERIT NOT VALID;
		ALTER TABLE refunds ADD CONSTRAINT never CHECK (false) NOT VALID;
		CREATE TABLE fees () INHERITS (payments); ALTER TABLE fees ADD CONSTRAINT own CHECK (true) NOT VALID`)
	w.exec(w.app, `BEGIN; ALTER TABLE payments VALIDATE CONSTRAINT past, VALIDATE CONSTRAINT own`)
	w.exec(w.primary.Connect("app"), `INSERT INTO payments DEFAULT VALUES; INSERT INTO fees DEFAULT VALUES`)
	w.replicates(`COMMIT`)
	w.expect(w.reader, `SELECT string_agg(conrelid::regclass || ' ' || conname, ', ' ORDER BY conname) FROM pg_constraint WHERE NOT convalidated`, "s.refunds never, s.fees own")
}

func TestSchemaTableFromAQueryNeedsNoRightToItsTypesSchema(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE SCHEMA core; CREATE TYPE core.state AS ENUM ('open', 'paid'); CREATE COLLATION core.bytes FROM "C";
		CREATE TABLE core.payments (state core.state, past core.state[], note varchar(9) COLLATE core.bytes, amount numeric(8, 2), span interval day);
		INSERT INTO core.payments VALUES ('paid', '{open}', 'a', 1, '1 day'); CREATE VIEW s.payments AS TABLE core.payments; GRANT SELECT ON s.payments TO app`)
	w.replicates(`CREATE TABLE snapshot AS TABLE payments`, `SELECT * INTO another FROM payments`, `CREATE TABLE alike (LIKE payments)`)
}

func TestSchemaEventTriggerMayAlterATableFromAQuery(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE FUNCTION s.protect() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS $$DECLARE made record; BEGIN
			FOR made IN SELECT * FROM pg_event_trigger_ddl_commands() LOOP
				EXECUTE format('GRANT SELECT ON %s TO PUBLIC; CREATE INDEX ON %1$s (id)', made.object_identity);
				CONTINUE WHEN made.object_type <> 'table';
				EXECUTE format('ALTER TABLE %s ENABLE ROW LEVEL SECURITY, ADD made_at timestamptz DEFAULT clock_timestamp()', made.object_identity);
				EXECUTE format('ALTER TABLE %s RENAME id TO key; INSERT INTO %1$s VALUES (2)', made.object_identity);
			END LOOP; END$$;
		CREATE EVENT TRIGGER protect ON ddl_command_end WHEN TAG IN ('CREATE TABLE AS', 'SELECT INTO', 'CREATE MATERIALIZED VIEW') EXECUTE FUNCTION s.protect()`)
	w.replicates(`CREATE TABLE report AS SELECT 1 AS id`, `SELECT 1 AS id INTO another`, `CREATE TEMP TABLE own AS SELECT 1 AS id`)
	w.replicates(`CREATE MATERIALIZED VIEW summary AS SELECT 1 AS id`, `CREATE TABLE IF NOT EXISTS report AS SELECT 1`)
	w.replicates(`CREATE FUNCTION makes() RETURNS int LANGUAGE sql AS 'CREATE TABLE inner_one AS SELECT 1 AS id; SELECT 1'`, `CREATE TABLE outer_one AS SELECT makes() AS id`)
	w.expect(w.reader, `SELECT (count(*), count(made_at)) FROM s.report`, "(2,2)")
}

func TestSchemaEventTriggerMayStoreTheNameOfWhatWasMade(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE TABLE s.audit (id serial PRIMARY KEY, target regclass, seen int DEFAULT 0); CREATE TABLE s.types (made regtype[]);
		CREATE FUNCTION s.note() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS $$BEGIN
			BEGIN INSERT INTO s.audit (target) VALUES ('s.audit'); RAISE 'taken back'; EXCEPTION WHEN raise_exception THEN END;
			INSERT INTO s.audit (target) SELECT objid FROM pg_event_trigger_ddl_commands() WHERE object_type IN ('table', 'sequence') AND schema_name = 's';
			UPDATE s.audit SET seen = seen + 1;
			INSERT INTO s.types SELECT ARRAY[objid] FROM pg_event_trigger_ddl_commands() WHERE object_type = 'type';
			IF current_setting('test.alters', true) = 'on' THEN
				PERFORM set_config('test.alters', 'off', true);
				ALTER TABLE s.audit DROP seen, ADD seen int;
			END IF; END$$;
		CREATE EVENT TRIGGER note ON ddl_command_end WHEN TAG IN ('CREATE TABLE', 'CREATE TABLE AS', 'CREATE TYPE', 'CREATE INDEX', 'ALTER TABLE') EXECUTE FUNCTION s.note()`)
	w.replicates(`CREATE TABLE payments (id serial)`, `CREATE TYPE mood AS ENUM ('glad'); CREATE TABLE report AS SELECT 1 AS id`, `CREATE TEMP TABLE own ()`)
	w.replicates(`ALTER TABLE report ADD number serial`, `CREATE INDEX CONCURRENTLY ON report (id)`, `ALTER TABLE payments RENAME TO transfers`)
	w.expect(w.reader, `SELECT string_agg(DISTINCT target::text, ' ') FROM s.audit`, "s.payments_id_seq s.report s.report_number_seq s.transfers")
	w.refuses(w.app, `SET LOCAL test.alters = on; CREATE TABLE refused ()`)
	w.replicates()
}

func TestSchemaChangeSaysAboutHowManyLocksItNeeds(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE p (i int PRIMARY KEY, body text DEFAULT '' CHECK (body <> 'x')) PARTITION BY LIST (i);
		DO $$BEGIN FOR i IN 1..40 LOOP EXECUTE format('CREATE TABLE p%s PARTITION OF p FOR VALUES IN (%1$s)', i); END LOOP; END$$`)
	for _, sql := range []string{`CREATE INDEX ON p (body)`, `ALTER TABLE p ADD j int`, `ALTER TABLE p ALTER j TYPE bigint`, `DROP TABLE p`} {
		w.exec(w.app, sql)
		w.read()
		said := change.SchemaChangeLocks(w.pending[0].Schema)
		pgtest.Must(t, w.prepare())
		w.expect(w.reader, fmt.Sprintf(`SELECT count(DISTINCT (relation, classid, objid)) < 60 + 4 * %d FROM pg_locks WHERE pid IS NULL`, said), "true")
		w.publish()
	}
}

func TestSchemaWhoseNameWouldMakeADumpAmbiguousIsRefused(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE SCHEMA "a; Type: b"; CREATE TABLE "x; Type: VIEW; Schema: s" ()`)
	w.refuses(w.app, `CREATE SCHEMA "x; Type: VIEW; Schema: s"`)
	w.refuses(w.admin, `CREATE ROLE "b; Owner: app"`)
	w.refuses(w.app, "ALTER SCHEMA s RENAME TO \"x;\nType: VIEW; Schema: s\"")
}

// One by one, each subtransaction that is written out costs a search through all of them.
func TestManySubtransactionsAreSpilledTogether(t *testing.T) {
	w := startSchemaTwins(t)
	if w.text(w.admin, `current_setting('server_version_num')::int >= 170000`) == "true" {
		t.Skip("this PostgreSQL needs no search")
	}
	w.replicates(`CREATE TABLE t (id int PRIMARY KEY, body text); ALTER TABLE t ALTER body SET STORAGE EXTERNAL`)
	w.exec(w.app, `DO $$BEGIN FOR i IN 1..1500 LOOP
		BEGIN INSERT INTO t VALUES (i, repeat('x', 2100)) ON CONFLICT DO NOTHING; EXCEPTION WHEN others THEN RAISE; END; END LOOP; END$$`)

	// The rows take a little more than this, so PostgreSQL alone would write out only the excess.
	w.exec(w.admin, `SET logical_decoding_work_mem = '3500kB'`)
	w.replicates()
	w.expect(w.admin, `SELECT spill_txns > 1000 FROM pg_stat_replication_slots`, "true")
}

func TestSchemaEqualPartitionedIndexesArePairedInThePrimarysOrder(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE p (a int, b int) PARTITION BY LIST (a); CREATE INDEX one ON p (a); CREATE INDEX two ON p (a);
		CREATE TABLE leaf (LIKE p); CREATE INDEX ON leaf (a); CREATE TABLE twofold (LIKE p); CREATE INDEX x ON twofold (a); CREATE INDEX y ON twofold (a);
		CREATE TABLE middle (LIKE p) PARTITION BY LIST (b); CREATE INDEX b1 ON middle (b); CREATE INDEX b2 ON middle (b);
		CREATE INDEX a1 ON middle (a); CREATE INDEX a2 ON middle (a)`)

	// The standby's OIDs get the order that they have if they wrapped around.
	w.exec(w.applier, `DROP INDEX s.one, s.b1, s.a1; CREATE INDEX one ON s.p (a); CREATE INDEX b1 ON s.middle (b); CREATE INDEX a1 ON s.middle (a)`)
	const pairs = `SELECT string_agg(i.relname || ' in ' || p.relname, ', ' ORDER BY i.relname)
		FROM pg_inherits JOIN pg_class i ON i.oid = inhrelid JOIN pg_class p ON p.oid = inhparent`
	for _, sql := range []string{
		`ALTER TABLE p ATTACH PARTITION leaf FOR VALUES IN (1)`, `ALTER TABLE p ATTACH PARTITION twofold FOR VALUES IN (2)`,
		`CREATE TABLE made PARTITION OF p FOR VALUES IN (3)`, `ALTER TABLE p ATTACH PARTITION middle DEFAULT`, `CREATE INDEX ON p (b)`,
	} {
		w.replicates(sql)
		w.expect(w.reader, pairs, w.text(w.admin, pairs))
	}
}

func TestSchemaCopiedIndexNeedsNoRightToTheSchemasInItsExpressions(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE SCHEMA core; CREATE EXTENSION citext SCHEMA core; CREATE TYPE core.state AS ENUM ('open', 'shut');
		CREATE FUNCTION core.twice(int) RETURNS int IMMUTABLE RETURN 2 * $1; CREATE COLLATION core.plain FROM "C";
		CREATE TABLE s.t (i int, email core.citext, state core.state, note text);
		CREATE INDEX ON s.t (core.twice(i)); CREATE UNIQUE INDEX ON s.t (email); CREATE INDEX ON s.t (i) WHERE state = 'open' AND email OPERATOR(core.<>) 'x';
		CREATE INDEX ON s.t (i) WHERE note COLLATE core.plain > 'a';
		GRANT SELECT ON s.t TO app`)
	w.replicates(`CREATE TABLE alike (LIKE t INCLUDING ALL); INSERT INTO alike VALUES (1, 'a@example.com', 'open', 'b'), (2, NULL, 'shut', NULL)`,
		`UPDATE alike SET i = -i`)

	// So it is with an invalid index that its owner builds again.
	w.exec(w.app, `CREATE TABLE twins (i int); INSERT INTO twins VALUES (1), (1)`)
	w.fails(w.admin, `CREATE UNIQUE INDEX CONCURRENTLY once ON s.twins (core.twice(i))`, "23505")
	w.replicates(`DELETE FROM twins`, `REINDEX INDEX once`)
}

// Reading such a constant runs the domain's check, which must not get wider rights than the role has.
func TestSchemaCopiedIndexThatNamesAClosedSchemaIsRefused(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE SCHEMA core; CREATE DOMAIN core.digit AS int CHECK (VALUE < 10);
		CREATE TABLE s.t (digits core.digit[]); CREATE INDEX ON s.t (digits) WHERE digits <> '{1}'; GRANT SELECT ON s.t TO app`)
	w.refuses(w.app, `CREATE TABLE alike (LIKE t INCLUDING INDEXES)`)
	w.exec(w.admin, `GRANT USAGE ON SCHEMA core TO app`)
	w.replicates(`CREATE TABLE alike (LIKE t INCLUDING INDEXES)`)
}

func TestSchemaNewDefaultMayLookInItsOwnTable(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE accounts AS SELECT 1 AS id; CREATE TABLE heirs () INHERITS (accounts); INSERT INTO heirs VALUES (2);
		CREATE FUNCTION house() RETURNS int STABLE LANGUAGE plpgsql AS
			'DECLARE house int; BEGIN SELECT id INTO STRICT house FROM ONLY s.accounts WHERE id = 1; RETURN house; END'`)
	w.replicates(`ALTER TABLE accounts ADD parent int DEFAULT house()`)
	w.replicates(`ALTER TABLE accounts ADD owner int NOT NULL DEFAULT house() CHECK (owner > 0), ADD plain int DEFAULT 3`)
}

// The standby's sequences stand still, so there each of these checks would refuse the row.
func TestSchemaNewChecksAreNotValidatedAgain(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE SEQUENCE numbers; CREATE DOMAIN number AS int; CREATE TABLE t (i int, n number); CREATE TABLE heirs () INHERITS (t);
		CREATE FUNCTION issued() RETURNS bigint LANGUAGE sql AS 'SELECT last_value FROM s.numbers'`,
		`SELECT setval('numbers', 9); INSERT INTO t VALUES (5, 5); INSERT INTO heirs VALUES (6, 6)`)
	w.replicates(`ALTER TABLE t ADD CHECK (i <= issued()), ADD CONSTRAINT never CHECK (i > 0) NOT VALID`)
	w.replicates(`ALTER TABLE t ADD j int CHECK (i <= issued() OR j IS NOT NULL)`)
	w.replicates(`ALTER DOMAIN number ADD CHECK (VALUE <= issued())`)
	w.replicates(`ALTER DOMAIN number ADD CONSTRAINT late CHECK (VALUE <= issued()) NOT VALID`)
	const invalid = `SELECT string_agg(DISTINCT conname, ' ') FROM pg_constraint WHERE NOT convalidated`
	w.expect(w.reader, invalid, "late never")
	w.replicates(`ALTER DOMAIN number VALIDATE CONSTRAINT late`)
	w.expect(w.reader, invalid, "never")
	w.replicates(`ALTER TABLE t ALTER i TYPE bigint`)
	w.expect(w.reader, invalid, "never")
	w.replicates(`CREATE TABLE p (i int CHECK (i <= issued()), k int) PARTITION BY LIST (k); CREATE TABLE part PARTITION OF p DEFAULT; INSERT INTO p VALUES (5)`,
		`ALTER TABLE p ALTER i TYPE bigint`)
	w.replicates(`CREATE TABLE u (i int CONSTRAINT a CHECK (i < issued()), j int CONSTRAINT b CHECK (j < issued()))`,
		`ALTER TABLE u ALTER i TYPE bigint, DROP CONSTRAINT a, DROP j, ADD CONSTRAINT a CHECK (i > 0) NOT VALID, ADD CONSTRAINT b CHECK (i > 1) NOT VALID`)
	w.expect(w.reader, invalid, "a b never")
}

func TestSchemaChangeOfATypeMayAlsoMergeChecks(t *testing.T) {
	w := startSchemaTwins(t)
	const columns = `(n int, at timestamptz, CONSTRAINT past CHECK (at <= now()))`
	w.replicates(`CREATE TABLE events `+columns+`; ALTER TABLE events ALTER n TYPE bigint; CREATE TABLE logins `+columns,
		`ALTER TABLE logins ALTER n TYPE bigint, INHERIT events`)
	w.replicates(`CREATE TABLE parent (n int, at timestamptz); CREATE TABLE child `+columns+`; ALTER TABLE child INHERIT parent`,
		`ALTER TABLE parent ALTER n TYPE bigint, ADD CONSTRAINT past CHECK (at <= now())`)
}

func TestSchemaChangeKeepsItsStatementsTime(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE t ()`, `BEGIN`, `ALTER TABLE t ADD opened timestamptz DEFAULT statement_timestamp()`, `COMMIT`)
	const evaluated = `SELECT attmissingval FROM pg_attribute WHERE attrelid = 's.t'::regclass AND attname = 'opened'`
	w.expect(w.reader, evaluated, w.text(w.admin, evaluated))
}
