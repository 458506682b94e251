package feed_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/feed"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// across commits one statement on n0, the home, and one on n1.
func (f *fleet) across(onHome, onOther string) (timestamp int64) {
	f.t.Helper()
	ctx := f.t.Context()
	var conns [2]*pgx.Conn
	for i := range conns {
		conn, err := pgx.Connect(ctx, f.Leaders(f.primary)[i].Conninfo)
		must(f.t, err)
		defer conn.Close(ctx)
		conns[i] = conn
	}
	run := func(conn *pgx.Conn, sql string, args ...any) string {
		results, err := conn.PgConn().Exec(ctx, fmt.Sprintf(sql, args...)).ReadAll()
		must(f.t, err)
		if rows := results[len(results)-1].Rows; len(rows) > 0 {
			return string(rows[0][0])
		}
		return ""
	}
	gid := fmt.Sprint("tidemark:n0:", time.Now().UnixNano())
	run(conns[0], "BEGIN; %s", onHome)
	ticket := run(conns[1], "BEGIN; %s; PREPARE TRANSACTION '%s'; SELECT tidemark.ticket()", onOther, gid)
	stamp := run(conns[0], "SELECT tidemark.decide('%s', '%s'); COMMIT; SELECT tidemark.last_commit_ts()", gid, ticket)
	run(conns[1], "COMMIT PREPARED '%s@%s'", gid, stamp)
	_, err := fmt.Sscan(stamp, &timestamp)
	must(f.t, err)
	return timestamp
}

// desk gives a configuration for somebody who has one certificate, and cannot reach any server.
func (f *fleet) desk(person string) []string {
	dir := f.t.TempDir()
	for _, name := range []string{"ca.crt", person + ".pem"} {
		text, err := os.ReadFile(filepath.Join(f.TLSDir(), name))
		must(f.t, err)
		must(f.t, os.WriteFile(filepath.Join(dir, name), text, 0o600))
	}
	text, err := os.ReadFile(f.ConfigPath())
	must(f.t, err)
	text = regexp.MustCompile(`user=\S+`).ReplaceAll(bytes.ReplaceAll(text, []byte(f.TLSDir()), []byte(dir)), []byte("user=nobody"))
	must(f.t, os.WriteFile(filepath.Join(dir, "tidemark.yaml"), text, 0o600))
	return []string{"-c", filepath.Join(dir, "tidemark.yaml"), "--as", person}
}

func at(timestamp int64) string { return time.UnixMicro(timestamp).UTC().Format(time.RFC3339Nano) }

