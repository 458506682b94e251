package restore_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/lab/objectstore"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const tryLater = 3

// retiring is a site with a third node, n2, that has no shard but one other table.
type retiring struct {
	*site
	etcd *store.Store
}

func startRetiring(t *testing.T, options rig.Options) retiring {
	options.Reserve = 1
	s := startSite(t, options, createNotes)
	_, err := s.AddNode(t.Context())
	pgtest.Must(t, err)
	s.spare, err = s.Spare(t.Context(), "three")
	pgtest.Must(t, err)
	r := retiring{s, s.openEtcd()}
	r.writeThird(`CREATE TABLE public.diary (entry text PRIMARY KEY)`, `INSERT INTO public.diary VALUES ('first')`)
	r.archived()
	return r
}

func (s *site) openEtcd() *store.Store {
	cfg, err := config.Load(s.ConfigPath())
	pgtest.Must(s.T, err)
	network, err := transport.New(cfg, "")
	pgtest.Must(s.T, err)
	etcd, err := store.Open(cfg, "", network)
	pgtest.Must(s.T, err)
	s.Cleanup(etcd.Close)
	return etcd
}

func (r retiring) writeThird(sql ...string) {
	r.Helper()
	pgtest.Must(r.T, trial.Exec(r.Context(), r.Leaders("east")[2].Conninfo, sql...))
}

func (r retiring) head() fleet.Marker {
	head, err := r.etcd.Head(r.Context())
	pgtest.Must(r.T, err)
	return head
}

func (r retiring) role() fleet.Role {
	role, err := r.etcd.Role(r.Context())
	pgtest.Must(r.T, err)
	return role
}

// dropThird stands for a "retire" that is killed as soon as it has changed the role record.
func (r retiring) dropThird() {
	_, err := r.etcd.SwapRole(r.Context(), r.role().Retire("n2"))
	pgtest.Must(r.T, err)
}

// lastOfThree reads the ledger from a sync point of three nodes until one has two.
func (r retiring) lastOfThree(from fleet.Marker) fleet.Marker {
	pgtest.Eventually(r.T, "a sync point is published without n2", func() bool {
		markers, err := r.etcd.Markers(r.Context(), from.Number, 1000)
		pgtest.Must(r.T, err)
		for _, m := range markers {
			if m.Nodes == 2 {
				return true
			}
			from = m
		}
		return false
	})
	return from
}

func (r retiring) expectDiary(m fleet.Marker, digest string) {
	r.Helper()
	if restored := r.restore(m); restored.Nodes != 3 || r.digest(r.spare.Leaders("east")[2], "public.diary") != digest {
		r.Fatalf("the restore of sync point %d has another diary than n2 had: %+v", m.Number, restored)
	}
}

// lock keeps a standby's agent from writing to one of its tables.
func (s *site) lock(server rig.Server, table string) (release func()) {
	conn, err := pgx.Connect(s.Context(), server.AdminConninfo)
	pgtest.Must(s.T, err)
	_, err = conn.Exec(s.Context(), `SET tidemark.internal = on; BEGIN; LOCK `+table+` IN SHARE MODE`)
	pgtest.Must(s.T, err)
	pgtest.Eventually(s.T, "the agent waits for "+table, func() bool {
		return ask[bool](s, server, `SELECT EXISTS (SELECT FROM pg_locks WHERE relation = $1::regclass AND NOT granted)`, table)
	})
	return func() { conn.Close(s.Context()) }
}

// killWaiting kills an agent, and the writes of its that wait for a lock.
func (s *site) killWaiting(server rig.Server) {
	pgtest.Must(s.T, s.Kill(s.Context(), "agent:"+server.Name))
	ask[int64](s, server, `SELECT count(pg_terminate_backend(pid, 60000)) FROM pg_locks WHERE NOT granted`)
}

func (s *site) handOver(verb string) {
	if verb == "failover" {
		pgtest.Must(s.T, s.Kill(s.Context(), "east"))
	}
	s.run(nil, verb, "--yes")
	s.primary = "west"
}

func TestARetiredNodeIsArchivedThoughAHandoffComesFirst(t *testing.T) {
	t.Parallel()
	for _, verb := range []string{"failover", "switchover"} {
		t.Run(verb, func(t *testing.T) {
			bucket := objectstore.Start(t)
			r := startRetiring(t, rig.Options{Tune: func(c *config.Config) { c.Archive.URL = bucket.URL }})
			ctx := t.Context()
			bucket.Set(objectstore.ReadOnly)
			r.writeThird(`INSERT INTO public.diary VALUES ('while the archive is away')`)
			diary, before := r.digest(r.Leaders("east")[2], "public.diary"), r.head()

			retire := r.Tidemark(ctx, "retire", "--node", "n2", "--yes")
			pgtest.Must(t, retire.Start())
			last := r.lastOfThree(before)
			_ = retire.Process.Kill()
			if retire.Wait() == nil {
				t.Fatal("it returned with nothing archived")
			}
			r.handOver(verb)
			bucket.Set(objectstore.Well)
			r.expectDiary(last, diary)

			if verb == "failover" {
				pgtest.Must(t, r.Start(ctx, "east"))
				r.run(nil, "rejoin --yes")
			}
			r.run(nil, "retire --node n2 --yes")
		})
	}
}

