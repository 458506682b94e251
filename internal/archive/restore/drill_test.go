package restore_test

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/audit/proof"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func TestADrillCanBeRepeatedAndDestroysNothingElse(t *testing.T) {
	s, ctx := startSite(t, rig.Options{}, createNotes, `CREATE TABLE public.passing (id int)`), t.Context()
	file, into := filepath.Join(t.TempDir(), "drill.json"), s.into()
	drill := func(want moment, published bool) (record proof.Drill) {
		t.Helper()
		var checked proof.Drill
		s.run(&record, "drill --out", file, into)
		s.run(&checked, "drill check", file)
		if record.Point < want.Number || record.Published != published || record.Rows == 0 || record.ElapsedMS == 0 || checked.Checksum != record.Checksum {
			t.Fatalf("after sync point %d the record is %+v", want.Number, record)
		}
		if s.digest(s.target(), "shard_0000.notes") != want.notes {
			t.Fatal("the target has other notes than the primary")
		}
		return record
	}
	drill(s.note("first"), true)
	if err := trial.Exec(ctx, s.target().AdminConninfo, `INSERT INTO public.passing VALUES (1)`); database.ServerError(err).Code != "25006" {
		t.Errorf("a write that the next drill would destroy gave %v", err)
	}
	s.write(`DROP TABLE public.passing`, `ALTER TABLE shard_0000.notes ADD seen bool DEFAULT true`)
	second := s.note("second")
	if drill(second, true); ask[bool](s, s.target(), `SELECT to_regclass('public.passing') IS NOT NULL`) {
		t.Error("a table of the first drill outlives the second")
	}

	t.Log("a server of the deployment is refused, even with an empty disk and under another address")
	s.fails(refused, "a server of the deployment", "drill --into", s.ConfigPath(), "--wait", pgtest.Patience)
	member := s.Leaders("west")[0]
	pgtest.Must(t, s.Kill(ctx, "etcd:all", "agent:all"))
	into += " --wait 1s" // for etcd; the archive has all that it will get
	pgtest.Must(t, s.EmptyDisk(ctx, "server:"+member.Name))
	for _, conninfo := range []string{member.AdminConninfo, s.relayTo(member)} {
		other := filepath.Join(t.TempDir(), "into.yaml")
		pgtest.Must(t, os.WriteFile(other, fmt.Appendf(nil, "clusters: [{nodes: [{name: n0, servers: [{conninfo: %q}]}, {name: n1, servers: [{conninfo: %q}]}]}]",
			conninfo, s.spare.Leaders("east")[1].AdminConninfo), 0o600))
		s.fails(refused, "a server of the deployment", "drill --wait 1s --into", other)
	}
	if ask[bool](s, member, `SELECT to_regclass('tidemark.node') IS NOT NULL`) {
		t.Error("a drill that was refused has changed the server")
	}

	t.Log("without etcd")
	last := drill(second, false)

	t.Log("a restore and a drill do not replace each other")
	s.fails(refused, "It holds a drill", "restore --point", last.Point, into)
	s.run(nil, "restore --point", last.Point, s.into())
	pgtest.Must(t, trial.Exec(ctx, s.target().AdminConninfo, `INSERT INTO shard_0000.notes (note) VALUES ('of value')`))
	s.fails(refused, "a restore that was not a drill", "drill", into)
}

// relayTo gives a way to a server through another port.
func (s *site) relayTo(server rig.Server) (conninfo string) {
	config, err := pgx.ParseConfig(server.AdminConninfo)
	pgtest.Must(s.T, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	pgtest.Must(s.T, err)
	s.Cleanup(func() { listener.Close() })
	pass := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		to.Close()
	}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			if far, err := net.Dial("tcp", net.JoinHostPort(config.Host, fmt.Sprint(config.Port))); err == nil {
				go pass(far, client)
				go pass(client, far)
			}
		}
	}()
	return fmt.Sprintf("%s port=%d", server.AdminConninfo, listener.Addr().(*net.TCPAddr).Port)
}

func TestATargetThatHasAnythingToLoseIsRefused(t *testing.T) {
	s := startSite(t, rig.Options{}, createNotes)
	on := func(server rig.Server, sql ...string) {
		t.Helper()
		pgtest.Must(t, trial.Exec(t.Context(), server.AdminConninfo, sql...))
	}
	s.archived()
	on(s.Leaders("east")[0], `CREATE ROLE billing`, `ALTER ROLE billing RENAME TO invoicing`)
	point, into := s.archived(), s.into()

	on(s.target(), `CREATE SCHEMA dba`, `CREATE FUNCTION dba.report() RETURNS int RETURN 1`)
	s.fails(refused, "dba.report", "drill", into)
	s.fails(refused, "dba.report", "restore --point", point.Number, into)

	t.Log("another database's role has the name of one that was made after the base snapshot")
	on(s.target(), `DROP SCHEMA dba CASCADE`, `CREATE DATABASE warehouse`, `CREATE ROLE billing LOGIN`, `ALTER ROLE app RENAME TO aside`)
	s.fails(refused, "billing", "drill", into)
	on(s.target(), `DROP DATABASE warehouse`, `DROP ROLE billing`, `ALTER ROLE aside RENAME TO app`)
	s.restore(point)

	t.Log("the roles of that restore stay, and may now be another database's")
	into = s.into()
	on(s.target(), `CREATE DATABASE warehouse`)
	s.fails(refused, "warehouse", "drill", into)
	on(s.target(), `DROP DATABASE warehouse`)

	t.Log("one of them is in the way of a rename")
	s.fails(refused, "Drop that role", "restore --point", point.Number, into)
	on(s.target(), `SET tidemark.internal = on; DROP ROLE invoicing`)
	s.run(nil, "restore --point", point.Number, into)
}
