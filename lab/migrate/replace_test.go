package migrate_test

import (
	"context"
	"encoding/json"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

type statusReport struct {
	Point       uint64
	HoldingBack []struct {
		Code, Cause, Hint string
		Shards            []string
	} `json:"holding_back"`
}

func (f *fleet) status() (report statusReport) {
	f.t.Helper()
	out, _ := f.Tidemark(f.t.Context(), "status", "--json").Output()
	pgtest.Must(f.t, json.Unmarshal(out, &report))
	return report
}

// stoppedAt waits until status says that replay fails, in all of these words, and gives the statement's id.
func (f *fleet) stoppedAt(words ...string) (id string) {
	f.t.Helper()
	pgtest.Eventually(f.t, "status names "+strings.Join(words, ", "), func() bool {
		holdups := f.status().HoldingBack
		if len(holdups) != 1 || holdups[0].Code != "schema_change_failed" || !strings.Contains(holdups[0].Hint, "tidemark replace --node n0") {
			return false
		}
		for _, word := range words {
			if !strings.Contains(holdups[0].Cause, word) {
				return false
			}
		}
		id = regexp.MustCompile(`statement (\w+)`).FindStringSubmatch(holdups[0].Cause)[1]
		return true
	})
	return id
}

func (f *fleet) run(conninfo, sql string) {
	f.t.Helper()
	_, err := f.connect(conninfo).Exec(f.t.Context(), sql)
	pgtest.Must(f.t, err)
}

func (f *fleet) ask(server rig.Server, sql string) string {
	f.t.Helper()
	answer, err := trial.Ask[string](f.t.Context(), server.AdminConninfo, "SELECT coalesce(("+sql+")::text, 'NULL')")
	pgtest.Must(f.t, err)
	return answer
}

func (f *fleet) expectAnswer(server rig.Server, sql, want string) {
	f.t.Helper()
	if got := f.ask(server, sql); got != want {
		f.t.Fatalf("on %s, %s gives %s, and not %s", server.Name, sql, got, want)
	}
}

// This follows docs/runbooks/failed-statement.md.
func TestAnOperatorReplacesAStatementThatFailsOnTheStandby(t *testing.T) {
	f := start(t)
	primary, standby := f.Leaders(f.primary)[0], f.Leaders(f.standby)[0]
	f.run(primary.Conninfo, `CREATE SCHEMA shard_1; CREATE TABLE shard_1.fees (id int PRIMARY KEY, rate int); INSERT INTO shard_1.fees VALUES (1, 5);
		CREATE TABLE shard_1.other AS SELECT 1 AS i`)
	f.catchUp()
	copied := f.ask(standby, "SELECT 'shard_1.fees'::regclass::oid")

	// Only the primary has this collation, as if only its machine had the locale.
	f.run(primary.AdminConninfo, `SET tidemark.internal = on; CREATE COLLATION pg_catalog.regional FROM "C"`)
	f.run(primary.Conninfo, `BEGIN; INSERT INTO shard_1.fees VALUES (2, 6); ALTER TABLE shard_1.fees ADD note text COLLATE regional;
		INSERT INTO shard_1.fees VALUES (3, 7, 'new'); CREATE INDEX by_note ON shard_1.fees (note COLLATE regional); COMMIT`)
	id := f.stoppedAt("ADD note text COLLATE regional", "table shard_1.fees", `collation "regional" for encoding "UTF8" does not exist`)
	if shards := f.status().HoldingBack[0].Shards; len(shards) != 1 || shards[0] != "shard_1" {
		t.Fatalf("status blames %v", shards)
	}
	if out, err := f.Output(t.Context(), "replace", "--node", "n0"); err != nil || !strings.Contains(string(out), id) {
		t.Fatalf("replace shows %s, %v", out, err)
	}

	const add = "ALTER TABLE shard_1.fees ADD note text"
	for _, try := range []struct {
		flags   []string
		refusal string
	}{
		{[]string{"--skip"}, `Column "note" is missing here`},
		{[]string{"--with", add + " DEFAULT 'x'"}, "the replacement changes shard_1.fees"},
		{[]string{"--with", add, "--with", "ALTER TABLE shard_1.fees ALTER rate TYPE int USING rate + 1"}, "the replacement changes shard_1.fees"},
		{[]string{"--with", add, "--with", "ALTER TABLE shard_1.other ADD j int DEFAULT 1"}, "the replacement changes shard_1.other"},
		{[]string{"--with", add, "--with", "DROP TABLE shard_1.other"}, "the replacement changes shard_1.other"},
		{[]string{"--with", add, "--with", "TRUNCATE shard_1.other"}, "cannot replay TRUNCATE"},
		{[]string{"--with", add}, "of the same batch fails too"},
	} {
		_, err := f.Output(t.Context(), append([]string{"replace", "--node", "n0", "--statement", id, "--yes"}, try.flags...)...)
		if err == nil || !strings.Contains(err.Error(), try.refusal) {
			t.Fatalf("replace %q gave %v", try.flags, err)
		}
	}

	// The replacement outlives the agent and the server.
	pgtest.Must(t, f.Restart(t.Context(), standby.Name))
	id = f.stoppedAt("CREATE INDEX by_note")
	_, err := f.Output(t.Context(), "replace", "--node", "n0", "--statement", id, "--skip", "--yes")
	pgtest.Must(t, err)
	if _, err := f.Output(t.Context(), "replace", "--node", "n0", "--statement", id, "--skip", "--yes"); err == nil {
		t.Fatal("a statement that has passed was replaced")
	}
	f.run(primary.Conninfo, "UPDATE shard_1.fees SET note = 'later' WHERE id = 1")
	f.catchUp()
	const fees = "SELECT string_agg(f::text, ' ' ORDER BY id) FROM shard_1.fees f"
	f.expectAnswer(standby, fees, "(1,5,later) (2,6,) (3,7,new)")
	f.expectAnswer(standby, "SELECT 'shard_1.fees'::regclass::oid", copied)

	spare, err := f.Spare(t.Context(), "restored")
	pgtest.Must(t, err)
	point := strconv.FormatUint(f.status().Point, 10)
	pgtest.Must(t, trial.Until(t.Context(), pgtest.Patience, func(ctx context.Context) error {
		_, err := f.Output(ctx, "restore", "--point", point, "--into", spare.ConfigPath())
		return err
	}))
	f.expectAnswer(spare.Leaders("east")[0], fees, "(1,5,later) (2,6,) (3,7,new)")

	// A row that fails only on the standby names its table too.
	f.run(primary.AdminConninfo, `SET tidemark.internal = on; CREATE FUNCTION pg_catalog.regional(int) RETURNS int IMMUTABLE RETURN $1`)
	f.run(primary.Conninfo, `CREATE FUNCTION shard_1.f(i int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN regional(i); END';
		CREATE TABLE shard_1.indexed (i int); CREATE INDEX ON shard_1.indexed (shard_1.f(i))`)
	f.catchUp()
	f.run(primary.Conninfo, "INSERT INTO shard_1.indexed VALUES (1)")
	pgtest.Eventually(t, "status names the table and the function", func() bool {
		holdups := f.status().HoldingBack
		return len(holdups) == 1 && holdups[0].Code == "row_failed" &&
			strings.Contains(holdups[0].Cause, "table shard_1.indexed: function regional(integer) does not exist")
	})
	f.run(standby.AdminConninfo, `SET tidemark.internal = on; CREATE FUNCTION pg_catalog.regional(int) RETURNS int IMMUTABLE RETURN $1`)
	f.catchUp()
}
