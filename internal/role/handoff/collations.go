package handoff

import (
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
)

// An index that another version of a collation has sorted can miss rows, so no handoff promotes one without an operator's consent.
// The plan asks each node that answers, and refuses before anything is fenced. Each node looks again before it opens, and reads the
// consent from the handoff's record. The same goes for partitions that have been found to be sorted otherwise than the primary's.

// acceptsIndexes reports whether the request consents to outdated indexes in this handoff.
func (r Request) acceptsIndexes(h fleet.Handoff) bool {
	return r.AcceptOutdatedIndexes || r.AcceptDifferences && h.Kind == fleet.Switchover
}

// addsDifferences reports whether the request consents to objects that a dump could not rebuild, and the failover's record does not yet.
// Those take the same way as outdated indexes.
func (r Request) addsDifferences(h fleet.Handoff) bool {
	return r.AcceptDifferences && !h.AcceptDifferences && h.Kind != fleet.Switchover
}

// acceptingIndexes: the operator accepts outdated indexes or such objects, and whoever began the handoff did not.
func acceptingIndexes(s situation) (bool, string) {
	return s.Request.acceptsIndexes(s.Handoff) && !s.Handoff.AcceptOutdatedIndexes || s.Request.addsDifferences(s.Handoff), ""
}

func acceptIndexes(s situation, m *store.Move) {
	m.ChangesRole = false // that would start every node's work again
	if s.Request.addsDifferences(s.Handoff) {
		m.Handoff.AcceptDifferences = true
		note(m, s.By+" accepts objects that a dump could not rebuild")
		return // any consent to indexes is the next move
	}
	m.Handoff.AcceptOutdatedIndexes = true
	note(m, s.By+" accepts outdated indexes as they are")
}
