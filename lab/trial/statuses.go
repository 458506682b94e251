package trial

import (
	"context"
	"encoding/json"
	"time"

	"github.com/tidemark-db/tidemark/lab/oracle"
)

// statusPause is the rest between two runs of "tidemark status" at one site.
const statusPause = time.Second

// Status asks from a site, and records the answer for the oracle. It also decodes the answer into details, which may be nil.
func (t *Trial) Status(ctx context.Context, site string, details any) (oracle.Status, error) {
	asked := Now()
	var answer json.RawMessage
	if err := t.Tidemark(ctx, site, &answer, "status"); answer == nil {
		return oracle.Status{}, err
	}
	status := oracle.Status{Site: site, Asked: asked, Answered: Now()}
	if err := json.Unmarshal(answer, &status); err != nil {
		return status, err
	}
	t.note(func(h *oracle.History) { h.Statuses = append(h.Statuses, status) })
	if details == nil {
		return status, nil
	}
	return status, json.Unmarshal(answer, details)
}

// WatchStatus asks from a site again and again, until the context ends.
func (t *Trial) WatchStatus(ctx context.Context, site string) {
	for Sleep(ctx, statusPause) == nil {
		_, _ = t.Status(ctx, site, nil) // a command that gives no answer has told no lie
	}
}

// AddOutage notes that every process of a cluster was dead or frozen.
func (t *Trial) AddOutage(outage oracle.Outage) {
	t.note(func(h *oracle.History) { h.Outages = append(h.Outages, outage) })
}
