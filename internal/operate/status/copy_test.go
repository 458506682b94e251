package status

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/operate/probe"
	"github.com/tidemark-db/tidemark/internal/standby/session"
)

func TestACopyThatIsRetriedShowsItsLastFailure(t *testing.T) {
	failure := errors.New(`cannot drop schema pgq because extension pgq requires it`)
	for _, stage := range []string{"snapshot", "schema", "rows", "indexes"} {
		s := dense(stall)
		s.Agents["west-n7"].Status.Applying = probe.Applying(session.Progress{
			Stage: session.Copying, Copy: initcopy.Progress{Stage: stage}, Err: failure, CopyErr: failure,
		})
		var screen bytes.Buffer
		Diagnose(s).Print(&screen, false)
		if words := strings.Join(strings.Fields(screen.String()), " "); !strings.Contains(words, failure.Error()) || strings.Contains(words, "Wait.") {
			t.Errorf("in the stage %s, status says:\n%s", stage, &screen)
		}
	}
}
