package console

import (
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/internal/redact"
)

// The console has no login, and may run with an operator's certificate, to which processes give PostgreSQL's messages whole.

// redactSurvey comes before the report is made, whose sentences take those messages in.
func redactSurvey(survey *status.Survey) {
	for _, answer := range survey.Agents {
		redact.All(answer.Status)
	}
	for _, answer := range survey.Coordinators {
		redact.All(answer.Status)
	}
}

// redactReport covers what the report has from etcd.
func redactReport(r *status.Report) { redact.All(r) }

func redactHandoffs(handoffs []fleet.Handoff) []fleet.Handoff {
	redact.All(handoffs)
	return handoffs
}
