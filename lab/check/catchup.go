package check

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// These scenarios try P6: what crossed the link is kept.

const (
	// mostLost bounds the acknowledged writes that a failover may lose, however far apply lagged.
	mostLost = time.Second
	// longestFailover is for a standby that is in step.
	longestFailover = 8 * time.Second
)

func catchUpScenarios() []Scenario {
	return []Scenario{{
		Name: "held-apply", Summary: "apply is held on one node for a minute, the primary's region is killed, and the failover loses under a second",
		Full: Extent{Faults: 8}, Short: Extent{Faults: 2},
		Play: inTurn(laggingFailover{}.play, laggingFailover{paused: true}.play, failoverInStep),
	}, {
		Name: "held-apply-kills", Summary: "the same, with the standby's agent, server or coordinator lost before or after the region",
		Full: Extent{Faults: 22}, Short: Extent{Faults: 3},
		Play: inTurn(
			laggingFailover{after: restart("agent:%[1]s", "server:%[1]s", "coordinator:%[2]s")}.play,
			laggingFailover{before: restart("agent:%[1]s"), paused: true}.play, laggingFailover{before: restart("server:%[1]s")}.play,
			laggingFailover{before: killElected}.play, laggingFailover{after: killElected}.play,
			laggingFailover{after: restart("agent:%[1]s")}.play, laggingFailover{after: restart("server:%[1]s")}.play),
	}, {
		Name: "held-apply-leader", Summary: "the same, with the standby's leader lost together with its spool",
		Full: Extent{Faults: 9}, Short: Extent{Faults: 3}, Setup: withReplicas,
		Play: inTurn(laggingFailover{after: loseLeader}.play, laggingFailover{before: loseLeader}.play),
	}, {
		Name: "held-apply-bulk", Summary: "a failover catches up through a schema change, and stops before a transaction that is larger than the spool",
		Full: Extent{Faults: 6}, Short: Extent{Faults: 2},
		Setup: func(s *Setup) { s.Lab.Tune, s.Load.Rate = func(c *config.Config) { c.Agent.SpoolMiB = 8 }, 200 },
		Play:  repeat(failoverAmidBulk),
	}, {
		Name: "no-coordinator-failover", Summary: "with no coordinator a failover exits at its deadline, and ends by itself, with all that was received, once one is back",
		Full: Extent{Faults: 6}, Short: Extent{Faults: 2},
		Play: repeat(failoverWithoutCoordinator),
	}, {
		Name: "held-apply-gap", Summary: "a node whose slot is lost keeps its tables until what is secured has been published",
		Full: Extent{Faults: 6}, Short: Extent{Faults: 3},
		Play: repeat(gapWhileHeld),
	}, {
		Name: "falling-short", Summary: "a failover that cannot catch up needs consent, and then reports what had crossed the link",
		Full: Extent{Faults: 8}, Short: Extent{Faults: 2},
		Play: inTurn(fallShort(true), fallShort(false)),
	}}
}

// laggingFailover is one failover with a standby node far behind. before and after are second faults on that node, around the loss of
// the primary's region.
type laggingFailover struct {
	paused        bool // the server is frozen; otherwise a session holds a lock, which the failover must end by itself
	before, after func(context.Context, *Run, rig.Server) error
}

