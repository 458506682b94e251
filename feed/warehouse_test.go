package feed_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// The ledger has no key in the warehouse, so a row that was applied twice would stay.
const warehouseTables = `
	CREATE TABLE accounts (node text, shard text, id bigint, balance bigint, PRIMARY KEY (node, shard, id));
	CREATE TABLE ledger (node text, shard text, id bigint, amount bigint, created_at timestamptz)`

var warehouseColumns = map[string]string{"accounts": "id, balance", "ledger": "id, amount, created_at"}

// rowsAt gives a table's rows on all shards, as the warehouse should have them.
func (f *fleet) rowsAt(table string, p point) (all []string) {
	owners, err := trial.Owners(f.t.Context(), f.Lab)
	must(f.t, err)
	for _, server := range f.Leaders(map[string]string{"east": "west", "west": "east"}[f.primary]) {
		for shard, node := range owners {
			if node == server.Node {
				pgtest.Eventually(f.t, "the standby can be read", func() bool {
					rows, err := trial.Ask[[]string](f.t.Context(), server.AdminConninfo, fmt.Sprintf(
						`SELECT ARRAY(SELECT ROW('%s', '%s', %s)::text FROM tidemark.at(NULL::%[2]s.%[4]s, %[5]d))`, node, shard, warehouseColumns[table], table, p.D))
					all = append(all, rows...)
					return err == nil
				})
			}
		}
	}
	return slices.Sorted(slices.Values(all))
}

func TestTheExampleKeepsAWarehouseExactlyOnce(t *testing.T) {
	f := start(t, 0, nil)
	ctx := t.Context()
	program := filepath.Join(t.TempDir(), "warehouse")
	if out, err := exec.CommandContext(ctx, "go", "build", "-o", program, "../examples/warehouse").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	server := pgtest.New(t)
	must(t, server.Server.Init())
	must(t, server.Configure("shared_buffers = 16MB"))
	server.Boot()
	warehouse := server.Connect(pgserver.Superuser)
	server.Exec(warehouseTables)
	first := f.point()
	server.Exec(`INSERT INTO accounts SELECT (r::accounts).* FROM unnest($1::text[]) r`, f.rowsAt("accounts", first))
	command := func(more ...string) *exec.Cmd {
		args := []string{"-config", f.ConfigPath(), "-into", server.Conninfo(pgserver.Superuser), "-after-point", first.String()}
		cmd := exec.CommandContext(ctx, program, slices.Concat(args, more, []string{"accounts", "ledger"})...)
		cmd.Stderr = t.Output()
		return cmd
	}
	// during runs the program while something happens, and kills it once it has stored some of that.
	during := func(happen func()) {
		cmd := command()
		must(t, cmd.Start())
		load, err := trial.StartLoad(ctx, f.Lab, payments.Load{Layout: f.layout, Rate: 100, Seed: 1, Workers: 2}, "")
		must(t, err)
		happen()
		reached := f.point()
		pgtest.Eventually(t, "the warehouse follows", func() (there bool) {
			_ = warehouse.QueryRow(ctx, `SELECT point > $1 AND EXISTS (SELECT FROM ledger) FROM feed.position`, reached.Number).Scan(&there)
			return there
		})
		must(t, cmd.Process.Kill())
		_ = cmd.Wait()
		load.Abort()
	}

	during(func() {
		must(t, trial.MoveShard(ctx, f.Lab, "shard_0000", "n1"))
		_, err := trial.SplitShard(ctx, f.Lab, "shard_0002", "n0")
		must(t, err)
	})
	during(func() {
		f.tidemark("switchover", "--yes")
		f.primary = "west"
	})
	good := f.point()
	during(func() {
		f.on(0, `DELETE FROM shard_0001.ledger`, `UPDATE shard_0001.accounts SET balance = balance + 1`)
		f.awaitArchived(f.point())
	})
	f.tidemark("failover", "--yes", "--accept-loss", "--point", good.String())
	f.primary = "east"
	f.tidemark("rejoin", "--yes", "--lost-writes", filepath.Join(t.TempDir(), "lost"))
	during(func() {})

	last := f.point()
	must(t, command("-to-point", last.String()).Run())
	for table := range warehouseColumns {
		rows, _ := warehouse.Query(ctx, `SELECT t::text FROM `+table+` t ORDER BY t::text COLLATE "C"`)
		got, err := pgx.CollectRows(rows, pgx.RowTo[string])
		must(t, err)
		if want := f.rowsAt(table, last); !slices.Equal(got, want) {
			t.Errorf("the warehouse has these %d rows of %s:\n%v\nand should have %d:\n%v", len(got), table, got, len(want), want)
		}
	}
}
