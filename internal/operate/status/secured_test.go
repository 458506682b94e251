package status

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

func TestAStallOfApplyLeavesTheWatermarkFresh(t *testing.T) {
	s := dense(stall)
	s.Secured = fleet.Timestamp(ago(200 * time.Millisecond))
	s.Agents["west-n3"].Status.Applying.CatchUpMs = 4000
	r := Diagnose(s)
	var screen strings.Builder
	r.Print(&screen, false)
	if r.SecuredAgeMillis != 200 || r.AgeMillis != stall.Milliseconds() || r.CatchUpMillis != 4000 || !strings.Contains(screen.String(), "a failover would first apply") {
		t.Fatalf("secured %d ms ago, to be applied in %d ms:\n%s", r.SecuredAgeMillis, r.CatchUpMillis, &screen)
	}
}

func TestWhatHoldsBackTheWatermarkIsNamed(t *testing.T) {
	for code, spoil := range map[string]func(*wire.Applying){
		"spool_full":     func(a *wire.Applying) { a.SpoolFull = true },
		"spool_unshared": func(a *wire.Applying) { a.Spooled, a.Secured = ago(0), ago(stall) },
	} {
		s := dense(stall)
		spoil(s.Agents["west-n3"].Status.Applying)
		r := Diagnose(s)
		named := slices.ContainsFunc(r.Warnings, func(w Warning) bool { return w.Code == code && slices.Equal(w.Subjects, []string{"west-n3"}) })
		if !named || r.Secured != s.Head.U {
			t.Errorf("%s: the watermark is %v, and the warnings are %+v", code, r.Secured, r.Warnings)
		}
	}
}

// Only a node that waiting will not mend may lead an operator to accept a loss.
func TestAFailoverThatIsCatchingUpSaysWhatItWaitsFor(t *testing.T) {
	s := dense(stall)
	s.Role.Phase, s.Role.CatchingUp = fleet.Revoked, true
	s.Agents["west-n3"].Status.Database.Failure = &wire.Failure{Code: "unreachable"}
	s.Agents["west-n4"].Status.Applying.Failure = &wire.Failure{Code: "schema_change_failed"}
	var got []string
	for _, h := range Diagnose(s).HoldingBack {
		got = append(got, string(h.Node)+" "+h.Code)
		if strings.Contains(h.Hint, "--accept-loss") != (h.Node == "n4") {
			t.Errorf("the hint for %s is %q", h.Code, h.Hint)
		}
	}
	if want := []string{" catching_up", "n3 server_down", "n4 schema_change_failed"}; !slices.Equal(got, want) {
		t.Fatalf("it waits for %q, not %q", got, want)
	}
}