func TestTheFeedTellsWhatWasCommitted(t *testing.T) {
	f := start(t, 0, nil)
	first := f.point()
	f.on(0, `CREATE TABLE shard_0000.t (id int PRIMARY KEY, v text)`, `INSERT INTO shard_0000.t VALUES (1, 'a'), (2, NULL)`)
	f.on(1, `CREATE TABLE shard_0002.t (id int PRIMARY KEY, v text)`)
	stamp := f.across(`UPDATE shard_0000.t SET v = 'b' WHERE id = 1`, `INSERT INTO shard_0002.t VALUES (1, '')`)
	f.on(0, `BEGIN; SET LOCAL tidemark.small_table_size = 0; DELETE FROM shard_0000.t WHERE id = 2; SAVEPOINT s; DELETE FROM shard_0000.t; ROLLBACK TO s;
			ALTER TABLE shard_0000.t ADD n int DEFAULT 7; UPDATE shard_0000.t SET n = 8; COMMIT`,
		`ALTER TABLE shard_0000.t RENAME TO u`, `ALTER TABLE shard_0000.u RENAME id TO k`, `UPDATE shard_0000.u SET k = 3`, `UPDATE shard_0000.u SET v = 'c'`)
	last := f.point()

	const ofShard0 = `n0 schema shard_0000.t CREATE TABLE shard_0000.t (id int PRIMARY KEY, v text)
		n0 insert shard_0000.t {id:1,v:a} | n0 insert shard_0000.t {id:2,v:null}
		%sn0 update shard_0000.t {id:1,v:a} {id:1,v:b}%s
		n0 delete shard_0000.t {id:2,v:null} | n0 schema shard_0000.t ALTER TABLE shard_0000.t ADD n int DEFAULT 7 | n0 update shard_0000.t {id:1,v:b,n:7} {id:1,v:b,n:8}
		n0 schema shard_0000.u ALTER TABLE shard_0000.t RENAME TO u
		n0 schema shard_0000.u ALTER TABLE shard_0000.u RENAME id TO k
		n0 update shard_0000.u {k:1,v:b,n:8} {k:3,v:b,n:8}
		n0 update shard_0000.u {k:3,v:b,n:8} {k:3,v:c,n:8}`
	whole := f.feed(first, last)
	f.expect(whole, fmt.Sprintf(ofShard0, "n1 schema shard_0002.t CREATE TABLE shard_0002.t (id int PRIMARY KEY, v text)\n", " | n1 insert shard_0002.t {id:1,v:}"))
	if !bytes.Contains(whole, fmt.Appendf(nil, `{"type":"commit","timestamp":"%d","id":"%[1]d-n0","changes":[{"node":"n0",`, stamp)) {
		t.Errorf("the transaction across nodes lacks its timestamp or its home:\n%s", whole)
	}
	for _, filter := range [][]string{{"--shard", "shard_0000"}, {"--table", "shard_0000.t"}, {"--table", "u"}, {"--shard", "shard_0000", "--table", "t"}} {
		f.expect(f.feed(first, last, filter...), fmt.Sprintf(ofShard0, "", ""))
	}

	t.Log("It resumes after any sync point.")
	middle := point{Number: (first.Number + last.Number) / 2}
	if halves := append(f.feed(first, middle), f.feed(middle, last)...); !bytes.Equal(halves, whole) {
		t.Errorf("its halves are\n%s", halves)
	}

	t.Log("The package gives the same.")
	var ids []string
	for event, err := range feed.Read(t.Context(), feed.Options{Config: f.ConfigPath(), AfterPoint: first.Number, ToPoint: last.Number}) {
		must(t, err)
		if commit, is := event.(*feed.Commit); is {
			if ids = append(ids, commit.ID()); commit.Timestamp == stamp {
				break
			}
		}
	}
	if len(ids) != 4 || !bytes.Contains(whole, []byte(ids[0])) {
		t.Errorf("up to the transaction across nodes it gives %v", ids)
	}

	t.Log("An auditor has the archive alone, and asks about one row.")
	f.tidemark("certs", "issue", "audrey", "--role", "auditor")
	auditor := f.desk("audrey")
	if archived := f.feed(first, last, auditor...); !bytes.Equal(archived, whole) {
		t.Errorf("from the archive it is\n%s", archived)
	}
	question := append([]string{"feed", "--table", "shard_0000.t", "--key", "id=1", "--since", at(stamp), "--until"}, at(last.U))
	f.expect(f.tidemark(append(question, auditor...)...), `n0 update shard_0000.t {id:1,v:a} {id:1,v:b}
		n0 schema shard_0000.t ALTER TABLE shard_0000.t ADD n int DEFAULT 7 | n0 update shard_0000.t {id:1,v:b,n:7} {id:1,v:b,n:8}
		n0 schema shard_0000.u ALTER TABLE shard_0000.t RENAME TO u
		n0 schema shard_0000.u ALTER TABLE shard_0000.u RENAME id TO k
		n0 update shard_0000.u {k:1,v:b,n:8} {k:3,v:b,n:8}`)
	f.expect(f.tidemark("feed", "--table", "t", "--key", "1", "--since", at(stamp), "--until", at(stamp)),
		`n0 update shard_0000.t {id:1,v:a} {id:1,v:b} | n1 insert shard_0002.t {id:1,v:}`)
	f.expect(f.tidemark("feed", "--since", at(stamp+1), "--until", at(stamp+1)), "")

	t.Log("Bad input is refused, and so is a viewer.")
	span := []string{"feed", "--after-point", first.String(), "--to-point", last.String()}
	f.fails(5, "no key for its rows", append(span, f.desk("viewer")...)...)
	f.fails(2, "cannot find any table for --table nope", append(span, "--table", "nope")...)
	f.fails(2, "cannot find any table for --shard shard_9", "feed", "--after-point", first.String(), "--follow", "--shard", "shard_9")
	f.fails(2, "it lacks the column nope", append(span, "--table", "t", "--key", "nope=1")...)
	f.fails(7, "the newest is", "feed", "--after-point", "999999999")
	f.fails(7, "the newest is", "feed", "--after-point", "1", "--to-point", "999999999")
	f.fails(7, "no sync point from before then", "feed", "--since", "2020-01-01T00:00:00Z")
	f.fails(7, "the newest sync point is at", "feed", "--after-point", "1", "--until", "2200-01-01T00:00:00Z")

	t.Log("Values keep their bytes, and Debezium's format has its types.")
	f.on(1, `CREATE TABLE public."a.b" (id bigint PRIMARY KEY, ok bool, x float8, b bytea, n numeric, s text, big text)`)
	created := f.point()
	f.on(1, `INSERT INTO public."a.b" VALUES (9007199254740993, true, 'NaN', '\x00ff', 1.50, E'"é\n', repeat('x', 600))`, `UPDATE public."a.b" SET ok = false, x = 0.5`)
	last = f.point()
	const values = `{"id":"9007199254740993","ok":"f","x":"0.5","b":"\\x00ff","n":"1.50","s":"\"é\n"},"unchanged":["big"]}`
	if out := f.feed(created, last, "--table", `public."a.b"`); !bytes.Contains(out, []byte(values)) {
		t.Errorf("it lacks %s:\n%s", values, out)
	}
	var envelopes []string
	for text := range bytes.Lines(f.feed(created, last, "--format", "debezium")) {
		var e struct {
			Op     string
			After  json.RawMessage
			Source struct{ Table string }
		}
		if must(t, json.Unmarshal(text, &e)); e.Op != "" {
			envelopes = append(envelopes, strings.ReplaceAll(e.Op+e.Source.Table+string(e.After), strings.Repeat("x", 600), "…"))
		}
	}
	if got := strings.Join(envelopes, " "); got != `ca.b{"id":9007199254740993,"ok":true,"x":"NaN","b":"AP8=","n":"1.50","s":"\"é\n","big":"…"} `+
		`ua.b{"id":9007199254740993,"ok":false,"x":0.5,"b":"AP8=","n":"1.50","s":"\"é\n","big":"__debezium_unavailable_value"}` {
		t.Errorf("the envelopes have %s", got)
	}

	t.Log("A table that joins the wanted ones with rows that were left out is an error.")
	f.on(0, `CREATE TABLE public.p (id int) PARTITION BY LIST (id); CREATE TABLE public.p1 PARTITION OF public.p FOR VALUES IN (1)`)
	parted := f.point()
	f.on(0, `INSERT INTO public.p VALUES (1)`, `CREATE TABLE public.p2 AS SELECT 2 AS id`, `ALTER TABLE public.p ATTACH PARTITION public.p2 FOR VALUES IN (2)`)
	last = f.point()
	f.expect(f.fails(2, "not wanted as public.p2", "feed", "--after-point", parted.String(), "--table", "p"), "n0 insert public.p1 {id:1}")

	t.Log("It needs no etcd for a span that is archived.")
	f.awaitArchived(last)
	must(t, f.Kill(t.Context(), "etcd:all"))
	if again := f.feed(first, middle, auditor...); !bytes.HasPrefix(whole, again) || len(again) == 0 {
		t.Errorf("without etcd it is\n%s", again)
	}
}

