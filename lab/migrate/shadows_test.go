package migrate_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const (
	shadowFiles = `ARRAY(SELECT relfilenode FROM pg_class WHERE relnamespace = 'tidemark'::regnamespace AND relname ~ '^shadow_')`
	noShadows   = `SELECT cardinality(` + shadowFiles + `) = 0`
	// stagesRows tells the lanes of a rewrite from those that store rows.
	stagesRows = `SELECT count(*) > 0 AND bool_and(relation::regclass::text !~ '^shard_') FROM pg_locks JOIN pg_stat_activity USING (pid)
		WHERE application_name = 'tidemark early apply' AND mode = 'RowExclusiveLock'`
)

// rewriter alters the tables of one node, in transactions that stay open until the standby has done its part.
type rewriter struct {
	*fleet
	conn  *pgx.Conn
	files string // those of the last statement's shadows and their indexes
}

func startRewriter(t *testing.T) *rewriter {
	t.Parallel()
	r := &rewriter{fleet: &fleet{t: t, primary: "east", standby: "west", Lab: labtest.Start(t, rig.Options{
		Nodes: 1, RTT: 4 * time.Millisecond, Settings: []string{"logical_decoding_work_mem = 64kB"},
	})}}
	r.connectToPrimary()
	r.exec(`CREATE SCHEMA shard_1; CREATE TYPE mood AS ENUM ('0', '1', '2');
		CREATE FUNCTION twice(bigint) RETURNS bigint IMMUTABLE LANGUAGE sql RETURN 2 * $1;
		CREATE TABLE items (id int PRIMARY KEY, gone text, n int, doc text); ALTER TABLE items DROP gone;
		CREATE INDEX by_n ON items (n DESC) WHERE id > 5; CREATE INDEX coded ON items (twice(id));
		INSERT INTO items SELECT i, i % 3, (SELECT string_agg(md5(i || '.' || j), '') FROM generate_series(1, CASE i % 500 WHEN 0 THEN 200 ELSE 1 END) j)
			FROM generate_series(1, 6000) i;
		CREATE TABLE notes (item int REFERENCES items); INSERT INTO notes VALUES (1), (2); CREATE TABLE log (n int)`)
	r.exec(`ALTER TABLE items ADD born int DEFAULT 7; UPDATE items SET born = id WHERE id % 7 = 0`)
	// Until the archive has a base snapshot, a rewrite sends the old rows too, and has no shadow.
	r.awaitAnswer(r.Leaders(r.primary)[0], `SELECT count(*) FROM tidemark.unbased_twin JOIN tidemark.node USING (reign)`, "0")
	return r
}

func (r *rewriter) connectToPrimary() {
	r.conn = r.connect(r.Leaders(r.primary)[0].Conninfo)
	r.exec(`SET search_path = shard_1; SET tidemark.small_table_size = '64kB'`)
}

func (r *rewriter) twin() rig.Server { return r.Leaders(r.standby)[0] }

func (r *rewriter) exec(sql string) {
	r.t.Helper()
	if _, err := r.conn.Exec(r.t.Context(), sql); err != nil {
		r.t.Fatalf("%s: %v", sql, err)
	}
}

// begin returns once the standby has finished so many shadows.
func (r *rewriter) begin(sql string, shadows int) {
	r.t.Helper()
	r.catchUp()
	r.awaitAnswer(r.twin(), noShadows, "true")
	r.exec("BEGIN; " + sql)
	r.awaitAnswer(r.twin(), `SELECT count(*) FROM pg_class WHERE relkind = 'r' AND relfilenode = ANY (`+shadowFiles+`)
		AND pg_relation_size(oid) > 0`, fmt.Sprint(shadows))
	r.awaitAnswer(r.twin(), `SELECT count(*) FROM pg_stat_activity WHERE application_name = 'tidemark spare'`, "0")
	r.files = r.ask(r.twin(), shadowFiles)
}

// commit takes the relations that should then have a shadow's file.
func (r *rewriter) commit(adopters string) {
	r.t.Helper()
	r.exec("COMMIT")
	r.catchUp()
	r.expectAnswer(r.twin(), `SELECT coalesce(string_agg(relname, ' ' ORDER BY relname), '') FROM pg_class
		WHERE relnamespace = 'shard_1'::regnamespace AND relfilenode = ANY ('`+r.files+`')`, adopters)
	r.awaitAnswer(r.twin(), noShadows, "true")
	r.expectAnswer(r.twin(), `SELECT count(*) FROM tidemark.history WHERE u < 0`, "0")
	r.compare()
}

