package operating

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// thief has the key of an agent.
type thief struct {
	*deployment
	config    *config.Config
	transport *transport.Transport
	store     *store.Store
}

// steal takes the key of the agent of standby node n0, and stops that agent.
func (d *deployment) steal() *thief {
	must(d.t, d.Kill(d.t.Context(), "agent:west-n0"))
	return d.stealKey("west-n0-a", "west")
}

// stealKey leaves the key's rightful holder running.
func (d *deployment) stealKey(server string, site fleet.ClusterName) *thief {
	cfg, err := config.Load(d.ConfigPath())
	must(d.t, err)
	network, err := transport.New(cfg, server)
	must(d.t, err)
	d.t.Cleanup(network.Close)
	etcd, err := store.Open(cfg, site, network)
	must(d.t, err)
	d.t.Cleanup(etcd.Close)
	return &thief{d, cfg, network, etcd}
}

// openFeed takes the twin's stream from the end of its log.
func (th *thief) openFeed(ctx context.Context) wire.Feed_ShipClient {
	var end uint64
	must(th.t, th.connect(th.Leaders("east")[0].AdminConninfo).QueryRow(ctx,
		`SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint`).Scan(&end))
	conn, err := th.transport.Shared(th.config.Cluster("east").Node("n0").Servers[0].Address)
	must(th.t, err)
	// Like a true agent, it says who may take the stream from it: nobody.
	attending, err := wire.NewReliefClient(conn).Attend(ctx)
	must(th.t, err)
	must(th.t, attending.Send(&wire.Deputies{}))
	_, _ = attending.CloseAndRecv()
	open := func(from *wire.Position) wire.Feed_ShipClient {
		feed, err := wire.NewFeedClient(conn).Ship(ctx)
		must(th.t, err)
		must(th.t, feed.Send(&wire.ShipRequest{Request: &wire.ShipRequest_Open{Open: &wire.ShipOpen{
			Twin: &wire.Twin{Deployment: th.config.Deployment, Cluster: "east", Node: "n0", Reign: 1}, From: from,
		}}}))
		return feed
	}
	// Only a position with a true anchor makes a stream skip the log, so the thief first learns one.
	for feed := open(&wire.Position{Resume: end}); ; {
		frame, err := feed.Recv()
		must(th.t, err)
		for _, cut := range frame.Cuts {
			if at := cut.Position; at.Resume >= end {
				return open(&wire.Position{Resume: at.Resume, Mark: at.Mark, MarkLsn: at.MarkLsn})
			}
		}
	}
}

// claimToApply attends the barrier, and says that it has applied every target. It returns when it is turned away, or when a
// sync point has been published on its word.
func (th *thief) claimToApply(presence []byte, wordFor func(u int64) *wire.Word) error {
	ctx, cancel := context.WithTimeout(th.t.Context(), pgtest.Patience)
	defer cancel()
	elected, err := th.store.Coordinator(ctx, "west")
	must(th.t, err)
	coordinator, err := th.config.Coordinator(elected.Name)
	must(th.t, err)
	conn, err := th.transport.Shared(coordinator.Address)
	must(th.t, err)
	barrier, err := wire.NewBarrierClient(conn).Attend(ctx)
	must(th.t, err)
	_ = barrier.Send(&wire.Report{Node: "n0", Term: elected.Term, Presence: presence})
	sound := th.claimSound()
	for {
		directive, err := barrier.Recv()
		if err != nil || len(directive.Published) > 0 {
			return wire.FromStatus(err)
		}
		report := &wire.Report{Copied: true, Earliest: 1, Received: math.MaxInt64, Offer: math.MaxInt64, Sound: sound}
		for _, u := range directive.Targets {
			report.Seals = append(report.Seals, &wire.Seal{U: u, Digest: make([]byte, 32), Word: wordFor(u)})
		}
		_ = barrier.Send(report)
	}
}

// claimSound says that every line is sound against the timekeepers that the other node has.
func (th *thief) claimSound() []byte {
	other, err := th.config.Server("west-n1-a")
	must(th.t, err)
	conn, err := th.transport.Shared(other.Address)
	must(th.t, err)
	var runs fleet.Runs
	pgtest.Eventually(th.t, "the other node has sound lines", func() bool {
		status, _ := wire.NewStatusClient(conn).Describe(th.t.Context(), &wire.StatusRequest{})
		runs = fleet.DecodeRuns(status.GetApplying().GetSound())
		return len(runs) > 0
	})
	for i := range runs {
		runs[i].From, runs[i].Through = 0, math.MaxInt64/2
	}
	return runs.Encode()
}

