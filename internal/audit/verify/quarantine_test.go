package verify_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/audit/verify"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// refusesCold reports whether shard_0000.cold is refused at a sync point. Both ways to read it must agree.
func (s site) refusesCold(m fleet.Marker) bool {
	s.Helper()
	var refused []bool
	for _, from := range []string{`tidemark.at(NULL::shard_0000.cold, $1) WHERE id = 1`, `tidemark.rows_at('shard_0000.cold', $1)`} {
		_, err := trial.Ask[int](s.Context(), s.Leaders("west")[0].AdminConninfo, `SELECT count(*) FROM `+from, int64(m.D))
		if err != nil && !strings.Contains(err.Error(), "quarantine") {
			s.Fatal(err)
		}
		refused = append(refused, err != nil)
	}
	if refused[0] != refused[1] {
		s.Fatalf("at() and rows_at() disagree on a refusal: %v", refused)
	}
	return refused[0]
}

// refuses fails unless a command does, and names the cold table.
func (s site) refuses(args ...string) {
	s.Helper()
	if out, err := s.Lab.Output(s.Context(), args...); err == nil || !strings.Contains(err.Error(), "shard_0000.cold on node n0") {
		s.Fatalf("%v should be refused for the damaged table, and gave %s, %v", args, out, err)
	}
}

func (s site) must(args ...string) string {
	s.Helper()
	out, err := s.Lab.Output(s.Context(), args...)
	pgtest.Must(s.T, err)
	return string(out)
}

func TestKnownDamageIsNeitherReadNorProvedNorPromoted(t *testing.T) {
	s := startSite(t, rig.Options{})
	before := s.fresh()
	wasRead := s.readAt("shard_0000.cold", before)
	proof := []string{"proof", "--recorded", "--key", t.TempDir() + "/key"}

	t.Log("damaged history closes only the sync points that need it")
	s.write(`UPDATE shard_0000.cold SET note = 'first' WHERE id = 9`)
	between := s.fresh()
	pgtest.Eventually(t, "the checkpoint passes", func() bool {
		return ask[bool](s, "west", `SELECT min(u) > $1 FROM tidemark.sums WHERE table_id = 0`, int64(between.U))
	})
	const flip = `UPDATE tidemark.history SET delta = set_bit(delta, 8 * length(delta) - 8, 1 - get_bit(delta, 8 * length(delta) - 8))
		WHERE table_id = (SELECT id FROM tidemark.tables WHERE relid = 'shard_0000.cold'::regclass)`
	s.tamper(flip)
	s.expect(at(before), "standby shard_0000.cold")
	if !s.refusesCold(before) || s.refusesCold(between) {
		t.Fatal("the wrong sync points are refused")
	}
	s.must("failover", "--dry-run")
	s.tamper(flip)
	s.expect("--deep")
	if s.refusesCold(before) {
		t.Fatal("history that is whole again is still refused")
	}

	t.Log("damaged rows close all, also after a restart, and sync points go on")
	s.tamper(`UPDATE shard_0000.cold SET note = 'x' WHERE id = 7`)
	s.expect("--deep --shard shard_0000", "standby shard_0000.cold")
	pgtest.Must(t, s.Restart(t.Context(), "west"))
	later := s.fresh()
	if !s.refusesCold(before) || !s.refusesCold(later) {
		t.Fatal("a table that is known to be wrong was read")
	}
	s.readAt("shard_0001.keyless", later)
	s.refuses(proof...)
	s.refuses("switchover", "--yes", "--deadline", "10m")
	s.refuses("failover", "--yes")
	pgtest.Eventually(t, "the status says so", func() bool {
		out, _ := s.Tidemark(t.Context(), "status").Output()
		return strings.Contains(string(out), "quarantine")
	})
	s.scanning = true // no scan of the whole node has been recorded
	s.repair()
	if s.readAt("shard_0000.cold", before) != wasRead {
		t.Fatal("a past sync point no longer reads what it did")
	}
	s.must(proof...)
	s.must("failover", "--dry-run")

	t.Log("a new copy ends the quarantine")
	s.tamper(`ALTER TABLE shard_0000.cold RENAME note TO other`)
	s.expect("", "schema shard_0000.cold")
	s.refuses("failover", "--yes")
	s.must("recopy", "--node", "n0", "--yes")
	pgtest.Eventually(t, "the copy is new", func() bool {
		return ask[bool](s, "west", `SELECT (ready_at > $1) IS TRUE FROM tidemark.copy`, int64(later.U))
	})
	if s.refusesCold(s.fresh()) {
		t.Fatal("the new copy is refused")
	}
	pgtest.Eventually(t, "etcd has heard", func() bool {
		_, err := s.Lab.Output(t.Context(), "failover", "--dry-run")
		return err == nil
	})

	t.Log("with the primary lost, the damage is still found, and a failover takes a second word")
	s.tamper(`DELETE FROM shard_0000.cold WHERE id = 8`)
	pgtest.Must(t, s.Kill(t.Context(), "east"))
	s.expect("", "standby shard_0000.cold")
	s.refuses("failover", "--yes")
	s.must("failover", "--yes", "--accept-damage", "--deadline", "10m")
	if out := s.must("handoffs"); !strings.Contains(out, "shard_0000.cold on node n0 was promoted") {
		t.Fatalf("the record of the failover lacks the damage:\n%s", out)
	}
	pgtest.Must(t, trial.Exec(t.Context(), s.Leaders("west")[0].Conninfo, `INSERT INTO shard_0000.cold VALUES (8, 'code-8', 'note-8')`))
}

