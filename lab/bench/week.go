package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/measure"
	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const (
	// WeekWorkload is the name of the workload that adds a real week to the payments.
	WeekWorkload = "week"
	// documentsPerShard is how many each shard starts with.
	documentsPerShard = 100
	// nodesPerLargeTable: the first node has the large table, and so does one in this many.
	nodesPerLargeTable = 4
	// choreCatchUp bounds the wait for the standby after one chore.
	choreCatchUp = 15 * time.Minute
	// caughtUp is a wait for a sync point that shows no backlog.
	caughtUp = 500 * time.Millisecond
)

// WeekOptions are what the workload "week" adds to a run's options.
type WeekOptions struct {
	Rows int  // in the large table
	Bulk bool // do the bulk work too, after the measured window
	// Stock first does the chores under the same load on PostgreSQL alone, to print its figures beside these.
	Stock bool
	// Long names some of LongChoreNames, which are then done in place of the week's chores.
	Long []string
}

// ChoreCost is what one chore cost the primary.
type ChoreCost struct {
	Seconds     float64 `json:"seconds"`
	WALMiB      float64 `json:"wal_mib"` // of the node, with that of the load meanwhile
	LongestWait float64 `json:"longest_wait_ms"`
}

// ChoreReport is one chore. Its ages are the highest from its start until the standby had all of it.
type ChoreReport struct {
	Name string `json:"name"`
	Bulk bool   `json:"bulk"`
	ChoreCost
	MaxAge        float64    `json:"age_max_ms"`
	MaxSecuredAge float64    `json:"secured_max_ms"`
	Stock         *ChoreCost `json:"stock,omitempty"`

	from, to int64
}

// WeekReport is a Report whose window has every chore but the bulk work.
type WeekReport struct {
	Report
	Rows int `json:"large_table_rows"`
	// SecuredP99 is the age of the secured watermark over the whole run, with the bulk work if there was any.
	SecuredP99 float64       `json:"secured_p99_ms"`
	Chores     []ChoreReport `json:"chores"`
}

func (r WeekReport) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%-15s %22s %22s %22s %10s %10s\n", fmt.Sprint(r.Rows, " rows"), "seconds (stock)", "WAL MiB (stock)", "wait ms (stock)", "age ms", "secured ms")
	for _, c := range r.Chores {
		beside := func(figure func(ChoreCost) float64) string {
			if c.Stock == nil {
				return fmt.Sprintf("%.1f", figure(c.ChoreCost))
			}
			return fmt.Sprintf("%.1f (%.1f)", figure(c.ChoreCost), figure(*c.Stock))
		}
		fmt.Fprintf(&b, "%-15s %22s %22s %22s %10.0f %10.0f\n", c.Name, beside(func(c ChoreCost) float64 { return c.Seconds }),
			beside(func(c ChoreCost) float64 { return c.WALMiB }), beside(func(c ChoreCost) float64 { return c.LongestWait }), c.MaxAge, c.MaxSecuredAge)
	}
	fmt.Fprintf(&b, "secured   p99 %.0f ms\n%v", r.SecuredP99, r.Report)
	return b.String()
}

// Week measures the age of the standby while a DBA works on a large table, with every background job of Tidemark running.
func Week(ctx context.Context, o Options, w WeekOptions) (report WeekReport, err error) {
	if _, err := w.chosenChores(); err != nil {
		return report, err
	}
	o.compressWeek(w)
	var stock WeekReport
	if w.Stock {
		alone := o
		alone.Peer = None
		alone.For = 0 // only its chores are wanted
		alone.Dir = filepath.Join(o.Dir, "stock")
		if stock, err = playWeek(ctx, alone, w); err != nil {
			return report, fmt.Errorf("on PostgreSQL alone: %w", err)
		}
		if err := os.RemoveAll(alone.Dir); err != nil {
			return report, err
		}
	}
	report, err = playWeek(ctx, o, w)
	for i := range min(len(stock.Chores), len(report.Chores)) {
		report.Chores[i].Stock = &stock.Chores[i].ChoreCost
	}
	return report, err
}

// compressWeek makes each job that runs hourly or daily come round within the window. None is made lighter.
func (o *Options) compressWeek(w WeekOptions) {
	period := jobsEvery(o.For)
	o.Documents = documentsPerShard
	o.Settings = append([]string{timedCheckpoints(o.For)}, o.Settings...)
	tune := o.Tune
	o.Tune = func(c *config.Config) {
		if tune != nil {
			tune(c)
		}
		c.Verify.Every = period
		c.Archive.BaseEvery = period
	}
	if w.Long != nil {
		o.Documents = 0
		w.Rows = months // it only takes the payments
	}
	o.Populate = func(ctx context.Context, lab *rig.Lab) error {
		return onEach(ctx, withLargeTable(lab.Leaders(topology.East)), func(ctx context.Context, _ int, server rig.Server) error {
			return trial.Exec(ctx, server.Conninfo, withRows(largeTable(), w.Rows)...)
		})
	}
}

