package client_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// The conninfo lacks default_query_exec_mode=exec, so the clients keep prepared statements, which PgBouncer does not follow.
func TestAPoolerNeverMakesAClientRunAnothersStatement(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	s.Exec(`CREATE SCHEMA shard_a; CREATE TABLE shard_a.t (balance int); INSERT INTO shard_a.t VALUES (100)`)
	s.Exec(`SELECT tidemark.enrol('d', 'east', 'a', 'primary', 1, 'shard_*', '{}')`)
	s.Exec(`SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 600000, 20000)`)
	port := pgtest.FreePort(t)
	settings := filepath.Join(filepath.Dir(s.Dir), "pgbouncer.ini")
	pgtest.Must(t, os.WriteFile(settings, fmt.Appendf(nil, "[databases]\npostgres = %s\n[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = %d\n"+
		"unix_socket_dir =\nauth_type = any\npool_mode = transaction\ndefault_pool_size = 1\n",
		strings.Replace(s.Server.Conninfo("postgres"), " sslmode=disable", "", 1), port), 0o644))
	args := []string{settings}
	if os.Geteuid() == 0 {
		args = []string{"-u", "nobody", settings}
	}
	pooler := exec.CommandContext(t.Context(), "/usr/sbin/pgbouncer", args...)
	pgtest.Must(t, pooler.Start())
	t.Cleanup(func() { _ = pooler.Wait() })
	pooled := fmt.Sprintf("host=127.0.0.1 port=%d user=postgres dbname=postgres sslmode=disable", port)
	var other *pgx.Conn
	pgtest.Eventually(t, "PgBouncer listens", func() bool {
		var err error
		other, err = pgx.Connect(t.Context(), pooled)
		return err == nil
	})
	defer other.Close(t.Context())

	clientFor := func(sql string) func() error {
		c, err := client.New(client.Config{Connections: 1, Servers: []client.Server{{Node: "a", Conninfo: pooled}}})
		pgtest.Must(t, err)
		t.Cleanup(c.Close)
		return func() error {
			batch := &pgx.Batch{}
			batch.Queue(sql, 30)
			_, err := c.Commit(t.Context(), client.Part{Shard: "shard_a", Batch: batch})
			return err
		}
	}
	debit := clientFor(`UPDATE shard_a.t SET balance = balance - $1`)
	credit := clientFor(`UPDATE shard_a.t SET balance = balance + $1`)
	pgtest.Must(t, debit())
	// The pool's one connection now stands for another, on which the first client has prepared nothing.
	_, err := other.Exec(t.Context(), `DEALLOCATE ALL`)
	pgtest.Must(t, err)
	pgtest.Must(t, credit())

	want := 100
	if debit() == nil {
		want = 70
	}
	var balance int
	pgtest.Must(t, s.Connect("postgres").QueryRow(t.Context(), `SELECT balance FROM shard_a.t`).Scan(&balance))
	if balance != want {
		t.Errorf("the balance is %d, and should be %d", balance, want)
	}
}