func TestSyncPointsOfOtherMembersAreVerifiedAndProved(t *testing.T) {
	s := startSite(t, rig.Options{Reserve: 1})
	key := t.TempDir() + "/key"
	holds := func(m fleet.Marker, nodes, archived int) {
		t.Helper()
		var report verify.Report
		if s.run(&report, "verify", "--point", fmt.Sprint(m.Number)); !report.OK || report.Nodes != nodes || len(report.Archived) != archived {
			t.Fatalf("sync point %d has %d nodes, %d of them retired, and verify gave %+v", m.Number, nodes, archived, report)
		}
		var whole verify.Report
		if s.run(&whole, "verify", "--archive", "--point", fmt.Sprint(m.Number)); whole.Checksum != report.Checksum || len(whole.Archived) != nodes {
			t.Fatalf("the archive gave %+v, and the standby %+v", whole, report)
		}
		s.must("proof", "--point", fmt.Sprint(m.Number), "--key", key, "--out", key+".json")
		if out := s.must("proof", "check", key+".json", "--public-key", key+".pub"); !strings.Contains(out, fmt.Sprintf("on %d nodes", nodes)) {
			t.Fatalf("the proof says:\n%s", out)
		}
	}
	first := s.fresh()
	node, err := s.AddNode(t.Context())
	pgtest.Must(t, err)
	pgtest.Must(t, trial.Exec(t.Context(), s.Leaders("east")[2].AdminConninfo, `CREATE TABLE public.notes AS SELECT generate_series(1, 100) AS id`))
	clock, err := trial.Ask[int64](t.Context(), s.Leaders("east")[2].AdminConninfo, `SELECT tidemark.clock()`)
	pgtest.Must(t, err)
	var second fleet.Marker
	pgtest.Eventually(t, "a sync point has the new table", func() bool { second = s.fresh(); return int64(second.U) >= clock })
	holds(first, 2, 0)
	holds(second, 3, 0)

	pgtest.Must(t, s.RetireNode(t.Context(), node))
	holds(first, 2, 0)
	holds(second, 3, 1)
	holds(s.fresh(), 2, 0)

	s.tamper(`DELETE FROM shard_0000.cold WHERE id = 8`)
	s.expect(at(first), "standby shard_0000.cold")
	s.expect(at(second), "standby shard_0000.cold")
}