func jobsEvery(window time.Duration) time.Duration { return max(window/3, time.Second) }

func timedCheckpoints(window time.Duration) string {
	return fmt.Sprintf("checkpoint_timeout = %ds", int(max(jobsEvery(window), 30*time.Second).Seconds()))
}

func withLargeTable(leaders []rig.Server) (some []rig.Server) {
	for i := 0; i < len(leaders); i += nodesPerLargeTable {
		some = append(some, leaders[i])
	}
	return some
}

func playWeek(ctx context.Context, o Options, w WeekOptions) (report WeekReport, err error) {
	r, err := start(ctx, o)
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, r.close()) }()
	securedSoFar, err := r.watchSecured(ctx)
	if err != nil {
		return report, err
	}
	defer securedSoFar()
	load, err := r.StartLoad(ctx, payments.Load{Rate: o.Rate, Workers: Workers(o.Rate, o.Nodes), Unreplicated: o.Peer == None})
	if err != nil {
		return report, err
	}
	if err := trial.Sleep(ctx, o.Warmup); err != nil {
		return report, err
	}

	firstBulk := slices.IndexFunc(chores(), func(c chore) bool { return c.bulk })
	ordinary, bulk := chores()[:firstBulk], chores()[firstBulk:]
	length := o.For
	if w.Long != nil {
		ordinary, _ = w.chosenChores()
		bulk, length = nil, 0
	}
	// A run that fails still prints the chores that it did, since they may be the reason.
	var failure error
	window, err := r.measureWhile(ctx, func() error {
		report.Chores, failure = r.doChores(ctx, ordinary, w.Rows, length)
		return nil
	})
	if err != nil {
		return report, err
	}
	if w.Bulk && failure == nil {
		var done []ChoreReport
		done, failure = r.doChores(ctx, bulk, w.Rows, 0)
		report.Chores = append(report.Chores, done...)
	}
	whole := measure.Tally{From: window.From, To: trial.Now()}
	if err := load.Finish(); err != nil || o.Peer == None {
		return report, errors.Join(err, failure)
	}

	report.Report, err = r.score(ctx, window, func(verdict *oracle.Verdict) { r.judgeWeek(ctx, verdict, failure) })
	report.Workload = WeekWorkload
	report.Rows = w.Rows
	ages, securedAges, unread := r.ages(whole, securedSoFar())
	report.addAges(ages, securedAges)
	return report, errors.Join(err, unread)
}

func (r *run) judgeWeek(ctx context.Context, verdict *oracle.Verdict, failure error) {
	if failure == nil {
		failure = r.compareWeekTables(ctx)
	}
	if failure != nil {
		verdict.Add(Unfinished, "%v", failure)
	}
}

// spreadOver starts the steps at even distances over a length of time. It takes longer if they do.
func spreadOver(ctx context.Context, length time.Duration, steps []func(context.Context) error) error {
	began := time.Now()
	for i, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
		if err := trial.Sleep(ctx, time.Until(began.Add(length*time.Duration(i+1)/time.Duration(len(steps))))); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) doChores(ctx context.Context, list []chore, rows int, length time.Duration) (done []ChoreReport, err error) {
	var steps []func(context.Context) error
	for _, c := range list {
		steps = append(steps, r.choreStep(c, rows, &done))
	}
	err = spreadOver(ctx, length, steps)
	return done, err
}

func (r *run) choreStep(c chore, rows int, done *[]ChoreReport) func(context.Context) error {
	return func(ctx context.Context) error {
		r.logf("chore: %s", c.name)
		report, err := r.doChore(ctx, c, rows)
		*done = append(*done, report)
		if err != nil {
			return fmt.Errorf("%s: %w", c.name, err)
		}
		return nil
	}
}

