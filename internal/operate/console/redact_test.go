package console

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/internal/wire"
)

func TestTheConsoleQuotesNoMessageOfPostgreSQL(t *testing.T) {
	const message = `could not store a row: value "4111111111111111" is out of range (SQLSTATE 22003). The card is 4111111111111111.`
	failure := func() *wire.Failure { return &wire.Failure{Code: "row_failed", Fact: message} }
	process := &wire.ProcessStatus{
		LastError: message, DutyFailure: failure(), Applying: &wire.Applying{Failure: failure(), RepeatedFailure: message}, Chores: []*wire.Chore{{Failure: failure()}},
	}
	(&status.Survey{Agents: map[fleet.ServerName]status.Answer{"a": {Status: process}, "silent": {}}}).Redact()
	handoffs := redactHandoffs([]fleet.Handoff{{Reason: message, Timeline: []fleet.Entry{{Note: message}}}})
	report := &status.Report{Objections: handoff.Objections{{Reason: message}}, Automatic: handoff.AutomaticState{Withheld: handoff.Objections{{Reason: message}}}}
	redactReport(report)
	if shown := fmt.Sprint(process, handoffs, report); strings.Contains(shown, "4111") || !strings.Contains(shown, "SQLSTATE 22003") {
		t.Error(shown)
	}
}
