package operating

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/operate/status"
)

func TestStatusNamesAFunctionThatFailsOnlyOnTheStandby(t *testing.T) {
	d := start(t)
	app, standby := d.connect(d.Leaders("east")[0].Conninfo), d.connect(d.Leaders("west")[0].AdminConninfo)
	d.exec(standby, `ALTER SYSTEM SET tidemark.code_timeout = '1s'`)
	d.exec(standby, `SELECT pg_reload_conf(); SET tidemark.internal = on`)

	for name, misdeed := range map[string]string{"loops": `LOOP END LOOP`, "lies": `RAISE 'lies(integer)' USING ERRCODE = 'TM002'`} {
		define := `CREATE OR REPLACE FUNCTION shard_0000.` + name + `(i int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN %s RETURN i; END$$`
		d.exec(app, fmt.Sprintf(define, fmt.Sprintf(`IF inet_server_port() = %d THEN %s; END IF;`, standby.Config().Port, misdeed)))
		d.exec(app, fmt.Sprintf(`CREATE TABLE shard_0000.%[1]s_here (i int); CREATE INDEX ON shard_0000.%[1]s_here (shard_0000.%[1]s(i))`, name))
		d.awaitPoint()
		d.exec(app, `INSERT INTO shard_0000.`+name+`_here VALUES (1)`)
		// The server's message could quote a row, so only an operator gets it.
		report := d.awaitAs("operator", "the function is named", func(r *status.Report) bool {
			return len(r.HoldingBack) == 1 && r.HoldingBack[0].Code == "row_failed"
		})
		if cause := report.HoldingBack[0].Cause; !strings.Contains(cause, name+"(integer)") || !strings.Contains(cause, name+"_here") {
			t.Fatalf("the cause is %q", cause)
		}

		// This is what the guide advises.
		d.exec(standby, fmt.Sprintf(define, ""))
		d.exec(app, fmt.Sprintf(define, ""))
		d.awaitPoint()
	}
}
