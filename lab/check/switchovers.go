package check

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// roleScenarios each try one thing that docs/concepts/handoff.md claims.
func roleScenarios() []Scenario {
	// A client that waits less for a dead server lets a scenario stop its load sooner.
	impatient := func(s *Setup) { s.Load.Patience = 2 * time.Second }
	return []Scenario{{
		Name: "write-gap", Summary: "switchovers back and forth, some asked for twice at once; the gap in writes is measured",
		Full: Extent{Faults: 20}, Short: Extent{Faults: 3},
		Play: switchovers,
	}, {
		Name: "zombie", Summary: "the primary is cut off, frozen, and replaced; it wakes and tries every way to write; then it rejoins",
		Full: Extent{For: 30 * time.Second}, Short: Extent{For: time.Second},
		Setup: func(s *Setup) { s.Lab.FakeClocks = true },
		Play:  zombie,
	}, {
		Name: "cut-off", Summary: "the primary is cut off and goes on serving its own clients while it is replaced; only its lease stops it",
		Full: Extent{Faults: 4}, Short: Extent{Faults: 1},
		Play: cutOff,
	}, {
		Name: "full-lease", Summary: "the same, but it is cut off only at the moment of the failover, with a whole lease left",
		Full: Extent{Faults: 4}, Short: Extent{Faults: 1}, Setup: fewShards,
		Play: repeat(replaceOnFullLease),
	}, {
		Name: "region-loss", Summary: "the primary's region is killed while standby nodes are beyond the last sync point; failover, rejoin, and back",
		Full: Extent{Faults: 6}, Short: Extent{Faults: 2},
		Setup: impatient, Play: lossBeyondPoint,
	}, {
		Name: "handoff-kills", Summary: "the command, the coordinators, an agent or a server is killed at each step of each handoff",
		Full: Extent{Faults: len(interruptions())}, Short: Extent{Faults: 3},
		Play: handoffKills,
	}, {
		Name: "hard-rejoins", Summary: "a rejoin after a lost schema change, and after a lost slot",
		Full: Extent{Faults: 2}, Short: Extent{Faults: 1},
		Play: hardRejoins,
	}}
}

// handed is what switchover and failover print.
type handed struct {
	Primary   string       `json:"primary"`
	Epoch     int64        `json:"epoch"`
	SyncPoint oracle.Point `json:"sync_point"`
}

// handOver is Handoff for a lab that must not need a second try. It gives the whole sync point.
func (r *Run) handOver(ctx context.Context, command string, flags ...string) (result handed, err error) {
	started, to := trial.Now(), r.Standby()
	if err := r.Tidemark(ctx, to, &result, append([]string{command, "--yes", "--to", to}, flags...)...); err != nil {
		return result, err
	}
	r.AddHandoff(oracle.Handoff{
		Planned: command == "switchover", Primary: result.Primary, Epoch: result.Epoch, Point: result.SyncPoint.Number,
		Started: started, Finished: trial.Now(),
	})
	r.Logf("%s is the primary in epoch %d, from sync point %d", result.Primary, result.Epoch, result.SyncPoint.Number)
	return result, nil
}

func switchovers(ctx context.Context, r *Run) error {
	var spans [][2]int64
	for r.More() {
		if err := r.Linger(ctx, time.Second, 4*time.Second); err != nil {
			return err
		}
		r.Fault("switchover", r.Standby())
		began, to, epoch := trial.Now(), r.Standby(), max(r.Reign().Epoch, 1)
		var second handed
		rival := make(chan error, 1)
		if twice := len(spans)%3 == 1; twice {
			go func() { rival <- r.Tidemark(ctx, topology.Witness, &second, "switchover", "--yes", "--to", to) }()
		} else {
			second.Epoch = epoch + 1
			rival <- nil
		}
		first, err := r.handOver(ctx, "switchover")
		if err = errors.Join(err, <-rival); err != nil {
			return err
		}
		if first.Epoch != epoch+1 || second.Epoch != epoch+1 {
			return fmt.Errorf("one switchover from epoch %d was reported as epochs %d and %d", epoch, first.Epoch, second.Epoch)
		}
		spans = append(spans, [2]int64{began, trial.Now()})
		if err := r.expectOnePrimary(ctx); err != nil {
			return err
		}
	}
	if _, err := r.AwaitFresh(ctx); err != nil {
		return err
	}
	if err := trial.Sleep(ctx, time.Second); err != nil { // so that every shard has a write after the last
		return err
	}
	return r.measureGaps(spans)
}

