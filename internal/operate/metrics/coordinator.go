package metrics

import (
	"context"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/operate/probe"
	"github.com/tidemark-db/tidemark/internal/operate/status"
)

// maxHoldups bounds the series that name a node or a shard.
const maxHoldups = 10

var ageDescription = prometheus.NewDesc("tidemark_age_seconds", "The age of the newest sync point, with one sample for each millisecond. A stall is counted when it ends.", nil, nil)

// MountCoordinator adds a coordinator's metrics to its handlers. It gives a function to call with each marker that the
// coordinator publishes, and the one before it.
//
// The standby's coordinators speak for the whole deployment, elected or not, so that an alert can name the cause even
// when that is the loss of the elected one. The primary's speak while none of those answers. That is so after every failover
// from a lost region, when nobody else could report a node that cannot open.
func MountCoordinator(mux *http.ServeMux, from status.Sources, coordinator config.Coordinator, self *probe.Service) func(previous, m fleet.Marker) {
	ages := prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "tidemark_published_age_seconds", Help: "How old each sync point's U was when it was published. A stall hardly counts in it.",
		Buckets: ageBuckets,
	})
	overTime := newAgeOverTime()
	labels := prometheus.Labels{"deployment": from.Config.Deployment, "cluster": string(coordinator.Cluster), "coordinator": coordinator.Name}
	mount(mux, labels, ages, overTime, collector(func(s scrape) {
		p, _ := self.Describe(context.Background(), nil)
		s.process(p)
		s.flag("tidemark_coordinator_publishing", "Whether this coordinator is running the barrier.", p.Publishing)
		role, sources := self.Role(), from.Reloaded()
		onPrimary := role.Primary == coordinator.Cluster
		if onPrimary && status.AnyCoordinatorAnswers(context.Background(), sources, role.Standby, status.Patience/2) {
			return
		}
		// A primary that is cut off from etcd too knows less than the standby, and must not contradict it.
		if report := status.Diagnose(status.Take(context.Background(), sources, status.Patience)); !onPrimary || !report.Hearsay {
			s.deployment(report)
		}
	}))
	return func(previous, m fleet.Marker) {
		ages.Observe(m.Time.Sub(m.TrueU()).Seconds())
		overTime.observe(previous, m)
	}
}

func (s scrape) deployment(r *status.Report) {
	s.gauge("tidemark_verdict", `Always 1. The label is the verdict of "tidemark status".`, 1, "verdict", string(r.Verdict))
	s.gauge("tidemark_primary_state", "Always 1. The label says whether the primary renews its leases: alive, lost or unknown.", 1, "state", string(r.PrimaryState))
	s.gauge("tidemark_etcd_members", "The members of etcd in the configuration.", float64(r.EtcdMembers))
	s.gauge("tidemark_etcd_members_up", "Those that answer and are in touch with a quorum.", float64(r.EtcdAnswering))
	s.gauge("tidemark_epoch", "The present epoch. The label is the primary cluster.", float64(r.Epoch), "primary", string(r.Primary))
	if r.Point != 0 {
		s.gauge("tidemark_sync_point", "The number of the newest sync point.", float64(r.Point))
		s.gauge("tidemark_sync_point_age_seconds", "How old its U is.", r.Age().Seconds())
		s.flag("tidemark_paused", "Whether an operator holds the standby at that sync point.", r.Paused)
		s.gauge("tidemark_secured_age_seconds", "How old the secured watermark is: while the primary is alive, the work that a failover would lose.", r.SecuredAge().Seconds())
		s.failover(r)
		s.gauge("tidemark_catch_up_seconds", "About how long a failover would spend applying the spools.", float64(r.CatchUpMillis)/1000)
	}
	s.flag("tidemark_max_loss_suspended", "Whether tidemark.max_loss is suspended.", r.Suspension != nil)
	named := 0
	for _, h := range r.HoldingBack {
		shards := []string{""}
		if h.Pinpointed {
			shards = h.Shards
		}
		for _, shard := range shards {
			if named++; named <= maxHoldups {
				s.gauge("tidemark_holding_back", "1 for each of the first ten things that hold sync points back.", 1,
					"node", string(h.Node), "shard", shard, "stage", string(h.Stage), "code", h.Code)
			}
		}
	}
	for _, w := range r.Slowest[:min(len(r.Slowest), maxHoldups)] {
		s.gauge("tidemark_slowest_points", "How many of the slowest 1% of the last two minutes' sync points waited for a node and a stage.", float64(w.Points),
			"node", string(w.Node), "stage", string(w.Stage))
		s.gauge("tidemark_slowest_age_seconds", "The highest age that the standby reached by that wait.", float64(w.AgeMillis)/1000,
			"node", string(w.Node), "stage", string(w.Stage))
	}
	warnings := map[string]int{}
	for _, w := range r.Warnings {
		warnings[w.Code] += len(w.Subjects)
	}
	for _, w := range r.Warnings {
		for _, name := range w.Subjects[:min(len(w.Subjects), maxHoldups)] {
			if w.Code == "wrong_clock" && name != status.ThisMachine { // the coordinator is there under its own name too
				s.gauge("tidemark_wrong_clock", "1 for each server or process whose wall clock differs from the agreed time.", 1, "clock", name)
			}
		}
	}
	for code, n := range warnings {
		s.gauge("tidemark_warnings", "How many processes or shards have each kind of warning.", float64(n), "code", code)
	}
}

func (s scrape) failover(r *status.Report) {
	s.flag("tidemark_failover_ready", "Whether a failover would go ahead with no consent, if the primary were lost now.", r.FailoverReady)
	for _, o := range r.Objections {
		s.gauge("tidemark_failover_objection", "1 for each reason why it would not.", 1, "code", o.Code)
	}
	if r.CostMillis != nil {
		s.gauge("tidemark_failover_cost_seconds", "The span of commits that a failover would lose, up to the primary's last renewal of a lease.", float64(*r.CostMillis)/1000)
	}
	s.flag("tidemark_automatic_failover", "Whether the automatic failover is on.", r.Automatic.Enabled)
	for _, o := range r.Automatic.Withheld {
		s.gauge("tidemark_automatic_failover_withheld", "1 for each reason why it has not begun, although the primary renews no lease.", 1, "code", o.Code)
	}
}
