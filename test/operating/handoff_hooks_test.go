package operating

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

// switchOver asks until the switchover begins, since a busy machine can put the standby too far behind.
func (d *deployment) switchOver(to string) (err error) {
	d.t.Helper()
	var out []byte
	pgtest.Eventually(d.t, "a switchover begins", func() bool {
		out, err = d.Output(d.t.Context(), "switchover", "--yes", "--to", to, "--deadline", "3m")
		return err == nil || !strings.Contains(err.Error(), "Nothing was changed")
	})
	d.t.Logf("%s", out)
	return err
}

func warnsOf(code string) func(*status.Report) bool {
	return func(r *status.Report) bool {
		return slices.ContainsFunc(r.Warnings, func(w status.Warning) bool { return w.Code == code })
	}
}

func TestHooksThatFailHangOrLoseTheirCommandDoNoHarm(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	command := func(name string) string {
		return fmt.Sprintf(`cd %q; echo %s $TIDEMARK_FROM $TIDEMARK_TO $TIDEMARK_EPOCH >>told; . ./%[2]s`, dir, name)
	}
	let := func(name, do string) {
		must(t, os.Rename(write(t, filepath.Join(dir, "next"), do), filepath.Join(dir, name)))
	}
	awaitTold := func(line string, times int) {
		t.Helper()
		pgtest.Eventually(t, "a hook has run as "+line, func() bool {
			told, _ := os.ReadFile(filepath.Join(dir, "told"))
			return strings.Count(string(told), line+"\n") >= times
		})
	}
	hooks := config.Hooks{BeforeSeal: command("before_seal"), AfterOpen: command("after_open"), Timeout: 20 * time.Second}
	d := &deployment{Lab: labtest.Start(t, rig.Options{Nodes: 1, Shards: 1, Hooks: hooks}), t: t}
	east := d.connect(d.Leaders("east")[0].Conninfo)
	d.exec(east, `CREATE TABLE public.payments (id int)`)

	let("before_seal", "sleep 600")
	let("after_open", "true")
	aborted := make(chan error, 1)
	go func() {
		err := d.switchOver("west")
		aborted <- err
	}()
	awaitTold("before_seal east west 2", 1)
	d.exec(east, `INSERT INTO public.payments VALUES (1)`)
	if err := <-aborted; err == nil || !strings.Contains(err.Error(), `"before_seal" failed: it did not end within`) {
		t.Fatalf("with a hook that hangs, the switchover gave %v", err)
	}
	awaitTold("after_open east east 2", 1)
	pgtest.Eventually(t, "the status tells of the hook", func() bool {
		out, _ := d.Output(t.Context(), "status", "--all")
		return strings.Contains(string(out), `"before_seal" failed`)
	})

	// Whichever process takes before_seal on first dies in it.
	let("before_seal", `if mkdir died; then kill -KILL $PPID; fi`)
	let("after_open", "exit 7")
	_ = d.switchOver("west")
	awaitTold("before_seal east west 3", 2)
	awaitTold("after_open east west 3", 3)
	d.await("the status warns of the hook", warnsOf("hook_failed"))
	if primary := d.awaitPoint().Primary; primary != "west" {
		t.Errorf("the primary is %s", primary)
	}
	must(t, d.Restart(t.Context(), "coordinator:all"))
	let("after_open", "true")
	d.await("the hook has succeeded", func(r *status.Report) bool {
		return len(r.Hooks) > 0 && r.Hooks[0].Name == config.AfterOpenHook && r.Hooks[0].Done && !warnsOf("hook_failed")(r)
	})
}
