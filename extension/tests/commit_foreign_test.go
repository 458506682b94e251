package extension_test

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// startLinked gives a node with a foreign server "peer", which is another node of its deployment. Its table "far" has a key.
func startLinked(t *testing.T) (lossServer, *pgtest.Server) {
	s := startLossServer(t)
	s.Exec(`CREATE EXTENSION postgres_fdw`)
	peer := linkTo(t, s.Server, "peer")
	peer.Exec(`CREATE UNIQUE INDEX ON far (a)`)
	return s, peer
}

// This node has committed nothing since its watermark, so only the other node's commit is at risk.
func TestARetryThroughAForeignTableWaitsForTheWatermark(t *testing.T) {
	s, peer := startLinked(t)
	peer.Exec(`CREATE FUNCTION settle(loud bool) RETURNS int LANGUAGE plpgsql AS $$BEGIN IF loud THEN RAISE 'paid before'; END IF; RETURN (SELECT a FROM public.far); END$$;
		CREATE VIEW quiet AS SELECT settle(false) AS a; CREATE VIEW loud AS SELECT settle(true) AS a`)
	s.Exec(`CREATE FOREIGN TABLE quiet (a int) SERVER peer; CREATE FOREIGN TABLE shout (a int) SERVER peer OPTIONS (table_name 'loud');
		CREATE TABLE routed (a int) PARTITION BY LIST (a); ALTER TABLE routed ATTACH PARTITION peer DEFAULT;
		CREATE FUNCTION paid() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN EXISTS (TABLE peer); END'`)
	s.tell(0)
	commitExpect(t, s.admin, `INSERT INTO peer VALUES (1)`, "")
	const bounded = noLoss + `; SET tidemark.max_loss_timeout = 1`
	for _, retry := range []string{`INSERT INTO peer VALUES (1)`, `INSERT INTO routed VALUES (1)`, `SELECT paid()`, `TABLE quiet`, `TABLE shout`,
		`DO $$BEGIN PERFORM FROM peer; RAISE 'paid before'; END$$`} {
		app := s.Connect("postgres")
		commitExpect(t, app, bounded, "")
		if got := commitAsk(t, app, retry); got != "cut off" && got != "TM001" {
			t.Errorf("%s: got %q", retry, got)
		}
	}
	// A plain read does not wait, here or there.
	commitExpect(t, s.admin, bounded, "", `TABLE peer`, "1", `BEGIN READ ONLY; SELECT paid(); COMMIT`, "t")
}

func TestMaxLossCoversEveryWayToWriteThroughTheWrapper(t *testing.T) {
	s, peer := startLinked(t)
	commitExpect(t, s.admin, `CREATE FOREIGN TABLE pg_temp.near (a int) SERVER peer OPTIONS (schema_name 'public', table_name 'far');
		INSERT INTO near VALUES (7)`, "", noLoss, "")
	for _, write := range []string{`TABLE peer_paying`, `BEGIN READ ONLY; TABLE peer_paying; COMMIT`, `ANALYZE peer_paying`,
		`INSERT INTO near VALUES (2)`, `COPY near FROM PROGRAM 'echo 3'`, `TRUNCATE near`} {
		commitExpect(t, s.admin, write, "TM001")
	}
	commitExpect(t, peer.Connect("postgres"), `SELECT string_agg(a::text, ' ') FROM far`, "7")
}

func TestAnalyzingAForeignViewThatWritesCountsAsAWrite(t *testing.T) {
	s, peer := startLinked(t)
	peer.Exec(`DROP INDEX far_a_idx`)
	commitExpect(t, s.admin, payment+`; ANALYZE peer_paying`, "0A000", payment+`; ANALYZE peer`, "")
	commitExpect(t, peer.Connect("postgres"), `SELECT count(*) FROM far`, "0")
}

// A successor does not wait for the end of the lease, so only a second machine can say that the rows read here are current.
func TestAForeignServerCommitsOnlyOnceThisOneIsKnownToLead(t *testing.T) {
	s, peer := startLinked(t)
	commitExpect(t, s.admin, payment, "")
	hearingGrant(t, s.admin, "p", hearingSecret)
	app := s.Connect("postgres")
	answer := frozenSend(t, app, `INSERT INTO peer TABLE t`)
	hearingNext(t, hearingPeer(s.Server), hearingNote{})
	commitExpect(t, s.admin, `SELECT tidemark.void_lease(false)`, "")
	hearingExpect(t, answer, "25006")
	commitExpect(t, peer.Connect("postgres"), `SELECT count(*) FROM far`, "0")
}

