package operating

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// startPooler puts PgBouncer, in transaction mode, before every leader. Each is a database of that name.
func (d *deployment) startPooler() (conninfo func(server string) string) {
	settings := "[databases]\n"
	for _, server := range d.Servers() {
		settings += strings.ReplaceAll(server.Name, "-", "_") + " = " + strings.Replace(server.Conninfo, " sslmode=disable", "", 1) + "\n"
	}
	return d.runPooler(labtest.Dir(d.t), settings, "")
}

// runPooler starts PgBouncer with some settings before the section [pgbouncer], and some more in it.
func (d *deployment) runPooler(dir, settings, more string) (conninfo func(database string) string) {
	port := pgtest.FreePort(d.t)
	// Round robin makes sure that no client keeps its server connection by luck.
	settings += fmt.Sprintf("[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = %d\nunix_socket_dir =\nauth_type = any\n"+
		"pool_mode = transaction\ndefault_pool_size = 12\nmin_pool_size = 4\nserver_round_robin = 1\nlog_connections = 0\nlog_disconnections = 0\n", port)
	args := []string{write(d.t, filepath.Join(dir, "pgbouncer.ini"), settings+more)}
	if os.Geteuid() == 0 {
		args = append([]string{"-u", "nobody"}, args...)
	}
	d.daemon(exec.Command("/usr/sbin/pgbouncer", args...))
	conninfo = func(server string) string {
		return fmt.Sprintf("host=127.0.0.1 port=%d user=app sslmode=disable dbname=%s", port, strings.ReplaceAll(server, "-", "_"))
	}
	pgtest.Eventually(d.t, "PgBouncer listens", func() bool {
		conn, err := pgx.Connect(d.t.Context(), conninfo("pgbouncer"))
		return err == nil && conn.Close(d.t.Context()) == nil
	})
	return conninfo
}

// Python's stock driver commits across nodes through PgBouncer. Every sync point must hold exactly the transfers whose
// timestamps it covers, on both nodes.
func TestPythonCommitsAcrossNodesThroughPgBouncer(t *testing.T) {
	d, ctx := start(t), t.Context()
	pooled := d.startPooler()
	const clients, each = 4, 3
	from, to := d.layout.FirstAccount(0), d.layout.FirstAccount(4)
	first := d.awaitPoint().Marker

	var mu sync.Mutex
	var stamps []int64
	var all sync.WaitGroup
	for client := range int64(clients) {
		all.Go(func() {
			for range each {
				out, err := exec.CommandContext(ctx, "../../examples/python/transfer.py", "n0", pooled("east-n0-a"), payments.ShardName(0), fmt.Sprint(from+client),
					pooled("east-n1-a"), payments.ShardName(4), fmt.Sprint(to+client), "1").CombinedOutput()
				stamp, parseErr := strconv.ParseInt(strings.TrimSpace(string(out)), 10, 64)
				if err != nil || parseErr != nil {
					t.Errorf("%v: %s", err, out)
				}
				mu.Lock()
				stamps = append(stamps, stamp)
				mu.Unlock()
			}
		})
	}
	all.Wait()
	last := d.awaitPoint().Marker

	const simple = " default_query_exec_mode=simple_protocol"
	for i, sign := range []int64{-1, 1} {
		standby := d.connect(pooled(d.Leaders("west")[i].Name) + simple)
		sum := fmt.Sprintf("(SELECT sum(balance)::bigint FROM tidemark.at(NULL::%s.accounts, %%s))", payments.ShardName(4*i))
		d.exec(standby, "SELECT "+fmt.Sprintf(sum, last.D.String()))
		rows, _ := standby.Query(ctx, fmt.Sprintf("SELECT u, "+sum+" - "+sum+" FROM tidemark.sync_points WHERE d BETWEEN $1 AND $2", "d", "$1::bigint"), int64(first.D), int64(last.D))
		var u, moved, want int64
		_, err := pgx.ForEachRow(rows, []any{&u, &moved}, func() error {
			want = 0
			for _, stamp := range stamps {
				if stamp <= u {
					want += sign
				}
			}
			if moved != want {
				return fmt.Errorf("at %d, node %d has moved %d, not %d", u, i, moved, want)
			}
			return nil
		})
		if must(t, err); rows.CommandTag().RowsAffected() < 2 {
			t.Error("no sync point was checked")
		}
	}

	// Server connections that the pooler opened before a handoff follow it, both ways.
	const update = "UPDATE shard_0000.accounts SET holder = 'pooled' WHERE id = 0"
	old, next := d.connect(pooled("east-n0-a")+simple), d.connect(pooled("west-n0-a")+simple)
	d.exec(old, "BEGIN; SET LOCAL tidemark.epoch = 1; "+update+"; COMMIT")
	d.tidemark("failover", "--yes", "--accept-loss")
	if _, err := old.Exec(ctx, update); database.ServerError(err).Code != fenced {
		t.Errorf("the old primary gave %v", err)
	}
	d.refuses(pooled("west-n0-a")+simple, []string{fenced}, "BEGIN; SET LOCAL tidemark.epoch = 1; "+update+"; COMMIT")
	d.exec(next, update)
}

