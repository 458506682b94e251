package bench

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// Cut says that a failover kept only those of a cluster's commits that are at or below U.
type Cut struct {
	Cluster string
	U       int64
}

// Reconciled compares one generator's record with the ledgers of a cluster.
type Reconciled struct {
	Transfers int `json:"transfers"`
	// Lost counts the acknowledged transfers above the cut, all of which must be gone.
	Lost int `json:"lost"`
	// LongestGap is the longest time in which some node acknowledged none of this generator's transfers.
	LongestGap float64 `json:"longest_gap_ms"`
	// GapNode and GapFrom say where and when it began, so that it can be laid beside the faults.
	GapNode int       `json:"longest_gap_node"`
	GapFrom time.Time `json:"longest_gap_from"`
	trial.Findings
}

func (r Reconciled) String() string {
	return fmt.Sprintf("checked   %d transfers against the ledgers, %d of them lost to the failover: %d violations %v\ngap       %.0f ms at most on any node: on n%d, from %s",
		r.Transfers, r.Lost, r.Violations, r.Examples, r.LongestGap, r.GapNode, r.GapFrom.Format("15:04:05.000 MST"))
}

// Reconcile checks that a cluster holds every transfer that a generator was told had committed, none that was refused,
// and all or nothing of the others.
//
// The oracle needs every generator's record in one place, which a fleet of hundreds of machines does not allow. This
// needs only one record, and a byte for each of its transfers, so each generator can run it on its own machine.
func Reconcile(ctx context.Context, leaders []rig.Server, layout payments.Layout, record string, cut Cut) (Reconciled, error) {
	first, last := int64(math.MaxInt64), int64(0)
	if err := payments.ReadRecords([]string{record}, func(t *payments.Transfer) { first, last = min(first, t.ID), max(last, t.ID) }); err != nil {
		return Reconciled{}, err
	}
	rowsOf, err := countEntries(ctx, leaders, first, max(first, last))
	if err != nil {
		return Reconciled{}, err
	}
	var result Reconciled
	var verdict oracle.Verdict
	acknowledged := make([][]int64, layout.Nodes)
	opened := map[string]int64{} // when each cluster's first acknowledgement came
	var newest string
	err = payments.ReadRecords([]string{record}, func(t *payments.Transfer) {
		result.Transfers++
		found, whole := int(rowsOf[t.ID-first]), len(t.Entries())
		switch t.Outcome {
		case payments.Acknowledged:
			node := int(t.Debit * int64(layout.Nodes) / layout.TotalAccounts())
			acknowledged[node] = append(acknowledged[node], t.Ended)
			if _, seen := opened[t.Cluster]; !seen {
				opened[t.Cluster], newest = t.Ended, t.Cluster
			}
			if t.Cluster != newest && t.Sent > opened[newest] {
				verdict.Add(oracle.StaleWrite, "%v was sent after %s had opened", t, newest)
			}
			if t.Cluster == cut.Cluster && t.Timestamp > cut.U {
				result.Lost, whole = result.Lost+1, 0
			}
		case payments.Refused:
			whole = 0
		case payments.Unknown:
			whole *= min(found, 1)
		}
		if found != whole {
			verdict.Add(oracle.WrongRow, "%v has %d ledger rows, not %d", t, found, whole)
		}
	})
	for node, times := range acknowledged {
		slices.Sort(times)
		for i := 1; i < len(times); i++ {
			if gap := float64(times[i]-times[i-1]) / 1000; gap > result.LongestGap {
				result.LongestGap, result.GapNode, result.GapFrom = gap, node, time.UnixMicro(times[i-1]).UTC()
			}
		}
	}
	result.Findings = trial.FindingsOf(verdict)
	return result, err
}

// countEntries gives the number of ledger rows of each transfer from first to last.
func countEntries(ctx context.Context, leaders []rig.Server, first, last int64) ([]uint8, error) {
	var mu sync.Mutex
	counts := make([]uint8, last-first+1)
	group, ctx := errgroup.WithContext(ctx)
	for _, server := range leaders {
		group.Go(func() error {
			conn, err := pgx.Connect(ctx, server.Conninfo)
			if err != nil {
				return err
			}
			defer conn.Close(ctx)
			rows, _ := conn.Query(ctx, `SELECT quote_ident(name) FROM tidemark.shards`)
			shards, err := pgx.CollectRows(rows, pgx.RowTo[string])
			for _, shard := range shards {
				var entries []int64
				if err := conn.QueryRow(ctx, `SELECT array_agg(id) FROM `+shard+`.ledger WHERE id BETWEEN $1 AND $2`, first<<1, last<<1|1).Scan(&entries); err != nil {
					return fmt.Errorf("could not read %s on %s: %w", shard, server.Name, err)
				}
				mu.Lock()
				for _, entry := range entries {
					counts[payments.TransferOf(entry)-first]++
				}
				mu.Unlock()
			}
			return err
		})
	}
	return counts, group.Wait()
}