func TestARetiredNodeIsArchivedThoughEtcdIsLostFirst(t *testing.T) {
	bucket := objectstore.Start(t)
	r := startRetiring(t, rig.Options{Tune: func(c *config.Config) { c.Archive.URL = bucket.URL }})
	bucket.Set(objectstore.ReadOnly)
	r.writeThird(`INSERT INTO public.diary VALUES ('while the archive is away')`)
	diary := r.digest(r.Leaders("east")[2], "public.diary")
	before := r.fresh()
	r.dropThird()
	last := r.lastOfThree(before)
	for _, cluster := range []string{"east", "west"} {
		for _, server := range r.Leaders(cluster) {
			pgtest.Eventually(t, "every server has the new role record", func() bool {
				return strings.Contains(server.Name, "n2") || ask[bool](r.site, server, `SELECT role::jsonb ? 'retired' FROM tidemark.pins`)
			})
		}
	}

	pgtest.Must(t, r.LoseEtcd(t.Context()))
	r.run(nil, "rebuild --yes")
	bucket.Set(objectstore.Well)
	r.run(nil, "retire --node n2 --yes")
	r.expectDiary(last, diary)
}

// A schema change is committed on the standby only after its sync point, so the node's session may not live to do that.
func TestARetiredNodeClosesItsBooksByItself(t *testing.T) {
	r := startRetiring(t, rig.Options{})
	ctx, n1, n2 := t.Context(), r.Leaders("west")[1], r.Leaders("west")[2]

	t.Log("n2 hears of no more sync points, and one holds its schema change")
	goOn := r.lock(n1, "tidemark.batches")
	conn, err := pgx.Connect(ctx, n2.AdminConninfo)
	pgtest.Must(t, err)
	defer conn.Close(ctx)
	_, err = conn.Exec(ctx, `SET tidemark.internal = on; BEGIN; LOCK tidemark.markers IN SHARE MODE`)
	pgtest.Must(t, err)
	// The batch that n1 is kept from is below this change, and its marker is the last that n2 takes in.
	r.writeThird(`ALTER TABLE public.diary ADD mood text DEFAULT 'calm'`)
	diary := r.digest(r.Leaders("east")[2], "public.diary")
	goOn()
	var last fleet.Marker
	pgtest.Eventually(t, "the schema change is published, and still prepared", func() bool {
		last = r.head()
		return ask[bool](r.site, n2, `SELECT EXISTS (SELECT FROM pg_prepared_xacts WHERE gid = $1)`, fmt.Sprint("tidemark-apply:", int64(last.U)))
	})
	r.killWaiting(n2)
	conn.Close(ctx)

	t.Log("its agent is away while the others go on, and etcd forgets those markers")
	r.dropThird()
	for _, member := range r.Leaders("west")[:2] {
		pgtest.Eventually(t, "a member has stored them", func() bool {
			return ask[uint64](r.site, member, `SELECT max(number) FROM tidemark.markers`) > last.Number
		})
	}
	pgtest.Must(t, r.etcd.TrimMarkers(ctx, last.Number+1))
	r.handOver("switchover")
	later := r.fresh()
	lacking := func(report status.Report) bool {
		return slices.ContainsFunc(report.Warnings, func(w status.Warning) bool { return w.Code == "archive_behind" && slices.Contains(w.Subjects, "n2") })
	}
	var report status.Report
	pgtest.Eventually(t, "the status says what the archive lacks", func() bool {
		report = status.Report{}
		r.try(&report, "status")
		return lacking(report)
	})
	if report.Archived >= last.Number {
		t.Fatalf("the status claims sync point %d, and n2 has not archived %d", report.Archived, last.Number)
	}

	pgtest.Must(t, r.Start(ctx, "agent:"+n2.Name))
	r.expectDiary(last, diary)
	pgtest.Eventually(t, "the status counts the members alone", func() bool {
		report = status.Report{}
		r.try(&report, "status")
		return !lacking(report) && report.Archived >= later.Number
	})
}

// With so long an interval, the first sync point without the node is at the very U that it had sealed last.
func TestARetiredNodeArchivesNoSyncPointThatLacksIt(t *testing.T) {
	bucket := objectstore.Start(t)
	r := startRetiring(t, rig.Options{Tune: func(c *config.Config) { c.Interval, c.Archive.URL = time.Second, bucket.URL }})
	n2 := r.Leaders("west")[2]
	before := r.head()
	sealed, release := r.sealAlone()
	pgtest.Eventually(t, "n2 is a batch ahead too", func() bool { return ask[int64](r.site, n2, `SELECT max(u) FROM tidemark.batches`) == sealed })
	r.dropThird()
	release()
	last := r.lastOfThree(before)
	for range 3 { // n2's agent looks for new markers once a second
		r.fresh()
	}
	r.run(nil, "verify --archive --point", last.Number)
	r.run(nil, "verify --archive --point", last.Number+1)
	if stored := ask[uint64](r.site, n2, `SELECT max(number) FROM tidemark.markers`); stored != last.Number {
		t.Fatalf("n2 has the markers up to %d, and was in those up to %d", stored, last.Number)
	}

	t.Log("the command does not say that all is well unless it sees the last sync point in the archive")
	bucket.Set(objectstore.Failing)
	r.fails(tryLater, "Keep its agents running", "retire --node n2 --yes")
	bucket.Set(objectstore.Well)
	r.run(nil, "retire --node n2 --yes")
}