// The Go client's commits carry parameters, and are answered by a notice. Both must pass the pooler, and reach the right client.
func TestTheGoClientCommitsThroughPgBouncer(t *testing.T) {
	d, ctx := start(t), t.Context()
	pooled := d.startPooler()
	const unprepared = " default_query_exec_mode=exec"
	fleet, err := client.New(client.Config{Servers: []client.Server{
		{Node: "n0", Conninfo: pooled("east-n0-a") + unprepared}, {Node: "n1", Conninfo: pooled("east-n1-a") + unprepared},
	}})
	must(t, err)
	defer fleet.Close()
	credit := func(shard int, account int64) client.Part {
		part := client.Part{Shard: payments.ShardName(shard), Batch: &pgx.Batch{}}
		part.Batch.Queue("UPDATE "+part.Shard+".accounts SET balance = balance + 1 WHERE id = $1", d.layout.FirstAccount(shard)+account)
		return part
	}
	first := d.awaitPoint().Marker

	stamps := make([][]int64, 4) // by account
	var all sync.WaitGroup
	for account := range stamps {
		all.Go(func() {
			for i := range 10 {
				parts := []client.Part{credit(0, int64(account)), credit(4, int64(account))}
				seen := fleet.Clock()
				receipt, err := fleet.Commit(ctx, parts[i%2:]...)
				if err != nil || receipt.Timestamp <= seen {
					t.Errorf("after %d, got %+v: %v", seen, receipt, err)
				}
				stamps[account] = append(stamps[account], int64(receipt.Timestamp))
			}
		})
	}
	all.Wait()
	last := d.awaitPoint().Marker

	standby := d.connect(d.Leaders("west")[1].AdminConninfo)
	balance := "(SELECT balance FROM tidemark.at(NULL::" + payments.ShardName(4) + ".accounts, %s) WHERE id = %d)"
	d.exec(standby, "SELECT "+fmt.Sprintf(balance, last.D.String(), 0))
	for account, mine := range stamps {
		id := d.layout.FirstAccount(4) + int64(account)
		rows, _ := standby.Query(ctx, "SELECT u, "+fmt.Sprintf(balance, "d", id)+" - "+fmt.Sprintf(balance, "$1::bigint", id)+
			" FROM tidemark.sync_points WHERE d BETWEEN $1 AND $2", int64(first.D), int64(last.D))
		var u, credited int64
		_, err := pgx.ForEachRow(rows, []any{&u, &credited}, func() error {
			if want, _ := slices.BinarySearch(mine, u+1); credited != int64(want) {
				return fmt.Errorf("at %d, account %d has %d credits, and the receipts say %d", u, id, credited, want)
			}
			return nil
		})
		if must(t, err); rows.CommandTag().RowsAffected() < 2 {
			t.Error("no sync point was checked")
		}
	}
}