func (h laggingFailover) play(ctx context.Context, r *Run) error {
	defer r.HoldReads()()
	victim, lost := r.pickLeader(r.Standby()), r.Primary()
	holdFor := time.Minute
	if r.brief {
		holdFor = 4 * time.Second
	}
	r.Fault("hold-apply", fmt.Sprintf("%s for %v", victim.Name, holdFor))
	hold := func() (release func(), err error) {
		if h.paused {
			return func() {}, r.Lab.Pause(ctx, "server:"+victim.Name)
		}
		return r.lockApply(ctx, victim.Node)
	}
	release, err := hold()
	if err != nil {
		return err
	}
	defer release()
	if h.before != nil {
		if err := errors.Join(trial.Sleep(ctx, time.Second), h.before(ctx, r, victim)); err != nil {
			return err
		}
		again, err := hold()
		if err != nil {
			return err
		}
		defer again()
	}
	if err := errors.Join(trial.Sleep(ctx, holdFor), r.expectCommits(ctx)); err != nil {
		return err
	}
	behind := r.Points.Newest()
	secured, unsecured := r.awaitSecured(ctx)

	r.Fault("region-loss", lost)
	if err := r.Lab.Kill(ctx, lost); err != nil {
		return err
	}
	if h.after != nil {
		if err := h.after(ctx, r, victim); err != nil {
			return err
		}
	}
	if h.paused {
		// Only once the failover has begun, so that it has to wait for the server.
		defer time.AfterFunc(3*time.Second, func() { _ = r.Lab.Resume(ctx, "server:"+victim.Name) }).Stop()
	}
	began := time.Now()
	result, err := r.handOver(ctx, "failover")
	if err != nil {
		return err
	}
	r.Figure("failover_max", time.Since(began))
	loss, err := r.lossAbove(lost, result.SyncPoint.U)
	r.Logf("the standby was %v behind, and the failover lost %v of acknowledged writes", time.Duration(secured-behind.U)*time.Microsecond, loss)
	if err = errors.Join(err, r.Within("lost_max", loss, mostLost), unsecured); err != nil {
		return fmt.Errorf("the failover lost %v: %w", loss, err)
	}
	if secured-behind.U < holdFor.Microseconds()/2 {
		return errors.New("apply was not held, so catching up was not tried")
	}
	if result.SyncPoint.U < secured {
		return fmt.Errorf("status had shown %d as secured, but the failover promoted %d", secured, result.SyncPoint.U)
	}
	return r.rejoinUnderLoad(ctx, result)
}

// lockApply has a session on a standby node's leader keep apply waiting, until it is released or ended.
func (r *Run) lockApply(ctx context.Context, node string) (release func(), err error) {
	leaders := r.Lab.Leaders(r.Standby())
	server := leaders[slices.IndexFunc(leaders, func(s rig.Server) bool { return s.Node == node })]
	ctx, release = context.WithCancel(ctx)
	name := fmt.Sprintf("holder %d", trial.Now())
	return release, trial.Until(ctx, trial.Patience, func(attempt context.Context) error {
		held, err := trial.Ask[bool](attempt, server.AdminConninfo, `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = $1)`, name)
		if err != nil || held {
			return err
		}
		go trial.Exec(ctx, server.AdminConninfo, "SET application_name = '"+name+"'", "SET tidemark.internal = on", "SET client_connection_check_interval = 100",
			"BEGIN", "LOCK tidemark.history IN SHARE MODE", "SELECT pg_sleep(3600)")
		return errors.New("no session holds the lock yet")
	})
}

// awaitSecured waits until status shows the primary's present clock as secured, and gives the watermark.
func (r *Run) awaitSecured(ctx context.Context) (secured int64, err error) {
	now, err := trial.Ask[int64](ctx, r.Lab.Leaders(r.Primary())[0].Conninfo, "SELECT tidemark.clock()")
	if err != nil {
		return 0, err
	}
	err = trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		status, err := r.Status(ctx, r.Standby(), nil) // which the oracle will hold the failover to
		if secured = status.Secured; secured < now {
			return fmt.Errorf("status shows %d as secured, and not yet %d (%v)", secured, now, err)
		}
		return nil
	})
	return secured, err
}

// lossAbove is the time from u to the last transfer that a cluster acknowledged. It stops the loads.
func (r *Run) lossAbove(cluster string, u int64) (time.Duration, error) {
	last := u
	err := r.eachAcknowledged(func(t *payments.Transfer) {
		if t.Cluster == cluster {
			last = max(last, t.Timestamp)
		}
	})
	return time.Duration(last-u) * time.Microsecond, err
}

func (r *Run) rejoinUnderLoad(ctx context.Context, failover handed) (err error) {
	if r.Load, err = r.StartLoad(ctx, r.setup.Load); err != nil {
		return err
	}
	return r.Rejoin(ctx, oracle.Handoff{Primary: failover.Primary, Epoch: failover.Epoch, Point: failover.SyncPoint.Number})
}

// restart kills targets and starts them again. In their patterns, the first argument is the victim's name and the second its cluster.
func restart(patterns ...string) func(context.Context, *Run, rig.Server) error {
	return func(ctx context.Context, r *Run, victim rig.Server) error {
		var targets []string
		for _, pattern := range patterns {
			targets = append(targets, fmt.Sprintf(pattern, victim.Name, victim.Cluster))
		}
		r.Fault("restart", strings.Join(targets, " "))
		return r.Lab.Restart(ctx, targets...)
	}
}

