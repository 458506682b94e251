// Package cli is the tidemark command: a file for each family of subcommands.
//
// Data goes to standard output, for people or as JSON. Logs and errors go to standard error.
package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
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
}

// Main runs a command line and gives its exit code.
func Main(args []string) int {
	o := &options{out: os.Stdout, log: slog.New(slog.NewTextHandler(os.Stderr, nil))}
	root := &cobra.Command{
		Use:           "tidemark",
		Short:         "Provable sync points and fenced handoff between two sharded PostgreSQL clusters",
		Version:       release.Version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.PersistentFlags().StringVarP(&o.configPath, "config", "c",
		cmp.Or(os.Getenv("TIDEMARK_CONFIG"), "/etc/tidemark/tidemark.yaml"), "the deployment's configuration file")
	root.PersistentFlags().StringVar(&o.person, "as", os.Getenv("TIDEMARK_USER"),
		"use the certificate `NAME`.pem (default: operator if it can be read, else viewer)")
	root.PersistentFlags().BoolVar(&o.json, "json", false, "print JSON")

	// Setting up.
	root.AddCommand(initCommand(o))
	root.AddCommand(certsCommand(o), doctorCommand(o))

	// Processes.
	root.AddCommand(agentCommand(o), coordinatorCommand(o), witnessCommand(o))

	// Looking.
	root.AddCommand(statusCommand(o), pointsCommand(o))

	// Handing over.
	root.AddCommand(switchoverCommand(o), failoverCommand(o), rejoinCommand(o), handoffsCommand(o))

	// Proving.
	root.AddCommand(verifyCommand(o), repairCommand(o), recopyCommand(o))

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root.SetArgs(args)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprint(os.Stderr, problem.Render(err))
		return 1
	}
	return 0
}

// print writes a result as one line of JSON, or else for people.
func (o *options) print(result any, forPeople func(w io.Writer)) error {
	if o.json {
		return json.NewEncoder(o.out).Encode(result)
	}
	forPeople(o.out)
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
