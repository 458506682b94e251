package handoff_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/objectstore"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// timesLogged counts some words in the log of a process.
func (o operator) timesLogged(process, words string) int {
	text, err := os.ReadFile(o.LogPath(process))
	pgtest.Must(o.t, err)
	return strings.Count(string(text), words)
}

// The node has decided on a copy, and waits for a snapshot. Meanwhile the other node, which held the watermark back, returns.
func TestTheWatermarkDoesNotCountASpoolThatACopyIsAboutToEmpty(t *testing.T) {
	o := start(t, rig.Options{Nodes: 2, Shards: 2})
	ctx := t.Context()
	primary := o.Leaders("east")[0]
	pointAfter(t, o.Lab, "CREATE TABLE public.notes (id int PRIMARY KEY)")
	pgtest.Must(t, o.Kill(ctx, "agent:east-n1"))
	pgtest.Must(t, trial.Exec(ctx, primary.Conninfo, "INSERT INTO public.notes VALUES (1)"))
	committed := fleet.Timestamp(o.ask("east", 0, "SELECT tidemark.clock()"))
	pgtest.Eventually(t, "the row is in its twin's spool", func() bool { return o.spooled("west-n0-a") > committed })

	open, err := pgx.Connect(ctx, primary.Conninfo) // a new slot waits for this transaction
	pgtest.Must(t, err)
	defer open.Close(ctx)
	_, err = open.Exec(ctx, "BEGIN; INSERT INTO public.notes VALUES (2)")
	pgtest.Must(t, err)
	pgtest.Must(t, o.DropSlot(ctx, "east-n0"))
	pgtest.Eventually(t, "the copy is decided on", func() bool { return o.timesLogged("agent:west-n0-a", "will be copied again") > 0 })

	pgtest.Must(t, o.Start(ctx, "agent:east-n1"))
	// By the time that the other node has received a further second, its reports have long reached the coordinator.
	for range 2 {
		later := fleet.Timestamp(o.ask("east", 1, "SELECT tidemark.clock() + 1000000"))
		pgtest.Eventually(t, "the other node receives again", func() bool { return o.spooled("west-n1-a") > later })
	}
	now, err := o.store.Standing(ctx, 0)
	pgtest.Must(t, err)
	if now.Secured.Through > committed && now.Head.U < committed {
		t.Error("the row is shown as secured, and is only in a spool that is about to be emptied")
	}
	pgtest.Must(t, open.Close(ctx))
	o.awaitPoint("east")
}

// loseACommit has the primary's node lose the end of its log, with a published row in it. It leaves both agents down.
func (o operator) loseACommit() {
	t := o.t
	ctx := t.Context()
	pointAfter(t, o.Lab, "CREATE TABLE public.notes (id int PRIMARY KEY)")
	pgtest.Must(t, o.SnapshotDisk(ctx, "server:east-n0"))
	// The snapshot pauses the server, and on a busy disk that outlasts its lease.
	o.awaitWrite("east", 0, "INSERT INTO public.notes VALUES (1) ON CONFLICT DO NOTHING")
	pointAfter(t, o.Lab)
	pgtest.Must(t, o.Kill(ctx, "agent:west-n0", "agent:east-n0"))
	pgtest.Must(t, o.RollBackDisk(ctx, "server:east-n0"))
	// These stand in for a loss that is too short for admission to notice, and for the log's growth since.
	pgtest.Must(t, trial.Exec(ctx, o.Leaders("east")[0].AdminConninfo, "SET tidemark.internal = on",
		"UPDATE tidemark.clock_ceiling SET vouched = vouched + 3600000000", "SELECT pg_switch_wal()"))
}

// expectNoCopy waits until the standby's agent has logged some words, or the primary's has refused its own disk.
func (o operator) expectNoCopy(words string) {
	const standby, copied = "agent:west-n0-a", "will be copied again"
	pgtest.Eventually(o.t, "the stream stops, or the node is copied", func() bool {
		return o.timesLogged(standby, words)+o.timesLogged("agent:east-n0-a", "code=old_disk")+o.timesLogged(standby, copied) > 0
	})
	if o.timesLogged(standby, copied) > 0 {
		o.t.Fatal("the only copy of a published row is being replaced")
	}
}

