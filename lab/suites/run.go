package suites

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/lab/migrate"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const (
	// timeout bounds each wait for the standby.
	timeout = 5 * time.Minute
	// failingTimeout ends such a wait sooner, once status has shown the same error for this long.
	failingTimeout = 20 * time.Second
	testTimeout    = 30 * time.Minute
)

// run is one lab, and the tests that are played on it.
type run struct {
	*player
	lab              *rig.Lab
	dir              string
	primary, standby rig.Server
	clock, points    *pgx.Conn // on the primary, and on the standby
	test             string    // or the step of the ending, that findings belong to
	known            map[string]bool
	stopped          bool
}

// playPart plays the part's tests until one stops the stream, and gives the number that it played.
func (p *player) playPart(ctx context.Context, part Part) (played int, err error) {
	dir, err := os.MkdirTemp(p.Dir, strings.ReplaceAll(part.Name, "/", "-")+"-")
	if err == nil {
		err = os.Chmod(dir, 0o755)
	}
	if err == nil {
		// The server reads the tests' data files, and its user may not be able to reach the source tree.
		err = os.CopyFS(filepath.Join(dir, "input"), os.DirFS(filepath.Join(p.Source, part.Dir)))
	}
	if err != nil {
		return 0, err
	}
	lab, err := rig.Up(ctx, rig.Options{
		Dir: filepath.Join(dir, "lab"), BinDir: p.BinDir, Nodes: 1, RTT: 2 * time.Millisecond, Tethered: true,
		Settings: []string{"shared_buffers = 128MB", "max_wal_size = 256MB", "max_slot_wal_keep_size = 4GB"},
	})
	if err != nil {
		return 0, err
	}
	r := &run{player: p, lab: lab, dir: dir, known: map[string]bool{}, primary: lab.Leaders(topology.East)[0], standby: lab.Leaders(topology.West)[0]}
	defer func() { err = errors.Join(err, r.close(ctx)) }()

	server, err := pgx.ParseConfig(r.primary.AdminConninfo)
	if err != nil {
		return 0, err
	}
	for _, test := range part.Prelude {
		if err := r.play(ctx, test, int(server.Port)); err != nil {
			return 0, err
		}
	}
	for _, r.test = range part.Tests {
		if err := r.judgeTest(ctx, net.JoinHostPort(server.Host, strconv.Itoa(int(server.Port)))); err != nil {
			return played, err
		}
		played++
		if r.stopped {
			return played, nil
		}
	}
	r.end(ctx, part)
	return played, nil
}

// close takes the lab down. Only a run with findings keeps anything: its logs, and what its tests printed.
func (r *run) close(ctx context.Context) error {
	r.disconnect(ctx)
	err := r.lab.Down()
	if len(r.known) == 0 {
		return errors.Join(err, os.RemoveAll(r.dir))
	}
	return errors.Join(err, os.Rename(filepath.Join(r.dir, "lab", "log"), filepath.Join(r.dir, "log")),
		os.RemoveAll(filepath.Join(r.dir, "lab")), os.RemoveAll(filepath.Join(r.dir, "input")))
}

func (r *run) disconnect(ctx context.Context) {
	for _, conn := range []**pgx.Conn{&r.clock, &r.points} {
		if *conn != nil {
			_ = (*conn).Close(ctx)
			*conn = nil
		}
	}
}

// play runs one test with PostgreSQL's own driver. That exits with 1 if the output is not the expected, which is not our concern.
func (r *run) play(ctx context.Context, test string, port int) error {
	ctx, cancel := context.WithTimeout(ctx, testTimeout)
	defer cancel()
	input, results := filepath.Join(r.dir, "input"), filepath.Join(r.dir, "results")
	driver := filepath.Join(r.drivers, "regress", "pg_regress")
	if _, err := os.Stat(filepath.Join(input, "specs", test+".spec")); err == nil {
		driver = filepath.Join(r.drivers, "isolation", "pg_isolation_regress")
	}
	// Some tests have the server write there.
	if err := errors.Join(os.MkdirAll(results, 0o777), os.Chmod(results, 0o777)); err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, driver, "--use-existing", "--bindir="+r.serverBinDir, "--host=127.0.0.1", "--port="+strconv.Itoa(port),
		"--user=postgres", "--dbname=postgres", "--inputdir="+input, "--outputdir="+r.dir, "--dlpath="+r.libraries, test)
	cmd.Dir, cmd.WaitDelay = input, time.Second
	// Tidemark takes some locks that PostgreSQL does not. An isolation test cancels a step that waits for this many seconds.
	cmd.Env = append(os.Environ(), "PGSSLMODE=disable", "PGGSSENCMODE=disable", "PGISOLATIONTIMEOUT=45")
	out, err := cmd.CombinedOutput()
	if cmd.ProcessState != nil && cmd.ProcessState.ExitCode() == 1 {
		err = nil
	}
	if err != nil {
		return fmt.Errorf("could not run the test %s: %w\n%s", test, err, out)
	}
	return nil
}

