package operating

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// The operator's word is false: east and the witness are only cut off from west, and go on giving east its leases.
func TestAForcedFailoverOnAFalseWordHasOneWriterIfTheHookFences(t *testing.T) {
	t.Parallel()
	ctx, dir := t.Context(), t.TempDir()
	script, told := filepath.Join(dir, "fence"), filepath.Join(dir, "told")
	hooks := config.Hooks{Fence: fmt.Sprintf(`echo $TIDEMARK_FENCE $TIDEMARK_FROM $TIDEMARK_TO $TIDEMARK_EPOCH >>%q; sh %q`, told, script)}
	d := &deployment{Lab: labtest.Start(t, rig.Options{Nodes: 1, Shards: 1, Hooks: hooks}), t: t}
	east, west := d.Leaders("east")[0], d.Leaders("west")[0]
	d.exec(d.connect(east.Conninfo), `CREATE TABLE public.payments (id int)`)
	d.awaitPoint()
	heard := func() string {
		text, _ := os.ReadFile(told)
		os.Remove(told)
		return strings.TrimSpace(string(text))
	}
	fromWest := func(args ...string) []string { return append([]string{"-c", d.SiteConfigPath("west")}, args...) }
	force := []string{"failover", "--to", "west", "--force", "--accept-loss", "--yes", "--json"}
	refused := func(fenced string, args ...string) {
		t.Helper()
		if _, err := d.Output(ctx, args...); err == nil || !strings.Contains(err.Error(), `the hook \"fence\" failed`) && !strings.Contains(err.Error(), `the hook "fence" failed`) {
			t.Fatalf("with a hook that fails, %v gave %v", args, err)
		}
		if got := heard(); !strings.HasPrefix(got, fenced+" ") {
			t.Errorf("%v told the hook %q", args, got)
		}
		d.exec(d.connect(east.Conninfo), `INSERT INTO public.payments VALUES (1)`)
	}

	must(t, os.WriteFile(script, []byte("exit 1"), 0o600))
	d.tidemark("unfence", "--dry-run")
	if got := heard(); got != "" {
		t.Errorf("a dry run told the hook %q", got)
	}
	d.tidemark("unfence", "--yes")
	if got := heard(); got != "" {
		t.Errorf("with no lapse, unfence told the hook %q", got)
	}
	refused(west.Name, "rebuild", "--without", west.Name, "--yes")
	refused("east", force...)
	must(t, d.Partition(ctx, "west"))
	refused("east", fromWest(force...)...)

	must(t, os.WriteFile(script, fmt.Appendf(nil, `%q fault --dir %q kill "server:$TIDEMARK_FENCE"`, filepath.Join(pgtest.BinDir(), "tidemark-lab"), d.Dir), 0o600))
	var promoted struct{ Epoch uint64 }
	must(t, json.Unmarshal([]byte(d.tidemark(fromWest(force...)...)), &promoted))
	if got, want := heard(), fmt.Sprint("east east west ", promoted.Epoch); got != want {
		t.Errorf("the hook was told %q, and not %q", got, want)
	}
	d.exec(d.connect(west.Conninfo), `INSERT INTO public.payments VALUES (2)`)
	if trial.Exec(ctx, east.Conninfo, `INSERT INTO public.payments VALUES (3)`) == nil {
		t.Error("both clusters have acknowledged a write")
	}

	// A repeat asks nothing, and the other cluster may be a sound standby by then.
	d.tidemark(fromWest(force...)...)
	if got := heard(); got != "" {
		t.Errorf("a failover that had finished told the hook %q", got)
	}
}

func TestNothingIsForcedUntilAHookHasFenced(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	d := &deployment{Lab: labtest.Start(t, rig.Options{Nodes: 1, Shards: 1}), t: t}
	east, west := d.Leaders("east")[0], d.Leaders("west")[0]
	d.exec(d.connect(east.Conninfo), `CREATE TABLE public.payments (id int)`)
	d.awaitPoint()
	// with gives a command the configuration of a site, with another hook or none.
	with := func(site, fence, command string) []string {
		text, err := os.ReadFile(d.SiteConfigPath(site))
		must(t, err)
		var settings map[string]any
		must(t, yaml.Unmarshal(text, &settings))
		if delete(settings, "hooks"); fence != "" {
			settings["hooks"] = map[string]string{"fence": fence}
		}
		text, err = yaml.Marshal(settings)
		must(t, err)
		path := d.SiteConfigPath(site) + ".desk"
		must(t, os.WriteFile(path, text, 0o600))
		return append([]string{"-c", path}, strings.Fields(command)...)
	}
	writes := func(s rig.Server) bool {
		return trial.Exec(ctx, s.Conninfo, `INSERT INTO public.payments VALUES (1)`) == nil
	}
	refused := func(words string, args []string) {
		t.Helper()
		if _, err := d.Output(ctx, args...); err == nil || !strings.Contains(err.Error(), words) {
			t.Fatalf("%v gave %v", args, err)
		}
	}
	const advice = "hooks: {fence: COMMAND}"
	if said, _ := d.Tidemark(ctx, with("east", "", "doctor")...).CombinedOutput(); !strings.Contains(string(said), `no hook "fence"`) {
		t.Errorf("doctor does not say that the hook is missing:\n%s", said)
	}

	must(t, d.Kill(ctx, "server:west", "agent:west"))
	refused(advice, with("east", "", "rebuild --without west --yes"))
	refused(advice, with("east", "", "remove --without-standby --accept-unarchived --yes"))
	// No process is left that remembers a lease.
	must(t, d.Kill(ctx, "server:east", "agent:east", "coordinator:all"))
	must(t, d.Start(ctx, "server:east", "agent:east", "coordinator:all"))
	pgtest.Eventually(t, "the primary waits for the standby", func() bool { return strings.Contains(d.LogTail("agent-"+east.Name, 1<<20), "lease_lapsed") })
	refused(advice, with("east", "", "unfence --yes"))
	refused(`the hook "fence" failed`, with("east", "false", "unfence --yes"))
	if writes(east) {
		t.Fatal("the primary takes writes after a refusal")
	}
	d.tidemark(with("east", `test "$TIDEMARK_FENCE" = west`, "unfence --yes")...)
	pgtest.Eventually(t, "the primary takes writes", func() bool { return writes(east) })
	must(t, d.Mend(ctx))
	d.awaitPoint()

	const force = "failover --to west --force --accept-loss --accept-unarchived --yes"
	must(t, d.Partition(ctx, "west"))
	refused(advice, with("west", "", force))
	if writes(west) {
		t.Fatal("the standby takes writes after a refusal")
	}
	d.tidemark(with("west", fmt.Sprintf(`%q fault --dir %q kill "$TIDEMARK_FENCE"`, filepath.Join(pgtest.BinDir(), "tidemark-lab"), d.Dir), force)...)
	pgtest.Eventually(t, "the new primary takes writes", func() bool { return writes(west) })
	if writes(east) {
		t.Error("both clusters have acknowledged a write")
	}
}
