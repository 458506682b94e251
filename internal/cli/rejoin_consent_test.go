package cli

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

func TestARejoinAdvisesNoDiscardForANodeThatIsOnlyDown(t *testing.T) {
	refusal := problem.From(askToDiscard([]fleet.NodeName{"n0"}, []fleet.NodeName{"n1"}, ""))
	first, _, _ := strings.Cut(refusal.Hint, "--discard-unreported")
	if strings.Contains(refusal.Error(), "n1") || !strings.Contains(first, "n1 are up") {
		t.Error(problem.Render(refusal))
	}
	if hint := problem.From(askToDiscard([]fleet.NodeName{"n0"}, nil, "")).Hint; !strings.HasPrefix(hint, "Save what") {
		t.Error(hint)
	}
}