// measureGaps finds, for each handoff, the longest that any shard went without an acknowledged write. That includes the
// time for which the load happened to send the shard nothing, so it is an upper bound. A node is sent far more, so its
// figure is close to the time for which it was closed.
func (r *Run) measureGaps(spans [][2]int64) error {
	shards, nodes := map[string][]int64{}, map[string][]int64{}
	if err := r.eachAcknowledged(func(t *payments.Transfer) {
		shard := payments.ShardName(int(t.Debit) / r.Layout.Accounts)
		shards[shard] = append(shards[shard], t.Ended)
		if node := strings.TrimPrefix(t.Server, t.Cluster); !t.Cross {
			nodes[node] = append(nodes[node], t.Ended)
		}
	}); err != nil {
		return err
	}
	for name, acknowledged := range map[string]map[string][]int64{"shard_gap": shards, "node_gap": nodes} {
		gaps := make([]time.Duration, len(spans))
		for part, times := range acknowledged {
			slices.Sort(times)
			for i, span := range spans {
				first, _ := slices.BinarySearch(times, span[0])
				last, _ := slices.BinarySearch(times, span[1])
				if last == len(times) && !r.brief {
					return fmt.Errorf("%s took no write after switchover %d", part, i+1)
				}
				for j := max(first, 1); j <= min(last, len(times)-1); j++ {
					gaps[i] = max(gaps[i], time.Duration(times[j]-times[j-1])*time.Microsecond)
				}
			}
		}
		r.Logf("%s at each switchover: %v", name, gaps)
		slices.Sort(gaps)
		r.Figure(name+"_p50", gaps[len(gaps)/2])
		if err := r.Within(name+"_max", gaps[len(gaps)-1], 5*time.Second); err != nil {
			return err
		}
	}
	return nil
}

// eachAcknowledged stops the loads, and reads their records.
func (r *Run) eachAcknowledged(visit func(*payments.Transfer)) error {
	if err := r.StopLoads(); err != nil {
		return err
	}
	return payments.ReadRecords(r.Record.TransferFiles(), func(t *payments.Transfer) {
		if t.Outcome == payments.Acknowledged {
			visit(t)
		}
	})
}

// expectOnePrimary asks in each way that a client can: the server, libpq's search for a writable host, and the page for
// load balancers.
func (r *Run) expectOnePrimary(ctx context.Context) error {
	for _, cluster := range []string{r.Standby(), r.Primary()} {
		for _, server := range r.Lab.Leaders(cluster) {
			look := func(ctx context.Context) error {
				writable, err := trial.Ask[bool](ctx, server.AdminConninfo, "SELECT writable FROM tidemark.state()")
				if err != nil {
					return err
				}
				found := r.Lab.PostgresTool(ctx, "psql", "-X", "-c", "SELECT", server.Conninfo+" target_session_attrs=read-write").Run() == nil
				var healthy bool
				// An agent that has just been started may not listen yet.
				if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) (err error) {
					healthy, err = takesWrites(ctx, server.MetricsURL)
					return err
				}); err != nil {
					return err
				}
				if want := cluster == r.Primary(); writable != want || found != want || healthy != want {
					return fmt.Errorf("%s is the primary, but %s is writable: %t, for libpq: %t, for load balancers: %t", r.Primary(), server.Name, writable, found, healthy)
				}
				return nil
			}
			// A primary may be slow to open. The other side may never be open.
			err := look(ctx)
			if err != nil && cluster == r.Primary() {
				err = trial.Until(ctx, trial.Patience, look)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func takesWrites(ctx context.Context, metricsURL string) (bool, error) {
	page, err := url.Parse(metricsURL)
	if err != nil {
		return false, err
	}
	page.Path = "/primary"
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, page.String(), nil)
	if err != nil {
		return false, err
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return false, err
	}
	return reply.StatusCode == http.StatusOK, reply.Body.Close()
}