func TestAStandbysStolenKeyHarmsNothingButItsOwnNodesProgress(t *testing.T) {
	d, ctx := start(t), t.Context()
	d.load()
	d.awaitPoint()
	th := d.steal()
	role, err := th.store.Role(ctx)
	must(t, err)
	refused := func(what string, err error) {
		t.Helper()
		if !problem.Has(wire.FromStatus(err), problem.Forbidden) {
			t.Errorf("%s: %v", what, err)
		}
	}

	for _, node := range role.Nodes {
		in, err := th.store.Incumbent(ctx, role, "east", node)
		must(t, err)
		_, err = th.store.Replace(ctx, role, "east", node, in, store.Leader{Server: "east-n0-a", System: in.System, Timeline: 99})
		refused("fencing a node of the primary", err)
		_, err = th.store.ReportSeal(ctx, role, node, in.Leader, 1)
		refused("forging a drain", err)

		conn, err := th.transport.Shared(th.config.Cluster("east").Node(node).Servers[0].Address)
		must(t, err)
		_, err = wire.NewTimekeeperClient(conn).Enlist(ctx, &wire.EnlistRequest{})
		refused("getting a key to push the primary's clock with", err)
	}

	// With the machine as well, the thief can show that it is at work in the server. But it has not got the primary's word.
	presence := []byte("a secret")
	intruder := d.connect(d.Leaders("west")[0].AdminConninfo)
	_, err = intruder.Exec(ctx, `SELECT pg_advisory_lock(tidemark.presence_lock($1))`, presence)
	must(t, err)
	err = th.claimToApply(presence, func(int64) *wire.Word { return nil })
	refused("publishing a sync point without the primary", err)
	if !strings.Contains(fmt.Sprint(err), "primary's word") {
		t.Errorf("that was refused for another reason: %v", err)
	}
	must(t, intruder.Close(ctx))
	if t.Failed() {
		t.FailNow()
	}

	// The primary moves its slot five times a second, so a few seconds of the stream give it every chance.
	feeding, stopFeeding := context.WithCancel(ctx)
	feed := th.openFeed(feeding)
	var first fleet.Timestamp
	var word *wire.Word
	for last := first; first == 0 || last.Sub(first) < 3*time.Second; {
		must(t, feed.Send(&wire.ShipRequest{Request: &wire.ShipRequest_Confirm{Confirm: math.MaxUint64}}))
		frame, err := feed.Recv()
		must(t, err)
		last = max(last, frame.LastCut())
		if len(frame.Cuts) > 0 {
			word = frame.Word
		}
		if first == 0 {
			first = last
		}
	}
	stopFeeding()
	refused("passing on the primary's word with nothing applied", th.claimToApply([]byte("a guess"), func(int64) *wire.Word { return word }))

	copiedAt := func() (at int64) {
		must(t, d.connect(d.Leaders("west")[0].AdminConninfo).QueryRow(ctx, `SELECT 'shard_0000.accounts'::regclass::oid::bigint`).Scan(&at))
		return at
	}
	before := copiedAt()
	must(t, d.Start(ctx, "agent:west-n0"))
	if r := d.awaitPoint(); r.Marker.ClockAhead() != 0 || copiedAt() != before {
		t.Errorf("the node was copied again, or the clock is ahead: %+v", r.Marker)
	}
	d.tidemark("verify", "--deep")
}

// The lab trusts every login, so this looks at who has logged in. Only the server's own agent renews as a superuser.
func TestNoMachineLogsInToAnotherAsASuperuser(t *testing.T) {
	d, ctx := start(t), t.Context()
	home, other := d.Leaders("east")[0], d.Leaders("east")[1]
	must(t, d.Kill(ctx, "agent:east-n0"))
	d.exec(d.connect(other.Conninfo), `BEGIN; UPDATE shard_0004.accounts SET balance = balance; PREPARE TRANSACTION 'tidemark:n0:abandoned'`)
	watcher := d.connect(home.AdminConninfo)
	var logins string
	pgtest.Eventually(t, "only narrow roles are left, and the transaction has been asked about", func() bool {
		must(t, watcher.QueryRow(ctx, `
			SELECT coalesce(string_agg(DISTINCT usename, ' ' ORDER BY usename), '') FROM pg_stat_activity
			WHERE application_name LIKE 'tidemark %' AND backend_type = 'client backend' AND EXISTS (TABLE tidemark.decisions)`).Scan(&logins))
		return logins == "tidemark_lease tidemark_peer"
	})
}
