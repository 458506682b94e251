package metrics

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/operate/probe"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// MountAgent adds an agent's metrics to its handlers.
func MountAgent(mux *http.ServeMux, deployment string, server config.Server, self *probe.Service) {
	labels := prometheus.Labels{"deployment": deployment, "cluster": string(server.Cluster), "node": string(server.Node), "server": string(server.Name)}
	mount(mux, labels, collector(func(s scrape) {
		p, _ := self.Describe(context.Background(), nil)
		role, db := self.Role(), p.Database
		s.process(p)
		s.flag("tidemark_server_up", "Whether the server answers its agent.", db.Failure == nil)
		leads := db.Failure == nil && !db.Replica
		s.flag("tidemark_server_primary", "Whether the server is a leader in the primary cluster.", leads && server.Cluster == role.Primary)
		s.flag("tidemark_server_writable", "Whether the server accepts writes.", db.Writable)
		s.failure("duty", p.DutyFailure)
		for _, chore := range p.Chores {
			s.gauge("tidemark_chore_sync_point", "The newest sync point that work in the background has dealt with.", float64(chore.Point), "work", chore.Name)
			s.failure(chore.Name, chore.Failure)
		}
		switch {
		case !leads:
		case server.Cluster == role.Primary:
			s.primary(db, p.Shipping)
		case server.Cluster == role.Standby:
			s.standby(p.Applying)
		}
	}))
}

func (s scrape) failure(work string, f *wire.Failure) {
	if f != nil {
		s.gauge("tidemark_failing", "1 while some work keeps failing, with the error's code, and the shard if it names one.", 1,
			"work", work, "code", cmp.Or(f.Code, "other"), "shard", f.Shard)
	}
}

func (s scrape) lag(stage status.Stage, ts int64) {
	if ts != 0 {
		s.gauge("tidemark_stage_lag_seconds", "How old the newest timestamp is that has passed a stage.",
			max(0, time.Since(fleet.Timestamp(ts).Time()).Seconds()), "stage", string(stage))
	}
}

func (s scrape) primary(db *wire.Database, ship *wire.Shipping) {
	s.lag(status.StageMark, db.Resolved)
	s.lag(status.StageShip, ship.Shipped)
	s.gauge("tidemark_lease_remaining_seconds", "How long the server may go on committing without a renewal.", float64(db.LeaseMs)/1000)
	s.gauge("tidemark_retained_wal_bytes", "The WAL that Tidemark's slot holds.", float64(db.RetainedWalBytes))
	s.gauge("tidemark_retained_wal_limit_bytes", "max_slot_wal_keep_size, or 0 if there is no limit.", float64(db.RetainedWalLimit))
	s.gauge("tidemark_undecoded_wal_bytes", "The WAL that has not been decoded yet.", float64(db.UndecodedWalBytes))
	s.flag("tidemark_twin_connected", "Whether the twin has a stream open.", ship.Connected)
	s.counter("tidemark_decoded_bytes_total", "Changes shipped, before compression.", float64(ship.DecodedBytes))
	s.counter("tidemark_sent_bytes_total", "Changes shipped, after compression.", float64(ship.SentBytes))
	loss := db.MaxLoss
	s.counter("tidemark_max_loss_waits_total", "Replies that have waited for the secured watermark.", float64(loss.GetWaits()))
	s.counter("tidemark_max_loss_wait_seconds_total", "How long they have waited.", float64(loss.GetWaitedUs())/1e6)
	s.counter("tidemark_max_loss_unknown_total", "Those waits that ended with a closed connection.", float64(loss.GetCutOff()))
	s.counter("tidemark_max_loss_refusals_total", "Commits that tidemark.max_loss has refused.", float64(loss.GetRefusals()))
	s.counter("tidemark_max_loss_unprotected_total", "Replies that a suspension has let through.", float64(loss.GetUnprotected()))
}

func (s scrape) standby(a *wire.Applying) {
	s.lag(status.StageLink, a.Received)
	s.lag(status.StageApply, a.Applied)
	if a.Secured != 0 {
		s.gauge("tidemark_node_secured_age_seconds", "How old the newest change is that this node holds durably, on two servers if it has replicas.",
			max(time.Since(fleet.Timestamp(a.Secured).Time()), 0).Seconds())
	}
	s.failure("replication", a.Failure)
	var changes int64
	for _, n := range a.Changes {
		changes += n
	}
	s.gauge("tidemark_spool_bytes", "Changes that have been received and are in no sync point yet.", float64(a.SpoolBytes))
	s.counter("tidemark_applied_changes_total", "Row changes applied.", float64(changes))
	s.counter("tidemark_batches_total", "Batches sealed.", float64(a.Batches))
	s.counter("tidemark_apply_seconds_total", "Time spent on batches that were sealed.", float64(a.ApplyMs)/1000)
	s.counter("tidemark_sessions_total", "Times that replication ended and started again from the last sync point.", float64(a.Sessions))
	if c := a.Copy; c != nil {
		s.gauge("tidemark_copy_progress_ratio", "How far the copy has come in its present step.", float64(c.Done)/float64(max(c.Total, 1)), "step", c.Stage)
	}
}
