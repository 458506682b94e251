package handoff_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// pointAfter runs statements on east, and gives a sync point that holds them, once the standby shows their effects.
func pointAfter(t *testing.T, lab *rig.Lab, statements ...string) int64 {
	t.Helper()
	// A batch with a schema change is committed only after its sync point is listed, and its row in tidemark.batches with it.
	return pointWhere(t, lab, "u <= (SELECT max(u) FROM tidemark.batches)", statements)
}

// listedAfter is pointAfter for a fault that may come while a schema change is still prepared on the standby.
func listedAfter(t *testing.T, lab *rig.Lab, statements ...string) int64 {
	t.Helper()
	return pointWhere(t, lab, "true", statements)
}

func pointWhere(t *testing.T, lab *rig.Lab, condition string, statements []string) (number int64) {
	t.Helper()
	pgtest.Must(t, trial.Exec(t.Context(), lab.Leaders("east")[0].Conninfo, statements...))
	clock, err := trial.Ask[int64](t.Context(), lab.Leaders("east")[0].AdminConninfo, "SELECT tidemark.clock()")
	pgtest.Must(t, err)
	pgtest.Eventually(t, "a sync point holds the statements", func() bool {
		number, _ = trial.Ask[int64](t.Context(), lab.Leaders("west")[0].AdminConninfo,
			fmt.Sprintf("SELECT coalesce(max(number), 0) FROM tidemark.sync_points WHERE u > %d AND %s", clock, condition))
		return number != 0
	})
	return number
}

func takesWrites(t *testing.T, lab *rig.Lab, cluster string) bool {
	writable, _ := trial.Ask[bool](t.Context(), lab.Leaders(cluster)[0].AdminConninfo, "SELECT writable FROM tidemark.state()")
	return writable
}

// The node has to be restored from the archive, which drops the table that the report has read.
func TestAReportOnTheStandbyDoesNotKeepAForkFromOpening(t *testing.T) {
	t.Parallel()
	lab, ctx := labtest.Start(t, rig.Options{Nodes: 2, Shards: 2}), t.Context()
	before := fmt.Sprint(listedAfter(t, lab, "CREATE TABLE public.read (id int PRIMARY KEY)", "CREATE TABLE public.dropped AS SELECT 7 AS id"))
	listedAfter(t, lab, "DROP TABLE public.dropped")
	pgtest.Eventually(t, "the archive has the point", func() bool {
		_, err := lab.Output(ctx, "verify", "--archive", "--point", before)
		return err == nil
	})
	report, err := pgx.Connect(ctx, lab.Leaders("west")[0].Conninfo)
	pgtest.Must(t, err)
	defer report.Close(ctx)
	_, err = report.Exec(ctx, "BEGIN; SELECT FROM public.read")
	pgtest.Must(t, err)

	_, err = lab.Output(ctx, "failover", "--to", "west", "--point", before, "--accept-loss", "--yes")
	pgtest.Must(t, err)
	if id, err := trial.Ask[int](ctx, lab.Leaders("west")[0].Conninfo, "SELECT id FROM public.dropped"); id != 7 {
		t.Fatalf("the table is not back: %v", err)
	}

	// The fork's own record is in no route of a node that was copied again. That is no damage.
	_, err = lab.Output(ctx, "rejoin", "--yes", "--deadline", trial.Patience.String())
	pgtest.Must(t, err)
	_, err = lab.Output(ctx, "archive", "check")
	pgtest.Must(t, err)
}