// killElected leaves the standby's other coordinator to take over.
func killElected(ctx context.Context, r *Run, _ rig.Server) error {
	seen, err := r.awaitStatus(ctx, "a coordinator", func(s fleetStatus) bool { return s.Coordinator != "" })
	if err != nil {
		return err
	}
	r.Fault("kill-coordinator", seen.Coordinator)
	return r.Lab.Kill(ctx, "coordinator:"+seen.Coordinator)
}

// loseLeader loses a leader's machine: the server, the agent and the spool. A replica takes over.
func loseLeader(ctx context.Context, r *Run, victim rig.Server) error {
	if err := errors.Join(r.Lab.Kill(ctx, "agent:"+victim.Name), os.RemoveAll(filepath.Join(r.Lab.Dir, "state", victim.Name, "spool"))); err != nil {
		return err
	}
	return errors.Join(r.moveLeader(ctx, victim, rig.Killed), r.Lab.Start(ctx, "agent:"+victim.Name))
}

func failoverInStep(ctx context.Context, r *Run) error {
	if _, err := r.AwaitFresh(ctx); err != nil {
		return err
	}
	r.Fault("region-loss", r.Primary())
	if err := r.Lab.Kill(ctx, r.Primary()); err != nil {
		return err
	}
	began := time.Now()
	failover, err := r.Handoff(ctx, "failover")
	if err = errors.Join(err, r.Within("failover_in_step_max", time.Since(began), longestFailover)); err != nil {
		return err
	}
	return r.Rejoin(ctx, failover)
}

// failoverAmidBulk holds the last node's apply. The first node meanwhile gets a schema change, which can only be prepared, and then
// a transaction that fills its spool. The failover must keep the first, and neither wait for the second nor keep part of it.
func failoverAmidBulk(ctx context.Context, r *Run) error {
	defer r.HoldReads()()
	lost, heirs, source := r.Primary(), r.Lab.Leaders(r.Standby()), r.Lab.Leaders(r.Primary())[0]
	table := fmt.Sprintf("side.bulk_%d", r.faultCount())
	r.Fault("hold-apply", heirs[len(heirs)-1].Name)
	release, err := r.lockApply(ctx, heirs[len(heirs)-1].Node)
	if err != nil {
		return err
	}
	defer release()
	if err := trial.Exec(ctx, source.Conninfo, "CREATE SCHEMA IF NOT EXISTS side", "CREATE TABLE "+table+" (id int PRIMARY KEY, body bytea)",
		"INSERT INTO "+table+" VALUES (0, '')"); err != nil {
		return err
	}
	secured, err := r.awaitSecured(ctx)
	if err != nil {
		return err
	}
	if err := trial.Exec(ctx, source.Conninfo, "INSERT INTO "+table+` SELECT i, sha512(int4send(i)) || sha512(int4send(-i)) || sha512(i::text::bytea)
		FROM generate_series(1, 200000) i`); err != nil {
		return err
	}
	if _, err := r.awaitStatus(ctx, "a full spool", func(s fleetStatus) bool { return len(s.Nodes) > 0 && s.Nodes[0].SpoolBytes >= 8<<20 }); err != nil {
		return err
	}
	r.Fault("region-loss", lost)
	if err := r.Lab.Kill(ctx, lost); err != nil {
		return err
	}
	result, err := r.handOver(ctx, "failover")
	if err != nil {
		return err
	}
	if result.SyncPoint.U < secured {
		return fmt.Errorf("status had shown %d as secured, but the failover promoted %d", secured, result.SyncPoint.U)
	}
	if rows, err := trial.Ask[int64](ctx, heirs[0].Conninfo, "SELECT count(*) FROM "+table); err != nil || rows != 1 {
		return fmt.Errorf("%s has %d rows after the failover, and not the one that was secured: %v", table, rows, err)
	}
	lines, err := r.readUnapplied(ctx)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(lines, func(l unappliedLine) bool { return l.MayBePartial && len(l.Changes) > 1000 }) {
		return errors.New("the report does not show the start of the large transaction as partial")
	}
	return r.Rejoin(ctx, oracle.Handoff{Primary: result.Primary, Epoch: result.Epoch, Point: result.SyncPoint.Number})
}

