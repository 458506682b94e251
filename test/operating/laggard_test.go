package operating

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/topology"
)

func get(address string) string {
	reply, err := http.Get(address)
	if err != nil {
		return ""
	}
	defer reply.Body.Close()
	body, _ := io.ReadAll(reply.Body)
	return string(body)
}

// startPrometheus scrapes every process, with the rules that are shipped.
func (d *deployment) startPrometheus() (address string) {
	rules, err := filepath.Abs("../../packaging/monitoring/alerts.yml")
	must(d.t, err)
	var targets []string
	for _, p := range d.Processes() {
		if u, err := url.Parse(p.MetricsURL); err == nil && u.Host != "" {
			targets = append(targets, `"`+u.Host+`"`)
		}
	}
	dir, address := d.t.TempDir(), fmt.Sprint("127.0.0.1:", pgtest.FreePort(d.t))
	settings := write(d.t, filepath.Join(dir, "prometheus.yml"), fmt.Sprintf(`{
		global: {scrape_interval: 3s, evaluation_interval: 1s}, rule_files: [%q],
		scrape_configs: [{job_name: tidemark, static_configs: [{targets: [%s]}]}]}`, rules, strings.Join(targets, ", ")))
	d.daemon(exec.Command("prometheus", "--config.file", settings, "--storage.tsdb.path", dir, "--web.listen-address", address))
	return "http://" + address
}

