package handoff

import (
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/sealing"
)

func TestConsentToALossDoesNotCoverOneThatAKeyWouldAvoid(t *testing.T) {
	var wish Wish
	*wish.Field(FlagLoss) = true
	lacking := problem.New(sealing.KeyMissing, "cannot decrypt")
	objections := func(ways ...Way) []string {
		return codesOf(Facts{Kind: fleet.Failover, ways: ways, undecrypted: Ways(ways).undecrypted()}.Objections(wish))
	}
	if got := objections(Way{Source: Nowhere, archiveErr: lacking}, Way{Source: FromArchive, leaderLacksKey: true}); !slices.Equal(got, []string{"key_missing", "archive_undecrypted"}) {
		t.Errorf("the objections are %q", got)
	}
	if got := objections(Way{Source: Unheard, archiveErr: lacking}, Way{Source: FromArchive, LacksKey: []fleet.ServerName{"a replica"}}); len(got) > 0 {
		t.Errorf("keys that are not needed give %q", got)
	}
}
