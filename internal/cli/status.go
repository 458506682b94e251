package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"runtime"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

func statusCommand(o *options) *cobra.Command {
	var watch, all, check bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Say who is primary, how fresh the standby is, and what holds it back",
		Long: `Ask etcd, every agent and every coordinator, and open with a verdict. It waits 1.5 seconds for whatever is
down. If the primary does not answer, it watches the leases in etcd, which tell a lost primary from a cut link.
It exits with 0 whenever it has a verdict on the deployment, good or bad, unless --check is given.`,
		Example: `  tidemark status
  tidemark status --watch
  tidemark status --json | jq .holding_back`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			// The work is small. With a thread for each core, a busy machine spends seconds on their waiting for each other.
			runtime.GOMAXPROCS(min(4, runtime.GOMAXPROCS(0)))
			d, err := o.connect()
			if err != nil {
				return err
			}
			defer d.close()
			if watch {
				return o.watchStatus(cmd.Context(), d, all)
			}
			survey := status.Take(cmd.Context(), d.sources(), status.Patience)
			report := status.Diagnose(survey)
			var screen bytes.Buffer // one write, so that a reader who stops at the first line does not end this process with SIGPIPE
			report.Print(&screen, all)
			switch err := o.print(report, func(w io.Writer) { _, _ = screen.WriteTo(w) }); {
			case err != nil:
				return err
			case report.Verdict == status.Unknown:
				return survey.EtcdErr
			case report.Verdict == status.Uninitialised:
				return problem.New(store.NotInitialised, "cannot find this deployment in etcd").WithHint(`Run "tidemark init" first.`)
			case check && report.Verdict != status.Healthy:
				return problem.New(problem.Unhealthy, "the verdict is %s", report.Verdict).WithHint("Follow the hints above.")
			}
			return nil
		},
	}
	cmd.Flags().BoolVarP(&watch, "watch", "w", false, "report again every second")
	cmd.Flags().BoolVar(&all, "all", false, "list every node, cause and warning")
	cmd.Flags().BoolVar(&check, "check", false, "fail unless the verdict is healthy")
	cmd.MarkFlagsMutuallyExclusive("watch", "check")
	return cmd
}

func (d *deployment) sources() status.Sources {
	return status.Sources{Config: d.config, Store: d.store, Transport: d.transport}
}

func (o *options) watchStatus(ctx context.Context, d *deployment, all bool) error {
	before, after := "", "\n"
	if o.onTerminal() {
		before, after = "\x1b[H\x1b[2J", ""
	}
	err := supervise.Every(ctx, time.Second, func(ctx context.Context) error {
		report := status.Diagnose(status.Take(ctx, d.sources(), status.Patience))
		if ctx.Err() != nil {
			return nil
		}
		return o.print(report, func(io.Writer) {
			var screen bytes.Buffer // one write, so that it does not flicker
			report.Print(harmless{&screen}, all)
			fmt.Fprint(o.out, before, screen.String(), after) // the terminal is to obey our own control characters
		})
	})
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (o *options) onTerminal() bool {
	f, ok := o.out.(*os.File)
	return ok && term.IsTerminal(int(f.Fd()))
}
