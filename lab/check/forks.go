package check

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// undoMistake destroys a table's rows on one node by a statement, and fails over to just before it.
func undoMistake(ctx context.Context, r *Run, statement string) error {
	table, dropped := fmt.Sprintf("public.precious_%d", r.faultCount()), statement == "DROP TABLE"
	victim := r.Lab.Leaders(r.Primary())[0]
	// The sequence is nearly used up, so a failover's gap alone would not take it past the values that are given up.
	if err := trial.Exec(ctx, victim.Conninfo, "CREATE TABLE "+table+" (id int PRIMARY KEY, note text)",
		"INSERT INTO "+table+" SELECT i, 'kept ' || i FROM generate_series(1, 50) i",
		"CREATE SEQUENCE "+table+"_ids MAXVALUE 1000", "SELECT nextval('"+table+"_ids')"); err != nil {
		return err
	}
	before, err := r.AwaitFresh(ctx)
	if err != nil {
		return err
	}
	r.Fault("mistake", statement+" on "+victim.Name)
	if err := errors.Join(trial.Sleep(ctx, 300*time.Millisecond), trial.Exec(ctx, victim.Conninfo, statement+" "+table, "SELECT setval('"+table+"_ids', 500)"),
		r.Linger(ctx, time.Second, 2*time.Second)); err != nil {
		return err
	}
	abandoned, err := r.AwaitFresh(ctx)
	if err = errors.Join(err, r.awaitArchived(ctx, before.Number)); err != nil {
		return err
	}

	choice := []string{"--at", time.UnixMicro(before.U).UTC().Format(time.RFC3339Nano)}
	if dropped {
		choice = []string{"--point", strconv.FormatInt(before.Number, 10)}
	}
	if err := r.expectRefusal(ctx, "gives up", append([]string{"failover", "--yes"}, choice...)...); err != nil {
		return err
	}
	release := r.HoldReads()
	defer release()
	failover, err := r.Handoff(ctx, "failover", append(choice, "--accept-loss")...)
	if err != nil {
		return err
	}
	if failover.Point != before.Number || failover.Fork <= abandoned.Number {
		return fmt.Errorf("a failover to sync point %d, after %d, reported %+v", before.Number, abandoned.Number, failover)
	}
	heir := r.Lab.Leaders(r.Primary())[0]
	got, err := trial.Ask[[]int64](ctx, heir.Conninfo, "SELECT ARRAY[count(*), nextval('"+table+"_ids')] FROM "+table)
	if err != nil || got[0] != 50 || got[1] <= 500 {
		return errors.Join(err, fmt.Errorf("the new primary has the rows and the next id %v, and should have 50 and over 500", got))
	}
	undone, err := r.undoneByPrimary(ctx, "")
	if err != nil || !strings.Contains(undone, "kept 17") || dropped && !strings.Contains(undone, statement) {
		return errors.Join(err, errors.New("lost-writes lacks the mistake"))
	}

	// Only the node whose schema changed may need a copy.
	var told rejoined
	if err := errors.Join(r.Rejoin(ctx, failover), r.Tidemark(ctx, r.Primary(), &told, "rejoin", "--yes")); err != nil {
		return err
	}
	if _, copied := told.Recopied[victim.Node]; copied != dropped || len(told.Recopied) > 1 {
		return fmt.Errorf("after a %s, the rejoin copied %v", statement, told.Recopied)
	}
	release()
	var repeated struct{ Epoch int64 }
	if err := r.Tidemark(ctx, r.Primary(), &repeated, slices.Concat([]string{"failover", "--yes", "--accept-loss"}, choice)...); err != nil || repeated.Epoch != failover.Epoch {
		return errors.Join(err, fmt.Errorf("the same command again led to epoch %d", repeated.Epoch))
	}
	after, err := r.AwaitFresh(ctx)
	if err != nil {
		return err
	}
	return r.restoreAndProve(ctx, before, abandoned, after)
}

// undoneByPrimary gives the file that "lost-writes" writes.
// If emptied names a node, that one has lost its history, and the command must fail and name it alone.
func (r *Run) undoneByPrimary(ctx context.Context, emptied string) (string, error) {
	path := filepath.Join(string(r.Record), "undone.jsonl")
	err := r.Tidemark(ctx, r.Primary(), new(any), "lost-writes", path)
	if emptied == "" && err != nil {
		return "", err
	}
	if emptied != "" && (err == nil || !strings.Contains(err.Error(), "incomplete for "+emptied+" (unreported_writes)")) {
		return "", fmt.Errorf("lost-writes should have said that it is incomplete for %s alone, and gave: %v", emptied, err)
	}
	if _, err := oracle.ReadLostWrites(path); err != nil {
		return "", err
	}
	text, err := os.ReadFile(path)
	return string(text), err
}

