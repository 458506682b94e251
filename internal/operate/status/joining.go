package status

import (
	"fmt"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/standby/session"
)

// Joining is a node of the configuration that is not a member yet. No sync point waits for it, and none protects it.
type Joining struct {
	Node fleet.NodeName `json:"node"`
	// CaughtUp says that it would not make a sync point late.
	CaughtUp bool   `json:"caught_up"`
	Doing    string `json:"doing"`
	Hint     string `json:"hint"`
	Copy     *Copy  `json:"copy,omitempty"`
}

func (j Joining) String() string {
	return fmt.Sprintf("Node %s is not a member yet (%s). %s", j.Node, j.Doing, j.Hint)
}

func (p pair) joining() Joining {
	const runInit = `"tidemark init" adds it.`
	j := Joining{Node: p.name, Hint: runInit, Copy: p.copy()}
	db, a := p.primary.database(), p.progress()
	lag := fleet.Timestamp(db.GetResolved()).Sub(fleet.Timestamp(a.GetApplied()))
	h, broken := p.broken()
	switch {
	case db.GetFailure().GetCode() == string(database.NotEnrolled):
		j.Doing = "it is not enrolled"
	case broken:
		j.Doing, j.Hint = h.Server+": "+h.Cause, h.Hint
	case a.GetFailure() != nil:
		h = p.failed(p.standby, StageApply, a.Failure)
		j.Doing, j.Hint = h.Server+": "+h.Cause, h.Hint
	case a.GetStage() != string(session.Streaming) || a.GetApplied() == 0 || db.GetResolved() == 0:
		j.Doing = "it has no stream yet"
	case lag > p.late:
		j.Doing = "it is " + span(lag) + " behind"
	default:
		j.CaughtUp, j.Doing = true, "it has caught up"
	}
	return j
}
