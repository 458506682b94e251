package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/lab/measure"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const (
	hotRowClients = 32
	// protectedRate is in transfers a second. Each node has enough workers for it, so that none waits in a queue.
	protectedRate, protectedWorkers = 100, 32
)

// MaxLossReport is what commits with tidemark.max_loss = 0 cost.
type MaxLossReport struct {
	Size
	RoundTrip float64 `json:"round_trip_ms"`
	// OneNode and Across are the transfers with the setting, and Others those without.
	OneNode measure.Traffic `json:"one_node"`
	Across  measure.Traffic `json:"across_nodes"`
	Others  measure.Traffic `json:"others"`
	// Unapplied is OneNode while a node of the standby applies nothing.
	Unapplied         measure.Traffic `json:"one_node_unapplied"`
	HotRow            float64         `json:"hot_row_per_s"`
	HotRowSynchronous float64         `json:"hot_row_synchronous_per_s"`
	trial.Findings
	Machine string `json:"machine"`
	Commit  string `json:"commit"`
}

func (report MaxLossReport) String() string {
	return fmt.Sprintf("link       %.0f ms a round trip\none node   %v\nacross     %v\nunapplied  %v\nothers     %v\n"+
		"hot row    %.1f commits a second from %d clients, and %.1f with PostgreSQL's synchronous replication\nchecked    %v",
		report.RoundTrip, report.OneNode, report.Across, report.Unapplied, report.Others, report.HotRow, hotRowClients, report.HotRowSynchronous, report.Findings)
}

// MaxLoss measures commits that wait for the secured watermark beside the usual load, and then on one hot row. A second lab has the same
// row under synchronous replication over the same link.
func MaxLoss(ctx context.Context, o Options) (MaxLossReport, error) {
	report := MaxLossReport{Size: o.Size, RoundTrip: measure.Milliseconds(roundTrip), Machine: Machine(), Commit: o.Commit}
	o.Populate = func(ctx context.Context, lab *rig.Lab) error {
		return trial.Exec(ctx, lab.Leaders(topology.East)[0].AdminConninfo, `CREATE TABLE public.hot_row (id int PRIMARY KEY, n bigint)`, `INSERT INTO public.hot_row VALUES (1, 0)`)
	}
	if err := report.measureTidemark(ctx, o); err != nil {
		return report, err
	}
	err := report.measureSynchronous(ctx, o)
	return report, err
}

func (report *MaxLossReport) measureTidemark(ctx context.Context, o Options) (err error) {
	o.Dir = filepath.Join(o.Dir, string(Tidemark))
	r, err := start(ctx, o)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.close()) }()
	protected, err := r.StartLoad(ctx, payments.Load{Rate: protectedRate, Workers: protectedWorkers, Protected: true})
	if err != nil {
		return err
	}
	w, err := r.offer(ctx, o.Rate, Workers(o.Rate, o.Nodes))
	if err != nil {
		return err
	}

	r.logf("measuring while a server of the standby is frozen")
	frozen := "server:" + r.Lab.Leaders(topology.West)[0].Name
	err = r.Lab.Pause(ctx, frozen)
	unapplied := measure.Tally{From: trial.Now(), To: trial.Now() + o.For.Microseconds()/2}
	if err = errors.Join(err, trial.Sleep(ctx, o.For/2), protected.Finish(), r.Lab.Resume(ctx, frozen), r.replicator.catchUp(ctx)); err != nil {
		return err
	}
	oneNode, across, others := w.Tally, w.Tally, w.Tally
	if err := payments.ReadRecords(r.Record.TransferFiles(), func(t *payments.Transfer) {
		switch {
		case !t.Protected:
			others.Add(t)
		case t.Cross:
			across.Add(t)
		default:
			oneNode.Add(t)
			unapplied.Add(t)
		}
	}); err != nil {
		return err
	}
	report.OneNode, report.Across, report.Others, report.Unapplied = oneNode.Traffic(), across.Traffic(), others.Traffic(), unapplied.Traffic()

	if report.HotRow, err = r.hammerHotRow(ctx, " tidemark.max_loss=0"); err != nil {
		return err
	}
	verdict, err := r.judge(ctx, w)
	report.Findings = trial.FindingsOf(verdict)
	return err
}

func (report *MaxLossReport) measureSynchronous(ctx context.Context, o Options) (err error) {
	o.Peer, o.Nodes, o.Dir = Physical, 1, filepath.Join(o.Dir, string(Physical))
	r, err := start(ctx, o)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.close()) }()
	primary := r.Lab.Leaders(topology.East)[0].AdminConninfo
	if err := trial.Exec(ctx, primary, `ALTER SYSTEM SET synchronous_standby_names = '*'`, `SELECT pg_reload_conf()`); err != nil {
		return err
	}
	if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		_, err := trial.Ask[int](ctx, primary, `SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'`)
		return err
	}); err != nil {
		return err
	}
	report.HotRowSynchronous, err = r.hammerHotRow(ctx, " synchronous_commit=on")
	return err
}

// hammerHotRow gives the commits a second of clients that all update one row, each as soon as it has its last reply.
func (r *run) hammerHotRow(ctx context.Context, setting string) (float64, error) {
	r.logf("measuring one hot row")
	primary := r.Lab.Leaders(topology.East)[0].AdminConninfo
	var conns []*pgx.Conn
	for range hotRowClients {
		conn, err := pgx.Connect(ctx, primary+setting)
		if err != nil {
			return 0, err
		}
		defer conn.Close(ctx)
		conns = append(conns, conn)
	}
	var clients errgroup.Group
	var commits atomic.Int64
	began := time.Now()
	for _, conn := range conns {
		clients.Go(func() error {
			for time.Since(began) < r.For/2 {
				if _, err := conn.Exec(ctx, `UPDATE public.hot_row SET n = n + 1 WHERE id = 1`); err != nil {
					return err
				}
				commits.Add(1)
			}
			return nil
		})
	}
	if err := clients.Wait(); err != nil {
		return 0, err
	}
	rate := math.Round(10*float64(commits.Load())/time.Since(began).Seconds()) / 10
	counted, err := trial.Ask[int64](ctx, primary, `SELECT n FROM public.hot_row`)
	if err == nil && counted != commits.Load() {
		err = fmt.Errorf("%d commits were acknowledged, and the row has counted %d", commits.Load(), counted)
	}
	return rate, err
}
