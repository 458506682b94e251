package session

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
)

func TestALinkIsInDoubtUnlessTheMarkerConfirmsIt(t *testing.T) {
	own, other := checksum.Part{Name: "n0", Digest: fleet.Digest{1}}, checksum.Part{Name: "n1", Digest: fleet.Digest{2}}
	m := fleet.Marker{U: 5, Nodes: 2, Commits: checksum.RollUp(checksum.Chain, []checksum.Part{own, other})}
	told := otherParts{m.U: {links: []checksum.Part{other}}}
	for name, c := range map[string]struct {
		parts   otherParts
		link    fleet.Digest
		inDoubt bool
	}{
		"the published link":                  {told, own.Digest, false},
		"another link":                        {told, fleet.Digest{3}, true},
		"the other node has pruned its batch": {otherParts{}, fleet.Digest{3}, true},
	} {
		b := history.Batch{Link: c.link}
		if err := c.parts.check(m, "n0", &b); err != nil || b.LinkInDoubt != c.inDoubt {
			t.Errorf("%s: in doubt is %v (%v)", name, b.LinkInDoubt, err)
		}
	}
}
