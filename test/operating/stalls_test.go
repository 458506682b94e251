package operating

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// stalls asks as a viewer.
func (d *deployment) stalls() (stalls []store.Stall) {
	out, _ := d.Output(d.t.Context(), "--as", "viewer", "stalls", "--json")
	for line := range bytes.Lines(out) {
		var stall store.Stall
		if json.Unmarshal(line, &stall) == nil {
			stalls = append(stalls, stall)
		}
	}
	return stalls
}

func (d *deployment) awaitStall(what string, wanted func(store.Stall) bool) (found store.Stall) {
	d.t.Helper()
	pgtest.Eventually(d.t, what, func() bool {
		stalls := d.stalls()
		if i := slices.IndexFunc(stalls, wanted); i >= 0 {
			found = stalls[i]
		}
		return found.Code != ""
	})
	return found
}

func TestStallsNameTheStatementAndOutliveAHandoff(t *testing.T) {
	d := start(t)
	b := d.browse()
	const card = "4111111111111111"
	app, standby := d.connect(d.Leaders("east")[1].Conninfo), d.connect(d.Leaders("west")[1].AdminConninfo)
	d.awaitPoint()

	// First a reader of the standby holds up a row, and then a schema change takes long there.
	d.exec(app, `CREATE TABLE shard_0005.cards (number text PRIMARY KEY); INSERT INTO shard_0005.cards SELECT generate_series(1000, 1900)`)
	d.awaitPoint()
	d.exec(standby, `BEGIN; SET LOCAL tidemark.internal = on; LOCK shard_0005.cards IN SHARE MODE`)
	d.exec(standby, `SELECT count(*) FROM shard_0005.cards WHERE number = '`+card+`'`)
	d.exec(app, `INSERT INTO shard_0005.cards VALUES ('6')`)
	held := d.awaitStall("the reader is on record", func(s store.Stall) bool {
		return s.Ongoing && s.Node == "n1" && s.Code == "lock_wait" && s.Table == "shard_0005.cards" && s.Statement == "SELECT count(*) FROM shard_0005.cards WHERE number ..."
	})
	d.exec(standby, `ROLLBACK`)
	d.awaitStall("its end is on record", func(s store.Stall) bool { return s.Began.Equal(held.Began) && !s.Ongoing })

	d.exec(app, `CREATE FUNCTION shard_0005.slow(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN
		IF current_setting('cluster_name') LIKE '%west%' AND NOT pg_try_advisory_xact_lock_shared(7) THEN PERFORM pg_sleep(0.5); END IF; RETURN $1; END$$`)
	d.awaitPoint()
	d.exec(standby, `SELECT pg_advisory_lock(7)`)
	d.exec(app, `ALTER TABLE shard_0005.cards ADD EXCLUDE (shard_0005.slow(number) WITH =) WHERE (number <> '`+card+`')`)
	const statement = "ALTER TABLE shard_0005.cards ADD EXCLUDE (shard_0005.slow(number) WITH ..."
	d.await("status names the statement", func(r *status.Report) bool { return len(r.HoldingBack) > 0 && r.HoldingBack[0].Statement == statement })
	replayed := d.awaitStall("the schema change is on record", func(s store.Stall) bool {
		return s.Node == "n1" && s.Table == "shard_0005.cards" && s.Statement == statement
	})
	b.await("#stalls", statement)
	d.exec(standby, `SELECT pg_advisory_unlock(7)`)
	d.awaitPoint()

	must(t, d.switchOver("west"))
	d.awaitPoint()
	d.awaitStall("the new standby has the record", func(s store.Stall) bool { return s.Began.Equal(replayed.Began) && !s.Ongoing && s.AgeMaxMillis > 1000 })
	if printed := d.tidemark("stalls"); !strings.Contains(printed, held.Began.Format("2006-01-02T15:04:05Z")) || strings.Contains(printed, card) {
		t.Errorf("the command prints:\n%s", printed)
	}
	b.run(`document.querySelector("#show-day").click()`)
	b.await("#chart", "24 h ago")
	if bars := b.run(`String(document.querySelectorAll("#chart .stall").length >= 2)`); bars != "true" {
		t.Error("the chart of the day lacks the stalls")
	}
}