func TestALargeTransactionIsOneLineAndALargeTableIsTruncated(t *testing.T) {
	f := start(t, 0, nil)
	f.on(0, `CREATE TABLE shard_0000.t (id int PRIMARY KEY, v text)`)
	f.on(1, `CREATE TABLE shard_0002.t (id int PRIMARY KEY, v text)`)
	first := f.point()
	// The part is sent in pieces, and ends with a row that is never held whole on its way.
	stamp := f.across(`INSERT INTO shard_0000.t VALUES (1, 'home')`,
		`INSERT INTO shard_0002.t SELECT i, repeat(md5(i::text), 10) FROM generate_series(1, 60000) i; INSERT INTO shard_0002.t VALUES (0, repeat('y', 5000000))`)
	filled := f.point()
	f.awaitArchived(filled)
	f.on(1, `SET tidemark.small_table_size = 0; TRUNCATE shard_0002.t; INSERT INTO shard_0002.t VALUES (1, 'anew')`)
	last := f.point()

	out := f.feed(first, filled)
	var commits []line
	for _, l := range parse(t, out) {
		if l.Type == "commit" {
			commits = append(commits, l)
		}
	}
	if len(commits) != 1 || commits[0].ID != fmt.Sprint(stamp, "-n0") || len(commits[0].Changes) != 60002 || len(commits[0].Changes[60001].After) < 5000000 {
		t.Fatalf("it came as %d commits, in %d bytes", len(commits), len(out))
	}
	for i, c := range commits[0].Changes[1:60001] {
		if !bytes.HasPrefix(c.After, fmt.Appendf(nil, `{"id":"%d",`, i+1)) {
			t.Fatalf("row %d is %s", i+1, c.After)
		}
	}
	if !bytes.Equal(f.feed(first, filled, f.desk("operator")...), out) {
		t.Error("the archive gives something else")
	}
	f.expect(f.feed(filled, last, "--table", "shard_0002.t"), `n1 truncate shard_0002.t | n1 insert shard_0002.t {id:1,v:anew}`)
}