// A failover lies half done in an etcd that loses its quorum. The old primary, which never heard of it, is given a new etcd.
// Then the old members return, cut off from it, and their coordinators finish the failover.
func TestAFailoverThatOutlivesItsEtcdMakesNoSecondPrimary(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, rig.Options{Nodes: 1, Shards: 1, Tune: func(c *config.Config) { c.Lease = 3 * time.Second }})
	ctx := t.Context()
	pgtest.Must(t, lab.Kill(ctx, "east", "coordinator:west"))
	failover := lab.Tidemark(ctx, "failover", "--to", "west", "--yes", "--accept-loss")
	said, err := failover.StderrPipe()
	pgtest.Must(t, err)
	failover.Stdout = failover.Stderr
	pgtest.Must(t, failover.Start())
	for all, part := "", make([]byte, 4096); !strings.Contains(all, "catching_up"); {
		n, err := said.Read(part)
		pgtest.Must(t, err)
		all += string(part[:n])
	}
	pgtest.Must(t, failover.Process.Kill())
	_ = failover.Wait()
	pgtest.Must(t, lab.Kill(ctx, "west", "witness"))

	pgtest.Must(t, lab.Start(ctx, "east"))
	_, err = lab.Output(ctx, "rebuild", "--yes", "--without", "west")
	pgtest.Must(t, err)
	pgtest.Eventually(t, "east takes writes", func() bool { return takesWrites(t, lab, "east") })

	pgtest.Must(t, lab.Partition(ctx, "east"))
	pgtest.Must(t, lab.Start(ctx, "west", "witness"))
	pgtest.Eventually(t, "west has been promoted, and is refused a lease", func() bool {
		if takesWrites(t, lab, "west") {
			t.Fatalf("west takes writes. East does too: %v", takesWrites(t, lab, "east"))
		}
		return strings.Contains(lab.LogTail("agent-"+lab.Leaders("west")[0].Name, 1<<20), "lease_lapsed")
	})
}

func TestAStuckFailoverKeepsItsWayBackAfterARebuild(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, rig.Options{Nodes: 2, Shards: 2, Tune: func(c *config.Config) { c.Lease, c.Archive.URL = 3*time.Second, "" }})
	ctx := t.Context()
	pgtest.Must(t, trial.Exec(ctx, lab.Leaders("east")[1].Conninfo, "CREATE TABLE public.only_copy AS SELECT 7 AS id"))
	pgtest.Must(t, lab.Kill(ctx, "west-n1", "east"))
	if _, err := lab.Output(ctx, "failover", "--to", "west", "--yes", "--accept-loss", "--deadline", "1s"); err == nil {
		t.Fatal("the failover finished without n1")
	}
	pgtest.Eventually(t, "n0 has opened", func() bool { return takesWrites(t, lab, "west") })
	pgtest.Must(t, lab.EmptyDisk(ctx, "server:west-n1"))
	pgtest.Must(t, lab.Mend(ctx))
	pgtest.Must(t, lab.LoseEtcd(ctx))
	// n0 is the only node that has heard of the failover, so the operator must vouch for it.
	_, err := lab.Output(ctx, "rebuild", "--yes", "--believe", lab.Leaders("west")[0].Name)
	pgtest.Must(t, err)

	if _, err := lab.Output(ctx, "rejoin", "--dry-run"); err == nil || !strings.Contains(err.Error(), "has not opened") {
		t.Errorf("a rejoin would undo the only whole copy, and gave: %v", err)
	}
	pgtest.Eventually(t, "status names the ways out, and not a rejoin", func() bool {
		screen, _ := lab.Tidemark(ctx, "status").Output() // it exits with a failure, since the deployment is not healthy
		said := string(screen)
		return strings.Contains(said, "HANDOFF STUCK") && strings.Contains(said, "returns to it") && !strings.Contains(said, "tidemark rejoin")
	})
	_, err = lab.Output(ctx, "failover", "--to", "east", "--yes", "--accept-loss")
	pgtest.Must(t, err)
	pgtest.Must(t, trial.Exec(ctx, lab.Leaders("east")[1].Conninfo, "INSERT INTO public.only_copy VALUES (8)"))
}

// The only node is restored from the archive and its twin is copied again, so no history leads up to the fork's record.
func TestAForkThatHasEveryNodeCopiedAgainLeavesTheArchiveWhole(t *testing.T) {
	t.Parallel()
	lab, ctx := labtest.Start(t, rig.Options{Nodes: 1, Shards: 1}), t.Context()
	before := fmt.Sprint(listedAfter(t, lab, "CREATE TABLE public.dropped AS SELECT 7 AS id"))
	listedAfter(t, lab, "DROP TABLE public.dropped")
	pgtest.Eventually(t, "the archive has the point", func() bool {
		_, err := lab.Output(ctx, "verify", "--archive", "--point", before)
		return err == nil
	})
	_, err := lab.Output(ctx, "failover", "--to", "west", "--point", before, "--accept-loss", "--yes")
	pgtest.Must(t, err)
	_, err = lab.Output(ctx, "rejoin", "--yes", "--deadline", trial.Patience.String())
	pgtest.Must(t, err)
	if out, err := lab.Output(ctx, "archive", "check"); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}
