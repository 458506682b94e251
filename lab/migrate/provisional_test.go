package migrate_test

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// allowScans lets tables be scanned, or takes away the function that a scan needs, so that a provisional table stays so.
func (f *fleet) allowScans(allow bool) {
	f.t.Helper()
	from, to := "page_images", "hidden_page_images"
	if allow {
		from, to = to, from
	}
	for _, server := range f.Servers() {
		pgtest.Must(f.t, trial.Exec(f.t.Context(), server.AdminConninfo, "SET tidemark.internal = on", fmt.Sprintf("ALTER FUNCTION tidemark.%s RENAME TO %s", from, to)))
	}
}

// awaitProvisional waits until the status names exactly these tables as provisional, and has a warning with this text, or none of quarantine.
func (f *fleet) awaitProvisional(warning string, provisional ...string) {
	f.t.Helper()
	pgtest.Must(f.t, trial.Until(f.t.Context(), pgtest.Patience, func(ctx context.Context) error {
		out, _ := f.Tidemark(ctx, "status", "--json").Output()
		var status struct {
			Provisional []string `json:"provisional_tables"`
			Archived    int64    `json:"archived_point"`
		}
		if err := json.Unmarshal(out, &status); err != nil {
			return err
		}
		slices.Sort(status.Provisional)
		if !slices.Equal(status.Provisional, provisional) || status.Archived == 0 ||
			!strings.Contains(string(out), warning) || warning == "" && strings.Contains(string(out), "quarantine") {
			return fmt.Errorf("the status is %s", out)
		}
		return nil
	}))
}

func (f *fleet) newestPoint() string {
	f.t.Helper()
	f.catchUp()
	point, err := trial.Ask[string](f.t.Context(), f.Leaders(f.standby)[0].AdminConninfo, "SELECT max(number)::text FROM tidemark.sync_points")
	pgtest.Must(f.t, err)
	return point
}

func (f *fleet) expectOutput(want string, args ...string) {
	f.t.Helper()
	out, err := f.Output(f.t.Context(), args...)
	if got := fmt.Sprint(string(out), err); !strings.Contains(got, want) {
		f.t.Fatalf("%v gives %s, and not %q", args, got, want)
	}
}

func (f *fleet) restores(point string, want []string) {
	f.t.Helper()
	spare, err := f.Spare(f.t.Context(), "restored"+point)
	pgtest.Must(f.t, err)
	defer spare.Down()
	f.tidemark("restore", "--point", point, "--into", spare.ConfigPath())
	(&fleet{Lab: spare, t: f.t}).expect(want, "east")
}

func TestATableStaysRightWhileItIsProvisional(t *testing.T) {
	f := start(t)
	run := func(statements ...string) {
		t.Helper()
		pgtest.Must(t, trial.Exec(t.Context(), f.Leaders(f.primary)[0].Conninfo,
			append([]string{"SET search_path = shard_1", "SET tidemark.small_table_size = 0"}, statements...)...))
	}
	const churn = `UPDATE t SET n = n + 1 WHERE id % 7 = n % 7; DELETE FROM t WHERE id = (SELECT min(id) FROM t); INSERT INTO t (id, n) SELECT max(id) + 1, 0 FROM t`
	f.awaitProvisional("") // the base backup is from before the table
	run(`CREATE SCHEMA shard_1; CREATE TABLE t (id int PRIMARY KEY, n int, a text, b int, c int, d int, e int, wide text) PARTITION BY HASH (id);
		CREATE TABLE t0 PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 0); CREATE TABLE t1 PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 1);
		INSERT INTO t SELECT g, g, repeat('a', g * 3), g, g, g, g, repeat('w', 1000 - g) FROM generate_series(1, 600) g;
		CREATE TABLE emptied AS SELECT 1 AS id, 2 AS spare`, churn)
	f.catchUp()

	// Three generations begin, two of them in one batch. A table that becomes empty needs no scan.
	f.allowScans(false)
	run("ALTER TABLE t ADD currency text DEFAULT 'EUR', DROP a", churn, "UPDATE t SET currency = NULL WHERE id % 5 = 0", "ALTER TABLE emptied DROP spare")
	f.awaitProvisional("", "shard_1.emptied", "shard_1.t0", "shard_1.t1")
	run("ALTER TABLE t DROP b;"+churn+"; ALTER TABLE t DROP c;"+churn, "RESET tidemark.small_table_size", "DROP TABLE emptied")
	// The new key has a column that updates have changed, without carrying the large values that are now bound to it.
	run("ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id, n)", "UPDATE t SET d = d + 1 WHERE id % 3 = 0", churn)
	provisional, wanted := f.newestPoint(), f.describe(f.primary)
	f.expect(wanted, f.standby)
	f.expectOutput("shard_1.t1 are NOT proved", "proof", "--recorded", "--key", filepath.Join(t.TempDir(), "key"), "--out", filepath.Join(t.TempDir(), "proof"))

	// The state is rebuilt after a crash, and passes to the other side.
	pgtest.Must(t, f.Kill(t.Context(), f.standby))
	pgtest.Must(t, f.Mend(t.Context()))
	run(churn)
	f.handOff("switchover")
	run(churn)
	f.awaitProvisional("", "shard_1.t0", "shard_1.t1")

	// A node that rejoins cannot prove such a table, even under a later id, and so cannot be promoted.
	f.catchUp()
	f.handOff("failover")
	f.tidemark("rejoin", "--yes")
	run(churn, "ALTER TABLE t DROP CONSTRAINT t_pkey", churn, "ALTER TABLE t ADD PRIMARY KEY (id)", churn, "ALTER TABLE t DROP d", churn)
	f.catchUp()
	f.awaitProvisional("until a scan shows", "shard_1.t0", "shard_1.t1")
	f.expectOutput("quarantine", "switchover", "--yes", "--to", f.standby)
	f.allowScans(true)
	f.awaitProvisional("")
	run(churn)
	f.compare()
	f.restores(provisional, wanted)

	// Damage that a drop leaves no digest for is still found, and mended once an operator has chosen the primary.
	f.allowScans(false)
	run("ALTER TABLE t DROP e")
	f.catchUp()
	pgtest.Must(t, trial.Exec(t.Context(), f.Leaders(f.standby)[0].AdminConninfo, "SET tidemark.internal = on",
		"UPDATE shard_1.t0 SET n = -1 WHERE id = (SELECT max(id) FROM shard_1.t0)"))
	f.allowScans(true)
	f.awaitProvisional("until a scan shows", "shard_1.t0")
	f.expectOutput("either may be the wrong one", "verify", "--deep")
	f.tidemark("repair", "--yes")
	f.awaitProvisional("")
	run(churn)
	f.compare()
	f.restores(f.newestPoint(), f.describe(f.primary))
}
