package handoff

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/history/headroom"
)

func TestAMigrationBesideTheTrialsCostsNoConsent(t *testing.T) {
	for answers, wantsConsent := range map[string]bool{"ut": false, "uu-t": false, "uuuu": true, "u---": true} { // untried, tried, or silent
		rest := answers
		short, complete := lookUntilTried(func() ([]history.ShortGap, bool) {
			answer := rest[0]
			if rest = rest[1:]; answer == 'u' {
				return []history.ShortGap{{Guessed: true, Doubt: headroom.Untried}}, true
			}
			return nil, answer == 't'
		})
		if (len(short) > 0) != wantsConsent || !complete {
			t.Errorf("after the answers %s, the short gaps are %v (complete: %v)", answers, short, complete)
		}
	}
}