func TestTheFeedGoesOnThroughHandoffsAndMoves(t *testing.T) {
	f := start(t, 1, nil)
	ctx := t.Context()
	f.on(0, `ALTER TABLE shard_0000.accounts ALTER holder DROP NOT NULL; UPDATE shard_0000.accounts SET balance = 0, holder = NULL`)
	first := f.point()
	followed := f.follow(first)
	pay := func(node int) { f.on(node, `UPDATE shard_0000.accounts SET balance = balance + 1 WHERE id = 1`) }
	paid := func(node, balance int) string {
		return fmt.Sprintf("n%d update shard_0000.accounts {id:1,balance:%d,holder:null} {id:1,balance:%d,holder:null}\n", node, balance-1, balance)
	}
	rejoin := func() { f.tidemark("rejoin", "--yes", "--lost-writes", filepath.Join(t.TempDir(), "lost")) }

	pay(0)
	f.tidemark("switchover", "--yes")
	f.primary = "west"
	pay(0)
	good := f.point()
	pay(0)
	f.awaitArchived(f.point())
	f.tidemark("failover", "--yes", "--accept-loss", "--point", good.String())
	f.primary = "east"
	pay(0)
	rejoin()
	f.point()
	f.tidemark("failover", "--yes", "--accept-loss", "--to", "west")
	f.primary = "west"
	pay(0)
	rejoin()
	handedOver := f.point()
	want := paid(0, 1) + paid(0, 2) + paid(0, 3) + "undo " + good.String() + "\n" + paid(0, 3) + paid(0, 4)
	f.expect(followed(handedOver), want)

	t.Log("A shard moves to a new node and on, and that node is retired.")
	f.on(0, `UPDATE shard_0000.accounts SET holder = ''`)
	held := f.point()
	_, err := f.AddNode(ctx)
	must(t, err)
	must(t, trial.MoveShard(ctx, f.Lab, "shard_0000", "n2"))
	pay(2)
	must(t, trial.MoveShard(ctx, f.Lab, "shard_0000", "n1"))
	pay(1)
	must(t, f.RetireNode(ctx, "n2"))
	pay(1)
	last := f.point()
	var rows []byte
	for text := range bytes.Lines(f.feed(held, last, "--table", "shard_0000.accounts")) {
		if !bytes.Contains(text, []byte(`"op":"schema"`)) || bytes.Contains(text, []byte(`"after":{`)) || bytes.Contains(text, []byte(`"before":{`)) {
			rows = append(rows, text...)
		}
	}
	f.expect(rows, strings.ReplaceAll(paid(2, 5)+paid(1, 6)+paid(1, 7), "holder:null", "holder:"))

	t.Log("Whoever reads it later gets the same, from anywhere.")
	whole := followed(last)
	for _, desk := range [][]string{nil, f.desk("operator")} {
		if !bytes.Equal(f.feed(first, last, desk...), whole) {
			t.Errorf("read again with %v, it differs", desk)
		}
	}
	var before struct{ Number, Epoch, Nodes uint64 }
	for text := range bytes.Lines(f.tidemark("points", "--from", first.String(), "--json")) {
		m := before
		must(t, json.Unmarshal(text, &m))
		if before.Number > first.Number && m.Number < last.Number && (m.Epoch != before.Epoch || m.Nodes != before.Nodes) {
			for after := before.Number - 1; after <= m.Number; after++ {
				if part := f.feed(point{Number: after}, point{Number: m.Number + 1}); len(part) == 0 || !bytes.Contains(whole, part) {
					t.Errorf("resumed after sync point %d, it is\n%s", after, part)
				}
			}
		}
		before = m
	}
}

