package cli

import (
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/prepare"
)

func prepareCommand(o *options) *cobra.Command {
	var name, passwords string
	var wish prepare.Options
	cmd := &cobra.Command{
		Use:   "prepare",
		Short: "Give a PostgreSQL server the roles and settings that Tidemark needs",
		Long: `Give a running PostgreSQL server the roles and settings that Tidemark needs, and print the lines for its pg_hba.conf.

Run it on the server's machine as PostgreSQL's own user, and then restart the server once. It keeps the libraries that are
preloaded already, lowers no setting, and leaves roles that exist as they are. It is safe to repeat.`,
		Example: "  sudo -u postgres tidemark prepare --server east-n0 --passwords - <passwords",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cfg, err := config.Load(o.configPath)
			if err != nil {
				return err
			}
			server, err := cfg.Server(fleet.ServerName(name))
			if err != nil {
				return err
			}
			if wish.Passwords, err = readPasswords(cmd.InOrStdin(), passwords); err != nil {
				return err
			}
			result, err := prepare.Server(cmd.Context(), cfg, server, wish)
			if err != nil {
				return err
			}
			return o.print(result, func(w io.Writer) { printPrepared(w, result, wish.DryRun) })
		},
	}
	cmd.Flags().StringVar(&name, "server", "", "this server's `NAME` in the configuration")
	cmd.Flags().StringVar(&passwords, "passwords", "", "a `FILE` with a line ROLE:PASSWORD for each role that is to be created, or - for the standard input")
	cmd.Flags().StringVar(&wish.Conninfo, "conninfo", "", "how to reach the server as a superuser (default: its local socket)")
	cmd.Flags().StringVar(&wish.WALLimit, "wal-limit", "10GB", "the `SIZE` of WAL that its disk can spare for a standby that is behind, unless it has a limit")
	cmd.Flags().BoolVar(&wish.DryRun, "dry-run", false, "check, say what would happen, and change nothing")
	_ = cmd.MarkFlagRequired("server")
	return cmd
}

func readPasswords(stdin io.Reader, path string) (map[string]string, error) {
	switch path {
	case "":
		return nil, nil
	case "-":
		return prepare.ReadPasswords(stdin)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, problem.New(problem.BadConfig, "cannot read the passwords: %w", err)
	}
	defer file.Close()
	return prepare.ReadPasswords(file)
}

func printPrepared(w io.Writer, r prepare.Result, dryRun bool) {
	created, set := "created", "set"
	if dryRun {
		created, set = "would create", "would set"
	}
	for _, role := range r.Roles {
		fmt.Fprintf(w, "%s the role %s\n", created, role)
	}
	for _, change := range r.Settings {
		fmt.Fprintf(w, "%s %s\n", set, change)
	}
	if dryRun || len(r.Roles)+len(r.Settings) == 0 {
		fmt.Fprintln(w, "Nothing was changed.")
	}
	fmt.Fprintf(w, "\npg_hba.conf must allow these. A host's name works there only if its address resolves back to it.\n  %s\n\n", strings.Join(r.Access, "\n  "))
	if !r.PageChecksums {
		fmt.Fprintln(w, "Page checksums are off. Turn them on with pg_checksums while the server is down.")
	}
	if r.Restart && !dryRun {
		fmt.Fprintf(w, "Restart the server, a replica before its leader. Then run: sudo tidemark-require-enrolment %s\n", r.Database)
	}
}
