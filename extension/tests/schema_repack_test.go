package extension_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestRepackLeavesBothSidesEqual(t *testing.T) {
	pgtest.Needs(t, "pg_repack")
	w := startSchemaTwins(t)
	repack := func(options ...string) (string, error) {
		var out strings.Builder
		cmd := w.primary.Install.Command("pg_repack", append(options, "-h", "127.0.0.1", "-p", fmt.Sprint(w.primary.Port), "-U", pgserver.Superuser, "-d", "postgres")...)
		cmd.Stdout, cmd.Stderr = &out, &out
		pgtest.Must(t, cmd.Start())
		// If its cleaning up crashes the server, it tries again for ever.
		defer time.AfterFunc(pgtest.Patience, func() { _ = cmd.Process.Kill() }).Stop()
		err := cmd.Wait()
		return out.String(), err
	}
	w.exec(w.admin, `CREATE EXTENSION pg_repack`)
	w.replicates(`CREATE TABLE dropped (id int PRIMARY KEY, gone bigint, note text, doc text);
		INSERT INTO dropped SELECT g, g * 1e12, 'note ' || g, repeat(md5(g::text), g) FROM generate_series(1, 300) g;
		ALTER TABLE dropped DROP gone; CREATE INDEX ON dropped (note);
		CREATE TABLE added AS SELECT generate_series(1, 300) id; ALTER TABLE added ADD PRIMARY KEY (id), ADD currency text DEFAULT 'EUR'`)

	for _, options := range [][]string{{"--exclude-extension=tidemark"}, {"--table=s.dropped", "--only-indexes"}, {"--table=s.added", "--order-by=id DESC"}} {
		w.exec(w.app, `UPDATE dropped SET note = note || '.' WHERE id < 9`)
		if out, err := repack(options...); err != nil || strings.Contains(out, "ERROR") || !strings.Contains(out, "repacking") {
			t.Fatalf("pg_repack %v: %v\n%s", options, err, out)
		}
		if _, rows := w.read(); rows != 8 {
			t.Fatalf("pg_repack %v sent %d rows to the standby", options, rows-8)
		}
		w.replicates(`UPDATE dropped SET note = 'later' WHERE id = 300; DELETE FROM added WHERE id = (SELECT max(id) FROM added)`)
	}
	if out, _ := repack("--table=tidemark.tables"); !strings.Contains(out, "ERROR:  cannot") {
		t.Fatalf("pg_repack of our own table said:\n%s", out)
	}
	w.fails(w.admin, `CREATE TRIGGER t AFTER INSERT ON tidemark.tables EXECUTE FUNCTION suppress_redundant_updates_trigger()`, "0A000")
	w.replicates(`INSERT INTO added VALUES (0)`)
}
