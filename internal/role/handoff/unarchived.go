package handoff

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/archive/archiver"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/partner"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/standby/second"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// awaitArchived says why some published sync points might never be restored after a switchover, or a failover to an earlier point. It
// waits up to patience for that to pass. There are four reasons:
//
//   - A node's newest sync points need a base snapshot, and a primary takes none.
//   - A failover to an earlier point undoes the later ones, and the archive is failing.
//   - Their second copy is the primary's log, which a switchover gives up.
//   - They may rest on a change by hand that no base snapshot has yet.
func (p Planner) awaitArchived(ctx context.Context, plan Plan, patience time.Duration) (why string, err error) {
	goesBack := plan.Course == fleet.Across && plan.Target.Number != 0 && plan.Target.Number < plan.Head.Number
	if !goesBack && plan.Kind != fleet.Switchover {
		return "", nil
	}
	for giveUp := time.Now().Add(patience); ; {
		if why := p.archivingObstacle(ctx, plan, goesBack); why == "" || time.Now().After(giveUp) {
			return why, context.Cause(ctx)
		}
		if err := supervise.Pause(ctx, lookEvery); err != nil {
			return "", err
		}
	}
}

// awaitBases lists the nodes on which a failover would end a base snapshot that published sync points need. It waits up to patience for
// the snapshots, and calls waiting first.
//
// Unlike awaitArchived it needs a sign that a snapshot is owed, so an archive or a node that is merely away holds up no failover.
// For a node whose server is silent, etcd and the archive give that sign.
func (p Planner) awaitBases(ctx context.Context, plan Plan, patience time.Duration, waiting func([]fleet.NodeName)) ([]fleet.NodeName, error) {
	if plan.Begun || plan.Course != fleet.Across {
		return nil, nil
	}
	started := time.Now()
	owes := baseDebts{}
	for told := false; ; {
		p.askForBases(ctx, plan, owes)
		doneAsking := time.Since(started) > answerPatience
		silentDebtors, err := p.silentDebtors(ctx, plan, owes, doneAsking)
		if err != nil {
			return nil, err
		}
		nodes := append(owes.debtors(plan.Role), silentDebtors...)
		if len(nodes) == 0 && (!owes.awaitsAnswer(plan) || doneAsking || patience == 0) || len(nodes) > 0 && time.Since(started) > patience {
			return nodes, context.Cause(ctx)
		}
		if len(nodes) > 0 && !told {
			told = true
			waiting(nodes)
		}
		if err := supervise.Pause(ctx, lookEvery); err != nil {
			return nil, err
		}
	}
}

// uncoveredCopies lists the nodes whose copy no sync point covers yet, if the failover is to catch up past it. The sync points that it
// publishes on the way then need a base snapshot, and the node stays closed until it has taken one.
func (p Planner) uncoveredCopies(plan Plan) []fleet.NodeName {
	if p.Config.Archive.URL == "" || plan.Forecast == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(plan.Role.Nodes), func(node fleet.NodeName) bool {
		// A node that is being added has no Way.
		return slices.ContainsFunc(plan.Ways, func(way Way) bool { return way.Node == node && way.Source != FromSpool })
	})
}

// acceptingUnarchived: the operator lets the nodes of an ordinary failover go on without the base snapshots that they owe or the markers
// that they lack, and whoever began it did not.
func acceptingUnarchived(s situation) (bool, string) { return s.Request.addsUnarchived(s.Handoff), "" }

func (r Request) addsUnarchived(h fleet.Handoff) bool {
	return r.AcceptUnarchived && !h.AcceptUnarchived && h.Kind == fleet.Failover && h.Course == fleet.Across && h.Fork == 0
}

func acceptUnarchived(s situation, m *store.Move) {
	m.ChangesRole = false // that would start every node's work again
	m.Handoff.AcceptUnarchived = true
	note(m, s.By+" accepts sync points that cannot be restored")
}

// answerPatience is how long a failover asks again a server that has answered for its plan, and has fallen silent since.
const answerPatience = 15 * time.Second

// baseDebts says whether each node that has answered owes the archive a base snapshot. Silence does not change an answer.
type baseDebts map[fleet.NodeName]bool

func (owes baseDebts) debtors(role fleet.Role) []fleet.NodeName {
	return slices.DeleteFunc(slices.Clone(role.Nodes), func(node fleet.NodeName) bool { return !owes[node] })
}

