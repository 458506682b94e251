package upgrade_test

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"sync"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// legacy is what a deployment had before its upgrade.
type legacy struct {
	primary, standby string
	point            uint64
	proof, transfers string
	// notesOID is that of a table on the standby, and switched says that the upgrade has had switchovers.
	notesOID uint32
	switched bool
	// awaitLoad returns once the former release's load has ended.
	awaitLoad func()
}

// use gives the deployment transactions across nodes, a migration and a proof, and leaves the load running.
func (s *site) use(primary, standby string) legacy {
	l := legacy{primary: primary, standby: standby, proof: filepath.Join(s.TempDir(), "proof.json"), transfers: filepath.Join(s.TempDir(), "transfers")}
	load := s.labTool(s.former, "load", "--rate", "100", "--for", "20s", "--record", l.transfers)
	pgtest.Must(s, load.Start())
	l.awaitLoad = sync.OnceFunc(func() { pgtest.Must(s, load.Wait()) })
	pgtest.Eventually(s, "transfers have been made", func() bool {
		made, _ := trial.Ask[int](s.Context(), s.lab.Leaders(primary)[0].Conninfo, `SELECT count(*) FROM shard_0000.ledger`)
		return made > 20
	})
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
	l.awaitLoad()
	// No acknowledged transfer is lost, and none is there by half.
	s.must(s.labTool(s.former, "reconcile", "--cluster", l.primary, l.transfers))

	s.must(s.labTool(s.present, "load", "--rate", "100", "--for", "2s"))
	pgtest.Must(s, s.as(l.primary, `ALTER TABLE shard_0000.notes ADD later int`, `INSERT INTO shard_0000.notes (note) VALUES ('after')`))
	s.awaitNote(l.standby, "after")
	s.must(s.tidemark(s.present, "verify", "--deep"))
	if l.switched { // a handoff ends the history
		s.must(s.tidemark(s.present, "verify", "--archive", "--point", fmt.Sprint(l.point)))
	} else {
		s.must(s.tidemark(s.present, "verify", "--point", fmt.Sprint(l.point)))
	}
	if s.notesOID(l.standby) != l.notesOID {
		s.Error("the standby was copied again")
	}
	s.must(s.tidemark(s.present, "archive", "check", "--from", fmt.Sprint(l.point)))
	s.must(s.tidemark(s.present, "proof", "check", l.proof))
	s.checkLedger(l.point)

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
