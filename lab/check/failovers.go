package check

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func lossBeyondPoint(ctx context.Context, r *Run) error {
	for round := 0; r.More(); round++ {
		if err := r.Linger(ctx, time.Second, 2*time.Second); err != nil {
			return err
		}
		lost, heir := r.Primary(), r.Standby()
		leaders := r.Lab.Leaders(heir)
		laggard := "server:" + leaders[len(leaders)-1].Name
		r.Fault("region-loss", lost)
		// With one node frozen, the others apply a batch that is never published. With no coordinator, they keep it.
		if err := r.Lab.Pause(ctx, laggard); err != nil {
			return err
		}
		var applied int64
		if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) (err error) {
			if err := trial.Sleep(ctx, time.Second); err != nil {
				return err
			}
			applied, err = trial.Ask[int64](ctx, leaders[0].AdminConninfo, "SELECT coalesce(max(u), 0) FROM tidemark.history")
			if err == nil && applied <= r.Points.Newest().U {
				err = errors.Join(errors.New("no standby node is beyond the last sync point"),
					r.Lab.Resume(ctx, laggard), trial.Sleep(ctx, time.Second), r.Lab.Pause(ctx, laggard))
			}
			return err
		}); err != nil {
			return err
		}
		// The load stops, so that the new primary's tables can be read before anything is written to them.
		if err := errors.Join(r.Lab.Kill(ctx, lost, "coordinator:"+heir), r.Lab.Resume(ctx, laggard), r.StopLoads()); err != nil {
			return err
		}

		// With no coordinator nothing more can be applied, so the point lies below the secured watermark.
		began := time.Now()
		result, err := r.handOver(ctx, "failover", "--accept-loss")
		if err != nil {
			return err
		}
		for node, server := range leaders {
			var touches []string
			for shard, end := r.Layout.ShardsOf(node); shard < end; shard++ {
				touches = append(touches, "UPDATE "+payments.ShardName(shard)+".bounds SET end_account = end_account")
			}
			if err := trial.Exec(ctx, server.Conninfo, touches...); err != nil {
				return fmt.Errorf("the failover had ended, yet %s refused a write: %w", server.Name, err)
			}
		}
		if err := r.Within("failover_max", time.Since(began), 15*time.Second); err != nil {
			return err
		}
		if applied <= result.SyncPoint.U {
			return fmt.Errorf("no node was beyond sync point %d, so the undo was not tried", result.SyncPoint.Number)
		}
		if err := r.CaptureTables(ctx, heir, result.SyncPoint.U); err != nil {
			return err
		}
		if r.Load, err = r.StartLoad(ctx, r.setup.Load); err != nil {
			return err
		}
		if err := r.rejoinAndReturn(ctx, result, round%2 == 0); err != nil {
			return err
		}
	}
	return nil
}

// cutOff leaves the verdict to the oracle: no write that was sent after the new primary's first may have succeeded.
func cutOff(ctx context.Context, r *Run) error {
	for r.More() {
		old := r.Primary()
		loyal, err := r.StartLoad(ctx, payments.Load{Rate: 500, Workers: 8, Patience: time.Second, Cluster: old})
		if err != nil {
			return err
		}
		// Over a whole period of renewal.
		if err := r.Linger(ctx, time.Second, 2*time.Second); err != nil {
			return err
		}
		r.Fault("cut-off", old)
		if err := r.Lab.Partition(ctx, old); err != nil {
			return err
		}
		result, err := r.handOver(ctx, "failover")
		if err == nil {
			err = errors.Join(expectFenced(ctx, r.Lab.Leaders(old)), trial.Sleep(ctx, time.Second), loyal.Finish())
		}
		if err != nil {
			return err
		}
		if err := r.rejoinAndReturn(ctx, result, false); err != nil {
			return err
		}
	}
	return nil
}