func TestDblinkSplitsNoTransactionAcrossNodes(t *testing.T) {
	s, peer := startLinked(t)
	stock := commitPlainServer(t)
	stock.Exec(`CREATE TABLE far (a int)`)
	s.Exec(`CREATE EXTENSION dblink`)
	commitExpect(t, s.admin, `SELECT dblink_connect('open', 'peer'), dblink_connect('peer')`, "OK")
	send := func(to, sql string) string { return fmt.Sprintf(`SELECT dblink_exec(%s $sql$%s$sql$)`, to, sql) }
	const credit = `INSERT INTO far VALUES (1) -- for you`
	for _, split := range []string{
		payment + `; ` + send(`'open',`, credit), send(`'open',`, credit) + `; ` + payment, payment + `; ` + send(``, credit),
		payment + `; ` + send(`'`+peer.Conninfo("postgres")+` application_name=mine',`, credit),
		payment + `; SELECT * FROM dblink('peer', 'TABLE paying', true) AS r (a int)`,
		payment + `; ` + send(``, `BEGIN`) + `; ` + send(``, credit) + `; ` + send(``, `COMMIT`),
		`DO $$BEGIN PERFORM dblink_exec('peer', 'INSERT INTO far VALUES (1)'); ` + payment + `; END$$`,
		`INSERT INTO t SELECT length(dblink_exec('peer', 'CREATE TABLE made ()'))`,
		payment + `; SELECT dblink_send_query('open', 'TABLE paying'); SELECT * FROM dblink_get_result('open') AS r (a int)`,
	} {
		commitExpect(t, s.admin, split, "0A000")
	}
	// dblink reports any failure of this commit as an internal error.
	commitExpect(t, s.admin, payment+`; SELECT dblink_open('c', 'TABLE paying'); SELECT * FROM dblink_fetch('c', 1) AS r (a int); SELECT dblink_close('c')`, "XX000")
	commitExpect(t, s.admin, `SELECT count(*) FROM t`, "0", `SELECT dblink_disconnect('open')`, "OK")
	commitExpect(t, s.Connect("postgres"), noLoss, "", `BEGIN READ ONLY; `+send(`'peer',`, credit), "0A000")
	commitExpect(t, peer.Connect("postgres"), `SELECT count(*) FROM far`, "0", `SELECT to_regclass('made') IS NULL`, "t")

	commitExpect(t, s.admin, send(`'peer',`, credit), "INSERT 0 1",
		payment+`; SELECT * FROM dblink('peer', 'SHOW port;') AS r (port int)`, fmt.Sprint(peer.Port))
	for _, whole := range []string{
		`BEGIN READ ONLY; ` + send(``, `INSERT INTO far VALUES (2)`) + `; COMMIT`,
		`INSERT INTO t SELECT * FROM dblink('peer', 'TABLE far') AS r (a int)`,
		payment + `; ` + send(``, `CREATE TEMP TABLE scratch AS TABLE far`), payment + `; ` + send(``, `VACUUM far`),
		payment + `; ` + send(`'`+stock.Conninfo("postgres")+`',`, credit),
		payment + `; ` + send(`'`+s.Conninfo("postgres")+`',`, `INSERT INTO loud VALUES (1)`),
		`BEGIN; ` + payment + `; ` + send(``, `BEGIN; INSERT INTO far VALUES (3); PREPARE TRANSACTION 'tidemark:n0:a'`) + `;
			SELECT tidemark.decide('tidemark:n0:a', ticket) FROM dblink('SELECT tidemark.ticket()') AS r (ticket text); COMMIT`,
	} {
		commitExpect(t, s.admin, whole+`; SELECT 'done'`, "done")
	}
	commitExpect(t, peer.Connect("postgres"), `SELECT count(*) FROM far`, "2")

	// What dblink has done outside cannot be rolled back, so a client must not be told to try again.
	commitExpect(t, s.Connect("postgres"), `BEGIN; `+send(`'`+stock.Conninfo("postgres")+`',`, credit)+`; SET LOCAL tidemark.epoch = 99`, "INSERT 0 1", payment, "cut off")
}
