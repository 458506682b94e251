// Package console serves a read-only web page about a deployment. The page is embedded, and loads nothing from elsewhere.
//
// One loop looks at the deployment, and every browser gets its latest result, so viewers add no load to the fleet.
// Only a search for a sync point reads anything more.
package console

import (
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

//go:embed page
var page embed.FS

const (
	lookEvery     = time.Second
	shownPoints   = 8
	shownHandoffs = 6
)

// Console is safe for concurrent use.
type Console struct {
	from    status.Sources
	ages    ages
	finding chan struct{} // full during a search

	mu     sync.Mutex
	newest state
}

// state is all that the page shows.
type state struct {
	Report *status.Report `json:"report"`
	// Culprits says who is at fault, for each of the report's holdups.
	Culprits []string `json:"culprits"`
	// StaleMillis is how long ago the report was finished.
	StaleMillis int64 `json:"stale_ms"`
	finished    time.Time
	// Overtaken says that the report is healthy, and sync points have stopped since. A look at a region that has just died takes a whole lease.
	Overtaken   bool  `json:"overtaken"`
	LeaseMillis int64 `json:"lease_ms"`
	LateMillis  int64 `json:"late_ms"`
	// Rates has the row changes a second that each node applied, in the order of its shards.
	Rates       map[fleet.NodeName][]int64 `json:"rates"`
	RatesAreOld bool                       `json:"rates_are_old"`
	// Points and Handoffs are null until etcd has answered, and are kept while it does not.
	Points   []point         `json:"points"`
	Handoffs []fleet.Handoff `json:"handoffs"`
	Ages     series          `json:"ages"`
	// Stalls are those of the last day, oldest first.
	Stalls []store.Stall `json:"stalls"`
}

// point is a marker with what the console has checked of it.
type point struct {
	fleet.Marker
	Hash fleet.Digest `json:"hash"`
	// Chained says that it holds the hash of the marker before it.
	Chained bool `json:"chained"`
}

// New gives a console that shows nothing until Run.
func New(from status.Sources) *Console {
	return &Console{from: from, finding: make(chan struct{}, 1)}
}

// Run keeps the console up to date until ctx ends.
func (c *Console) Run(ctx context.Context) error {
	go c.ages.follow(ctx, c.from.Store.WatchHead(ctx))
	var before *status.Survey
	return supervise.Every(ctx, lookEvery, func(ctx context.Context) error {
		survey := status.Take(ctx, c.from.Reloaded(), status.Patience)
		survey.Redact()
		next := c.state() // the ledger and the handoffs stay on the page while etcd is away
		next.Report = status.Diagnose(survey)
		redactReport(next.Report)
		next.Culprits = nil
		for _, holdup := range next.Report.HoldingBack {
			next.Culprits = append(next.Culprits, holdup.Who())
		}
		c.ages.blind.Store(survey.EtcdErr != nil)
		next.LeaseMillis, next.LateMillis = survey.Role.Lease.Milliseconds(), status.LateAfter(survey.Role).Milliseconds()
		// A stall stops every node. The map then keeps the last rates, which show where the load is.
		if next.RatesAreOld = survey.At.Sub(survey.Head.Time) > lookEvery/2; !next.RatesAreOld {
			next.Rates = rates(next.Report, before, survey)
		}
		before = survey
		if survey.EtcdErr == nil {
			c.readRecords(ctx, survey.Head, &next)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		next.finished = time.Now()
		c.newest = next
		return nil
	})
}

func (c *Console) state() state {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.newest
}

func (c *Console) readRecords(ctx context.Context, head fleet.Marker, into *state) {
	ctx, cancel := context.WithTimeout(ctx, status.Patience)
	defer cancel()
	if markers, err := c.from.Store.Markers(ctx, head.Number-min(head.Number, shownPoints), shownPoints+1); err == nil {
		into.Points = append([]point{}, chain(markers)...)
	}
	if handoffs, err := c.from.Store.Handoffs(ctx, shownHandoffs); err == nil {
		into.Handoffs = append([]fleet.Handoff{}, redactHandoffs(handoffs)...)
	}
	into.Stalls = c.readStalls(ctx, into.Stalls)
}

// readStalls reads on from the last that is known, since only that one can have changed.
func (c *Console) readStalls(ctx context.Context, known []store.Stall) []store.Stall {
	dayAgo := time.Now().Add(-24 * time.Hour)
	since := dayAgo
	if len(known) > 0 {
		since = known[len(known)-1].Began
	}
	fresh, err := c.from.Store.Stalls(ctx, since)
	if err != nil {
		return known
	}
	return append(slices.DeleteFunc(append([]store.Stall{}, known...), func(s store.Stall) bool {
		return s.End().Before(dayAgo) || len(fresh) > 0 && !s.Began.Before(fresh[0].Began)
	}), fresh...)
}

// chain checks each marker against the one before, and gives them newest first.
func chain(markers []fleet.Marker) (points []point) {
	var previous fleet.Marker
	for i, m := range markers {
		if i > 0 || m.Predecessor() == 0 {
			points = append(points, point{m, m.Hash(), m.Follows(previous)})
		}
		previous = m
	}
	slices.Reverse(points)
	return points[:min(len(points), shownPoints)]
}

func rates(r *status.Report, before, now *status.Survey) map[fleet.NodeName][]int64 {
	all := map[fleet.NodeName][]int64{}
	if before == nil {
		return all
	}
	for _, node := range r.Nodes {
		then, since := before.Agents[node.Standby], now.Agents[node.Standby]
		if then.Status == nil || since.Status == nil {
			continue
		}
		for _, shard := range node.Shards {
			changes := since.Status.GetApplying().GetChanges()[shard] - then.Status.GetApplying().GetChanges()[shard]
			all[node.Name] = append(all[node.Name], int64(float64(max(changes, 0))/since.At.Sub(then.At).Seconds()))
		}
	}
	return all
}

// Handler serves the page and its data. With localOnly it answers only requests that name this machine, so that a web
// site cannot read it by pointing a name of its own at 127.0.0.1.
func (c *Console) Handler(localOnly bool) http.Handler {
	files, _ := fs.Sub(page, "page")
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.HandleFunc("GET /point.json", c.servePoint)
	mux.HandleFunc("GET /state.json", func(w http.ResponseWriter, _ *http.Request) {
		s := c.state()
		s.Overtaken = s.Report != nil && s.Report.Verdict == status.Healthy && c.ages.silence().Milliseconds() > s.LateMillis
		s.Ages, s.StaleMillis = c.ages.series(), time.Since(s.finished).Milliseconds()
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(s)
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if localOnly && !IsLocal(r.Host) {
			http.Error(w, "This console answers only as localhost. To serve others, give --listen an address of this machine.", http.StatusForbidden)
			return
		}
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(w, r)
	})
}

// IsLocal reports whether an address, with or without a port, can only mean this machine.
func IsLocal(address string) bool {
	if host, _, err := net.SplitHostPort(address); err == nil {
		address = host
	}
	return address == "localhost" || net.ParseIP(address).IsLoopback()
}
