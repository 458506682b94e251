package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/internal/audit/proof"
	"github.com/tidemark-db/tidemark/internal/problem"
)

func drillCommand(o *options) *cobra.Command {
	var target targetFlags
	var keyPath, out string
	var wait time.Duration
	cmd := &cobra.Command{
		Use:   "drill",
		Short: "Restore the newest sync point beside production, and print a signed record",
		Long: `Restore the newest sync point beside production, hash every restored row against its checksum, and print a signed
record with the time that it took. Nothing is signed if any of that fails.

The target is described as for "restore". It must be empty, or hold an earlier drill, which is then replaced. It can be
read afterwards, but refuses writes, so a drill never destroys anything of value. A server of the deployment is refused,
even an empty one. If etcd does not answer, the drill takes the newest sync point that the archive has, and says so.

The record is one line of JSON, signed with the key of "proof". "drill check" checks it.`,
		Example: "  tidemark drill --into drill.yaml --out drill.json",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			r, cfg, err := target.options(o)
			if err != nil {
				return err
			}
			var done func()
			if r.Choice, done, err = o.archiveChoice(); err != nil {
				return err
			}
			defer done()
			if r.Wait = wait; !cmd.Flags().Changed("wait") {
				r.Wait += cfg.Archive.Every
			}
			key, err := o.signingKey(keyPath)
			if err != nil {
				return err
			}
			record, err := runDrill(cmd, r, cfg.Deployment)
			if err != nil {
				return err
			}
			if record, err = record.Signed(key); err != nil {
				return err
			}
			line, err := json.Marshal(record)
			if err != nil {
				return err
			}
			// The record is printed first, so that a file that cannot be written does not waste the drill.
			err = o.print(record, func(w io.Writer) {
				printDrill(cmd.ErrOrStderr(), record)
				fmt.Fprintf(w, "%s\n", line)
			})
			if err != nil || out == "" {
				return err
			}
			return os.WriteFile(out, append(line, '\n'), 0o644)
		},
	}
	target.addFlags(cmd)
	cmd.Flags().StringVar(&out, "out", "", "also write the record to this `file`")
	cmd.Flags().StringVar(&keyPath, "key", "", "the signing key's `file` (default: proof.key, beside the configuration)")
	cmd.Flags().DurationVar(&wait, "wait", restore.DefaultWait, "how long etcd may take to name the sync point, and then the archive to reach it, beyond archive.every if this is not given")
	cmd.AddCommand(drillCheckCommand(o))
	return cmd
}

func runDrill(cmd *cobra.Command, options restore.Options, deployment string) (proof.Drill, error) {
	started := time.Now()
	var published bool
	r, err := showRestore(cmd.Context(), cmd.ErrOrStderr(), options, func(ctx context.Context, o restore.Options) (r restore.Result, err error) {
		r, published, err = restore.Drill(ctx, o)
		return r, err
	})
	return proof.Drill{
		OK: err == nil, Deployment: deployment, Point: r.Point, Epoch: r.Epoch, U: r.U, Checksum: r.Checksum, Published: published,
		StartedAt: started.UTC(), ElapsedMS: r.ElapsedMS,
		Nodes: r.Nodes, Tables: r.Tables, Rows: r.Rows, Bytes: r.Bytes, ArchiveBytes: r.ArchiveBytes, WithoutSecrets: r.WithoutSecrets,
		SchemaDifferences: r.SchemaDifferences, SchemaNotCompared: r.SchemaNotCompared, Concessions: r.Concessions,
	}, err
}

func drillCheckCommand(o *options) *cobra.Command {
	var keyPath string
	cmd := &cobra.Command{
		Use:     "check RECORD",
		Short:   "Check the record of a drill offline",
		Long:    "Check the signature on the record of a drill. This needs no configuration, and connects to nothing.",
		Example: "  tidemark drill check drill.json --public-key proof.key.pub",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			key, err := proof.PublicKey(cmp.Or(keyPath, proof.PublicPath(o.defaultProofKey())))
			if err != nil {
				return err
			}
			text, err := os.ReadFile(args[0])
			if err != nil {
				return problem.New(problem.BadConfig, "cannot read the record: %w", err).WithHint(`Name a file that "tidemark drill" wrote.`)
			}
			record, err := proof.OpenDrill(text, key)
			if err != nil {
				return err
			}
			return o.print(record, func(w io.Writer) { printDrill(w, record) })
		},
	}
	cmd.Flags().StringVar(&keyPath, "public-key", "", "the `file` of the key to trust (default: proof.key.pub, beside the configuration)")
	return cmd
}

func printDrill(w io.Writer, d proof.Drill) {
	fmt.Fprintf(w, "Drill of %s at %s: OK, in %v\nSync point %d (%s), checksum %s: %s rows on %s\n", d.Deployment, d.StartedAt.Format(stamp),
		time.Duration(d.ElapsedMS)*time.Millisecond, d.Point, d.U.Time().Format(stamp), d.Checksum.Short(), humanize.Comma(d.Rows), english.Plural(d.Nodes, "node", ""))
	if !d.Published {
		fmt.Fprintln(w, "etcd did not answer, so later sync points may have been published.")
	}
	printDepartures(w, d.SchemaDifferences, d.SchemaNotCompared, d.Concessions)
	fmt.Fprintf(w, "Signed with the key %s\n", d.Key)
}
