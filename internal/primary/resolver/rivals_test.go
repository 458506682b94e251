package resolver_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/primary/resolver"
)

// In each case the home commits with the clock of a part on a third node, which was prepared after the one here.
func TestAPartIsRolledBackJustIfItsOwnClientWasRefused(t *testing.T) {
	const theirs, ours = "the third node's clock", "this part's clock"
	for name, c := range map[string]struct{ login, after, rows string }{
		"two transactions share the identifier": {"app", ours, "0"},
		"one client repeats its decision":       {"app", theirs, "1"},
		"a stranger has guessed the clock":      {"intruder", ours, "1"},
	} {
		t.Run(name, func(t *testing.T) {
			p := startPair(t)
			clocks := map[string]string{ours: p.prepare()}
			clocks[theirs] = clocks[ours] + " + 1"
			p.decide(clocks[theirs])
			if got := p.decideAs(c.login, clocks[c.after]); got != "40001" {
				t.Fatalf("the second decision gave %q", got)
			}
			p.resolve(resolver.Run)
			if got := p.lastValue(p.local.Connect("postgres"), `SELECT count(*) FROM t`); got != c.rows {
				t.Errorf("the participant has %s rows, want %s", got, c.rows)
			}
		})
	}
}