// replaceOnFullLease leaves nothing but the wait for the last lease between the two primaries. In cutOff most of that lease runs out
// while the command is still finding out that the primary is lost, and a primary that is not cut off stops when it hears of the failover.
func replaceOnFullLease(ctx context.Context, r *Run) error {
	old, heir := r.Primary(), r.Standby()
	loyal, err := r.StartLoad(ctx, payments.Load{Rate: 300, Workers: 8, Patience: time.Second, Cluster: old})
	if err != nil {
		return err
	}
	r.Fault("full-lease", old)
	started := trial.Now()
	var told, said bytes.Buffer
	cmd := r.Lab.Tidemark(ctx, "-c", r.Lab.SiteConfigPath(heir), "failover", "--yes", "--to", heir, "--accept-loss", "--json")
	cmd.Stdout = &told
	commentary, err := cmd.StderrPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	// The command says this after it has made its plan, and just before it revokes the leases.
	cutting := errors.New("the failover did not find the primary alive")
	for lines := bufio.NewScanner(io.TeeReader(commentary, &said)); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "Accepted: "+old+" is alive") {
			cutting = r.Lab.Partition(ctx, old)
		}
	}
	var result handed
	if err := errors.Join(cmd.Wait(), cutting, json.Unmarshal(told.Bytes(), &result)); err != nil {
		return fmt.Errorf("%w\n%s", err, &said)
	}
	r.AddHandoff(oracle.Handoff{Primary: result.Primary, Epoch: result.Epoch, Point: result.SyncPoint.Number, Started: started, Finished: trial.Now()})
	if err := errors.Join(expectFenced(ctx, r.Lab.Leaders(old)), trial.Sleep(ctx, time.Second), loyal.Finish()); err != nil {
		return err
	}
	return r.rejoinAndReturn(ctx, result, false)
}

// rejoinAndReturn mends the lab, rejoins the old primary, checks its report, and may switch back to it.
func (r *Run) rejoinAndReturn(ctx context.Context, failover handed, back bool) (err error) {
	if err := r.Mend(ctx); err != nil {
		return err
	}
	if err := r.expectOnePrimary(ctx); err != nil {
		return err
	}
	var refused handed
	if err := r.Tidemark(ctx, r.Primary(), &refused, "switchover", "--yes", "--deadline", "3s"); err == nil || !strings.Contains(err.Error(), "(refused)") {
		return fmt.Errorf("a switchover to a cluster that has not rejoined was not refused: %v", err)
	}
	began := time.Now()
	report, err := r.rejoinWithReport(ctx)
	if err != nil {
		return err
	}
	r.Figure("rejoin_max", time.Since(began))
	if len(report.Recopied) > 0 {
		return fmt.Errorf("the rejoin needed a copy: %v", report.Recopied)
	}
	if err := r.Verify(ctx, "--deep"); err != nil {
		return err
	}
	if err := r.expectReported(report, r.Standby(), failover.SyncPoint.U); err != nil {
		return err
	}
	if r.Load, err = r.StartLoad(ctx, r.setup.Load); err != nil {
		return err
	}
	if back {
		if _, err := r.AwaitFresh(ctx); err != nil {
			return err
		}
		r.Fault("switchover", r.Standby())
		if _, err := r.handOver(ctx, "switchover"); err != nil {
			return err
		}
	}
	_, err = r.AwaitFresh(ctx)
	return err
}

// rejoined is what rejoin prints, and the report that it writes.
type rejoined struct {
	Count    int               `json:"lost_transactions"`
	Recopied map[string]string `json:"recopied"`
	lines    []lostTransaction
}

type lostTransaction struct {
	Node      string
	Timestamp int64 `json:"timestamp,string"`
	Changes   []struct {
		Op, Table, SQL string
		Before, After  map[string]string
	}
}

func (r *Run) rejoinWithReport(ctx context.Context, flags ...string) (result rejoined, err error) {
	path := filepath.Join(string(r.Record), fmt.Sprintf("lost-before-epoch-%d.jsonl", r.Reign().Epoch))
	args := append([]string{"rejoin", "--yes", "--deadline", trial.Patience.String(), "--lost-writes", path}, flags...)
	if err := r.Tidemark(ctx, r.Primary(), &result, args...); err != nil {
		return result, err
	}
	file, err := os.Open(path)
	if err != nil {
		return result, err
	}
	defer file.Close()
	for lines := json.NewDecoder(file); lines.More(); {
		var line lostTransaction
		if err := lines.Decode(&line); err != nil {
			return result, err
		}
		result.lines = append(result.lines, line)
	}
	r.Logf("%s has rejoined, and lost %d transactions", r.Standby(), result.Count)
	if len(result.lines) != result.Count {
		return result, fmt.Errorf("rejoin counted %d lost transactions, and wrote %d", result.Count, len(result.lines))
	}
	return result, nil
}

