package replicate_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAFailoverThatAcceptsDamageLosesNothingThatIsSecured(t *testing.T) {
	w := startTwins(t)
	w.pointAfter(w.commit(`DELETE FROM documents WHERE id > 4`))
	w.standby.Exec(`SET tidemark.internal = on;
		UPDATE documents SET version = 99 WHERE id = 1; DELETE FROM documents WHERE id = 2; INSERT INTO documents VALUES (5, 99)`)
	w.commit(`UPDATE documents SET version = version + 1 WHERE id IN (1, 3); DELETE FROM documents WHERE id = 2; INSERT INTO documents VALUES (5, 10)`)
	last := w.commit(`INSERT INTO accounts VALUES (3, 7)`)
	var log string
	pgtest.Eventually(t, "the table is in quarantine, and the last commit is secured", func() bool {
		log += w.log.take()
		status := w.command("status", "--json")
		status.Stdout, status.Stderr = nil, nil
		out, _ := status.Output()
		var got struct {
			Secured int64 `json:"secured,string"`
		}
		return json.Unmarshal(out, &got) == nil && got.Secured >= last && strings.Contains(log, "tables are in quarantine")
	})
	w.stopPrimary()
	w.primary.Crash()

	pgtest.Must(t, w.command("failover", "--yes", "--accept-damage").Run())
	const rows = `SELECT string_agg(concat_ws(':', id, version, length(body)), ' ' ORDER BY id) || ' ' || (SELECT sum(balance) FROM accounts) FROM documents`
	if got := ask[string](w, w.standby, rows); got != "1:1:3200 3:1:3200 4:0:3200 5:10 207" {
		t.Errorf("the new primary has %s", got)
	}
}