func TestTheWayBackIsAnnounced(t *testing.T) {
	f := start(t, 0, nil)
	f.on(0, `CREATE TABLE public.t (v text)`)
	first := f.point()
	followed := f.follow(first)
	f.on(0, `INSERT INTO public.t VALUES ('before')`)
	f.point()
	var failover struct{ Point uint64 }
	must(t, f.Kill(t.Context(), "east"))
	must(t, json.Unmarshal(f.tidemark("failover", "--yes", "--accept-loss", "--json"), &failover))
	f.primary = "west"
	f.on(0, `INSERT INTO public.t VALUES ('never published')`)
	must(t, f.Kill(t.Context(), "server:west", "agent:west"))
	must(t, f.Start(t.Context(), "east"))
	f.tidemark("failover", "--yes", "--accept-loss", "--to", "east")
	must(t, f.Mend(t.Context()))
	f.primary = "east"
	f.on(0, `INSERT INTO public.t VALUES ('back')`)
	f.tidemark("rejoin", "--yes", "--lost-writes", filepath.Join(t.TempDir(), "lost"))
	f.expect(followed(f.point()), fmt.Sprintf("n0 insert public.t {v:before}\nundo %d\nn0 insert public.t {v:back}", failover.Point))
}

func TestTheFeedStopsWhereCommitsAreNotOnRecord(t *testing.T) {
	for name, tune := range map[string]func(*config.Config){"archive": nil, "history alone": func(c *config.Config) { c.Archive.URL = "" }} {
		t.Run(name, func(t *testing.T) {
			f := start(t, 0, tune)
			f.on(1, `CREATE TABLE public.t (v text)`)
			first := f.point()
			f.on(1, `INSERT INTO public.t VALUES ('kept')`)
			kept := f.point()
			f.expect(f.feed(first, kept), "n1 insert public.t {v:kept}")

			must(t, f.Kill(t.Context(), "agent:east-n1-a"))
			f.on(1, `INSERT INTO public.t VALUES ('only in the copy')`)
			must(t, f.DropSlot(t.Context(), "east-n1-a"))
			must(t, f.Mend(t.Context()))
			if tune != nil { // with no archive, a copy waits for consent
				f.tidemark("recopy", "--node", "n1", "--yes", "--accept-unarchived")
			}
			copied := f.point()
			f.on(1, `INSERT INTO public.t VALUES ('later')`)
			last := f.point()

			want := "n1 insert public.t {v:kept}"
			if tune != nil {
				want = "" // the copy has replaced that history too
			}
			f.expect(f.fails(7, "go on with --after-point", "feed", "--follow", "--after-point", first.String()), want)
			f.expect(f.feed(copied, last), "n1 insert public.t {v:later}")
		})
	}
}
