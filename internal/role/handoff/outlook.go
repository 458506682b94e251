package handoff

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/standby/session"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Records are what Outlook needs of etcd, beyond the overview.
type Records struct {
	store.Standing
	Quarantined []store.DamagedTable
}

// ReadRecords takes two requests, whatever the size of the fleet.
func ReadRecords(ctx context.Context, from *store.Store, role fleet.Role) (r Records, err error) {
	var group errgroup.Group
	group.Go(func() (err error) { r.Standing, err = from.Standing(ctx, role.Epoch); return err })
	group.Go(func() (err error) { r.Quarantined, err = from.Quarantine(ctx, role); return err })
	return r, group.Wait()
}

// Hearing is what has been heard of a deployment without asking a server.
type Hearing struct {
	Config *config.Config
	store.Overview
	// Records is nil if etcd has not answered.
	Records *Records
	// Agents has the answers of those that gave one.
	Agents map[fleet.ServerName]*wire.ProcessStatus
	// Unwatched says that the primary has been silent since a long outage of etcd.
	Unwatched bool
	// Contradiction says how a server knows more than etcd does, if one does.
	Contradiction string
	At            time.Time
	// Took is how long before At the agents were asked.
	Took time.Duration
}

// spooledByThen is how far every spool must have been when the agents answered. While the primary ships, the watermark rises
// between their answers and the last reading of etcd, and a spool that is below it for that reason has lost nothing.
func (h Hearing) spooledByThen() fleet.Timestamp {
	if h.Took == 0 {
		return h.Secured
	}
	return min(h.Secured, fleet.TimestampAt(h.At.Add(h.Head.ClockAhead()-h.Took-2*time.Second)))
}

// Outlook gives the facts of a failover to the standby's newest state, if the primary were lost now. It does no I/O.
func Outlook(h Hearing) Facts {
	role := h.Role
	f := Facts{Kind: fleet.Failover, Role: role, Promoted: role.Standby, unwatched: h.Unwatched}
	if f.unfit = h.unfit(); f.unfit != nil {
		return f
	}
	standby := h.Config.Cluster(role.Standby)
	forecast := foreseeFrom(standby, h.Overview, h.Records.Latecomers(), h.Agents, h.spooledByThen())
	f.Losses = forecast.losses(role)
	f.Damaged = nameDamaged(h.Records.Quarantined)
	f.alone = describeLoneLeaders(standby, role.Nodes, h.Agents)
	if h.Head.Epoch < role.Reign {
		f.Losses = append(f.Losses, fmt.Sprintf("No sync point has been published since %s became the primary, so all that it has committed may be lost.", role.Primary))
	}
	if !h.Elected[role.Standby] && forecast.Applied < forecast.Secured {
		f.unseen = append(f.unseen, fmt.Sprintf("%s has no coordinator", role.Standby))
	}
	var down []fleet.NodeName
	for _, node := range role.Nodes {
		agent := h.Agents[h.Leader(role.Standby, node)]
		var found Findings
		hasFound := json.Unmarshal(agent.GetFindings(), &found) == nil && found.Reign == role.Reign
		switch db := agent.GetDatabase(); {
		case slices.Contains(forecast.Latecomers, node):
		case agent == nil:
			f.unseen = append(f.unseen, fmt.Sprintf("the agent of %s does not answer", node))
		case db.GetFailure().GetCode() == string(problem.Unreachable) || db.GetReplica():
			down = append(down, node)
		case agent.GetApplying().GetStage() == string(session.Copying):
			f.unseen = append(f.unseen, fmt.Sprintf("%s is being copied", node))
		case db.GetFailure() != nil && !db.LacksReplica:
			f.unseen = append(f.unseen, fmt.Sprintf("on %s, %s", node, db.Failure.Fact))
		case !hasFound:
			f.unseen = append(f.unseen, fmt.Sprintf("the agent of %s has not inspected its server lately", node))
		default:
			f.add(h, node, found, archiveChore(agent))
		}
	}
	if len(down) > 0 {
		f.Losses = append(f.Losses, fmt.Sprintf("Nothing shows that %s can reach sync point %d: its leader does not answer.", NameNodes(down), h.Head.Number))
	}
	return f
}

// add takes in what a node's agent has found.
func (f *Facts) add(h Hearing, node fleet.NodeName, found Findings, archiving *wire.Chore) {
	f.nodes = append(f.nodes, inspected{node, found})
	for _, gap := range found.Guessed {
		f.Gaps.Short = append(f.Gaps.Short, ShortGap{node, gap})
	}
	if h.Config.Archive.URL == "" {
		return
	}
	start := historyStart{first: found.FirstUnbroken, unbasedFrom: found.UnbasedFrom}
	if start.owesBase(archiving, Plan{Role: h.Role, Head: h.Head}, h.At) {
		f.owing = append(f.owing, node)
	} else if found.UnbasedFrom > h.Head.U {
		f.uncovered = append(f.uncovered, node)
	}
}

// unfit says why there can be no ordinary failover at all.
func (h Hearing) unfit() error {
	switch role := h.Role; {
	case h.Records == nil:
		return refusal("cannot fail over: no quorum of etcd answers").WithHint("Bring back a majority of its members, or the links to them.")
	case h.Contradiction != "":
		return refusal("cannot fail over: %s", h.Contradiction).WithHint(`Run "tidemark rebuild".`)
	case role.Removed():
		return halfRemoved()
	case h.Head.Number == 0 || h.Head.Epoch < role.FirstEpoch:
		return refusal("cannot fail over: the standby holds no sync point yet").WithHint("Wait for its first copy.")
	case role.Phase == fleet.Revoked:
		return refusal("cannot fail over: a handoff to %q is under way", role.Standby).WithHint(`"tidemark handoffs" shows how far it has come.`)
	case role.AwaitsRejoin(h.Head):
		return refusal("cannot fail over: %q has not rejoined since the last failover", role.Standby).WithHint(`Run "tidemark rejoin".`)
	}
	return nil
}

// Cost is the span of commits that a failover loses: from the secured watermark to the primary's last renewal of a lease. A primary that dies
// commits for up to a sixth of a lease more, and one that is only cut off for up to a whole one. known is false if etcd has no time of a renewal, as after a rebuild.
func Cost(last store.LastRenewal, secured fleet.Timestamp) (cost time.Duration, known bool) {
	return max(last.Time().Sub(secured), 0), last.HasTime()
}
