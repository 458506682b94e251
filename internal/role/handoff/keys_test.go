package handoff

import (
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/sealing"
	"github.com/tidemark-db/tidemark/internal/wire"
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

func TestASilentAgentIsNotTakenToHaveItsKeys(t *testing.T) {
	type answers = map[fleet.ServerName]*wire.ProcessStatus
	leader := &wire.ProcessStatus{NodeKeys: []string{"k"}}
	replica := &wire.ProcessStatus{NodeKeys: []string{"k"}, Database: &wire.Database{Replica: true}}
	for name, c := range map[string]struct {
		answers answers
		want    []string
	}{
		"nobody answers":           {nil, []string{"key_missing"}},
		"only the replica's agent": {answers{"b": replica}, []string{"key_missing"}},
		"only the leader's agent":  {answers{"a": leader}, nil},
	} {
		way := Way{Source: FromArchive, keysNeeded: []string{"k"}}
		way.noteKeys(config.Node{Servers: []config.Server{{Name: "a"}, {Name: "b"}}}, c.answers)
		if got := codesOf(Facts{Kind: fleet.Failover, ways: Ways{way}}.Objections(Wish{})); !slices.Equal(got, c.want) {
			t.Errorf("%s: the objections are %q", name, got)
		}
	}
}