// The promoted node has the only history of the old epoch, and has not even heard of its last sync points.
func TestAFailoverLeavesNoSyncPointOutOfTheArchive(t *testing.T) {
	bucket := objectstore.Start(t)
	s := startSite(t, rig.Options{Tune: func(c *config.Config) { c.Archive.URL = bucket.URL }}, createNotes)
	ctx, n0, etcd := t.Context(), s.Leaders("west")[0], s.openEtcd()
	s.archived()
	bucket.Set(objectstore.Hanging)
	noted := s.note("while the archive is away")
	release := s.lock(n0, "tidemark.markers")
	s.killWaiting(n0)
	release()
	pgtest.Must(t, s.Kill(ctx, "east"))
	pgtest.Must(t, s.Kill(ctx, "coordinator:west"))
	pgtest.Must(t, s.Start(ctx, "agent:"+n0.Name))
	// With no coordinator the standby cannot catch up. So consent is needed if every node has received more than the head, and only then.
	var plan struct {
		Losses   []string
		Forecast handoff.Forecast
	}
	pgtest.Eventually(t, "every agent says what it has received", func() bool {
		plan.Losses = nil
		plan.Forecast = handoff.Forecast{}
		code, _ := s.try(&plan, "failover --dry-run")
		return code == 0 && len(plan.Losses) == 0 && len(plan.Forecast.Delays) == 0 && plan.Forecast.Reach != 0
	})
	command := "failover --yes"
	if f := plan.Forecast; max(f.Secured, f.Reach) > f.Applied {
		t.Logf("the head is at %v, the watermark at %v, and the spools at %v", f.Applied, f.Secured, f.Reach)
		command += " --accept-loss"
	}
	s.run(nil, command)
	s.primary = "west"
	role, err := etcd.Role(ctx)
	pgtest.Must(t, err)
	if role.Base.U < plan.Forecast.Applied || role.Forked() {
		t.Fatalf("the failover gave up sync points: it began at %v, and promoted %v", plan.Forecast.Applied, role.Base.U)
	}

	bucket.Set(objectstore.Well)
	s.expect(noted, moment{role.Base, noted.notes})
	if runs := s.restorable(); len(runs) != 1 || runs[0].From.Number != 1 || runs[0].To.Number != role.Base.Number {
		t.Errorf("the archive has %v, and the failover went back to %d", runs, role.Base.Number)
	}
}

func TestTheListLeavesOutWhatARetiredNodeDidNotArchive(t *testing.T) {
	r := startRetiring(t, rig.Options{})
	kept := r.archived()
	r.writeThird(`DROP TABLE public.diary`)
	lost := r.archived()
	last := r.archived()
	pgtest.Must(t, r.RetireNode(t.Context(), "n2"))
	later := r.archived()

	cfg, err := config.Load(r.ConfigPath())
	pgtest.Must(t, err)
	a, err := archive.Open(cfg)
	pgtest.Must(t, err)
	catalog, err := a.Catalog(t.Context(), "n2")
	pgtest.Must(t, err)
	for _, segment := range catalog.Segments {
		if segment.To.Number >= lost.Number {
			pgtest.Must(t, os.Remove(filepath.Join(strings.TrimPrefix(cfg.Archive.URL, "file://"), cfg.Deployment, segment.Key())))
		}
	}
	runs := r.restorable()
	for m, want := range map[uint64]bool{kept.Number: true, lost.Number: false, last.Number: false, later.Number: true} {
		if listed := slices.ContainsFunc(runs, func(run archive.Run) bool { return run.Has(m) }); listed != want {
			t.Errorf("sync point %d is listed: %v; the runs are %v", m, listed, runs)
		}
	}
}

func TestADrillWithoutEtcdGoesBeyondARetiredNodeThatIsStillConfigured(t *testing.T) {
	r := startRetiring(t, rig.Options{})
	r.run(nil, "retire --node n2 --yes")
	later := r.note("after the retirement")
	r.awaitRestorable(later)
	pgtest.Must(t, r.Kill(t.Context(), "etcd:all"))
	var drilled struct{ Point uint64 }
	if r.run(&drilled, "drill", r.into(), "--wait 1s"); drilled.Point < later.Number {
		t.Errorf("the archive has sync point %d, and the drill passes on %d", later.Number, drilled.Point)
	}
}