// restoreAndProve gives the oracle a restore of each sync point, and has a proof made of each.
func (r *Run) restoreAndProve(ctx context.Context, points ...oracle.Sighting) error {
	for _, point := range points {
		if err := r.CaptureRestored(ctx, point); err != nil {
			return err
		}
		var proof struct {
			Point    int64
			Checksum string
		}
		path := filepath.Join(string(r.Record), fmt.Sprintf("proof-%d.json", point.Number))
		if err := r.Tidemark(ctx, r.Standby(), &proof, "proof", "--point", strconv.FormatInt(point.Number, 10), "--out", path); err != nil {
			return err
		}
		if proof.Point != point.Number || proof.Checksum != point.Checksum {
			return fmt.Errorf("the proof of sync point %d is of %+v", point.Number, proof)
		}
	}
	return nil
}

// loseNodeThenRegion kills a node of the standby, and then the primary's region. The archive then lacks that node's last sync points.
// logged says that the node's twin must still have their commits in its log.
func (r *Run) loseNodeThenRegion(ctx context.Context) (victim rig.Server, logged bool, err error) {
	// The primary keeps its log for three times archive.every, of which the last two seconds are a margin.
	const held = 12 * time.Second

	victim = r.Lab.Leaders(r.Standby())[1]
	archived, err := r.AwaitFresh(ctx)
	if err = errors.Join(err, r.awaitArchived(ctx, archived.Number), r.Linger(ctx, 2*time.Second, 3*time.Second)); err != nil {
		return victim, false, err
	}
	r.Fault("kill", victim.Name+", and then "+r.Primary())
	if err := errors.Join(r.Lab.Kill(ctx, victim.Name), trial.Sleep(ctx, time.Second), r.Lab.Kill(ctx, r.Primary()), r.Lab.LoseSecondSpools(ctx, victim.Name)); err != nil {
		return victim, false, err
	}
	// A kill seldom comes just after a segment was written, but it may.
	segments, err := filepath.Glob(filepath.Join(r.options.Dir, "archive", "*", "nodes", victim.Node, "segments", fmt.Sprintf("%020d-*", r.Points.Newest().Number)))
	for _, segment := range segments {
		err = errors.Join(err, os.Remove(segment))
	}
	return victim, len(segments) == 0 && r.Points.Newest().U-archived.U < held.Microseconds(), err
}

// emptyAndStart brings a killed node back with nothing on its disk.
func (r *Run) emptyAndStart(ctx context.Context, victim rig.Server) error {
	r.Fault("empty-disk", victim.Name)
	return r.Lab.EmptyDisk(ctx, victim.Name)
}

func unreachablePoint(ctx context.Context, r *Run) error {
	defer r.HoldReads()()
	victim, logged, err := r.loseNodeThenRegion(ctx)
	if err != nil {
		return err
	}
	head := r.Points.Newest()
	if err := errors.Join(r.emptyAndStart(ctx, victim), r.expectRefusal(ctx, victim.Node+" (", "failover", "--yes", "--deadline", "12s")); err != nil {
		return err
	}
	failover, err := r.Handoff(ctx, "failover", "--accept-loss")
	if err != nil {
		return err
	}
	if failover.Point >= head.Number || failover.Fork == 0 {
		return fmt.Errorf("%s could not reach sync point %d, and the failover reported %+v", victim.Name, head.Number, failover)
	}
	if logged {
		r.Logf("the log of %s's twin has all that was lost, so the rejoin must list it and ask nothing", victim.Name)
		return r.Rejoin(ctx, failover)
	}
	return r.rejoinDiscarding(ctx, victim)
}

// rejoinDiscarding rejoins after a fork for which one node had no history. Its twin's tables are then the only record of
// some lost writes, so that twin alone must stop and ask.
func (r *Run) rejoinDiscarding(ctx context.Context, victim rig.Server) error {
	if err := r.Mend(ctx); err != nil {
		return err
	}
	report, err := r.rejoinWithReport(ctx)
	if err != nil && strings.Contains(err.Error(), "unreported_writes") {
		report, err = r.rejoinWithReport(ctx, "--discard-unreported")
	} else if err == nil && len(report.Recopied) > 0 {
		err = fmt.Errorf("the rejoin destroyed writes that it could not list, without asking: %v", report.Recopied)
	}
	if delete(report.Recopied, victim.Node); err == nil && len(report.Recopied) > 0 {
		err = fmt.Errorf("only %s needed a copy, but these had one too: %v", victim.Node, report.Recopied)
	}
	return err
}

const whileStuck = "written while the failover was stuck"

