package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/internal/audit/proof"
	"github.com/tidemark-db/tidemark/internal/audit/verify"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/syncpoint/ledger"
)

func (o *options) defaultProofKey() string {
	return filepath.Join(filepath.Dir(o.configPath), "proof.key")
}

// signingKey makes the key if there is none. An empty path stands for the default.
func (o *options) signingKey(path string) (ed25519.PrivateKey, error) {
	path = cmp.Or(path, o.defaultProofKey())
	key, created, err := proof.SigningKey(path)
	if err == nil && created {
		fmt.Fprintf(os.Stderr, "Made the signing key %s. Auditors need %s.\n", path, proof.PublicPath(path))
	}
	return key, err
}

func proofCommand(o *options) *cobra.Command {
	var point uint64
	var at, out, report, keyPath string
	var recorded bool
	cmd := &cobra.Command{
		Use:   "proof",
		Short: "Export a signed statement of what a sync point held",
		Long: `Export a signed statement of what a sync point held: its marker, the markers after it, and the digest and columns of
every table. It holds no rows. The sync point is verified first, and nothing is signed if that fails. One that
the standby no longer has is verified from the archive.

With --at it is of exactly the commits up to that microsecond, and ties them to the sync points on both sides. That
reads the archive's rows.

The first use makes an Ed25519 key. Give auditors the file beside it that ends in .pub.`,
		Example: "  tidemark proof --point 812 --out 812.json --report 812.html",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var when time.Time
			var err error
			if cmd.Flags().Changed("at") {
				if when, err = parseTime(at); err != nil {
					return err
				}
			}
			d, err := o.connect()
			if err != nil {
				return err
			}
			defer d.close()
			if err := d.transport.RequireOperator("sign a proof"); err != nil {
				return err
			}
			key, err := o.signingKey(keyPath)
			if err != nil {
				return err
			}
			var statement proof.Statement
			if at != "" {
				statement, err = o.gatherProofAt(cmd.Context(), d, when)
			} else {
				statement, err = gatherProof(cmd.Context(), d, point, !recorded)
			}
			if problem.Has(err, problem.NoSuchPoint) && point != 0 && d.config.Archive.URL != "" {
				statement, err = o.gatherArchivedProof(cmd.Context(), d, point, !recorded)
			}
			if err != nil {
				return err
			}
			bundle, err := proof.Sign(statement, key)
			if err != nil {
				return err
			}
			public := key.Public().(ed25519.PublicKey)
			if err := writeProofReport(report, bundle, public, false); err != nil {
				return err
			}
			if out == "" {
				_, err = o.out.Write(bundle)
				return err
			}
			if err := os.WriteFile(out, bundle, 0o644); err != nil {
				return err
			}
			return o.printProof(statement, public)
		},
	}
	cmd.Flags().Uint64Var(&point, "point", 0, "the sync point's `number` (default: the newest)")
	cmd.Flags().StringVar(&at, "at", "", atUsage)
	cmd.Flags().StringVar(&out, "out", "", "write the bundle to this `file` (default: standard output)")
	cmd.Flags().StringVar(&report, "report", "", "also write a one-page HTML report to this `file`")
	cmd.Flags().StringVar(&keyPath, "key", "", "the signing key's `file` (default: proof.key, beside the configuration)")
	// This saves reading every row; the time saved was not measured by itself. It is off because such a proof cannot show damage
	// to stored rows. Pass it if the auditor asks only what was recorded. It has no journal entry of its own;
	// journal/deep-verification.md says why rows are read.
	cmd.Flags().BoolVar(&recorded, "recorded", false, "sign the recorded digests without reading the rows again; the proof says so")
	cmd.MarkFlagsMutuallyExclusive("at", "point")
	cmd.MarkFlagsMutuallyExclusive("at", "recorded")
	cmd.AddCommand(proofCheckCommand(o))
	return cmd
}

func gatherProof(ctx context.Context, d *deployment, number uint64, checkRows bool) (s proof.Statement, err error) {
	role, err := d.store.Role(ctx)
	if err != nil {
		return s, err
	}
	var chain []fleet.Marker
	point, err := d.fleet().Point(ctx, role, number, func(m fleet.Marker) {
		if len(chain) <= proof.MaxChain {
			chain = append(chain, m)
		}
	})
	if err != nil {
		return s, err
	}
	standby, err := d.store.Admitted(ctx, d.config.Cluster(role.Standby))
	if err != nil {
		return s, err
	}
	nodes, err := proof.ReadNodes(ctx, standby, role, point)
	if err != nil {
		return s, err
	}
	if checkRows {
		report, err := scanFlags{rateMiB: defaultScanMiB}.run(ctx, d, point.Number, false, nil)
		if err != nil {
			return s, err
		} else if !report.OK {
			printReport(harmless{os.Stderr}, report)
			return s, unproven(report)
		}
	}
	// Also with --recorded: whoever checks the standby against this proof would find that it does not hold.
	if damaged, err := d.store.Quarantine(ctx, role); err != nil {
		return s, err
	} else if len(damaged) > 0 {
		return s, problem.New(problem.Diverged, "cannot prove sync point %d: %v is in quarantine", point.Number, damaged[0]).WithHint(`Run "tidemark repair".`)
	}
	return proof.Statement{
		Deployment: d.config.Deployment, ExportedAt: time.Now().UTC(), ExportedBy: d.transport.Who().Name,
		RowsChecked: checkRows, Marker: point, Chain: chain[1:], Nodes: nodes,
	}, nil
}

