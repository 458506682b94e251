package handoff_test

import (
	"bufio"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/objectstore"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

func TestASwitchoverAsksUnlessABaseSnapshotIsKnownToCoverTheHistory(t *testing.T) {
	bucket := objectstore.Start(t)
	bucket.Set(objectstore.ReadOnly)
	o := start(t, rig.Options{Nodes: 1, Shards: 1, Tune: func(c *config.Config) { c.Archive.URL = bucket.URL }})
	ctx := t.Context()
	// On a busy machine a switchover can be refused for other reasons too, but it must not be allowed.
	expectRefusal := func() {
		t.Helper()
		pgtest.Eventually(t, "a switchover is refused for the archive's sake", func() bool {
			_, err := o.Output(ctx, "switchover", "--dry-run", "--deadline", "3s")
			if err == nil {
				t.Fatal("the switchover would go ahead")
			}
			return strings.Contains(err.Error(), "--accept-unarchived")
		})
	}
	expectConsent := func() {
		t.Helper()
		pgtest.Eventually(t, "a switchover would go ahead", func() bool {
			_, err := o.Output(ctx, "switchover", "--dry-run", "--deadline", "3s")
			return err == nil
		})
	}

	t.Log("the very first base snapshot cannot be stored")
	pointAfter(t, o.Lab, "CREATE TABLE public.notes AS SELECT 1 AS id")
	expectRefusal()
	bucket.Set(objectstore.Well)
	expectConsent()

	t.Log("the node is copied again while the archive is away")
	bucket.Set(objectstore.Failing)
	copies := o.timesLogged("agent:west-n0-a", "the copy is complete")
	_, err := o.Output(ctx, "recopy", "--node", "n0", "--yes")
	pgtest.Must(t, err)
	pgtest.Eventually(t, "the copy ends", func() bool { return o.timesLogged("agent:west-n0-a", "the copy is complete") > copies })
	pointAfter(t, o.Lab, "INSERT INTO public.notes VALUES (2)")
	expectRefusal()
	bucket.Set(objectstore.Well)
	expectConsent()
}

func TestAHandoffWaitsForTheArchiveOrAsks(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1, Tune: func(c *config.Config) {
		shortLease(c)
		c.Archive.RateMiB = 1
	}})
	ctx := t.Context()
	succeeds := func(command string) func() bool {
		return func() bool {
			_, err := o.Output(ctx, strings.Fields(command)...)
			return err == nil
		}
	}
	isRefused := func(command string) func() bool {
		return func() bool {
			_, err := o.Output(ctx, strings.Fields(command)...)
			return err != nil && strings.Contains(err.Error(), "--accept-unarchived")
		}
	}
	pgtest.Eventually(t, "the first base snapshot is complete", succeeds("archive check"))

	// A base snapshot of this table takes minutes.
	pointAfter(t, o.Lab, "CREATE TABLE public.big AS SELECT n, repeat('x', 1000000) FROM generate_series(1, 120) n")
	copies := o.timesLogged("agent:west-n0-a", "the copy is complete")
	_, err := o.Output(ctx, "recopy", "--node", "n0", "--yes")
	pgtest.Must(t, err)
	pgtest.Eventually(t, "the copy ends", func() bool { return o.timesLogged("agent:west-n0-a", "the copy is complete") > copies })
	earlier := pointAfter(t, o.Lab, "CREATE TABLE public.notes (id int)")
	pgtest.Eventually(t, "a switchover is refused", isRefused("switchover --dry-run --deadline 3s"))
	pgtest.Eventually(t, "so is another copy", isRefused("recopy --node n0 --dry-run"))
	pgtest.Eventually(t, "the operator can order it", succeeds("recopy --node n0 --dry-run --accept-unarchived"))

	folder := filepath.Join(filepath.Dir(o.ConfigPath()), "archive")
	pgtest.Must(t, os.Rename(folder, folder+".away"))
	pointAfter(t, o.Lab, "INSERT INTO public.notes VALUES (1)")
	back := fmt.Sprint("failover --dry-run --deadline 3s --to west --point ", earlier)
	pgtest.Eventually(t, "going back is refused", isRefused(back))
	pgtest.Eventually(t, "the operator can go ahead", succeeds(back+" --accept-unarchived"))

	// A failover that began would end the base snapshot. With no agent to ask, the node's own note must show that.
	// Without --accept-loss, a server that is too slow for the plan has the command refused for another reason.
	const failover = "failover --yes --to west --deadline 2s"
	pgtest.Must(t, o.Kill(ctx, "east"))
	expectRefusal := func() {
		t.Helper()
		pgtest.Eventually(t, "an ordinary failover is refused", func() bool {
			_, err := o.Output(ctx, strings.Fields(failover)...)
			if err == nil || strings.Contains(err.Error(), "(unfinished)") {
				t.Fatalf("the failover has begun: %v", err)
			}
			return strings.Contains(err.Error(), "--accept-unarchived")
		})
	}
	expectRefusal()
	pgtest.Must(t, o.Kill(ctx, "agent:west"))
	expectRefusal()

	t.Log("the server falls silent while the command waits")
	pgtest.Eventually(t, "a failover waits, and is refused all the same", func() bool {
		command := o.Tidemark(ctx, "failover", "--yes", "--to", "west", "--deadline", "8s")
		said, err := command.StdoutPipe()
		pgtest.Must(t, err)
		command.Stderr = command.Stdout
		pgtest.Must(t, command.Start())
		paused := false
		var text string
		for lines := bufio.NewScanner(said); lines.Scan(); text += lines.Text() {
			if strings.Contains(lines.Text(), "Waiting up to") {
				paused = true
				pgtest.Must(t, o.Pause(ctx, "server:west"))
			}
		}
		_ = command.Wait() // its words say more than its exit code
		if !paused {
			return false
		}
		pgtest.Must(t, o.Resume(ctx, "server:west"))
		if !strings.Contains(text, "The failover has not begun") {
			t.Fatalf("the failover said: %s", text)
		}
		return true
	})

	t.Log("neither the server, nor its agent, nor the archive answers, so only etcd knows of the copy")
	pgtest.Must(t, o.Kill(ctx, "server:west"))
	pgtest.Eventually(t, "a failover past the silent node is refused", func() bool {
		_, err := o.Output(ctx, strings.Fields(failover+" --accept-loss")...)
		if err == nil || strings.Contains(err.Error(), "(unfinished)") {
			t.Fatalf("the failover has begun: %v", err)
		}
		return strings.Contains(err.Error(), "The failover has not begun")
	})
	pgtest.Must(t, o.Start(ctx, "server:west", "agent:west"))
	o.insist("failover --yes --to west --accept-loss --accept-unarchived")
}