func TestDamageThatABaseSnapshotFindsIsQuarantined(t *testing.T) {
	s := startSite(t, rig.Options{Tune: func(c *config.Config) {
		withoutScans(c)
		c.Archive.BaseEvery = 3 * time.Second
	}})
	s.fresh()
	s.tamper(`UPDATE shard_0000.cold SET note = 'x' WHERE id = 7`)
	pgtest.Eventually(t, "the status names a quarantine", func() bool {
		out, _ := s.Tidemark(t.Context(), "status").Output()
		return strings.Contains(string(out), "quarantine")
	})
	if !s.refusesCold(s.fresh()) {
		t.Fatal("a table that is known to be wrong was read")
	}
	s.refuses("switchover", "--yes", "--deadline", "10m")
}

// damagePrimary changes a row on n0's primary with no word in its log, and lets a verification of that shard find it.
func (s site) damagePrimary() {
	s.Helper()
	s.fresh()
	s.spoilCold("east", func(heap []byte) { heap[bytes.Index(heap, []byte("note-12345"))] = 'N' })
	s.expect("--deep --shard shard_0000", "primary shard_0000.cold")
}

func TestDamageOnThePrimaryIsRememberedFromOneShardAndAcrossARename(t *testing.T) {
	s := startSite(t, rig.Options{NoPageChecksums: true})
	s.damagePrimary()
	s.write(`ALTER TABLE shard_0000.cold RENAME TO renamed`)
	s.must("switchover", "--yes", "--deadline", "10m")
	pgtest.Eventually(t, "the former primary's table is in quarantine", func() bool {
		return ask[bool](s, "east", `SELECT EXISTS (SELECT FROM tidemark.quarantine WHERE name = 'renamed')`)
	})
}

func TestKnownDamageOnThePrimaryIsNotCopiedUnasked(t *testing.T) {
	s := startSite(t, rig.Options{NoPageChecksums: true})
	s.damagePrimary()
	pgtest.Must(t, s.Kill(t.Context(), "agent:east-n0"))
	pgtest.Must(t, s.DropSlot(t.Context(), "server:east-n0"))
	pgtest.Must(t, s.Start(t.Context(), "agent:east-n0"))
	pgtest.Eventually(t, "the status says why the node is not copied", func() bool {
		if strings.Contains(s.LogTail("agent:west-n0-a", 1<<20), "will be copied again") {
			t.Fatal("the node has given up the good rows")
		}
		out, _ := s.Tidemark(t.Context(), "status", "--json").Output()
		return strings.Contains(string(out), "damaged table shard_0000.cold")
	})
}

func TestDamageIsQuarantinedWhileTheReplicaIsDown(t *testing.T) {
	s := startSite(t, rig.Options{Replicas: 1})
	before := s.fresh()
	s.tamper(`UPDATE shard_0000.cold SET note = 'x' WHERE id = 7`)
	replica := s.Servers()[slices.IndexFunc(s.Servers(), func(server rig.Server) bool { return server.Name == "west-n0-b" })]
	pgtest.Eventually(t, "the replica has the damage", func() bool {
		note, _ := trial.Ask[string](t.Context(), replica.AdminConninfo, `SELECT note FROM shard_0000.cold WHERE id = 7`)
		return note == "x"
	})
	pgtest.Must(t, s.Kill(t.Context(), "west-n0-b"))
	scan := s.Tidemark(t.Context(), "verify", "--deep")
	pgtest.Must(t, scan.Start())
	ended := make(chan error, 1)
	go func() { ended <- scan.Wait() }()
	pgtest.Eventually(t, "the verification ends", func() bool { return len(ended) > 0 })
	if !s.refusesCold(before) {
		t.Fatal("a table that is known to be wrong was read")
	}

	pgtest.Must(t, s.Kill(t.Context(), "west-n0-a"))
	pgtest.Must(t, s.Start(t.Context(), "west-n0-b"))
	pgtest.Must(t, s.Promote(t.Context(), "west-n0-b"))
	pgtest.Eventually(t, "the new leader has the table in quarantine", func() bool {
		listed, _ := trial.Ask[bool](t.Context(), replica.AdminConninfo, `SELECT EXISTS (SELECT FROM tidemark.quarantine WHERE name = 'cold')`)
		return listed
	})
}
