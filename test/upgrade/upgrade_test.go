package upgrade_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// legacy is what a deployment had before its upgrade.
type legacy struct {
	primary, standby string
	point            uint64
	proof            string
	// fed is a sync point after which the feed goes on, if it cannot after point.
	fed uint64
	// notesOID is that of a table on the standby.
	notesOID uint32
}

// load is a run of "tidemark-lab load", with its record of what was acknowledged.
type load struct {
	programs, record string
	// stop returns once the transfers in flight have their outcome.
	stop func()
}

// startLoad returns once transfers are being made. They go on until stopLoads.
func (s *site) startLoad(programs, primary string) {
	made := func() int {
		count, _ := trial.Ask[int](s.Context(), s.lab.Leaders(primary)[0].Conninfo, `SELECT count(*) FROM shard_0000.ledger`)
		return count
	}
	before, record := made(), filepath.Join(s.TempDir(), "transfers")
	cmd := exec.CommandContext(s.Context(), filepath.Join(programs, "tidemark-lab"), "load", "--rate", "100", "--for", "1h", "--record", record, "--dir", s.lab.Dir)
	var said bytes.Buffer
	cmd.Stderr = &said
	pgtest.Must(s, cmd.Start())
	s.loads = append(s.loads, load{programs, record, sync.OnceFunc(func() {
		pgtest.Must(s, cmd.Process.Signal(os.Interrupt))
		defer time.AfterFunc(pgtest.Patience, func() { _ = cmd.Process.Kill() }).Stop()
		if err := cmd.Wait(); err != nil {
			s.Fatalf("the load: %v\n%s", err, &said)
		}
	})})
	pgtest.Eventually(s, "transfers have been made", func() bool { return made() > before+20 })
}

func (s *site) stopLoads() {
	for _, l := range s.loads {
		l.stop()
	}
}

// reconcile ends the loads. No acknowledged transfer may be lost, and none may be there by half.
func (s *site) reconcile(primary string) {
	s.stopLoads()
	for _, l := range s.loads {
		s.must(s.labTool(l.programs, "reconcile", "--cluster", primary, l.record))
	}
	s.loads = nil
}

// keepLoad is told each step of the lab's upgrade as it begins. The runbook has one switchover, and "reconcile" takes a write after the
// lab's way back for a stale one. So one load runs until that way back, and another from then on.
func (s *site) keepLoad(step, primary string) {
	switch step {
	case "switching over to " + primary:
		s.stopLoads()
	case "finishing the upgrade":
		s.reconcile(primary)
		s.startLoad(s.present, primary)
	}
}

// use gives the deployment transactions across nodes, a migration and a proof, and leaves the load running.
func (s *site) use(primary, standby string) legacy {
	l := legacy{primary: primary, standby: standby, proof: filepath.Join(s.TempDir(), "proof.json")}
	s.startLoad(s.former, primary)
	pgtest.Must(s, s.as(primary, `ALTER TABLE shard_0000.accounts ADD tier int NOT NULL DEFAULT 7`,
		`CREATE TABLE shard_0000.notes (id serial PRIMARY KEY, note text)`, `INSERT INTO shard_0000.notes (note) VALUES ('before')`))
	pgtest.Must(s, trial.Exec(s.Context(), s.lab.Leaders(primary)[0].AdminConninfo, `CREATE ROLE clerk LOGIN PASSWORD 'hush'`))
	s.awaitNote(standby, "before")
	l.notesOID = s.notesOID(standby)
	migrated := s.head(s.former).Number + 2
	pgtest.Eventually(s, "a sync point holds the migration", func() bool { return s.head(s.former).Number > migrated })
	l.point = s.head(s.former).Number
	s.must(s.tidemark(s.former, "proof", "--point", fmt.Sprint(l.point), "--out", l.proof))
	return l
}

func (s *site) notesOID(cluster string) uint32 {
	oid, err := trial.Ask[uint32](s.Context(), s.lab.Leaders(cluster)[0].AdminConninfo, `SELECT 'shard_0000.notes'::regclass::oid`)
	pgtest.Must(s, err)
	return oid
}

func (s *site) awaitNote(cluster, note string) {
	pgtest.Eventually(s, cluster+" has the note "+note, func() bool {
		has, _ := trial.Ask[bool](s.Context(), s.lab.Leaders(cluster)[0].AdminConninfo, `SELECT EXISTS (SELECT FROM shard_0000.notes WHERE note = $1)`, note)
		return has
	})
}

// checkUpgraded holds the deployment to all that the runbook promises.
func (s *site) checkUpgraded(l legacy) {
	s.reconcile(l.primary)

	s.must(s.labTool(s.present, "load", "--rate", "100", "--for", "2s"))
	pgtest.Must(s, s.as(l.primary, `ALTER TABLE shard_0000.notes ADD later int`, `INSERT INTO shard_0000.notes (note) VALUES ('after')`))
	s.awaitNote(l.standby, "after")
	s.must(s.tidemark(s.present, "verify", "--deep"))
	// A handoff ends the history, and the upgrade has had two.
	s.must(s.tidemark(s.present, "verify", "--archive", "--point", fmt.Sprint(l.point)))
	if s.notesOID(l.standby) != l.notesOID {
		s.Error("the standby was copied again")
	}
	s.must(s.tidemark(s.present, "archive", "check", "--from", fmt.Sprint(l.point)))
	s.must(s.tidemark(s.present, "proof", "check", l.proof))
	s.checkLedger(l.point)
	s.checkFeed(max(l.point, l.fed))

	// The later one replays what both releases have archived.
	for name, number := range map[string]uint64{"before": l.point, "after": s.head(s.present).Number} {
		into := strings.TrimSpace(s.must(s.labTool(s.present, "spare", name)))
		s.must(s.tidemark(s.present, "restore", "--point", fmt.Sprint(number), "--into", into))
	}

	pgtest.Eventually(s, "status passes", func() bool { return s.tidemark(s.present, "status", "--check").Run() == nil })
	s.must(s.tidemark(s.present, "doctor"))
	pgtest.Must(s, s.lab.Kill(s.Context(), l.primary))
	s.must(s.tidemark(s.present, "failover", "--to", l.standby, "--yes"))
	pgtest.Must(s, s.as(l.standby, `INSERT INTO shard_0000.notes (note) VALUES ('promoted')`))
	s.awaitNote(l.standby, "after")
}

// checkFeed resumes at a sync point of an earlier release, and expects the last note, which this one has replicated.
func (s *site) checkFeed(after uint64) {
	if feed := s.must(s.tidemark(s.present, "feed", "--after-point", fmt.Sprint(after), "--table", "notes")); strings.Count(feed, `"note":"after"`) != 1 {
		s.Errorf("the feed after sync point %d does not have the last note once:\n%s", after, feed)
	}
}

// checkLedger expects every number from a sync point of the former release on, across the change of epoch.
func (s *site) checkLedger(from uint64) {
	head := s.head(s.present)
	var last point
	for line := range strings.Lines(s.must(s.tidemark(s.present, "points", "--last", fmt.Sprint(head.Number-from+1000), "--json"))) {
		var p point
		pgtest.Must(s, json.Unmarshal([]byte(line), &p))
		if last.Number == 0 && p.Number > from || last.Number != 0 && p.Number != last.Number+1 || p.Skipped != 0 {
			s.Fatalf("the ledger has %+v after %+v", p, last)
		}
		last = p
	}
	if last.Number < head.Number {
		s.Fatalf("the ledger ends at %+v, before %+v", last, head)
	}
}