// gatherArchivedProof is for a sync point that is past live history, or from before a handoff or a node's retirement.
func (o *options) gatherArchivedProof(ctx context.Context, d *deployment, number uint64, checkRows bool) (s proof.Statement, err error) {
	a, point, itineraries, err := d.fleet().Archived(ctx, number, o.log)
	if err != nil {
		return s, err
	}
	if s, err = archivedStatement(ctx, d, point, itineraries); err == nil && checkRows {
		s.RowsChecked, err = true, verify.ProveAll(ctx, a, itineraries)
	}
	return s, err
}

// gatherProofAt is for a time, which may be that of a sync point.
func (o *options) gatherProofAt(ctx context.Context, d *deployment, at time.Time) (s proof.Statement, err error) {
	_, a, err := o.openArchive()
	if err != nil {
		return s, err
	}
	choice := restore.Choice{Archive: a, At: at, Ledger: d.store, Wait: restore.DefaultWait, Log: o.log}
	point, itineraries, err := choice.Find(ctx, func(m fleet.Marker) error { return a.RequireKept(ctx, archive.PointOf(m)) })
	if err != nil {
		return s, err
	}
	instant, err := choice.Instant(ctx, itineraries)
	if err != nil {
		return s, err
	}
	if s, err = archivedStatement(ctx, d, point, itineraries); err != nil {
		return s, err
	}
	if s.RowsChecked = true; instant == nil {
		return s, verify.ProveAll(ctx, a, itineraries)
	}
	if err = instant.Prove(ctx, a); err == nil {
		s.SetInstant(instant)
	}
	return s, err
}

func archivedStatement(ctx context.Context, d *deployment, point fleet.Marker, itineraries []*archive.Itinerary) (s proof.Statement, err error) {
	s = proof.Statement{Deployment: d.config.Deployment, ExportedAt: time.Now().UTC(), ExportedBy: d.transport.Who().Name, Marker: point}
	for _, it := range itineraries {
		s.Nodes = append(s.Nodes, proof.NewNode(it.Base.Node, it.Contents))
	}
	s.Chain, err = chainAfter(ctx, d, point)
	return s, err
}

// chainAfter gives the markers that follow a sync point, as far as they are kept. Those after a held one may have expired.
func chainAfter(ctx context.Context, d *deployment, point fleet.Marker) ([]fleet.Marker, error) {
	head, err := d.store.Head(ctx)
	if err != nil {
		return nil, err
	}
	var chain []fleet.Marker
	enough := errors.New("enough")
	err = ledger.NewCursor(d.store, ledger.NewOlder(d.config), point.Number).ReadThrough(ctx, head, func(m fleet.Marker) error {
		if chain = append(chain, m); len(chain) > proof.MaxChain {
			return enough
		}
		return nil
	})
	if err != nil && err != enough && !problem.Has(err, problem.NoSuchPoint) {
		return nil, err
	}
	if len(chain) == 0 || chain[0].Hash() != point.Hash() {
		return nil, problem.New(archive.Damaged, "cannot trust the archive: its sync point %d is not the ledger's", point.Number).
			WithHint(`Keep both as evidence, and run "tidemark archive check".`)
	}
	return chain[1:], nil
}

func proofCheckCommand(o *options) *cobra.Command {
	var report, keyPath string
	var format0 formatFlag
	cmd := &cobra.Command{
		Use:   "check BUNDLE",
		Short: "Check a proof offline",
		Long: `Check a proof offline: its signature, its chain of markers, and that its tables add up to the sync point's checksum.
This needs no configuration, and connects to nothing.`,
		Example: "  tidemark proof check 812.json --public-key proof.key.pub",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			key, err := proof.PublicKey(cmp.Or(keyPath, proof.PublicPath(o.defaultProofKey())))
			if err != nil {
				return err
			}
			bundle, err := os.ReadFile(args[0])
			if err != nil {
				return problem.New(problem.BadConfig, "cannot read the bundle: %w", err).WithHint(`Name a file that "tidemark proof" wrote.`)
			}
			statement, err := proof.OpenAs(bundle, key, bool(format0))
			if err != nil {
				return err
			}
			if err := writeProofReport(report, bundle, key, bool(format0)); err != nil {
				return err
			}
			return o.printProof(statement, key)
		},
	}
	format0.add(cmd)
	cmd.Flags().StringVar(&keyPath, "public-key", "", "the `file` of the key to trust (default: proof.key.pub, beside the configuration)")
	cmd.Flags().StringVar(&report, "report", "", "write a one-page HTML report to this `file`")
	return cmd
}

func writeProofReport(path string, bundle []byte, key ed25519.PublicKey, format0 bool) error {
	if path == "" {
		return nil
	}
	var page bytes.Buffer
	if err := proof.WriteReport(&page, bundle, key, format0); err != nil {
		return err
	}
	return os.WriteFile(path, page.Bytes(), 0o644)
}

func (o *options) printProof(s proof.Statement, key ed25519.PublicKey) error {
	m, what := s.Marker, fmt.Sprint("Sync point ", s.Marker.Number)
	if s.Instant != nil {
		what = fmt.Sprintf("An instant between sync points %d and %d", m.Number, s.Chain[0].Number)
	}
	return o.print(map[string]any{
		"ok": true, "point": m.Number, "u": m.U, "d": m.D, "checksum": m.Checksum, "rows": s.Rows(), "rows_checked": s.RowsChecked, "key": proof.Fingerprint(key),
		"at": s.At(), "checksum_at": s.Checksum(),
	}, func(w io.Writer) {
		fmt.Fprintf(w, "%s of %s: OK, checksum %s\n%s rows on %s, as of %s\nSigned with the key %s\n", what, s.Deployment,
			s.Checksum().Short(), humanize.Comma(s.Rows()), english.Plural(len(s.Nodes), "node", ""), s.At().Time().Format(time.RFC3339Nano), proof.Fingerprint(key))
	})
}