// render gives the page as Chromium shows it, with no way to any other host.
func (d *deployment) render(address string) string {
	ctx, cancel := context.WithTimeout(d.t.Context(), pgtest.Patience)
	defer cancel()
	profile, err := os.MkdirTemp("", "tidemark-chromium-")
	must(d.t, err)
	defer os.RemoveAll(profile)
	out, err := exec.CommandContext(ctx, "chromium", "--headless", "--no-sandbox", "--disable-gpu", "--user-data-dir="+profile,
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--virtual-time-budget=1500", "--dump-dom", address).Output()
	must(d.t, err)
	return string(out)
}

func TestStatusTheConsoleAndAnAlertNameALaggingShard(t *testing.T) {
	d := start(t)
	prometheus, console := d.startPrometheus(), fmt.Sprint("127.0.0.1:", pgtest.FreePort(t))
	d.daemon(d.Tidemark(t.Context(), "--as", "viewer", "console", "--listen", console))
	console = "http://" + console + "/"
	d.exec(d.connect(d.Leaders("east")[0].Conninfo), `CREATE SCHEMA "shard_<img src=x>"`)
	d.load()
	d.awaitPoint()

	holder := d.connect(d.Leaders("west")[1].AdminConninfo)
	d.exec(holder, "SET tidemark.internal = on")
	d.exec(holder, "BEGIN; LOCK shard_0005.accounts IN SHARE MODE")
	d.await("shard_0005 is named", func(r *status.Report) bool {
		return r.Verdict == status.Stalled && len(r.HoldingBack) == 1 && r.HoldingBack[0].Node == "n1" && r.HoldingBack[0].Stage == status.StageApply &&
			slices.Equal(r.HoldingBack[0].Shards, []string{"shard_0005"}) && strings.Contains(r.HoldingBack[0].Hint, fmt.Sprint(holder.PgConn().PID()))
	})
	pgtest.Eventually(t, "the first line of the status names it", func() bool {
		return strings.HasPrefix(d.tidemark("status"), "east -> west: STALLED, sync points are held back by shard_0005 on node n1\n")
	})

	var page string
	pgtest.Eventually(t, "the console names it", func() bool {
		if strings.Contains(get(console+"state.json"), "lock_wait") {
			page = d.render(console)
		}
		return strings.Contains(page, `class="who bad">shard_0005 on node n1<`)
	})
	for pattern, want := range map[string]int{
		`data-shard=`: 9, `data-shard="shard_0005" class="culprit"`: 1, `data-shard="[^"]*" class="culprit"`: 1, `class="held">apply<`: 1,
		`<polyline`: 1, `<table>`: 1, `✗ broken`: 0, `<img src="x"`: 0, `(src|href)="(https?:)?//`: 0,
	} {
		if got := len(regexp.MustCompile(pattern).FindAllString(page, -1)); got != want {
			t.Errorf("the page has %s %d times, not %d", pattern, got, want)
		}
	}
	request, _ := http.NewRequest("GET", console+"state.json", nil)
	request.Host = "attacker.example"
	if reply, err := http.DefaultClient.Do(request); err != nil || reply.Body.Close() != nil || reply.StatusCode != http.StatusForbidden {
		t.Errorf("the console answered to another name: %v, %v", reply, err)
	}

	type alert struct {
		State               string
		Labels, Annotations map[string]string
	}
	pgtest.Eventually(t, "an alert that names it fires", func() bool {
		var reply struct{ Data struct{ Alerts []alert } }
		_ = json.Unmarshal([]byte(get(prometheus+"/api/v1/alerts")), &reply)
		return slices.ContainsFunc(reply.Data.Alerts, func(a alert) bool {
			return a.State == "firing" && a.Labels["shard"] == "shard_0005" && strings.Contains(a.Annotations["summary"], "shard_0005 on node n1")
		})
	})
	for _, p := range d.Processes() {
		if p.Kind == topology.Agent || p.Kind == topology.Coordinator {
			lint := exec.Command("promtool", "check", "metrics")
			lint.Stdin = strings.NewReader(get(p.MetricsURL))
			if out, err := lint.CombinedOutput(); err != nil {
				t.Errorf("the metrics of %s: %s", p.ID, out)
			}
		}
	}

	d.exec(holder, "ROLLBACK")
	d.awaitPoint()
}

// followPoints gives how far "points --follow" has printed 1, 2, 3 and so on, with none skipped or repeated.
func (d *deployment) followPoints() *atomic.Uint64 {
	cmd := d.Tidemark(d.t.Context(), "--as", "viewer", "points", "--follow", "--json")
	out, err := cmd.StdoutPipe()
	must(d.t, err)
	d.daemon(cmd)
	var newest atomic.Uint64
	go func() {
		var point struct{ Number uint64 }
		for lines := json.NewDecoder(out); lines.Decode(&point) == nil && newest.CompareAndSwap(point.Number-1, point.Number); {
		}
	}()
	return &newest
}

func TestStatusNamesEachFault(t *testing.T) {
	d, ctx := start(t), t.Context()
	d.load()
	followed := d.followPoints()
	for _, c := range []struct {
		fault func() error
		node  string
		stage status.Stage
		code  string
	}{
		{func() error { return d.Pause(ctx, "agent:west-n1") }, "n1", status.StageApply, "agent_down"},
		{func() error { return d.Kill(ctx, "agent:east-n0") }, "n0", status.StageShip, "agent_down"},
		{func() error { return d.Pause(ctx, "server:west-n0") }, "n0", status.StageApply, "server_down"},
		{func() error { return d.Kill(ctx, "east-n1") }, "n1", status.StageShip, "agent_down"},
		{func() error { return d.Partition(ctx, "east", "west") }, "n0", status.StageLink, "link_down"},
		{func() error { return d.Kill(ctx, "coordinator:west") }, "", status.StagePublish, "no_coordinator"},
		{func() error { return d.Pause(ctx, "etcd:east", "etcd:witness") }, "", status.StagePublish, "no_quorum"},
	} {
		before := d.awaitPoint()
		must(t, c.fault())
		d.await(fmt.Sprintf("%s is named at %s", c.code, c.stage), func(r *status.Report) bool {
			return r.Primary == "east" && r.Point >= before.Point && slices.ContainsFunc(r.HoldingBack, func(h status.Holdup) bool {
				// The shards are named even when no process of their own node answers.
				return string(h.Node) == c.node && h.Stage == c.stage && h.Code == c.code && (c.node == "" || len(h.Shards) == 4)
			})
		})
		must(t, d.Mend(ctx))
	}

	last := d.awaitPoint().Point
	pgtest.Eventually(t, "the follower has printed every sync point", func() bool { return followed.Load() >= last })

	d.exec(d.connect(d.Leaders("east")[0].Conninfo), "CREATE SCHEMA shard_0006")
	d.await("the shard with two owners is named", func(r *status.Report) bool {
		return slices.ContainsFunc(r.Warnings, func(w status.Warning) bool { return slices.Equal(w.Subjects, []string{"shard_0006 (n0, n1)"}) })
	})
}
