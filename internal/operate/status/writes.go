package status

import (
	"cmp"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
)

const codeWriteStall = "write_stall"

const hintWriteStall = "Writes resume by themselves once that is mended. A statement that mends it needs SET tidemark.internal = on."

// whyFenced says why the leader of a primary's node refuses writes outside a handoff.
func (p pair) whyFenced(epoch fleet.Epoch) (code, fact, hint string) {
	const noLease = "the server has no lease, so it refuses writes"
	db, agent := p.primary.database(), p.primary.Status
	failure := cmp.Or(agent.GetDutyFailure(), agent.GetLeaseFailure())
	switch {
	case db.GetSealed() && fleet.Epoch(db.Epoch) == epoch:
		return "half_retired", `the server has been sealed outside a handoff, as by a "tidemark retire" that was stopped`,
			fmt.Sprintf(`Run "tidemark retire --node %s" again. The seal lasts as long as the epoch.`, p.name)
	case db.GetWriteStall() != "":
		return codeWriteStall, "the server refuses writes, because " + db.WriteStall, hintWriteStall
	case db.GetBlocker() != nil:
		b := db.Blocker
		return "fenced", fmt.Sprintf("%s: its renewal waits for a lock on %s, held by pid %d (%s)", noLease, cmp.Or(b.Table, "a row"), b.Pid, b.Name),
			fmt.Sprintf("End that transaction on %s: SELECT pg_terminate_backend(%d).", p.primary.server, b.Pid)
	case failure.GetCode() == string(lease.Unconfirmed): // no retry need mend this, so it has a code of its own
		return failure.Code, noLease + ": " + oneLine(failure.Fact), failure.Hint
	case failure != nil:
		return "fenced", noLease + ": " + oneLine(failure.Fact), cmp.Or(failure.Hint, "The agent keeps trying. Its log has the detail.")
	}
	return "fenced", unexplained(noLease, p.primary), "Read the agent's log."
}

// checkPartner warns of a server whose every commit waits for another site.
func (d *diagnosis) checkPartner(s side) {
	const hint = "Start the agents of the next two nodes, or a coordinator of that region. They must be able to log in to the server."
	db := s.database()
	if db == nil || db.Partner == nil {
		return
	}
	if *db.Partner == "" {
		d.warn("no_partner", string(s.server), "the server has no partner, so each commit waits for etcd", hint)
	} else if far, err := d.Config.Coordinator(*db.Partner); err == nil && far.Cluster != d.Role.Primary {
		d.warn("no_partner", string(s.server), "the server has no partner in its region, so each commit waits for the link", hint)
	}
}
