package demo

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func (s *stage) start(ctx context.Context) (err error) {
	data := layout(s.Seed)
	s.say("East is the primary and west the standby. Each has %d PostgreSQL servers; east holds %d shards of %s accounts.",
		data.Nodes, data.Shards, humanize.Comma(int64(data.Accounts)))
	s.say("etcd spans both and a third site. All that passes between the sites is delayed as on a real link.\n")
	s.Trial, err = trial.Start(ctx, rig.Options{
		Dir: s.Dir, BinDir: s.BinDir, RTT: 80 * time.Millisecond, Progress: func(step string) { s.say("  %s", step) },
	}, data)
	if err != nil {
		return err
	}
	s.Follow(ctx, topology.Clusters()...)
	if err := s.openConsole(ctx); err != nil {
		return err
	}
	return s.tidemark(ctx, "status")
}

func (s *stage) stockTools(ctx context.Context) error {
	primary, standby := s.Lab.Leaders(s.Primary())[0], s.Lab.Leaders(s.Standby())[0]
	s.say("Applications need no change. New tables are replicated too.")
	if out, err := s.Lab.PostgresTool(ctx, "pgbench", "--initialize", primary.Conninfo).CombinedOutput(); err != nil {
		return fmt.Errorf("pgbench --initialize: %w: %s", err, out)
	}
	const transactions = "400"
	out, err := s.Lab.PostgresTool(ctx, "pgbench", "--transactions", transactions, primary.Conninfo).CombinedOutput()
	if err != nil {
		return fmt.Errorf("pgbench: %w: %s", err, out)
	}
	s.say("\n  $ pgbench --initialize %[1]s && pgbench --transactions %s %[1]s", primary.Name, transactions)
	if _, err := s.AwaitFresh(ctx); err != nil {
		return err
	}
	if err := s.awaitReadable(ctx, s.Points.Newest()); err != nil {
		return err
	}
	const query = "SELECT count(*), sum(delta) FROM pgbench_history"
	want, err := s.psql(ctx, primary, query)
	if err != nil {
		return err
	}
	s.say("The standby has the same, and takes no writes of its own.")
	if got, err := s.psql(ctx, standby, query); err != nil || got != want {
		return fmt.Errorf("the standby does not have what pgbench wrote (%v)", err)
	}
	return s.refused(ctx, standby, "DELETE FROM pgbench_history")
}

// awaitReadable waits until a published sync point has reached the table of every standby node.
func (s *stage) awaitReadable(ctx context.Context, point oracle.Sighting) error {
	return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		for _, server := range s.Lab.Leaders(s.Standby()) {
			if _, err := trial.Ask[int64](ctx, server.Conninfo, "SELECT d FROM tidemark.sync_points WHERE number = $1", point.Number); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *stage) load(ctx context.Context) (err error) {
	const rate = 1000
	s.say("%d transfers a second now move money between accounts. One in ten spans two servers.", rate)
	s.say("Each sync point says: the standby, read at D, is exactly the primary as it was at U.\n")
	if s.transfers, err = s.StartLoad(ctx, payments.Load{Rate: rate, Workers: 16}); err != nil {
		return err
	}
	if err := s.watch(ctx, 6); err != nil {
		return err
	}
	return s.tidemark(ctx, "points", "--last", "3")
}

func (s *stage) prove(ctx context.Context) error {
	point := s.Points.Newest()
	if err := s.awaitReadable(ctx, point); err != nil {
		return err
	}
	s.say("The load goes on, but plain SQL still reads sync point %d on the standby, at its D.", point.Number)
	standby := s.Lab.Leaders(s.Standby())
	_, err := s.psql(ctx, standby[0], fmt.Sprintf(
		"SELECT id, balance FROM tidemark.at(NULL::shard_0017.accounts, %d) ORDER BY balance LIMIT 3", point.D))
	if err != nil {
		return err
	}

	s.say("No transfer is cut in half, even one between servers. The balances at D, summed over each server's shards:\n")
	var total int64
	for node, server := range standby {
		var tables []string
		for shard, end := s.Layout.ShardsOf(node); shard < end; shard++ {
			tables = append(tables, fmt.Sprintf("SELECT balance FROM tidemark.at(NULL::%s.accounts, %d)", payments.ShardName(shard), point.D))
		}
		sum, err := trial.Ask[int64](ctx, server.Conninfo, "SELECT sum(balance)::bigint FROM ("+strings.Join(tables, " UNION ALL ")+") accounts")
		if err != nil {
			return err
		}
		s.say("  %-10s %16s", server.Name, humanize.Comma(sum))
		total += sum
	}
	if opening := s.Layout.TotalAccounts() * payments.OpeningBalance; total != opening {
		return fmt.Errorf("the balances at sync point %d sum to %d, not %d", point.Number, total, opening)
	}
	s.say("  %-10s %16s   as when the bank opened", "total", humanize.Comma(total))

	s.say("\nA checksum proves every row.")
	if err := s.tidemark(ctx, "verify", "--point", strconv.FormatInt(point.Number, 10)); err != nil {
		return err
	}
	return s.Capture(ctx, point)
}

func (s *stage) breakThings(ctx context.Context) error {
	standby, primary := s.Standby(), s.Primary()
	for _, scene := range []struct {
		about, typed string
		harm         func() error
	}{{
		"A standby server, its agent and both coordinators are killed. Payments go on, and sync points wait.",
		fmt.Sprintf("kill %s-n1 coordinator:%[1]s", standby),
		func() error { return s.Lab.Kill(ctx, standby+"-n1", "coordinator:"+standby) },
	}, {
		"\nThe link between the regions goes silent.",
		fmt.Sprintf("partition %s %s", primary, standby),
		func() error { return s.Lab.Partition(ctx, primary, standby) },
	}, {
		"\nA primary server is killed in the midst of its commits.",
		fmt.Sprintf("kill server:%s-n0", primary),
		func() error { return s.Lab.Kill(ctx, "server:"+primary+"-n0") },
	}} {
		s.say("%s", scene.about)
		if err := s.fault(scene.typed, scene.harm()); err != nil {
			return err
		}
		if err := s.watch(ctx, 2); err != nil {
			return err
		}
		if err := s.fault("mend", s.Lab.Mend(ctx)); err != nil {
			return err
		}
		if err := s.recover(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *stage) judge(ctx context.Context) error {
	s.say("An oracle that shares no code with Tidemark rebuilds the primary at each U from what the clients were told.")
	s.say("It compares that, row for row, with what the standby showed at D, and checks the list of sync points.\n")
	if err := s.Conclude(ctx); err != nil {
		return err
	}
	verdict, err := s.Judge()
	if err != nil {
		return err
	}
	acknowledged := s.transfers.Counts().Acknowledged
	s.say("  %s transfers acknowledged; %v", humanize.Comma(acknowledged), trial.FindingsOf(verdict))
	if verdict.Violations() > 0 || acknowledged == 0 {
		return fmt.Errorf("%d violations in %d transfers", verdict.Violations(), acknowledged)
	}
	return nil
}
