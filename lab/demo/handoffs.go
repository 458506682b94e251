package demo

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func (s *stage) switchover(ctx context.Context) error {
	old := s.Primary()
	s.say("The load goes on while the regions swap roles. No acknowledged write is lost.")
	if err := s.handOver(ctx, "switchover"); err != nil {
		return err
	}
	if err := s.recover(ctx); err != nil {
		return err
	}
	s.say("\nA client that still carries the old epoch is refused, even by the new primary. So is anyone on %s.", old)
	stale := fmt.Sprintf("SET tidemark.epoch = %d; DELETE FROM pgbench_history", s.Reign().Epoch-1)
	if err := s.refused(ctx, s.Lab.Leaders(s.Primary())[0], stale); err != nil {
		return err
	}
	return s.refused(ctx, s.Lab.Leaders(old)[0], "DELETE FROM pgbench_history")
}

func (s *stage) failover(ctx context.Context) error {
	old := s.Primary()
	s.say("The primary's region is cut off from everything. It does not know, and takes payments until its lease runs out.")
	if err := s.fault("partition "+old, s.Lab.Partition(ctx, old)); err != nil {
		return err
	}
	if err := s.watch(ctx, 2); err != nil {
		return err
	}
	if err := s.handOver(ctx, "failover"); err != nil {
		return err
	}
	s.say("The old primary is still running, and nobody could tell it anything. It has fenced itself.")
	if err := s.refused(ctx, s.Lab.Leaders(old)[0], "DELETE FROM pgbench_history"); err != nil {
		return err
	}

	s.say("The region comes back. It lists what it committed after that sync point, undoes it, and becomes the standby.")
	if err := s.fault("heal", s.Lab.Heal(ctx)); err != nil {
		return err
	}
	const report = "lost-writes.jsonl"
	if err := s.tidemark(ctx, "rejoin", "--yes", "--lost-writes", report); err != nil {
		return err
	}
	lost, err := os.ReadFile(filepath.Join(s.Lab.Dir, report))
	if err != nil {
		return err
	}
	first, _, _ := strings.Cut(string(lost), "\n")
	s.say("  $ head -c 110 %s\n  %.110s\n", report, first)
	return s.recover(ctx)
}

// handOver runs a switchover or a failover, and tells the judge what it reported.
func (s *stage) handOver(ctx context.Context, kind string) error {
	to, started := s.Standby(), trial.Now()
	if err := s.tidemark(ctx, kind, "--to", to, "--yes"); err != nil {
		return err
	}
	finished := trial.Now()
	var record struct {
		Epoch int64 // the one that ended
		Point struct{ Number int64 }
	}
	if err := s.Tidemark(ctx, to, &record, "handoffs", "--last", "1"); err != nil {
		return err
	}
	s.AddHandoff(oracle.Handoff{
		Planned: kind == "switchover", Primary: to, Epoch: record.Epoch + 1, Point: record.Point.Number, Started: started, Finished: finished,
	})
	return nil
}
