package operating

import (
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/tidemark-db/tidemark/internal/operate/console"
	"github.com/tidemark-db/tidemark/internal/operate/status"
)

// Most of these states last for a moment in a real fleet, so the page is given their reports.
func TestThePageMakesNoFalseStatementOfAReport(t *testing.T) {
	if testing.Short() {
		t.Skip("it needs a browser")
	}
	t.Parallel()
	now := time.Now()
	var report atomic.Pointer[status.Report]
	var newest atomic.Uint64
	site := http.NewServeMux()
	site.Handle("/", console.New(status.Sources{}).Handler(true))
	site.HandleFunc("/state.json", func(w http.ResponseWriter, _ *http.Request) {
		type object = map[string]any
		begunSince := object{"kind": "switchover", "from": "east", "to": "west", "timeline": []object{{"step": "announced", "at": now.Add(time.Second)}}}
		_ = json.NewEncoder(w).Encode(object{"report": report.Load(), "lease_ms": 6000, "late_ms": 1040, "ages": object{"step_ms": 250}, "handoffs": []object{begunSince},
			"points": []object{{"number": newest.Load(), "epoch": 1, "time": now, "u": "1", "d": "1", "checksum": "c", "hash": "h", "previous": "p", "nodes": 1}}})
	})
	b := openPage(t, site)
	show := func(summary string, change func(*status.Report)) {
		r := &status.Report{
			Verdict: status.Healthy, Summary: summary, Primary: "east", Standby: "west", Epoch: 1, Phase: "open", PrimaryState: status.PrimaryAlive,
			Point: 7, AgeMillis: 90, FailoverReady: true, At: now, HoldingBack: []status.Holdup{}, Warnings: []status.Warning{},
			Nodes: []status.Node{{Name: "n0", Shards: []string{"shard_0"}, Writable: new(true), Activity: "streaming"}},
		}
		change(r)
		report.Store(r)
		b.await("#summary", summary)
	}

	show("all is well", func(*status.Report) {})
	b.run(`location.hash = "n0"`)
	b.await("#focus .who", "Keeping up")
	b.await("#roles .good", "ready")
	b.lacks("#handoffs .warn", "-")
	must(t, chromedp.Do(b.tab, chromedp.EmulateViewport(360, 740)))
	if b.run(`document.querySelector(".node span span").getBoundingClientRect().right <= 360`) != "true" {
		t.Error("on a phone, a node's lag lies off the screen")
	}

	// The ledger moves on while the pointer rests on a sync point.
	newest.Store(7)
	b.await("#points button", "7")
	must(t, chromedp.Do(b.tab, chromedp.Click("#points button")))
	newest.Store(8)
	show("the next sync point is out", func(*status.Report) {})
	b.await("#points button", "7")

	show("an agent is starting", func(r *status.Report) { r.Nodes[0].Activity = "unknown" })
	b.lacks("#focus .who", "Keeping up")

	show("the link is cut", func(r *status.Report) { r.Verdict, r.AgeMillis = status.LinkCut, 9000 })
	b.lacks("#roles .good", "ready")

	show("nothing answers", func(r *status.Report) { r.Verdict, r.Epoch, r.Point, r.Nodes = status.Unknown, 0, 0, []status.Node{} })
	b.lacks("#shard-count", "0")
}
