package handoff

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
)

func codesOf(objections Objections) (codes []string) {
	for _, o := range objections {
		codes = append(codes, o.Code)
	}
	return codes
}

func TestARefusalGivesAllObjectionsAndAFlagOverrulesOnlyItsOwn(t *testing.T) {
	n0 := []fleet.NodeName{"n0"}
	f := Facts{
		Kind: fleet.Failover, unwatched: true, Losses: []string{"Much is lost."}, unreported: n0, Damaged: []string{"a.b"}, alone: "It is alone.", owing: n0,
		nodes: []inspected{{"n0", Findings{Outdated: []string{"en_US"}, Misplaced: "rows stray", Misbuilt: "view a.v", BlockedBy: "orphan", Unsynced: true}}},
		Gaps:  Gaps{Short: []ShortGap{{"n0", history.ShortGap{Sequence: "s", Guessed: true}}, {"n0", history.ShortGap{Sequence: "full"}}}},
	}
	all := f.Objections(Wish{})
	said := problem.Render(all.Refusal())
	var everything Wish
	for flag, overruled := range map[string][]string{
		FlagForce: {"primary_unknown"}, FlagLoss: {"loss"}, FlagDiscard: {"unreported"}, FlagDamage: {"damage"}, FlagUnarchived: {"no_base_snapshot"},
		FlagIndexes: {"outdated_indexes", "misplaced_rows"}, FlagClosedNodes: {"prepared_elsewhere", "fsync_off", "no_replica"}, FlagShortGaps: {"short_gaps"},
		FlagDifferences: {"misbuilt"},
	} {
		var wish Wish
		*wish.Field(flag), *everything.Field(flag) = true, true
		named := slices.DeleteFunc(slices.Clone(all), func(o Objection) bool { return o.Flag != flag })
		if left := f.Objections(wish); !slices.Equal(codesOf(named), overruled) || len(left) != len(all)-len(overruled) {
			t.Errorf("%s is named by %q, and leaves %q", flag, codesOf(named), codesOf(left))
		}
		if !strings.Contains(said, flag) {
			t.Errorf("the refusal lacks %s:\n%s", flag, said)
		}
	}
	if err := f.Objections(everything).Refusal(); err != nil || !problem.Has(all.Refusal(), problem.Refused) {
		t.Errorf("with every flag the failover gives %v, and with none %v", err, all.Refusal())
	}

	// A switchover can wait, so nothing overrules damage or a missing replica.
	planned := Facts{Kind: fleet.Switchover, Damaged: f.Damaged, alone: f.alone, unarchived: "n0 owes"}
	if left := codesOf(planned.Objections(everything)); !slices.Equal(left, []string{"damage", "no_replica"}) {
		t.Errorf("a switchover with every flag meets %q", left)
	}
}