// getStuck fails over while a node is away, which then comes back empty. The other node opens, and takes a write.
func (r *Run) getStuck(ctx context.Context) (victim rig.Server, stuck oracle.Handoff, err error) {
	if err := trial.Exec(ctx, r.Lab.Leaders(r.Primary())[0].Conninfo, "CREATE TABLE IF NOT EXISTS public.notes (id bigserial PRIMARY KEY, note text)"); err != nil {
		return victim, stuck, err
	}
	if victim, _, err = r.loseNodeThenRegion(ctx); err != nil {
		return victim, stuck, err
	}
	// The load stops, because the oracle could not tell in which reign a transfer to the same side committed.
	if err := r.Load.Abort(); err != nil {
		return victim, stuck, err
	}
	heir := r.Standby()
	stuck = oracle.Handoff{Primary: heir, Epoch: max(r.Reign().Epoch, 1) + 1, Started: trial.Now(), Accepted: true}
	err = r.Tidemark(ctx, heir, new(any), "failover", "--yes", "--accept-loss", "--deadline", "1s")
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 10 {
		return victim, stuck, fmt.Errorf("a failover with %s away did not stay unfinished: %v", victim.Name, err)
	}
	if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		return trial.Exec(ctx, r.Lab.Leaders(heir)[0].Conninfo, "INSERT INTO public.notes (note) VALUES ('"+whileStuck+"')")
	}); err != nil {
		return victim, stuck, err
	}
	var status struct{ Point int64 }
	if err := r.Tidemark(ctx, heir, &status, "status"); err != nil {
		return victim, stuck, err
	}
	stuck.Point, stuck.Finished = status.Point, trial.Now()
	r.AddHandoff(stuck)
	if err := r.emptyAndStart(ctx, victim); err != nil {
		return victim, stuck, err
	}
	return victim, stuck, r.awaitVerdict(ctx, heir, "handoff stuck", "alive", "unknown", "tidemark failover --to "+r.Standby())
}

func (r *Run) expectNoStuckWrite(ctx context.Context) error {
	rows, err := trial.Ask[int64](ctx, r.Lab.Leaders(r.Primary())[0].Conninfo, "SELECT count(*) FROM public.notes")
	if err == nil && rows > 0 {
		err = errors.New("the write of the reign that got stuck is still there")
	}
	return err
}

func stuckThenBack(ctx context.Context, r *Run) error {
	defer r.HoldReads()()
	victim, _, err := r.getStuck(ctx)
	if err != nil {
		return err
	}
	if err := r.Mend(ctx); err != nil {
		return err
	}
	if err := r.expectRefusal(ctx, "has not opened", "rejoin", "--yes"); err != nil {
		return err
	}
	// The oracle holds the old primary to every transfer that it had acknowledged.
	back, err := r.Handoff(ctx, "failover", "--accept-loss")
	if err != nil || !back.Back {
		return errors.Join(err, fmt.Errorf("the failover did not go back: %+v", back))
	}
	if r.Load, err = r.StartLoad(ctx, r.setup.Load); err != nil {
		return err
	}
	report, err := r.rejoinWithReport(ctx)
	if err != nil {
		return err
	}
	if delete(report.Recopied, victim.Node); len(report.Recopied) > 0 || report.Count != 1 || !strings.Contains(fmt.Sprint(report.lines), whileStuck) {
		return fmt.Errorf("the rejoin should have listed one write, and copied only %s: %+v", victim.Node, report)
	}
	return r.expectNoStuckWrite(ctx)
}

func stuckThenAgain(ctx context.Context, r *Run) error {
	defer r.HoldReads()()
	victim, stuck, err := r.getStuck(ctx)
	if err != nil {
		return err
	}
	var plan struct{ Advice string }
	if err := r.Tidemark(ctx, stuck.Primary, &plan, "failover", "--to", stuck.Primary, "--dry-run"); err != nil {
		return err
	}
	_, advised, found := strings.Cut(plan.Advice, "--point ")
	if !found {
		return fmt.Errorf("the dry run names no point to start again from: %q", plan.Advice)
	}
	point, _, _ := strings.Cut(advised, `"`)
	if _, err := r.handoffTo(ctx, stuck.Primary, "failover", "--point", point, "--accept-loss"); err != nil {
		return err
	}
	undone, err := r.undoneByPrimary(ctx, victim.Node)
	if err != nil || !strings.Contains(undone, whileStuck) {
		return errors.Join(err, errors.New("lost-writes lacks the write of the reign that got stuck"))
	}
	if r.Load, err = r.StartLoad(ctx, r.setup.Load); err != nil {
		return err
	}
	return errors.Join(r.expectNoStuckWrite(ctx), r.rejoinDiscarding(ctx, victim))
}