// expectReported checks a report against what a cluster acknowledged above u: every such transfer must be there, under
// its own timestamp, with each ledger row and each change of balance. It stops the loads. The cluster must not have been
// the primary again since.
func (r *Run) expectReported(report rejoined, cluster string, u int64) error {
	type leg struct{ timestamp, id, amount int64 }
	number := func(text string) int64 {
		n, _ := strconv.ParseInt(text, 10, 64)
		return n
	}
	entries, moves := map[leg]int{}, map[leg]bool{}
	for _, line := range report.lines {
		if line.Timestamp <= u {
			return fmt.Errorf("the report has a transaction at %d, which the sync point at %d kept", line.Timestamp, u)
		}
		for _, c := range line.Changes {
			switch c.Table {
			case "ledger":
				entries[leg{line.Timestamp, number(c.After["id"]), number(c.After["amount"])}]++
			case "accounts":
				moves[leg{line.Timestamp, number(c.After["id"]), number(c.After["balance"]) - number(c.Before["balance"])}] = true
			}
		}
	}
	var checked int
	var missing error
	err := r.eachAcknowledged(func(t *payments.Transfer) {
		if t.Cluster != cluster || t.Timestamp <= u {
			return
		}
		checked++
		whole := moves[leg{t.Timestamp, t.Debit, -t.Amount}] && moves[leg{t.Timestamp, t.Credit, t.Amount}]
		for _, entry := range t.Entries() {
			whole = whole && entries[leg{t.Timestamp, entry.ID, entry.Amount}] == 1
		}
		if !whole {
			missing = fmt.Errorf("the report of lost writes does not have all of %s", t)
		}
	})
	r.Logf("%d acknowledged transfers were lost, and looked for in the report", checked)
	if checked == 0 {
		missing = errors.New("no acknowledged transfer was lost, so the report was not tried")
	}
	return errors.Join(err, missing)
}

func hardRejoins(ctx context.Context, r *Run) error {
	for round := r.Random.IntN(2); r.More(); round++ {
		lost := r.Primary()
		server := r.Lab.Leaders(lost)[0]
		slotLost := round%2 == 1
		// Without a base snapshot, a lost schema change rightly costs a copy.
		if !slotLost {
			point := fmt.Sprint(r.Points.Newest().Number)
			if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
				return r.Tidemark(ctx, r.Standby(), new(any), "verify", "--archive", "--point", point)
			}); err != nil {
				return err
			}
		}
		r.Fault(map[bool]string{false: "lost-schema-change", true: "lost-slot"}[slotLost], server.Name)
		if err := errors.Join(r.Lab.Partition(ctx, lost, r.Standby()), trial.Sleep(ctx, time.Second)); err != nil {
			return err
		}
		const alter = "ALTER TABLE shard_0000.ledger ADD COLUMN lost_note text"
		harm := func() error { return trial.Exec(ctx, server.Conninfo, alter) }
		if slotLost {
			harm = func() error { return r.Lab.DropSlot(ctx, server.Name) }
		}
		if err := harm(); err != nil {
			return err
		}
		result, err := r.handOver(ctx, "failover", "--accept-loss")
		if err = errors.Join(err, r.Mend(ctx)); err != nil {
			return err
		}
		report, err := r.rejoinWithReport(ctx)
		if slotLost {
			if err == nil || !strings.Contains(err.Error(), "unreported_writes") {
				return fmt.Errorf("a rejoin that cannot report its losses did not stop to ask: %v", err)
			}
			report, err = r.rejoinWithReport(ctx, "--discard-unreported")
		}
		if err != nil {
			return err
		}
		if !slotLost && len(report.Recopied) > 0 {
			return fmt.Errorf("the archive has the shard that was changed, but the rejoin needed a copy: %v", report.Recopied)
		}
		if slotLost && (len(report.Recopied) != 1 || report.Recopied[server.Node] == "") {
			return fmt.Errorf("only %s needed a copy, but these had one: %v", server.Node, report.Recopied)
		}
		if !slotLost {
			if !strings.Contains(fmt.Sprint(report.lines), "lost_note text") {
				return errors.New("the report lacks the schema change")
			}
			if err := r.expectReported(report, lost, result.SyncPoint.U); err != nil {
				return err
			}
			if r.Load, err = r.StartLoad(ctx, r.setup.Load); err != nil {
				return err
			}
		}
		if err := r.Recover(ctx); err != nil {
			return err
		}
	}
	return nil
}
