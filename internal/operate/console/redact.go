package console

import (
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/internal/redact"
)

// The console has no login, and may run with an operator's certificate, to which processes give PostgreSQL's messages whole.

// redactReport covers what the report has from etcd.
func redactReport(r *status.Report) { redact.All(r) }

func redactHandoffs(handoffs []fleet.Handoff) []fleet.Handoff {
	redact.All(handoffs)
	return handoffs
}