// awaitsAnswer reports whether a node that answered for the plan has yet to say what it owes.
func (owes baseDebts) awaitsAnswer(plan Plan) bool {
	return slices.ContainsFunc(plan.Ways, func(way Way) bool {
		_, answered := owes[way.Node]
		return !answered && !way.silent
	})
}

// askForBases brings owes up to date for the nodes that answer.
func (p Planner) askForBases(ctx context.Context, plan Plan, owes baseDebts) {
	standby := p.Config.Cluster(plan.Role.Standby)
	asked := make(chan map[fleet.ServerName]*wire.ProcessStatus, 1)
	go func() { asked <- p.askAgents(ctx, standby) }()
	starts := make([]historyStart, len(plan.Role.Nodes))
	var group errgroup.Group
	group.SetLimit(parallelChecks)
	for i, node := range plan.Role.Nodes {
		group.Go(func() error {
			starts[i] = readHistoryStart(ctx, standby.Node(node), plan.Role)
			return nil
		})
	}
	_ = group.Wait() // none fails
	statuses := <-asked
	for i, start := range starts {
		node := plan.Role.Nodes[i]
		awaits := func(server config.Server) bool { return archiveChore(statuses[server.Name]).GetAwaitsBase() }
		switch {
		case start.leader != "":
			owes[node] = start.owesBase(archiveChore(statuses[start.leader]), plan, time.Now())
		case slices.ContainsFunc(standby.Node(node).Servers, awaits) && !twinMayOwe(plan.Role, time.Now()):
			owes[node] = true // its agent knows, although its server is silent
		}
	}
}

// silentDebtors lists the nodes that have not answered, and owe a base snapshot by what etcd and the archive say. A node that answered
// for the plan is left to speak for itself until doneAsking.
func (p Planner) silentDebtors(ctx context.Context, plan Plan, owes baseDebts, doneAsking bool) (nodes []fleet.NodeName, err error) {
	for _, way := range plan.Ways {
		_, answered := owes[way.Node]
		if answered || way.empty || !way.silent && !doneAsking {
			continue
		}
		note, err := p.Store.BaseNote(ctx, plan.Role.Standby, way.Node)
		if err != nil {
			return nil, err
		}
		if silentOwesBase(note, way.catalog, plan, time.Now()) {
			nodes = append(nodes, way.Node)
		}
	}
	return nodes, nil
}

// silentOwesBase judges a node that cannot be asked. catalog is nil if the archive does not answer. An archive that ends before the head
// is no sign by itself, since the last segments of a node that has gone down are nearly always still to be written.
func silentOwesBase(note store.BaseNote, catalog *archive.Catalog, plan Plan, now time.Time) bool {
	if plan.Head.Number <= plan.Role.Base.Number {
		return false // the node has had a part in no sync point of this reign
	}
	var restorable, written archive.Run
	if catalog != nil {
		restorable = lastRun(catalog.Restorable())
		written = lastRun(catalog.Runs())
	}
	awaitsTwin := written.From.Number == plan.Role.Base.Number && twinMayOwe(plan.Role, now)
	switch {
	case restorable.Has(plan.Head.Number):
		return false
	case written.To.Number > restorable.To.Number && !awaitsTwin:
		return true // no base snapshot leads to its newest segments
	case note.Reign != plan.Role.Reign:
		return true // a rebuild has lost the note, and the node may have been copied since its last segment
	}
	return note.Needed <= plan.Head.U && note.Needed > max(note.Stored, restorable.To.U)
}

func lastRun(runs []archive.Run) archive.Run {
	if len(runs) == 0 {
		return archive.Run{}
	}
	return runs[len(runs)-1]
}

// twinMayOwe reports whether the last handoff is so recent that the archive may lack only the twin's last segments. The node takes no
// snapshot for those.
func twinMayOwe(role fleet.Role, now time.Time) bool {
	return !role.Forked() && now.Sub(role.Base.Time) < archiver.TwinPatience
}

// historyStart is where a node's unbroken history begins. It is zero if the node's leader does not answer.
type historyStart struct {
	leader      fleet.ServerName
	first       uint64          // see archiver.FirstUnbroken
	unbasedFrom fleet.Timestamp // see archiver.UnbasedFrom
}

func readHistoryStart(ctx context.Context, node config.Node, role fleet.Role) historyStart {
	ctx, cancel := context.WithTimeout(ctx, forecastTimeout)
	defer cancel()
	conn, leader, err := database.ConnectLeader(ctx, node, "handoff")
	if err != nil {
		return historyStart{}
	}
	defer database.Close(conn)
	first, err := archiver.FirstUnbroken(ctx, conn)
	if err != nil {
		return historyStart{}
	}
	unbasedFrom, err := archiver.UnbasedFrom(ctx, conn, role)
	if err != nil {
		return historyStart{}
	}
	return historyStart{leader: leader.Name, first: first.Number, unbasedFrom: unbasedFrom}
}