func TestATwinThatHasLostCommitsAndItsSlotIsNotCopiedFrom(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1})
	o.loseACommit()
	pgtest.Must(t, o.DropSlot(t.Context(), "east-n0"))
	pgtest.Must(t, o.Start(t.Context(), "agent:west-n0", "agent:east-n0"))
	o.expectNoCopy("code=forked")
}

// loseThePrimaryAfterACopy leaves two rows secured, and a copy of n1 that no sync point covers.
func (o operator) loseThePrimaryAfterACopy() {
	t, ctx := o.t, o.t.Context()
	pointAfter(t, o.Lab, "CREATE TABLE public.notes (id int PRIMARY KEY)")
	o.lock("west", "public.notes", "SHARE") // so that no sync point comes to cover the other node's new copy
	o.secure("east", "INSERT INTO public.notes VALUES (1)")
	copies := o.timesLogged("agent:west-n1-a", "the copy is complete")
	_, err := o.Output(ctx, "recopy", "--node", "n1", "--yes")
	pgtest.Must(t, err)
	pgtest.Eventually(t, "the copy ends", func() bool { return o.timesLogged("agent:west-n1-a", "the copy is complete") > copies })
	o.secure("east", "INSERT INTO public.notes VALUES (2)")

	// With nothing more to come, the copied node seals the last cut there is. A later session must be able to seal it again.
	pgtest.Must(t, o.Kill(ctx, "east"))
	pgtest.Must(t, o.Restart(ctx, "coordinator:west"))
}

func TestAFailoverCatchesUpWithANodeThatHasJustBeenCopied(t *testing.T) {
	o := start(t, rig.Options{Nodes: 2, Shards: 2, Tune: shortLease})
	ctx := t.Context()
	o.loseThePrimaryAfterACopy()
	pgtest.Eventually(t, "the failover asks, since no base snapshot can lead to the sync points that it will publish", func() bool {
		_, err := o.Output(ctx, "failover", "--yes", "--to", "west")
		if err == nil {
			t.Fatal("the failover went ahead")
		}
		return strings.Contains(err.Error(), "it would publish sync points that could never be restored")
	})
	o.expect("west", 2, "failover --yes --to west --accept-unarchived")
	if sum := o.ask("west", 0, "SELECT coalesce(sum(id), 0) FROM public.notes"); sum != 3 {
		t.Errorf("the ids add up to %d, and both rows were secured", sum)
	}
}

func TestANodeThatOwesABaseSnapshotStoresItOrAsksBeforeItOpens(t *testing.T) {
	for name, archiveReturns := range map[string]bool{"the archive returns": true, "the operator accepts": false} {
		t.Run(name, func(t *testing.T) {
			bucket := objectstore.Start(t)
			o := start(t, rig.Options{Nodes: 2, Shards: 2, Tune: func(c *config.Config) {
				shortLease(c)
				c.Archive.URL = bucket.URL
			}})
			ctx := t.Context()
			archiveIsWhole := func() bool {
				var head fleet.Marker
				out, err := o.Output(ctx, "points", "--last", "1", "--json")
				if err != nil || json.Unmarshal(out, &head) != nil {
					return false
				}
				_, err = o.Output(ctx, "verify", "--archive", "--point", fmt.Sprint(head.Number))
				return err == nil
			}
			pgtest.Eventually(t, "the first base snapshots are stored", func() bool {
				_, err := o.Output(ctx, "archive", "check")
				return err == nil
			})
			o.loseThePrimaryAfterACopy()
			bucket.Set(objectstore.ReadOnly)
			const failover = "failover --yes --to west --accept-loss"
			pgtest.Eventually(t, "the node stays closed, and the command says why", func() bool {
				_, err := o.Output(ctx, strings.Fields(failover+" --deadline 15s")...)
				if err == nil {
					t.Fatal("the failover has given up sync points unasked")
				}
				return strings.Contains(err.Error(), "before it has stored a base snapshot")
			})
			if archiveReturns {
				bucket.Set(objectstore.Well)
				o.insist(failover)
				pgtest.Eventually(t, "the promoted point can be restored", archiveIsWhole)
			} else {
				o.insist(failover + " --accept-unarchived")
			}
			if sum := o.ask("west", 0, "SELECT coalesce(sum(id), 0) FROM public.notes"); sum != 3 {
				t.Errorf("the ids add up to %d, and both rows were secured", sum)
			}
		})
	}
}

