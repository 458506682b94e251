package resolver

import "github.com/tidemark-db/tidemark/internal/fleet"

// A former primary's node may hold a prepared transaction whose home has committed it, and told the client. The home's disk is the
// only record of that, and after a disaster it may be away, old or empty. This file has the whole rule for such a transaction.
//
// Invariant: unless the verdict is guess, the part ends as the home will have it on every disk with which its node may go on. A guess
// needs the operator's consent and is recorded, after which the node's cluster can no longer go on with its own commits.

// evidence is all that a verdict rests on.
type evidence struct {
	home standing
	// showsCommit says that the home was reached, and has a decision to commit.
	showsCommit bool
	// settled says that the home has made what it shows final and durable, on its replica too. Without that it may still be
	// committing, or lose its commit with its leader.
	settled bool
	// disk counts only if settled is set.
	disk diskState
	// consent is the operator's, to a guess.
	consent bool
	// patient says that the home's agent has not yet had its time to check the disk.
	patient bool
}

// standing is what the home is to the deployment.
type standing int

const (
	// nobody: the identifier names no node that can have decided a transaction which is still prepared.
	nobody standing = iota
	// member: it has an agent, which checks its disk when it steps down.
	member
	// outsider: a failover has retired it, or it was never added. It has no agent at work. The operator's command checks the disk
	// of one that the last failover has retired, and does so beforehand.
	outsider
)

// diskState says whether the home's disk has every decision of the reign in which the transaction was prepared.
type diskState int

const (
	// lacking: it is empty, or has been found to be old. Or it is in an earlier reign, as is also a sound one that never opened ours.
	lacking diskState = iota
	// unchecked: it is from that reign, but nobody has vouched for it since the server started.
	unchecked
	complete
)

// diskStateOf reads the answer of tidemark.peer_settle: the last reign of which the disk has all decisions, with a minus if that is
// only the disk's own word.
func diskStateOf(known int64, reign fleet.Epoch) diskState {
	switch {
	case known >= int64(reign):
		return complete
	case -known >= int64(reign):
		return unchecked
	}
	return lacking
}

type verdict int

const (
	// wait: the transaction stays prepared, and the home is asked again.
	wait verdict = iota
	// askOperator: it stays prepared until the home has another disk, or the operator consents to a guess.
	askOperator
	commit
	rollBack
	// guess: it ends as the home shows, which is a rollback if the home shows nothing.
	guess
)

// lookUp gives the verdict on one prepared transaction.
func lookUp(e evidence) verdict {
	switch {
	case e.home == nobody:
		return rollBack
	case e.settled && e.showsCommit: // an old disk has fewer decisions than the node made, but no others
		return commit
	case e.settled && e.disk == complete:
		return rollBack
	}
	switch {
	case e.settled && e.home == member && e.patient: // its agent is stepping down too, and may yet find the disk complete
		return wait
	case e.consent:
		return guess
	case !e.settled || e.home == member && e.disk == unchecked:
		return wait
	}
	return askOperator
}