func (r *run) judgeTest(ctx context.Context, server string) error {
	_, notIsolation := os.Stat(filepath.Join(r.dir, "input", "specs", r.test+".spec"))
	pacer, err := startPacer(server, func(statement string, dropsNew bool) {
		// In an isolation test, another session may hold a lock that pg_dump would wait for.
		if r.caughtUp(ctx, fmt.Sprintf("before %.100q", statement)) && dropsNew && r.Thorough && notIsolation != nil {
			r.compare(ctx, describeSchema, r.standby.AdminConninfo)
		}
	})
	if err != nil {
		return err
	}
	defer pacer.listener.Close()
	if err := r.play(ctx, r.test, pacer.port()); err != nil {
		return err
	}
	pacer.turn.Lock()
	defer pacer.turn.Unlock()
	if err := r.finishDetaches(ctx); err != nil {
		r.note(Uncompared, err.Error())
	}
	if r.caughtUp(ctx, "at its end") {
		r.compare(ctx, describe, r.standby.AdminConninfo)
	}
	r.checkForCrashes()
	r.countTest(pacer)
	return nil
}

// finishDetaches ends what a test has cancelled. pg_dump shows such a partition as attached, though queries pass it over, and the
// standby has it detached.
func (r *run) finishDetaches(ctx context.Context) error {
	conn, err := pgx.Connect(ctx, r.primary.AdminConninfo)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return migrate.FinishDetaches(ctx, conn)
}

// caughtUp waits for a sync point that covers all that the primary has committed. If none comes, the run is stopped.
func (r *run) caughtUp(ctx context.Context, when string) bool {
	var target int64
	began, asked := time.Now(), time.Now()
	firstSeen := map[string]time.Time{} // a copy that fails shows its error only between its tries
	for !r.stopped && ctx.Err() == nil {
		reached, err := r.hasReached(ctx, &target)
		if reached {
			return true
		}
		time.Sleep(5 * time.Millisecond)
		if time.Since(asked) < time.Second {
			continue
		}
		asked = time.Now()
		cause := r.holdups(ctx, err)
		if _, seen := firstSeen[cause]; !seen {
			firstSeen[cause] = time.Now()
		}
		if time.Since(began) > timeout || lasting.MatchString(cause) && time.Since(firstSeen[cause]) > failingTimeout {
			r.stop("%s: %s", when, cause)
		}
	}
	return false
}

// lasting matches the holdups that do not pass with time.
var lasting = regexp.MustCompile(`SQLSTATE|_failed|diverged`)

// hasReached reads the primary's clock into target if that is 0, and says whether the standby has a later sync point.
func (r *run) hasReached(ctx context.Context, target *int64) (reached bool, err error) {
	if r.clock == nil {
		r.clock, err = pgx.Connect(ctx, r.primary.AdminConninfo)
	}
	if err == nil && r.points == nil {
		r.points, err = pgx.Connect(ctx, r.standby.AdminConninfo)
	}
	if err == nil && *target == 0 {
		err = r.clock.QueryRow(ctx, `SELECT tidemark.clock()`).Scan(target)
	}
	if err == nil {
		// A batch with a schema change commits only after its sync point is published. A read at D waits for that, and pg_dump would not.
		err = r.points.QueryRow(ctx, `SELECT u > $1 AND EXISTS (SELECT FROM tidemark.batches b WHERE b.u > $1)
			FROM tidemark.sync_points ORDER BY number DESC LIMIT 1`, *target).Scan(&reached)
	}
	if err != nil && !errors.Is(err, pgx.ErrNoRows) {
		r.disconnect(ctx)
	}
	return reached, err
}

type statusReport struct {
	Point       uint64
	HoldingBack []struct{ Code, Cause string } `json:"holding_back"`
}

// status ignores the exit code, which is not 0 while anything is wrong.
func (r *run) status(ctx context.Context) (report statusReport, err error) {
	out, _ := r.lab.Tidemark(ctx, "status", "--json").Output()
	return report, json.Unmarshal(out, &report)
}

func (r *run) holdups(ctx context.Context, waitErr error) string {
	report, err := r.status(ctx)
	if len(report.HoldingBack) == 0 {
		return fmt.Sprintf("no sync point, and status gives no cause (%.60v)", errors.Join(err, waitErr))
	}
	return report.HoldingBack[0].Code + ": " + report.HoldingBack[0].Cause
}

type describer func(context.Context, *rig.Lab, string) (description, error)

