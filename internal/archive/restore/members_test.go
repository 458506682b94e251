package restore_test

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// The server has a new disk and no agent, so only the configuration knows that applications may find it.
func TestARestoreDoesNotOpenAServerOfTheDeployment(t *testing.T) {
	expectStaysFenced(t, func(conninfo string) string { return strings.Replace(conninfo, "127.0.0.1", "localhost", 1) })
}

func TestARestoreDoesNotOpenAServerOfTheDeploymentThroughAProxy(t *testing.T) {
	expectStaysFenced(t, func(conninfo string) string {
		member, err := pgx.ParseConfig(conninfo)
		pgtest.Must(t, err)
		proxy, err := net.Listen("tcp", "127.0.0.1:0")
		pgtest.Must(t, err)
		t.Cleanup(func() { proxy.Close() })
		pass := func(to, from net.Conn) {
			_, _ = io.Copy(to, from)
			to.Close()
		}
		go func() {
			for client, err := proxy.Accept(); err == nil; client, err = proxy.Accept() {
				if server, err := net.Dial("tcp", net.JoinHostPort(member.Host, fmt.Sprint(member.Port))); err == nil {
					go pass(server, client)
					go pass(client, server)
				}
			}
		}()
		return fmt.Sprint(conninfo, " port=", proxy.Addr().(*net.TCPAddr).Port)
	})
}

func expectStaysFenced(t *testing.T, anotherWay func(conninfo string) string) {
	s, ctx := startSite(t, rig.Options{}), t.Context()
	point, member := s.archived(), s.Leaders("west")[0]
	pgtest.Must(t, s.Kill(ctx, "agent:"+member.Name))
	pgtest.Must(t, s.EmptyDisk(ctx, "server:"+member.Name))
	into := filepath.Join(t.TempDir(), "into.yaml")
	pgtest.Must(t, os.WriteFile(into, fmt.Appendf(nil, "clusters: [{nodes: [{name: n0, servers: [{conninfo: %q}]}, {name: n1, servers: [{conninfo: %q}]}]}]",
		anotherWay(member.AdminConninfo), s.spare.Leaders("east")[1].AdminConninfo), 0o600))

	var r restore.Result
	s.run(&r, "restore --point", point.Number, "--into", into)
	if err := trial.Exec(ctx, member.AdminConninfo, `CREATE TABLE public.second_writer ()`); database.ServerError(err).Code != "25006" {
		t.Errorf("a write beside the primary gave %v", err)
	}
	pgtest.Must(t, trial.Exec(ctx, s.spare.Leaders("east")[1].AdminConninfo, `CREATE TABLE public.notes ()`))
	if !slices.Equal(r.Fenced, []fleet.NodeName{"n0"}) {
		t.Errorf("the restore says that %v refuse writes", r.Fenced)
	}
}