// spooled is the newest cut that is durable in a server's spool, or 0 if its agent does not answer.
func (o operator) spooled(name fleet.ServerName) fleet.Timestamp {
	cfg, err := config.Load(o.ConfigPath())
	pgtest.Must(o.t, err)
	server, err := cfg.Server(name)
	pgtest.Must(o.t, err)
	network, err := transport.New(cfg, "")
	pgtest.Must(o.t, err)
	defer network.Close()
	conn, err := network.Shared(server.Address)
	pgtest.Must(o.t, err)
	status, _ := wire.NewStatusClient(conn).Describe(o.t.Context(), &wire.StatusRequest{})
	return fleet.Timestamp(status.GetApplying().GetSpooled())
}

func TestAReplicaThatIsAddedLaterGetsASpool(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1, Replicas: 1})
	ctx := t.Context()
	pgtest.Must(t, o.Kill(ctx, "agent:west-n0"))
	path := o.SiteConfigPath("west")
	whole, err := os.ReadFile(path)
	pgtest.Must(t, err)
	var without strings.Builder
	skip := false
	for line := range strings.Lines(string(whole)) {
		if strings.Contains(line, "- name:") || !strings.HasPrefix(line, " ") {
			skip = strings.Contains(line, "west-n0-b")
		}
		if !skip {
			without.WriteString(line)
		}
	}
	pgtest.Must(t, os.WriteFile(path, []byte(without.String()), 0o600))
	pgtest.Must(t, o.Start(ctx, "agent:west-n0-a"))
	pointAfter(t, o.Lab, "CREATE TABLE public.notes (id int PRIMARY KEY)")

	pgtest.Must(t, os.WriteFile(path, whole, 0o600))
	pgtest.Must(t, o.Start(ctx, "agent:west-n0-b"))
	clock := fleet.Timestamp(o.ask("east", 0, "SELECT tidemark.clock()"))
	pgtest.Eventually(t, "the replica's spool is up to date", func() bool { return o.spooled("west-n0-b") > clock })
}

func TestASpoolOutlivesAWrongDiskWhileThePrimaryIsLost(t *testing.T) {
	// With an archive, a second spool would lead on from the old disk.
	o := start(t, rig.Options{Nodes: 1, Shards: 1, Tune: func(c *config.Config) { c.Archive.URL = "" }})
	ctx := t.Context()
	pointAfter(t, o.Lab, "CREATE TABLE public.notes (id int PRIMARY KEY)")
	pgtest.Must(t, o.SnapshotDisk(ctx, "server:west-n0"))
	pointAfter(t, o.Lab, "INSERT INTO public.notes VALUES (1)")
	o.lock("west", "public.notes", "SHARE")
	o.secure("east", "INSERT INTO public.notes VALUES (2)")
	pgtest.Must(t, o.Kill(ctx, "east"))
	isEmptied := func() bool {
		files, _ := filepath.Glob(filepath.Join(filepath.Dir(o.ConfigPath()), "state", "west-n0-a", "spool", "*.spool"))
		return len(files) == 0
	}

	pgtest.Must(t, o.RollBackDisk(ctx, "server:west-n0"))
	pgtest.Eventually(t, "the agent has seen the old disk", func() bool {
		return isEmptied() || o.timesLogged("agent:west-n0-a", "is older than its spool") > 0
	})
	if isEmptied() {
		t.Fatal("the only copy of a secured row is gone")
	}
}
