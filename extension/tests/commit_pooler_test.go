package extension_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestLibpqSeesTheFenceMoveThroughPgBouncer(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	port := pgtest.FreePort(t)
	target := strings.Replace(s.Server.Conninfo("app"), " sslmode=disable", "", 1)
	settings := filepath.Join(filepath.Dir(s.Dir), "pgbouncer.ini")
	pgtest.Must(t, os.WriteFile(settings, fmt.Appendf(nil, "[databases]\nwas_open = %[1]s\nwas_fenced = %[1]s\n[pgbouncer]\n"+
		"listen_addr = 127.0.0.1\nlisten_port = %[2]d\nunix_socket_dir =\nauth_type = any\npool_mode = transaction\n", target, port), 0o644))
	args := []string{settings}
	if os.Geteuid() == 0 {
		args = []string{"-u", "nobody", settings}
	}
	pooler := exec.CommandContext(t.Context(), "/usr/sbin/pgbouncer", args...)
	pgtest.Must(t, pooler.Start())
	t.Cleanup(func() { _ = pooler.Wait() })
	pooled := func(pool string) string {
		return fmt.Sprintf("host=127.0.0.1 port=%d user=app sslmode=disable dbname=%s", port, pool)
	}
	pgtest.Eventually(t, "PgBouncer listens", func() bool {
		conn, err := pgx.Connect(t.Context(), pooled("was_open"))
		return err == nil && conn.Close(t.Context()) == nil
	})
	expectWritable := func(want bool, pool string) {
		t.Helper()
		err := s.Install.Run("psql", "-X", "-d", pooled(pool)+" target_session_attrs=read-write", "-c", "SELECT")
		if want != (err == nil) || err != nil && !strings.Contains(err.Error(), "read-only") {
			t.Errorf("pool %s: want it taken for writable: %v; got %v", pool, want, err)
		}
	}

	expectWritable(true, "was_open")
	commitExpect(t, admin, `SELECT tidemark.void_lease(false)`, "")
	expectWritable(false, "was_open")
	expectWritable(false, "was_fenced")
	commitExpect(t, admin, commitLongLease, "t")
	expectWritable(true, "was_fenced")
}