func TestARewriteTakesTheFilesOfItsShadow(t *testing.T) {
	r := startRewriter(t)
	const all = "by_n items items_pkey"
	r.catchUp()
	before := r.ask(r.twin(), `SELECT max(d) FROM tidemark.sync_points`)
	past := `SELECT md5(string_agg(r::text, '' ORDER BY r::text)) FROM tidemark.rows_at('shard_1.items', ` + before + `) r`
	was := r.ask(r.twin(), past)

	t.Log("no rows are sent, and a foreign key refers to the table")
	r.begin(`ALTER TABLE items ALTER id TYPE bigint, ALTER born TYPE bigint, ALTER n SET NOT NULL`, 1)
	dump, err := exec.CommandContext(t.Context(), "pg_dump", "--schema-only", r.twin().AdminConninfo).CombinedOutput()
	if err != nil || strings.Contains(string(dump), "shadow_") {
		t.Fatalf("the standby's dump has the shadow, or failed (%v):\n%s", err, dump)
	}
	shadow := r.ask(r.twin(), `SELECT oid::regclass FROM pg_class WHERE relkind = 'r' AND relfilenode = ANY (`+shadowFiles+`)`)
	if seen, _ := trial.Ask[int64](t.Context(), r.twin().Conninfo, `SELECT count(*) FROM `+shadow); seen != 0 {
		t.Fatalf("the table's owner sees %d rows of its shadow, where no policy applies", seen)
	}
	r.exec(`UPDATE items SET n = 2 WHERE id < 10`)
	r.commit(all)

	t.Log("all rows are sent, among other work")
	r.begin(`INSERT INTO log VALUES (1); ALTER TABLE items ALTER n TYPE numeric(9, 2), ALTER born TYPE numeric USING born + id % 2`, 1)
	r.awaitAnswer(r.twin(), stagesRows, "true")
	r.exec(`INSERT INTO log VALUES (2); DELETE FROM items WHERE id = 500; INSERT INTO items VALUES (0, 1); ALTER TABLE items ADD more int`)
	r.commit(all)
	r.begin(`ALTER TABLE items ALTER n TYPE mood USING n::int::text::mood`, 1)
	r.awaitAnswer(r.twin(), stagesRows, "true")
	r.commit(all)
	r.expectAnswer(r.twin(), past, was)

	t.Log("partitions, of which one is small")
	r.exec(`CREATE TABLE events (id int PRIMARY KEY, n int) PARTITION BY RANGE (id); CREATE TABLE e1 PARTITION OF events FOR VALUES FROM (0) TO (9000);
		CREATE TABLE e2 PARTITION OF events FOR VALUES FROM (9000) TO (18000); CREATE TABLE e3 PARTITION OF events DEFAULT;
		INSERT INTO events SELECT i, i FROM generate_series(0, 18009) i`)
	r.begin(`ALTER TABLE events ALTER n TYPE bigint`, 2)
	r.commit("e1 e1_pkey e2 e2_pkey")
	r.begin(`ALTER TABLE events ALTER n TYPE text`, 2)
	r.awaitAnswer(r.twin(), stagesRows, "true")
	r.commit("e1 e1_pkey e2 e2_pkey")

	t.Log("the archive has the rows, and the tables serve a primary")
	spare, err := r.Spare(t.Context(), "restored")
	pgtest.Must(t, err)
	r.tidemark("restore", "--point", r.ask(r.twin(), `SELECT max(number) FROM tidemark.sync_points`), "--into", spare.ConfigPath())
	(&fleet{Lab: spare, t: t}).expect(r.describe(r.primary), "east")
	r.switchOver()
	r.connectToPrimary()
	r.exec(`UPDATE items SET doc = reverse(doc); UPDATE events SET n = repeat(n, 3000) WHERE id % 1000 = 0`)
	r.compare()
}

func TestAShadowThatCannotBeProvedIsNotAdopted(t *testing.T) {
	r := startRewriter(t)

	t.Log("the transaction has written the table, which the shadow cannot know")
	r.begin(`UPDATE items SET n = 9 WHERE id = 9; ALTER TABLE items ALTER n TYPE bigint`, 1)
	r.commit("")

	t.Log("the standby computes other values")
	r.begin(`ALTER TABLE items ALTER n TYPE text USING n || current_setting('port')`, 1)
	r.awaitAnswer(r.twin(), stagesRows, "true")
	r.commit("")

	t.Log("another slot of the standby must see the rows")
	r.run(r.twin().AdminConninfo, `SELECT pg_create_logical_replication_slot('other', 'pgoutput')`)
	r.begin(`ALTER TABLE items ALTER n TYPE int USING length(n)`, 1)
	r.awaitAnswer(r.twin(), stagesRows, "true")
	r.commit("")
	r.run(r.twin().AdminConninfo, `SELECT pg_drop_replication_slot('other')`)

	t.Log("the shadow is gone when the batch wants it")
	r.begin(`ALTER TABLE items ALTER n TYPE bigint`, 1)
	r.run(r.twin().AdminConninfo, `SET tidemark.internal = on; SELECT tidemark.retire_spares()`)
	r.commit("")
	r.begin(`ALTER TABLE items ALTER n TYPE numeric(9, 1)`, 1)
	r.awaitAnswer(r.twin(), stagesRows, "true")
	r.run(r.twin().AdminConninfo, `SET tidemark.internal = on; SELECT tidemark.retire_spares()`)
	r.commit("")

	t.Log("the rewrite is rolled back, and the type that its shadow stores is dropped")
	r.begin(`ALTER TABLE items ALTER n TYPE mood USING (id % 3)::text::mood`, 1)
	r.exec(`ROLLBACK; BEGIN; DROP TYPE mood`)
	r.commit("")

	t.Log("a promotion leaves none")
	r.begin(`ALTER TABLE items ALTER id TYPE bigint`, 1)
	pgtest.Must(t, r.Kill(t.Context(), "agent:"+r.twin().Name))
	r.exec(`ROLLBACK`)
	pgtest.Must(t, r.Mend(t.Context()))
	r.switchOver()
	r.expectAnswer(r.Leaders(r.primary)[0], noShadows, "true")
	r.compare()
}
