package console

import (
	"context"
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/redact"
	"github.com/tidemark-db/tidemark/internal/syncpoint/ledger"
)

// findPatience bounds one search, with its wait for those before it.
const findPatience = 30 * time.Second

// query is a sync point's number, or else a time.
type query struct {
	number uint64
	at     time.Time
}

// parseQuery takes what the page itself shows: a number with commas, a U, or a time in UTC. A time of day is its last occurrence.
func parseQuery(text string, now time.Time) (query, error) {
	text = strings.TrimSpace(text)
	bare := strings.TrimSuffix(text, " UTC")
	for _, whole := range []string{text, bare + " UTC", bare + ":00 UTC"} {
		if at, ok := fleet.ParseTime(whole); ok {
			return query{at: at}, nil
		}
		for days := 1; days >= -2; days-- { // another zone may have another date
			if at, ok := fleet.ParseTime(now.UTC().AddDate(0, 0, days).Format("2006-01-02 ") + whole); ok && !at.After(now) {
				return query{at: at}, nil
			}
		}
	}
	number, err := strconv.ParseUint(strings.ReplaceAll(text, ",", ""), 10, 64)
	if err != nil {
		return query{}, problem.New(problem.BadConfig, "cannot tell which sync point is meant by %.80q", text).
			WithHint("Give its number, or a time in UTC such as 23:59:59 or 2027-01-31 23:59:59.5.")
	}
	return query{number: number}, nil
}

// find runs one search at a time, however many viewers ask, because an old marker is read from a server.
func (c *Console) find(ctx context.Context, q query) (fleet.Marker, error) {
	ctx, cancel := context.WithTimeout(ctx, findPatience)
	defer cancel()
	select {
	case c.finding <- struct{}{}:
		defer func() { <-c.finding }()
	case <-ctx.Done():
		return fleet.Marker{}, problem.New(problem.Unreachable, "other searches are still running").WithHint("Try again.")
	}
	head, err := c.from.Store.Head(ctx)
	if err != nil {
		return head, err
	} else if head.Number == 0 {
		return head, problem.New(problem.NoSuchPoint, "no sync point has been published yet")
	}
	finder := ledger.Finder{Recent: c.from.Store, Older: ledger.NewOlder(c.from.Reloaded().Config), Head: head}
	if q.at.IsZero() {
		return finder.Numbered(ctx, q.number)
	}
	return finder.At(ctx, q.at)
}

func (c *Console) servePoint(w http.ResponseWriter, r *http.Request) {
	var m fleet.Marker
	q, err := parseQuery(r.URL.Query().Get("q"), time.Now())
	if err == nil {
		m, err = c.find(r.Context(), q)
	}
	w.Header().Set("Content-Type", "application/json")
	if err != nil {
		refuse(w, err)
		return
	}
	asked := ""
	if !q.at.IsZero() {
		asked = q.at.UTC().Format("2006-01-02 15:04:05.999999 UTC")
	}
	_ = json.NewEncoder(w).Encode(struct {
		fleet.Marker
		Hash  fleet.Digest `json:"hash"`
		Asked string       `json:"asked,omitempty"`
	}{m, m.Hash(), asked})
}

// refuse leaves out the error's detail, which may quote a server.
func refuse(w http.ResponseWriter, err error) {
	code, hint := http.StatusServiceUnavailable, `Older sync points are read from the servers, as tidemark_peer, or from the archive. "tidemark points" says more.`
	if problem.Has(err, problem.BadConfig) {
		code, hint = http.StatusBadRequest, problem.From(err).Hint
	} else if problem.Has(err, problem.NoSuchPoint) {
		code, hint = http.StatusNotFound, problem.From(err).Hint
	}
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(map[string]string{"error": redact.Text(err.Error()), "hint": hint})
}
