package status

import (
	"fmt"

	"github.com/tidemark-db/tidemark/internal/problem"
)

// pauseHoldup stands in for a cause when nothing but the pause holds the sync points back.
func (d *diagnosis) pauseHoldup() Holdup {
	return Holdup{
		Region: d.Role.Standby, Shards: []string{}, Stage: StageApply, Code: "paused",
		Cause: fmt.Sprintf("%s paused the standby %s ago", d.Role.Pause.By, span(max(d.At.Sub(d.Role.Pause.At), 0))),
		Hint:  `Run "tidemark resume" before a spool is full, or a slot reaches max_slot_wal_keep_size.`,
	}
}

func (d *diagnosis) describePause() string {
	summary := fmt.Sprintf("an operator holds %s at sync point %d", d.Role.Standby, d.Head.Number)
	if holdups := d.report.HoldingBack; len(holdups) > 0 && holdups[0].Code != d.pauseHoldup().Code {
		return summary + ", and it would also be held back by " + d.culprits()
	}
	if warnings := d.report.Warnings; len(warnings) > 0 {
		return summary + ", and " + warnings[0].Fact
	}
	return summary
}

// lostSlotInPause is needed because an agent whose twin's spool is full reads nothing, and so has not met the gap yet.
// Only a slot that has been given up keeps less WAL than is unconfirmed.
func (p pair) lostSlotInPause() (Holdup, bool) {
	db := p.primary.database()
	return p.holdup(p.primary, StageShip, string(problem.StreamGap), "the slot has passed max_slot_wal_keep_size during the pause, and is lost",
		`The standby keeps its sync point. After "tidemark resume" this node is copied again.`), db.GetRetainedWalBytes() == 0 && db.GetUnconfirmedWalBytes() > 0
}