// doChore does it on every node that has the large table at once, and reports the worst of each figure.
func (r *run) doChore(ctx context.Context, c chore, rows int) (report ChoreReport, err error) {
	report = ChoreReport{Name: c.name, Bulk: c.bulk, from: trial.Now()}
	defer func() { report.to = trial.Now() }()
	servers := withLargeTable(r.Lab.Leaders(r.Primary()))
	costs := make([]ChoreCost, len(servers))
	err = onEach(ctx, servers, func(ctx context.Context, i int, server rig.Server) (err error) {
		costs[i], err = timeChore(ctx, server, withRows(c.sql, rows), c.copies)
		return err
	})
	for _, cost := range costs {
		report.ChoreCost = ChoreCost{max(report.Seconds, cost.Seconds), max(report.WALMiB, cost.WALMiB), max(report.LongestWait, cost.LongestWait)}
	}
	if err != nil {
		return report, err
	}
	// The first sync point that has the chore may be old by then. The backlog behind it is this chore's too, and not the next one's.
	return report, trial.Until(ctx, choreCatchUp, func(ctx context.Context) error {
		began := time.Now()
		if err := r.replicator.catchUp(ctx); err != nil || time.Since(began) < caughtUp {
			return err
		}
		return r.replicator.catchUp(ctx)
	})
}

func timeChore(ctx context.Context, server rig.Server, sql []string, copies int) (ChoreCost, error) {
	const position = `SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint`
	before, err := trial.Ask[int64](ctx, server.AdminConninfo, position)
	if err != nil {
		return ChoreCost{}, err
	}
	paying, stop := context.WithCancel(ctx)
	var payer errgroup.Group
	var longest time.Duration
	payer.Go(func() (err error) {
		longest, err = payIntoLargeTable(paying, server)
		return err
	})
	began := time.Now()
	failure := trial.Exec(ctx, server.Conninfo, sql...)
	if failure == nil && copies > 0 {
		failure = copyLongRows(ctx, server.Conninfo, copies)
	}
	took := time.Since(began)
	stop()
	after, err := trial.Ask[int64](ctx, server.AdminConninfo, position)
	err = errors.Join(failure, err, payer.Wait())
	return ChoreCost{Seconds: measure.Milliseconds(took) / 1000, WALMiB: float64((after-before)*10>>20) / 10, LongestWait: measure.Milliseconds(longest)}, err
}

// ages gives the age of the sync points and of the secured watermark over a window.
func (r *run) ages(window measure.Tally, secured []measure.Progress) (ages, securedAges measure.Series, err error) {
	ageOf := func(progress map[string][]measure.Progress) (measure.Series, error) {
		tally := window
		return trial.Measure(r.Record.TransferFiles(), &tally, progress)
	}
	progress := r.replicator.progress()
	if ages, err = ageOf(progress); err != nil || r.Peer != Tidemark {
		return ages, ages, err
	}
	// A sync point is secured too, and the observer may hear of that first.
	secured = append(secured, progress[trial.WholeFleet]...)
	slices.SortFunc(secured, func(a, b measure.Progress) int { return cmp.Compare(a.Seen, b.Seen) })
	securedAges, err = ageOf(map[string][]measure.Progress{trial.WholeFleet: secured})
	return ages, securedAges, err
}

// addAges takes those of the whole run, bulk work included.
func (r *WeekReport) addAges(ages, securedAges measure.Series) {
	r.SecuredP99 = securedAges.Summary().P99
	for i := range r.Chores {
		c := &r.Chores[i]
		c.MaxAge = ages.Between(c.from, c.to).Summary().Max
		c.MaxSecuredAge = securedAges.Between(c.from, c.to).Summary().Max
	}
}

// compareWeekTables checks the tables that the oracle cannot work out from the transfers. It uses PostgreSQL's hash of
// the rows and none of Tidemark's checksums. The load must have ended, and the standby caught up.
func (r *run) compareWeekTables(ctx context.Context) error {
	primaries, standbys := r.Lab.Leaders(r.Primary()), r.Lab.Leaders(r.Standby())
	return onEach(ctx, primaries, func(ctx context.Context, node int, primary rig.Server) error {
		tables, err := trial.Ask[[]string](ctx, primary.Conninfo, `SELECT ARRAY(SELECT schemaname || '.' || tablename FROM pg_tables
			WHERE schemaname = 'books' OR tablename = 'documents')`)
		if err != nil {
			return err
		}
		for _, table := range tables {
			query := "SELECT ARRAY[count(*), coalesce(sum(hashtextextended(t::text, 0)), 0)]::text FROM " + table + " t"
			want, err := trial.Ask[string](ctx, primary.Conninfo, query)
			if err != nil {
				return err
			}
			if got, err := trial.Ask[string](ctx, standbys[node].Conninfo, query); err != nil || got != want {
				return errors.Join(err, fmt.Errorf("%s has the count and hash %s on %s, and %s on its twin", table, want, primary.Name, got))
			}
		}
		return nil
	})
}
