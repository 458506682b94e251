// Package cli is the tidemark command: a file for each family of subcommands.
//
// Data goes to standard output, for people or as JSON. Logs and errors go to standard error.
package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/release"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
)

// options are the flags that every subcommand has.
type options struct {
	configPath string
	person     string
	json       bool
	out        io.Writer
	log        *slog.Logger
	// forced is the rebuild with which "failover --force" began, if it needed one.
	forced *rebuildResult
	// rehearsed stands in for etcd in the dry run of a forced failover.
	rehearsed *store.Store
	// fenced has the clusters and servers for which this command has run the hook "fence".
	fenced map[string]bool
}

// Main runs a command line and gives its exit code.
func Main(args []string) int {
	// Before any signal is caught. A wrong guess costs only a second start.
	if slices.Contains(args, "agent") || slices.Contains(args, "coordinator") || slices.Contains(args, "witness") {
		slackenTimers()
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return run(ctx, args, os.Stdout, os.Stderr)
}

func run(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	o := &options{out: stdout}
	root := newRoot(o)
	root.SetArgs(args)
	root.SetOut(stdout)
	root.SetErr(stderr)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	failure := explain(cmd, o.log != nil, err)
	fmt.Fprint(harmless{stderr}, problem.Render(failure))
	return exitCode(failure.Code)
}

func newRoot(o *options) *cobra.Command {
	var logFormat, logLevel string
	root := &cobra.Command{
		Use:           "tidemark",
		Short:         "Provable sync points and fenced handoff between two sharded PostgreSQL clusters",
		Long:          "Provable sync points and fenced handoff between two sharded PostgreSQL clusters.\n\n" + exitCodesHelp,
		Example:       "  tidemark -c tidemark.yaml status",
		Version:       release.Version,
		SilenceErrors: true,
		SilenceUsage:  true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) (err error) {
			// Cobra checks these only later, when its errors could no longer be told from a command's own.
			if err = errors.Join(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups()); err == nil {
				o.log, err = newLogger(cmd.ErrOrStderr(), logFormat, logLevel)
			}
			return err
		},
	}
	flags := root.PersistentFlags()
	flags.StringVarP(&o.configPath, "config", "c",
		cmp.Or(os.Getenv("TIDEMARK_CONFIG"), "/etc/tidemark/tidemark.yaml"), "the deployment's configuration `FILE`")
	flags.StringVar(&o.person, "as", os.Getenv("TIDEMARK_USER"), "use the certificate `NAME`.pem (default: operator if it can be read, else viewer)")
	flags.BoolVar(&o.json, "json", false, "print JSON")
	flags.StringVar(&logFormat, "log-format", "text", "text or json")
	flags.StringVar(&logLevel, "log-level", "info", "debug, info, warn or error")

	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, cmd := range commands {
			cmd.GroupID = title
			root.AddCommand(cmd)
		}
	}
	group("Looking", statusCommand(o), stallsCommand(o), consoleCommand(o), pointsCommand(o), feedCommand(o), handoffsCommand(o))
	group("Handing over", switchoverCommand(o), withForce(o, failoverCommand(o)), rejoinCommand(o), unappliedCommand(o), lostWritesCommand(o))
	group("After a disaster", rebuildCommand(o), unfenceCommand(o), maxLossCommand(o))
	group("Proving and mending", verifyCommand(o), repairCommand(o), replaceCommand(o), recopyCommand(o), proofCommand(o))
	group("Going back", pauseCommand(o), resumeCommand(o), restoreCommand(o), drillCommand(o), archiveCommand(o), holdCommand(o))
	group("Setting up", prepareCommand(o), certsCommand(o), doctorCommand(o), initCommand(o), upgradeCommand(o), retireCommand(o), removeCommand(o), releaseCloneCommand(o))
	group("Processes", agentCommand(o), coordinatorCommand(o), witnessCommand(o))
	o.completeNames(root)
	readStrictly(root)
	return root
}

func newLogger(w io.Writer, format, level string) (*slog.Logger, error) {
	var least slog.Level
	if err := least.UnmarshalText([]byte(level)); err != nil {
		return nil, fmt.Errorf("cannot use --log-level %q", level)
	}
	switch settings := (&slog.HandlerOptions{Level: least}); format {
	case "text":
		return slog.New(slog.NewTextHandler(w, settings)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(w, settings)), nil
	}
	return nil, fmt.Errorf("cannot use --log-format %q", format)
}

// print writes a result as one line of JSON, or else for people.
func (o *options) print(result any, forPeople func(w io.Writer)) error {
	if o.json {
		return json.NewEncoder(o.out).Encode(result)
	}
	forPeople(harmless{o.out})
	return nil
}

// deployment is a command's way to the deployment's processes.
type deployment struct {
	config    *config.Config
	transport *transport.Transport
	store     *store.Store
}

// connect is for commands that people run, from wherever they are.
func (o *options) connect() (*deployment, error) {
	cfg, err := config.Load(o.configPath)
	if err != nil {
		return nil, err
	}
	return connectAs(cfg, o.person, "")
}

// connectAs is for the process of this name, in this cluster.
func connectAs(cfg *config.Config, name string, cluster fleet.ClusterName) (*deployment, error) {
	t, err := transport.New(cfg, name)
	if err != nil {
		return nil, err
	}
	s, err := store.Open(cfg, cluster, t)
	if err != nil {
		return nil, err
	}
	return &deployment{cfg, t, s}, nil
}

func (d *deployment) close() {
	d.store.Close()
	d.transport.Close()
}