// failoverWithoutCoordinator lets the spools run ahead of the watermark, which only a coordinator can raise.
func failoverWithoutCoordinator(ctx context.Context, r *Run) error {
	lost, heir := r.Primary(), r.Standby()
	r.Fault("kill-coordinators", heir)
	if err := errors.Join(r.Lab.Kill(ctx, "coordinator:"+heir), r.expectCommits(ctx), r.expectCommits(ctx)); err != nil {
		return err
	}
	clock, err := trial.Ask[int64](ctx, r.Lab.Leaders(lost)[0].Conninfo, "SELECT tidemark.clock()")
	if err != nil {
		return err
	}
	if _, err := r.awaitStatus(ctx, "that every node holds the primary's clock", func(s fleetStatus) bool {
		received := len(s.Nodes) > 0
		for _, node := range s.Nodes {
			received = received && node.Secured >= clock
		}
		return received
	}); err != nil {
		return err
	}
	r.Fault("region-loss", lost)
	if err := r.Lab.Kill(ctx, lost); err != nil {
		return err
	}
	started := trial.Now()
	err = r.Tidemark(ctx, heir, new(any), "failover", "--yes", "--to", heir, "--deadline", "7s")
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 4 || !strings.Contains(err.Error(), "no coordinator") ||
		!strings.Contains(err.Error(), "(needs_consent)") {
		return fmt.Errorf("a failover that could not catch up did not say so at its deadline: %v", err)
	}
	if err := r.Lab.Start(ctx, "coordinator:"+heir); err != nil {
		return err
	}
	if _, err := r.awaitHandoffOver(ctx, started); err != nil {
		return err
	}
	var last struct {
		Epoch int64
		Point oracle.Point
	}
	if err := r.Tidemark(ctx, heir, &last, "handoffs", "--last", "1"); err != nil {
		return err
	}
	if last.Point.U < clock {
		return fmt.Errorf("every node held %d, but the failover promoted %d", clock, last.Point.U)
	}
	loss, err := r.lossAbove(lost, last.Point.U)
	if err = errors.Join(err, r.Within("lost_max", loss, mostLost)); err != nil {
		return err
	}
	return r.rejoinUnderLoad(ctx, handed{Primary: heir, Epoch: last.Epoch + 1, SyncPoint: last.Point})
}

// gapWhileHeld loses one node's slot while another node's apply is held, and then the region. A new copy of the first node would
// have thrown away its share of what was secured.
func gapWhileHeld(ctx context.Context, r *Run) error {
	defer r.HoldReads()()
	lost, heirs := r.Primary(), r.Lab.Leaders(r.Standby())
	r.Fault("hold-apply", heirs[1].Name)
	release, err := r.lockApply(ctx, heirs[1].Node)
	if err != nil {
		return err
	}
	defer release()
	if err := r.expectCommits(ctx); err != nil {
		return err
	}
	secured, err := r.awaitSecured(ctx)
	if err != nil {
		return err
	}
	source := r.Lab.Leaders(lost)[0].Name
	r.Fault("drop-slot", source)
	if err := r.awaitComplaint(ctx, heirs[0], "its slot is missing", func() error { return r.Lab.DropSlot(ctx, source) }); err != nil {
		return err
	}
	// Long enough for a copy to have begun.
	if err := trial.Sleep(ctx, 4*time.Second); err != nil {
		return err
	}
	r.Fault("region-loss", lost)
	if err := r.Lab.Kill(ctx, lost); err != nil {
		return err
	}
	result, err := r.handOver(ctx, "failover")
	if err != nil {
		return err
	}
	if result.SyncPoint.U < secured {
		return fmt.Errorf("status had shown %d as secured, but the failover promoted %d", secured, result.SyncPoint.U)
	}
	if err := r.Mend(ctx); err != nil {
		return err
	}
	_, err = r.rejoinWithReport(ctx, "--discard-unreported")
	return err
}

