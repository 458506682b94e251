package operating

import (
	"context"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// falseSpool claims to hold more than its leader, and then gives it frames that a thief has prepared.
type falseSpool struct {
	wire.UnimplementedSpoolServer
	frames []*wire.Frame
}

func (s falseSpool) Compare(_ context.Context, leader *wire.Holding) (*wire.Holding, error) {
	return &wire.Holding{Lineage: leader.Lineage, Durable: int64(s.frames[len(s.frames)-1].LastCut())}, nil
}

func (s falseSpool) Relay(_ *wire.RelayOpen, stream wire.Spool_RelayServer) error {
	for i, prepared := range s.frames {
		frame := proto.CloneOf(prepared) // the leader may call again before an earlier call has ended
		frame.Number = uint64(i + 1)
		frame.Checksum = frame.Sum()
		if err := stream.Send(frame); err != nil {
			return err
		}
	}
	<-stream.Context().Done()
	return nil
}

// The thief takes the twin's stream, removes a commit and its checksums, and hands the rest, with the primary's words, to the
// honest leader. That would seal a digest which the primary never had, and the coordinator would publish it.
func TestAReplicasStolenKeyCannotFeedItsLeaderAFalseStream(t *testing.T) {
	t.Parallel()
	layout, ctx := payments.Layout{Nodes: 1, Shards: 1, Accounts: 10, Seed: 1}, t.Context()
	d := &deployment{labtest.Start(t, rig.Options{Nodes: 1, Shards: 1, Replicas: 1, Populate: trial.Populate(layout)}), t, layout}
	d.awaitPoint()
	must(t, d.Kill(ctx, "agent:west"))
	th := d.stealKey("west-n0-b", "west")

	feeding, stopFeeding := context.WithCancel(ctx)
	defer stopFeeding()
	feed := th.openFeed(feeding)
	primary := d.connect(d.Leaders("east")[0].Conninfo)
	d.exec(primary, `UPDATE shard_0000.accounts SET balance = balance + 1`)
	const question = `SELECT sum(balance)::bigint FROM shard_0000.accounts`
	var committed, applied int64
	var clock fleet.Timestamp
	must(t, primary.QueryRow(ctx, `SELECT tidemark.clock(), (`+question+`)`).Scan(&clock, &committed))
	var forged falseSpool
	for last := fleet.Timestamp(0); last < clock+fleet.Timestamp(time.Second.Microseconds()); {
		frame, err := feed.Recv()
		must(t, err)
		frame.Records = nil
		frame.RecordsSize = 0
		frame.Low = 0
		frame.High = 0
		for _, cut := range frame.Cuts {
			cut.Tags = nil
		}
		if len(frame.Cuts) > 0 {
			forged.frames = append(forged.frames, frame)
			last = frame.LastCut()
		}
	}
	stopFeeding()

	self, err := th.config.Server("west-n0-b")
	must(t, err)
	server := th.transport.NewServer()
	wire.RegisterSpoolServer(server, forged)
	go func() { _ = transport.Serve(ctx, server, self.Listen) }()
	// With the twin away, the leader has only the thief to turn to.
	must(t, d.Kill(ctx, "agent:east"))
	must(t, d.Start(ctx, "agent:west-n0-a"))
	pgtest.Eventually(t, "the leader has refused the frames, or they are published", func() bool {
		head, _ := th.store.Head(ctx)
		return head.U >= clock || strings.Contains(d.LogTail("agent-west-n0-a", 1<<20), "without the primary's word")
	})

	must(t, d.Start(ctx, "agent:east"))
	pgtest.Eventually(t, "a sync point covers the commit", func() bool {
		head, _ := th.store.Head(ctx)
		return head.U >= clock
	})
	must(t, d.connect(d.Leaders("west")[0].Conninfo).QueryRow(ctx, question).Scan(&applied))
	if applied != committed {
		t.Errorf("a sync point was published at which the balances are %d, and the primary's are %d", applied, committed)
	}
}
