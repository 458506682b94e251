package operating

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"

	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// Whoever can renew a lease can also give one that etcd has refused. So only the node's own machines and the coordinators do.
func TestNoAgentRenewsTheLeaseOfAnotherNode(t *testing.T) {
	d, ctx := start(t), t.Context()
	watcher := d.connect(d.Leaders("east")[0].AdminConninfo)
	is := func(condition string) func() bool {
		return func() (holds bool) {
			must(t, watcher.QueryRow(ctx, `SELECT `+condition+` FROM tidemark.state()`).Scan(&holds))
			return holds
		}
	}
	must(t, d.Kill(ctx, "agent:east-n0", "coordinator:east"))
	var then int64
	must(t, watcher.QueryRow(ctx, `SELECT clock + 2000 * lease_ms FROM tidemark.state()`).Scan(&then))
	pgtest.Eventually(t, "the standby's coordinator has renewed the lease", is(fmt.Sprint(`writable AND clock > `, then)))

	must(t, d.Kill(ctx, "coordinator:west"))
	pgtest.Eventually(t, "the lease has run out, and nobody uses the role", is(`NOT writable AND NOT EXISTS (SELECT FROM pg_stat_activity WHERE usename = 'tidemark_lease')`))
}

func TestAStolenKeyIsNotBelievedWhileItsServerIsDown(t *testing.T) {
	d, ctx := start(t), t.Context()
	d.load()
	d.awaitPoint()
	th := d.steal()
	must(t, d.Kill(ctx, "server:west-n0"))
	feeding, stopFeeding := context.WithCancel(ctx)
	defer stopFeeding()
	var word *wire.Word
	for feed, words := th.openFeed(feeding), 0; words < 50; {
		frame, err := feed.Recv()
		must(t, err)
		for range frame.Cuts {
			word = frame.Word
			words++
		}
	}
	err := th.claimToApply([]byte("a guess"), func(int64) *wire.Word { return word })
	if !strings.Contains(fmt.Sprint(err), "cannot accept reports") {
		t.Errorf("passing on the primary's word with nothing applied gave: %v", err)
	}
}

// put writes a key as an attacker would, without Tidemark's own encoder, which escapes characters.
func (th *thief) put(key string, value any) {
	settings, err := th.transport.EtcdTLS(th.config.Etcd[0])
	must(th.t, err)
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{th.config.Etcd[0].Client}, TLS: settings})
	must(th.t, err)
	defer client.Close()
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	must(th.t, encoder.Encode(value))
	// Raft may drop a proposal, as at an election, and etcd then leaves it to the client to ask again. A refusal is final.
	pgtest.Eventually(th.t, "etcd has answered", func() bool {
		_, err = client.Put(th.t.Context(), "/tidemark/"+th.config.Deployment+"/"+key, text.String())
		failure, fromEtcd := errors.AsType[rpctypes.EtcdError](err)
		dropped := err != nil && strings.Contains(err.Error(), "raft proposal dropped") // etcd passes that on as plain text
		return !dropped && (!fromEtcd || failure.Code() != codes.Unavailable)
	})
	must(th.t, err)
}

func TestAStolenKeyCanNeitherMisleadNorBlockAFailover(t *testing.T) {
	d, ctx := start(t), t.Context()
	d.awaitPoint()
	th := d.steal()
	role, err := th.store.Role(ctx)
	must(t, err)
	in, err := th.store.Incumbent(ctx, role, "west", "n0")
	must(t, err)
	_, err = th.store.Replace(ctx, role, "west", "n0", in, store.Leader{Server: "west-n1-a"})
	if !problem.Has(wire.FromStatus(err), problem.Forbidden) {
		t.Errorf("naming another node's server as its leader: %v", err)
	}

	// The list fits into one request to etcd. With its names spelled out in the handoff's record, it would not.
	tables := make([]store.DamagedTable, 1000)
	for i := range tables {
		tables[i] = store.DamagedTable{Node: "n0", Shard: "s", Table: strings.Repeat("<", 900)}
	}
	must(t, d.Start(ctx, "agent:west-n0"))
	d.awaitPoint()
	th.put(fmt.Sprintf("epochs/%020d/quarantine/n0", role.Reign), tables)
	d.tidemark("failover", "--yes", "--accept-loss", "--accept-damage")
}

func TestOneMachinesRecordsDoNotDecideARebuild(t *testing.T) {
	d, ctx := start(t), t.Context()
	d.awaitPoint()
	must(t, d.Kill(ctx, "agent:west-n0"))
	d.exec(d.connect(d.Leaders("west")[0].AdminConninfo), `SET tidemark.internal = on;
		UPDATE tidemark.pins SET highest_epoch = 2, reign = 2,
		       role = role || '{"epoch": 2, "reign": 2, "primary": "west", "standby": "east", "diverged": true}'`)
	// Every handoff is now refused, with the advice to rebuild.
	d.exits(4, "switchover", "--yes")
	out, err := d.Tidemark(ctx, "rebuild", "--yes").CombinedOutput()
	if err == nil || !strings.Contains(string(out), "--believe west-n0-a") {
		t.Fatalf("the rebuild gave %v:\n%s", err, out)
	}
	must(t, d.Kill(ctx, "server:west-n0"))
	d.tidemark("rebuild", "--yes", "--without", "west-n0-a")
	d.await("east is still the primary", func(r *status.Report) bool { return r.Primary == "east" && r.Epoch > 1 })
}

func TestAStolenKeyIsNotBelievedWhileItsServerRefusesTheCoordinator(t *testing.T) {
	d := start(t)
	ctx := t.Context()
	d.awaitPoint()
	th := d.steal()
	d.exec(d.connect(d.Leaders("west")[0].AdminConninfo), `SET tidemark.internal = on; UPDATE pg_authid SET rolcanlogin = false`)
	// The thief keeps reading, so that it has the primary's word for every target.
	feed := th.openFeed(ctx)
	var word *wire.Word
	err := th.claimToApply([]byte("a guess"), func(u int64) *wire.Word {
		for word.GetThrough() < u {
			frame, err := feed.Recv()
			must(t, err)
			word = frame.Word
		}
		return word
	})
	if !strings.Contains(fmt.Sprint(err), "cannot accept reports") {
		t.Errorf("passing on the primary's word with nothing applied gave: %v", err)
	}
}