// compare notes each way in which another server differs from the primary.
func (r *run) compare(ctx context.Context, by describer, conninfo string) {
	var ours, theirs description
	var both errgroup.Group
	both.Go(func() (err error) { theirs, err = by(ctx, r.lab, conninfo); return err })
	ours, primaryErr := by(ctx, r.lab, r.primary.AdminConninfo)
	switch otherErr := both.Wait(); {
	case primaryErr != nil:
		r.note(Uncompared, primaryErr.Error())
	case otherErr != nil:
		r.note(Difference, "only the primary can be read: "+otherErr.Error())
	default:
		r.noteDifferences(ours, theirs)
	}
}

func (r *run) noteDifferences(ours, theirs description) {
	r.count(func(report *Report) { report.Comparisons++ })
	for _, difference := range ours.differences(theirs) {
		r.note(Difference, difference)
	}
}

var crash = regexp.MustCompile(`(?m)^.*(was terminated by signal|PANIC:|TRAP: ).*$`)

func (r *run) checkForCrashes() {
	for _, p := range r.lab.Processes() {
		log, _ := os.ReadFile(p.Log)
		if line := crash.Find(log); line != nil || p.State == rig.Crashed {
			r.stop("%s crashed: %s", p.ID, line)
		}
	}
}

// end checks what the tests have left: by a restore, then by a switchover, then by a fresh copy, and by a restore of that.
func (r *run) end(ctx context.Context, part Part) {
	for _, step := range []struct {
		name string
		run  func(context.Context) error
	}{
		{"restore", r.restore}, {"switchover", r.switchOver}, {"fresh copy", r.copyAfresh}, {"restore of the copy", r.restore},
	} {
		r.test = step.name + " after " + part.Name
		if err := step.run(ctx); err != nil {
			r.stop("%v", err)
		}
		r.checkForCrashes()
		if r.stopped {
			return
		}
	}
	r.count(func(report *Report) { report.Endings++ })
}

func (r *run) restore(ctx context.Context) error {
	spare, err := r.lab.Spare(ctx, "restored-"+r.standby.Cluster)
	if err != nil {
		return err
	}
	defer spare.Down()
	report, err := r.status(ctx)
	if err != nil {
		return err
	}
	var failure error
	if err := trial.Until(ctx, timeout, func(ctx context.Context) error {
		_, failure = r.lab.Output(ctx, "restore", "--point", strconv.FormatUint(report.Point, 10), "--into", spare.ConfigPath())
		if failure != nil && strings.Contains(failure.Error(), "not_archived_yet") {
			return failure
		}
		return nil
	}); err != nil || failure != nil {
		return failure
	}
	r.compare(ctx, func(ctx context.Context, lab *rig.Lab, conninfo string) (description, error) {
		d, err := describe(ctx, lab, conninfo)
		return d.withoutPasswords(), err
	}, spare.Leaders(topology.East)[0].AdminConninfo)
	return nil
}

func (r *run) switchOver(ctx context.Context) error {
	r.verify(ctx)
	if _, err := r.lab.Output(ctx, "switchover", "--yes"); err != nil {
		return err
	}
	r.disconnect(ctx)
	r.primary, r.standby = r.standby, r.primary
	if out, err := r.lab.PostgresTool(ctx, "psql", "--no-psqlrc", "--dbname", r.primary.AdminConninfo,
		"--command", "CREATE SCHEMA after_switchover; CREATE TABLE after_switchover.t AS SELECT 1 AS i").CombinedOutput(); err != nil {
		return fmt.Errorf("could not write to the new primary: %w: %s", err, out)
	}
	r.checkStandby(ctx)
	return nil
}

func (r *run) copyAfresh(ctx context.Context) error {
	r.disconnect(ctx)
	if err := r.lab.EmptyDisk(ctx, "server:"+r.standby.Name); err != nil {
		return err
	}
	r.checkStandby(ctx) // which has been refilled from the archive
	r.disconnect(ctx)
	if _, err := r.lab.Output(ctx, "recopy", "--node", r.standby.Node, "--yes"); err != nil {
		return err
	}
	r.checkStandby(ctx)
	return nil
}

func (r *run) checkStandby(ctx context.Context) {
	if r.caughtUp(ctx, "afterwards") {
		r.compare(ctx, describe, r.standby.AdminConninfo)
		r.verify(ctx)
	}
}

func (r *run) verify(ctx context.Context) {
	if _, err := r.lab.Output(ctx, "verify", "--deep", "--rate", "0"); err != nil {
		r.note(Difference, err.Error())
	}
}

func (r *run) stop(format string, args ...any) {
	r.stopped = true
	r.note(Stop, fmt.Sprintf(format, args...))
}

// note reports a finding once. A difference stays for the rest of the run, and belongs to the test that first showed it.
func (r *run) note(kind Kind, text string) {
	if !r.known[text] {
		r.known[text] = true
		r.addFinding(Finding{Kind: kind, Test: r.test, Text: text, Logs: r.dir})
	}
}
