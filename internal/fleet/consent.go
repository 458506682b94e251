package fleet

// Consent is what an operator has accepted of a handoff. Each field answers some of the objections in internal/role/handoff/checks.go,
// and goes unchanged from the command line into the handoff's record, where the nodes read it.
type Consent struct {
	// AcceptLoss is to losing more than what was in flight, as by a point below the secured watermark.
	AcceptLoss bool `json:"accept_loss,omitempty"`
	// Discard is to the loss of commits that no report can list. See Role.Discard.
	Discard bool `json:"discard,omitempty"`
	// AcceptUnarchived is to sync points that can never be restored. See Role.AcceptUnarchived.
	AcceptUnarchived bool `json:"accept_unarchived,omitempty"`
	// AcceptDamage is to tables that are known to be wrong, also if that comes to light while the standby catches up.
	AcceptDamage bool `json:"accept_damage,omitempty"`
	// AcceptOutdatedIndexes is to nodes that open with indexes which another version of a collation has sorted.
	AcceptOutdatedIndexes bool `json:"accept_outdated_indexes,omitempty"`
	// AcceptShortGaps is to nodes that open with a sequence whose gap is cut short by a guess.
	AcceptShortGaps bool `json:"accept_short_gaps,omitempty"`
	// AcceptClosedNodes is to nodes that stay closed until an operator has ended a prepared transaction, or started a replica.
	AcceptClosedNodes bool `json:"accept_closed_nodes,omitempty"`
	// AcceptDifferences is to schemas or roles that differ, and in a switchover also to outdated indexes.
	AcceptDifferences bool `json:"accept_schema_differences,omitempty"`
}