// owesBase goes by the node's agent if that has listed the archive, and otherwise by the node's own note. chore may be nil.
func (s historyStart) owesBase(chore *wire.Chore, plan Plan, now time.Time) bool {
	switch {
	case s.first != 0 && chore.GetAwaitsBase():
		return s.first != plan.Role.Base.Number || !twinMayOwe(plan.Role, now)
	case s.first != 0 && chore.GetPoint() >= s.first:
		return false
	}
	// A copy that no sync point covers yet can have no snapshot, so waiting for one would be in vain.
	return s.unbasedFrom != 0 && s.unbasedFrom <= plan.Head.U
}

// archivingObstacle names one node of the standby that stands in the way, or is empty.
func (p Planner) archivingObstacle(ctx context.Context, plan Plan, goesBack bool) string {
	standby := p.Config.Cluster(plan.Role.Standby)
	statuses := p.askAgents(ctx, standby)
	obstacles := make([]string, len(plan.Role.Nodes))
	var group errgroup.Group
	group.SetLimit(parallelChecks)
	for i, node := range plan.Role.Nodes {
		group.Go(func() error {
			leader, first, err := firstUnbroken(ctx, standby.Node(node))
			chore := archiveChore(statuses[leader])
			switch {
			case goesBack && (err != nil || chore == nil):
				// A failover is how the fleet gets past such a node.
			case err != nil:
				obstacles[i] = fmt.Sprintf("%s: its history could not be read: %v", node, err)
			default:
				why := unarchived(chore, first, goesBack, plan.Head)
				if why == "" && !goesBack && chore.Point < plan.Head.Number && !p.hasSecondHolder(ctx, plan, node) {
					why = fmt.Sprintf("only its own machine would have the sync points after %d, since neither the archive nor a partner has them", chore.Point)
				}
				if why != "" {
					obstacles[i] = fmt.Sprintf("%s: %s", leader, why)
				}
			}
			return nil
		})
	}
	_ = group.Wait() // none fails
	return cmp.Or(obstacles...)
}

// hasSecondHolder reports whether a second machine of the standby has a node's changes through the plan's head, and takes those that
// follow. A replica that is away is an objection of its own.
func (p Planner) hasSecondHolder(ctx context.Context, plan Plan, node fleet.NodeName) bool {
	if len(p.Config.Cluster(plan.Role.Standby).Node(node).Servers) > 1 {
		return true
	}
	partners := p.askHolders(ctx, partner.Keepers(p.Config, plan.Role, plan.Role.Standby, node), node).Of(plan.Role.Reign)
	return slices.ContainsFunc(partners, func(s second.Source) bool { return s.Trouble == "" && s.Received >= plan.Head.U })
}

// firstUnbroken gives a node's leader, and its archiver.FirstUnbroken.
func firstUnbroken(ctx context.Context, node config.Node) (fleet.ServerName, uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	conn, leader, err := database.ConnectLeader(ctx, node, "handoff")
	if err != nil {
		return "", 0, err
	}
	defer database.Close(conn)
	first, err := archiver.FirstUnbroken(ctx, conn)
	return leader.Name, first.Number, err
}

func archiveChore(status *wire.ProcessStatus) *wire.Chore {
	for _, chore := range status.GetChores() {
		if chore.Name == wire.ChoreArchive {
			return chore
		}
	}
	return nil
}

// unarchived says why one leader's archiving stands in the way, or is empty. The leader's history leads without a break from the
// sync point first to its newest, and it can write segments from that history as a primary too. So all of these sync points are safe
// once the archive is known to restore one of them. An agent that cannot reach the archive, or has not looked yet, does not know that.
func unarchived(chore *wire.Chore, first uint64, goesBack bool, head fleet.Marker) string {
	code := problem.Code(chore.GetFailure().GetCode())
	switch {
	case chore == nil:
		return "its agent does not answer, or has not been started again since archive.url was set"
	case goesBack && chore.Point < head.Number && (code == archive.Unavailable || code == archiver.Behind):
		return chore.Failure.Fact
	case first == 0 && !goesBack:
		return "it has stored no sync point since its copy"
	case chore.AwaitsBase || chore.Point < first:
		return fmt.Sprintf("the archive is not known to have a base snapshot for the sync points from %d on, and a primary takes none", first)
	}
	return ""
}
