package operating

import (
	"context"
	"crypto/rand"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// installRecipe sets a PgBouncer up as docs/operating/hooks.md says, with a database for each node.
func (d *deployment) installRecipe(dir string) (conninfo func(node string) string) {
	for _, cluster := range []string{"east", "west"} {
		databases := "[databases]\n"
		for _, server := range d.Leaders(cluster) {
			databases += server.Node + " = " + strings.Replace(server.Conninfo, " sslmode=disable", "", 1) + "\n"
		}
		if write(d.t, filepath.Join(dir, cluster+".ini"), databases); cluster == "east" {
			write(d.t, filepath.Join(dir, "primary.ini"), databases)
		}
	}
	conninfo = d.runPooler(dir, "%include "+filepath.Join(dir, "primary.ini")+"\n", "admin_users = app\nquery_wait_timeout = 0\n")
	write(d.t, filepath.Join(dir, "settings"), fmt.Sprintf("console='%s'\npatience=50\n", conninfo("pgbouncer")))
	return conninfo
}

// payers never try again, and never reconnect.
type payers struct {
	acknowledged atomic.Int64
	stopping     atomic.Bool
	running      sync.WaitGroup

	mu      sync.Mutex
	longest time.Duration
}

func (d *deployment) startPayers(pooled func(string) string) *payers {
	p, ctx := &payers{}, d.t.Context()
	for i := range 4 {
		home, other := d.connect(pooled("n0")).PgConn(), d.connect(pooled("n1")).PgConn()
		d.t.Cleanup(p.stop) // before the connections are closed
		p.running.Go(func() {
			for ; !p.stopping.Load(); time.Sleep(10 * time.Millisecond) {
				began := time.Now()
				err := pay(ctx, home, other, i%2 == 0)
				if e := database.ServerError(err); e.Code == "40001" && e.SchemaName == "tidemark" {
					continue // the machine has stalled between two steps, so an agent took the transaction for abandoned
				} else if err != nil {
					d.t.Errorf("a client got %v", err)
					return
				}
				p.acknowledged.Add(1)
				p.mu.Lock()
				p.longest = max(p.longest, time.Since(began))
				p.mu.Unlock()
			}
		})
	}
	return p
}

func pay(ctx context.Context, home, other *pgconn.PgConn, across bool) (err error) {
	const insert = "INSERT INTO public.payments VALUES (1)"
	send := func(conn *pgconn.PgConn, format string, args ...any) (lastValue string) {
		var results []*pgconn.Result
		if err == nil {
			results, err = conn.Exec(ctx, fmt.Sprintf(format, args...)).ReadAll()
		}
		if err != nil || len(results[len(results)-1].Rows) == 0 {
			return ""
		}
		return string(results[len(results)-1].Rows[0][0])
	}
	if !across {
		send(home, insert)
		return err
	}
	gid := "tidemark:n0:" + rand.Text()
	send(home, "BEGIN; "+insert)
	ticket := send(other, "BEGIN; "+insert+"; PREPARE TRANSACTION '%s'; SELECT tidemark.ticket()", gid)
	stamp := send(home, "SELECT tidemark.decide('%s', '%s'); COMMIT; SELECT tidemark.last_commit_ts()", gid, ticket)
	// An agent finishes the part if these fail.
	if err != nil {
		_ = home.Exec(ctx, "ROLLBACK").Close()
		return err
	}
	_ = other.Exec(ctx, fmt.Sprintf("COMMIT PREPARED '%s@%s'", gid, stamp)).Close()
	return nil
}

func (p *payers) awaitMore(t *testing.T) {
	t.Helper()
	before := p.acknowledged.Load()
	pgtest.Eventually(t, "the clients commit", func() bool { return t.Failed() || p.acknowledged.Load() > before+20 })
	p.mu.Lock()
	defer p.mu.Unlock()
	t.Logf("the longest transaction took %v", p.longest)
	p.longest = 0
}

func (p *payers) stop() {
	p.stopping.Store(true)
	p.running.Wait()
}

func TestTheRecipeForPgBouncerHidesASwitchoverAndFollowsAFailover(t *testing.T) {
	t.Parallel()
	ctx, dir := t.Context(), labtest.Dir(t)
	recipe, err := filepath.Abs("../../contrib/pgbouncer/tidemark-pgbouncer")
	must(t, err)
	veto := filepath.Join(dir, "veto")
	d := &deployment{t: t, Lab: labtest.Start(t, rig.Options{Nodes: 2, Shards: 2, RTT: 80 * time.Millisecond, Hooks: config.Hooks{
		BeforeSeal: fmt.Sprintf(`%q %q pause $TIDEMARK_EPOCH && test ! -e %q`, recipe, dir, veto),
		AfterOpen:  fmt.Sprintf(`%q %q follow $TIDEMARK_EPOCH $TIDEMARK_TO`, recipe, dir),
	}})}
	for _, server := range d.Leaders("east") {
		d.exec(d.connect(server.Conninfo), `CREATE TABLE public.payments (amount int)`)
	}
	pooled := d.installRecipe(dir)
	clients := d.startPayers(pooled)
	clients.awaitMore(t)

	err = d.switchOver("west")
	must(t, err)
	clients.awaitMore(t)
	write(t, veto, "")
	if err := d.switchOver("east"); err == nil || !strings.Contains(err.Error(), `"before_seal" failed`) {
		t.Fatalf("with a hook that fails after it has paused the pooler, the switchover gave %v", err)
	}
	clients.awaitMore(t)

	for args, refusal := range map[string]string{
		"pause 3": "a later order", "follow 1 east": "a later order", "follow 9 north": "no north.ini", "pause": "usage", "pause x": "usage", "stop 9": "usage",
	} {
		if out, err := exec.CommandContext(ctx, recipe, append([]string{dir}, strings.Fields(args)...)...).CombinedOutput(); err == nil || !strings.Contains(string(out), refusal) {
			t.Errorf("%s gave %v: %s", args, err, out)
		}
	}
	clients.awaitMore(t)
	clients.stop()
	if stored, err := trial.Ask[int64](ctx, d.Leaders("west")[0].Conninfo, `SELECT count(*) FROM public.payments`); err != nil || stored != clients.acknowledged.Load() {
		t.Errorf("%d payments were acknowledged, and %d are there: %v", clients.acknowledged.Load(), stored, err)
	}

	// A transaction that stays open makes the pause fail, and the pooler go on. Later it hangs on the lost region.
	open := d.connect(pooled("n0"))
	d.exec(open, `BEGIN`)
	write(t, filepath.Join(dir, "settings"), fmt.Sprintf("console='%s'\ntries=2\n", pooled("pgbouncer")))
	if out, err := exec.CommandContext(ctx, recipe, dir, "pause", "4").CombinedOutput(); err == nil || !strings.Contains(string(out), "stayed open") {
		t.Errorf("a pause beside an open transaction gave %v: %s", err, out)
	}
	writesTo := func(cluster string) {
		t.Helper()
		pgtest.Eventually(t, "the pooler writes to "+cluster, func() bool {
			ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
			defer cancel()
			return trial.Exec(ctx, pooled("n0"), `INSERT INTO public.payments VALUES (2)`) == nil
		})
	}
	writesTo("west")
	write(t, filepath.Join(dir, "settings"), fmt.Sprintf("console='%s'\ntries=1\ninsist=yes\n", pooled("pgbouncer")))
	if out, err := exec.CommandContext(ctx, recipe, dir, "pause", "4").CombinedOutput(); err != nil {
		t.Errorf("a pause that insists gave %v: %s", err, out)
	}
	d.awaitPoint()
	must(t, d.Pause(ctx, "west"))
	d.tidemark("-c", d.SiteConfigPath("east"), "failover", "--to", "east", "--yes", "--accept-loss", "--accept-unarchived")
	writesTo("east")
	pgtest.Eventually(t, "the pooler has ended the connection that hung", func() bool {
		ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
		defer cancel()
		_, err := open.PgConn().ReceiveMessage(ctx)
		return !pgconn.Timeout(err)
	})
}

func TestTheRecipeEndsNoTransactionOnThePrimaryThatItFollows(t *testing.T) {
	t.Parallel()
	ctx, dir, d := t.Context(), labtest.Dir(t), &deployment{t: t}
	server := pgtest.Start(t)
	for _, file := range []string{"east.ini", "primary.ini"} {
		write(t, filepath.Join(dir, file), fmt.Sprintf("[databases]\nn0 = host=127.0.0.1 port=%d user=postgres dbname=postgres\n", server.Port))
	}
	pooled := d.runPooler(dir, "%include "+filepath.Join(dir, "primary.ini")+"\n", "admin_users = app\n")
	write(t, filepath.Join(dir, "settings"), fmt.Sprintf("console='%s'\n", pooled("pgbouncer")))
	open := d.connect(pooled("n0"))
	d.exec(open, `BEGIN`)
	d.exec(d.connect(pooled("pgbouncer")), `RECONNECT`) // which marks its connection, as each RELOAD does with TLS
	if out, err := exec.CommandContext(ctx, "../../contrib/pgbouncer/tidemark-pgbouncer", dir, "follow", "2", "east").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	d.exec(open, `COMMIT`)
}

func TestTheRecipeEndsItsClientsIfATypesOIDMayDiffer(t *testing.T) {
	t.Parallel()
	const enum, usedUp = `CREATE TYPE state AS ENUM ('paid')`, `CREATE TEMP TABLE scratch (); `
	servers := map[string]*pgtest.Server{"east": pgtest.Start(t), "west": pgtest.Start(t)}
	dir, d := labtest.Dir(t), &deployment{t: t}
	for file, cluster := range map[string]string{"east.ini": "east", "west.ini": "west", "primary.ini": "east"} {
		write(t, filepath.Join(dir, file), fmt.Sprintf("[databases]\nn0 = host=127.0.0.1 port=%d user=postgres dbname=postgres pool_size=5\n", servers[cluster].Port))
	}
	pooled := d.runPooler(dir, "%include "+filepath.Join(dir, "primary.ini")+"\n", "admin_users = app\n")
	recipe := func(settings string, args ...string) error {
		write(t, filepath.Join(dir, "settings"), fmt.Sprintf("console='%s'\npatience=50\nlogin_patience=100\n%s\n", pooled("pgbouncer"), settings))
		if out, err := exec.CommandContext(t.Context(), "../../contrib/pgbouncer/tidemark-pgbouncer", append([]string{dir}, args...)...).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	}
	if err := recipe("login=user=stranger", "pause", "1"); err == nil || !strings.Contains(err.Error(), "set login") {
		t.Errorf("a pause that cannot list the types gave %v", err)
	}

	for i, c := range []struct {
		name, onEast, onWest, settings string
		isFailover, ends               bool
	}{
		{name: "a failover with no types", isFailover: true},
		// PgBouncer may or may not have closed the unused connections when the recipe looks, so one try shows little.
		{name: "a second one", isFailover: true},
		{name: "a third", isFailover: true},
		{name: "a fourth", isFailover: true},
		{name: "a fifth", isFailover: true},
		{name: "the same OIDs", onEast: enum, onWest: enum},
		{name: "a failover with a type", isFailover: true, ends: true},
		{name: "a table with other OIDs", onEast: usedUp + `CREATE TABLE t ()`, onWest: `CREATE TABLE t ()`},
		{name: "a column of its row type", onEast: `CREATE TABLE u (a t[])`, onWest: `CREATE TABLE u (a t[])`, ends: true},
		{name: "an enum with other OIDs", onEast: `DROP TABLE u; DROP TYPE state; ` + enum, onWest: `DROP TABLE u; DROP TYPE state; ` + enum, ends: true},
		{name: "no check", settings: "check_types=no"},
		{name: "no answer", settings: "login=user=stranger", isFailover: true, ends: true},
	} {
		epoch, to := fmt.Sprint(i+2), []string{"west", "east"}[i%2]
		servers["east"].Exec(c.onEast + `; SELECT`)
		servers["west"].Exec(c.onWest + `; SELECT`)
		client := d.connect(pooled("n0"))
		d.exec(client, `SELECT`)
		if !c.isFailover {
			must(t, recipe(c.settings, "pause", epoch))
		}
		must(t, recipe(c.settings, "follow", epoch, to))
		if err := client.PgConn().Exec(t.Context(), `SELECT`).Close(); (err != nil) != c.ends {
			t.Errorf("after %s, a client got %v", c.name, err)
		}
		pgtest.Eventually(t, "a new client reaches "+to, func() bool {
			port, err := trial.Ask[int](t.Context(), pooled("n0")+" default_query_exec_mode=exec", `SELECT inet_server_port()`)
			return err == nil && port == servers[to].Port
		})
	}
}