// fallShort keeps the standby from catching up: with a statement that fails there, or with a frozen server.
func fallShort(byStatement bool) func(context.Context, *Run) error {
	return func(ctx context.Context, r *Run) error {
		defer r.HoldReads()()
		lost, heir, victim := r.Primary(), r.Standby(), r.Lab.Leaders(r.Standby())[0]
		schema := fmt.Sprintf("in_the_way_%d", r.faultCount())
		onStandby := func(sql string) error {
			return trial.Exec(ctx, victim.AdminConninfo, "SET tidemark.internal = on", sql)
		}
		obstruct := func() error { return r.Lab.Pause(ctx, "server:"+victim.Name) }
		if byStatement {
			obstruct = func() error {
				return errors.Join(onStandby("CREATE SCHEMA "+schema), trial.Exec(ctx, r.Lab.Leaders(lost)[0].Conninfo, "CREATE SCHEMA "+schema),
					r.awaitHoldup(ctx, victim.Node, "schema_change_failed"))
			}
		}
		r.Fault("obstruct-apply", fmt.Sprintf("%s, by a statement: %v", victim.Name, byStatement))
		if err := errors.Join(obstruct(), r.expectCommits(ctx)); err != nil {
			return err
		}
		secured, err := r.awaitSecured(ctx)
		if err != nil {
			return err
		}
		r.Fault("region-loss", lost)
		if err := r.Lab.Kill(ctx, lost); err != nil {
			return err
		}
		started := trial.Now()
		err = r.Tidemark(ctx, heir, new(any), "failover", "--yes", "--to", heir, "--deadline", "8s")
		if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 4 || !strings.Contains(err.Error(), "--accept-loss") {
			return fmt.Errorf("a failover below the secured watermark did not ask for consent: %v", err)
		}
		if !byStatement {
			// It comes back too late to catch up, but in time to open.
			go func() {
				_ = trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
					var last struct{ To, Secured string }
					if err := r.Tidemark(ctx, heir, &last, "handoffs", "--last", "1"); err != nil || last.To != heir || last.Secured == "" {
						return errors.New("the second fence is still open")
					}
					return r.Lab.Resume(ctx, "server:"+victim.Name)
				})
			}()
		}
		var result handed
		if err := r.Tidemark(ctx, heir, &result, "failover", "--yes", "--to", heir, "--accept-loss"); err != nil {
			return err
		}
		r.AddHandoff(oracle.Handoff{Primary: heir, Epoch: result.Epoch, Point: result.SyncPoint.Number, Started: started, Finished: trial.Now(), Accepted: true})
		if result.SyncPoint.U >= secured {
			return errors.New("the standby caught up after all, so falling short was not tried")
		}
		if byStatement {
			if err := onStandby("DROP SCHEMA " + schema); err != nil {
				return err
			}
		}
		if err := r.expectUnapplied(ctx, lost, result.SyncPoint.U, secured); err != nil {
			return err
		}
		return r.rejoinUnderLoad(ctx, result)
	}
}

// unappliedLine is a heading or a transaction of "tidemark unapplied".
type unappliedLine struct {
	Notice       string
	MayBePartial bool `json:"may_be_partial"`
	lostTransaction
}

func (r *Run) readUnapplied(ctx context.Context) (lines []unappliedLine, err error) {
	path := filepath.Join(string(r.Record), fmt.Sprintf("unapplied-before-epoch-%d.jsonl", r.Reign().Epoch))
	if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		return r.Tidemark(ctx, r.Primary(), new(any), "unapplied", "--out", path)
	}); err != nil {
		return nil, err
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); decoder.More(); {
		var line unappliedLine
		if err := decoder.Decode(&line); err != nil {
			return nil, err
		}
		lines = append(lines, line)
	}
	if len(lines) == 0 || !strings.Contains(lines[0].Notice, "NOT FOR REPLAY") {
		return nil, errors.New("the report does not say that it is not for replay")
	}
	return lines, nil
}

// expectUnapplied checks, while the lost cluster is still down, that the report has every ledger row of every transfer that it
// acknowledged between the promoted point and the secured watermark, once, and nothing that the point holds. It stops the loads.
func (r *Run) expectUnapplied(ctx context.Context, cluster string, promoted, secured int64) error {
	lines, err := r.readUnapplied(ctx)
	if err != nil {
		return err
	}
	entries := map[[2]int64]int{}
	for _, line := range lines {
		if line.Notice == "" && line.Timestamp <= promoted {
			return fmt.Errorf("the report has a transaction at %d, which the sync point at %d kept", line.Timestamp, promoted)
		}
		for _, c := range line.Changes {
			if c.Table == "ledger" {
				id, _ := strconv.ParseInt(c.After["id"], 10, 64)
				entries[[2]int64{line.Timestamp, id}]++
			}
		}
	}
	checked, missing := 0, errors.New("no acknowledged transfer lay between the point and the watermark, so the report was not tried")
	err = r.eachAcknowledged(func(t *payments.Transfer) {
		if t.Cluster != cluster || t.Timestamp <= promoted || t.Timestamp > secured {
			return
		}
		if checked++; checked == 1 {
			missing = nil
		}
		for _, entry := range t.Entries() {
			if entries[[2]int64{t.Timestamp, entry.ID}] != 1 {
				missing = fmt.Errorf("the report of unapplied changes does not have all of %s, once", t)
			}
		}
	})
	r.Logf("%d acknowledged transfers were secured but not promoted, and were looked for in the report", checked)
	return errors.Join(err, missing)
}
