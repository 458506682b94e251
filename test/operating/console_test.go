package operating

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// browser has the console open in Chromium, behind a proxy such as one with a login.
type browser struct {
	t         *testing.T
	tab       context.Context
	loggedOut atomic.Bool
}

func (d *deployment) browse() *browser {
	console := &url.URL{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", pgtest.FreePort(d.t))}
	d.daemon(d.Tidemark(d.t.Context(), "--as", "viewer", "console", "--listen", console.Host))
	pgtest.Eventually(d.t, "the console answers", func() bool { return get(console.String()) != "" })
	return openPage(d.t, httputil.NewSingleHostReverseProxy(console))
}

func openPage(t *testing.T, forward http.Handler) *browser {
	b := &browser{t: t}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if b.loggedOut.Load() {
			http.Error(w, `{"error": "log in"}`, http.StatusUnauthorized)
			return
		}
		forward.ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	// chromedp turns the sandbox off by itself if it runs as root.
	program, end := chromedp.NewExecAllocator(context.Background(), append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath("chromium"),
		chromedp.WSURLReadTimeout(pgtest.Patience), chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	t.Cleanup(end)
	b.tab, end = chromedp.NewContext(program)
	t.Cleanup(end)
	must(t, chromedp.Do(b.tab, chromedp.Navigate(proxy.URL)))
	return b
}

func (b *browser) run(script string) string {
	b.t.Helper()
	result, err := chromedp.Run(b.tab, chromedp.Evaluate[string]("String("+script+")"))
	must(b.t, err)
	return result
}

// await waits until a part of the page has all of these texts, and gives its whole text.
func (b *browser) await(selector string, texts ...string) string {
	b.t.Helper()
	for deadline := time.Now().Add(pgtest.Patience); ; time.Sleep(100 * time.Millisecond) {
		shown, lacking := b.run(fmt.Sprintf("document.querySelector(%q)?.textContent", selector)), ""
		for _, text := range texts {
			if !strings.Contains(shown, text) {
				lacking = text
			}
		}
		if lacking == "" {
			return shown
		} else if time.Now().After(deadline) {
			b.t.Fatalf("%s lacks %q. The page says:\n%s", selector, lacking, b.run("document.body.innerText"))
		}
	}
}

func (b *browser) lacks(selector string, texts ...string) {
	b.t.Helper()
	shown := b.await(selector)
	for _, text := range texts {
		if strings.Contains(shown, text) {
			b.t.Errorf("%s says %q: %s", selector, text, shown)
		}
	}
}

// agrees checks that the page blames what the status blames, with its advice, whether or not a node is selected.
func (b *browser) agrees(r *status.Report) {
	b.t.Helper()
	holdup := r.HoldingBack[0]
	advice, _, _ := strings.Cut(holdup.Hint, ".") // the rest can hold figures that move
	b.await("#verdict", string(r.Verdict))
	for hash, title := range map[string]string{"": "Holding back", "n1": "Node n1"} {
		b.run(fmt.Sprintf("location.hash = %q", hash))
		b.await("#focus-title", title)
		b.await("#focus", holdup.Who()[1:], advice)
		b.lacks("#focus .who", "Keeping up", "Nothing", "A handoff")
	}
	if late := b.run(`document.querySelectorAll(".node.late").length`); late != fmt.Sprint(len(r.Nodes)) {
		b.t.Errorf("%s nodes are shown as late", late)
	}
}

func blames(region string) func(*status.Report) bool {
	return func(r *status.Report) bool {
		return len(r.HoldingBack) > 0 && string(r.HoldingBack[0].Region) == region
	}
}

func TestTheConsoleAgreesWithTheStatusWhenThePrimaryIsLost(t *testing.T) {
	d := start(t)
	b := d.browse()
	d.load()
	before := d.awaitPoint()
	b.run(`location.hash = "n1"`)
	b.await("#focus", "Keeping up")
	b.await("#roles", "2 of 2 nodes", "ready")
	b.run(`getSelection().selectAllChildren(document.querySelector("#roles dt"))`)
	d.awaitPoint()

	must(t, d.Kill(t.Context(), "east"))
	b.agrees(d.await("east is lost", func(r *status.Report) bool { return r.Verdict == status.Lost }))
	b.await("#roles", "0 of 2 nodes", "none is renewed")
	lost := d.await("the age has outgrown the cost", func(r *status.Report) bool { return r.CostMillis != nil && r.AgeMillis > *r.CostMillis+10_000 })
	b.await("#roles", fmt.Sprint("Would losethe commits of up to ", b.span(*lost.CostMillis)))

	b.run(`getSelection().selectAllChildren(document.querySelector("#roles dt"))`)
	d.tidemark("failover", "--yes", "--accept-loss", "--point", fmt.Sprint(before.Point))
	b.await("#roles .cluster.primary", "west")
	if selected := b.run("getSelection()"); selected != "Epoch" {
		t.Errorf("the selection is now %q", selected)
	}
	fork := d.await("the fork is the head", func(r *status.Report) bool { return r.Marker.BackTo == before.Point })
	pgtest.Eventually(t, "the fork is listed", func() bool { return strings.ReplaceAll(b.await("#points button"), ",", "") == fmt.Sprint(fork.Point) })
	b.run(`document.querySelector("#points button").click()`)
	b.await("#proof", "a failover undid the commits after that")
	b.lacks("#proof", "with the commits up to")
}

// span writes a time as the page does.
func (b *browser) span(millis int64) string {
	b.run(`import("./dom.js").then((dom) => { window.span = dom.span; })`)
	pgtest.Eventually(b.t, "the module is loaded", func() bool { return b.run("typeof window.span") == "function" })
	return b.run(fmt.Sprintf("window.span(%d)", millis))
}

func TestTheConsoleSaysWhatItDoesNotKnow(t *testing.T) {
	d := start(t)
	b := d.browse()
	d.load()
	d.awaitPoint()
	b.await("#verdict", "healthy")
	b.loggedOut.Store(true)
	b.await("#verdict", "no answer")
	b.await("#summary", "401")
	b.loggedOut.Store(false)
	b.await("#verdict", "healthy")

	must(t, d.Kill(t.Context(), "west"))
	b.agrees(d.await("west is blamed", blames("west")))
	b.run(`location.hash = "n1"`)
	b.await("#focus", "Standbynot known", "Spoolnot known")
	b.lacks("#proofs", "none yet")

	must(t, d.Kill(t.Context(), "east"))
	r := d.await("nothing answers", func(r *status.Report) bool { return r.Verdict == status.Unknown })
	b.await("#verdict", string(r.Verdict))
	b.await("#handoffs", "Not known")
	b.await("#points", "etcd does not answer")
	b.lacks("#focus", "Keeping up", "Nothing")
	b.lacks("#roles", "none is held", "0 of 2 nodes")
}
