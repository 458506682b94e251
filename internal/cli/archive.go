package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

func archiveCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "archive",
		Short:   "List or check the archive",
		Long:    "List or check the archive. Neither cluster nor etcd has to be up.",
		Example: "  tidemark archive list\n  tidemark archive check",
	}
	cmd.AddCommand(archiveListCommand(o), archiveCheckCommand(o))
	return cmd
}

func (o *options) openArchive() (*config.Config, *archive.Archive, error) {
	cfg, err := config.Load(o.configPath)
	if err != nil {
		return nil, nil, err
	}
	a, err := archive.Open(cfg)
	return cfg, a, err
}

// archiveListing is what "archive list" prints.
type archiveListing struct {
	Restorable []archive.Run   `json:"restorable"`
	Horizon    fleet.Timestamp `json:"horizon"`
	Nodes      []archivedNode  `json:"nodes"`
	Holds      []archive.Hold  `json:"holds"`
}

type archivedNode struct {
	Node         fleet.NodeName  `json:"node"`
	Bases        []archive.Point `json:"bases"`
	Segments     int             `json:"segments"`
	SegmentBytes int64           `json:"segment_bytes"`
	Through      archive.Point   `json:"through"`
}

func archiveListCommand(o *options) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "Show which sync points can be restored, and the holds",
		Long:    `Show which sync points can be restored, and the holds. It reads the objects' names and a few markers; "archive check" reads all the objects.`,
		Example: "  tidemark archive list",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cfg, a, err := o.openArchive()
			if err != nil {
				return err
			}
			view, err := a.View(cmd.Context())
			if err != nil {
				return err
			}
			var members []fleet.NodeName
			for _, node := range cfg.Clusters[0].Nodes {
				members = append(members, node.Name)
			}
			l := archiveListing{Horizon: view.Horizon(), Nodes: []archivedNode{}}
			if l.Restorable, err = view.Restorable(cmd.Context(), members); err != nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "warning: the ranges are estimated from the objects' names, because a sync point could not be read: %v\n", err)
			}
			if l.Holds, err = a.Holds(cmd.Context()); err != nil {
				return err
			}
			for _, c := range view.Catalogs {
				node := archivedNode{Node: c.Node, Bases: []archive.Point{}, Segments: len(c.Segments), Through: c.Span().To}
				for _, b := range c.Bases {
					node.Bases = append(node.Bases, b.At)
				}
				for _, s := range c.Segments {
					node.SegmentBytes += s.Size
				}
				l.Nodes = append(l.Nodes, node)
			}
			return o.print(l, l.print)
		},
	}
}

func (l archiveListing) print(w io.Writer) {
	if len(l.Restorable) == 0 {
		fmt.Fprintln(w, "No sync point can be restored yet.")
	}
	for _, r := range l.Restorable {
		fmt.Fprintf(w, "Sync points %d to %d: %s to %s\n", r.From.Number, r.To.Number, r.From.U.Time().Format(stamp), r.To.U.Time().Format(stamp))
	}
	if l.Horizon != 0 {
		fmt.Fprintf(w, "Of those before %s, only the held ones are kept.\n", l.Horizon.Time().Format(stamp))
	}
	const row = "%-12v  %10v  %5v  %8v  %v\n"
	fmt.Fprintf(w, "\n"+row, "NODE", "THROUGH", "BASES", "SEGMENTS", "THEIR SIZE")
	for _, n := range l.Nodes {
		fmt.Fprintf(w, row, n.Node, n.Through.Number, len(n.Bases), n.Segments, humanize.IBytes(uint64(n.SegmentBytes)))
	}
	if len(l.Holds) > 0 {
		fmt.Fprintln(w)
	}
	for _, h := range l.Holds {
		printHold(w, h)
	}
}

func printHold(w io.Writer, h archive.Hold) {
	fmt.Fprintf(w, "Sync point %d (%s) is held as %q", h.Point.Number, h.Point.U.Time().Format(stamp), h.Name)
	if !h.Until.IsZero() {
		fmt.Fprintf(w, " until %s", h.Until.Format(time.RFC3339))
	}
	if h.Reason != "" {
		fmt.Fprintf(w, ": %s", h.Reason)
	}
	fmt.Fprintln(w)
}

func holdCommand(o *options) *cobra.Command {
	var point pointFlags
	var h archive.Hold
	var length time.Duration
	var release bool
	cmd := &cobra.Command{
		Use:   "hold NAME",
		Short: "Keep a sync point in the archive beyond its retention",
		Long: `Keep a sync point in the archive beyond its retention, until the hold is released or lapses.

The hold keeps the base snapshot before the point, and the segments between the two. With --at it keeps the commits
up to that time too. "tidemark archive list" shows holds.`,
		Example: `  tidemark hold year-end --at 2026-12-31T23:59:59Z --reason "case 4417"
  tidemark hold year-end --release`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if release {
				return o.releaseHolds(cmd.Context(), args[0], point.number)
			}
			choice, done, err := point.choice(o)
			if err != nil {
				return err
			}
			defer done()
			h.Name = args[0]
			h.Placed = time.Now().UTC()
			if length > 0 {
				h.Until = choice.Archive.StartOfHold(cmd.Context(), h.Placed).Add(length)
			}
			if err := placeHold(cmd.Context(), choice, &h); err != nil {
				return err
			}
			return o.print(h, func(w io.Writer) { printHold(w, h) })
		},
	}
	point.addFlags(cmd)
	cmd.Flags().StringVar(&h.Reason, "reason", "", "why, for whoever finds the hold later")
	cmd.Flags().DurationVar(&length, "for", 0, "let the hold lapse after this long (default: never)")
	cmd.Flags().BoolVar(&release, "release", false, "release the holds of this name, or with --point just that one")
	cmd.MarkFlagsOneRequired("point", "at", "release")
	cmd.MarkFlagsMutuallyExclusive("at", "release")
	return cmd
}

// placeHold succeeds only if the sync point or instant can be restored once it is held. A hold that is there already gets the lapse that is asked for now.
func placeHold(ctx context.Context, choice restore.Choice, h *archive.Hold) error {
	placed := false
	var toShorten *archive.Hold
	_, itineraries, err := choice.Find(ctx, func(m fleet.Marker) error {
		h.Point, h.Onward = archive.PointOf(m), choice.At.After(m.U.Time())
		holds, err := choice.Archive.Holds(ctx)
		if i := slices.IndexFunc(holds, h.Same); i >= 0 {
			// A command that is refused must not have cut a hold short.
			if old := holds[i]; !h.Until.IsZero() && (old.Until.IsZero() || h.Until.Before(old.Until)) {
				toShorten = new(old)
				toShorten.Onward, toShorten.Missing = h.Onward, false // what is checked below must be held meanwhile
				return renewHold(ctx, choice.Archive, old, toShorten)
			}
			// Also one that seems to have lapsed. This machine's clock may be ahead, and the hold all that keeps the point.
			return renewHold(ctx, choice.Archive, holds[i], h)
		}
		if err == nil {
			err = choice.Archive.Place(ctx, *h)
			placed = err == nil
		}
		return err
	})
	if err == nil {
		_, err = choice.Instant(ctx, itineraries)
	}
	if err == nil && toShorten != nil {
		return renewHold(ctx, choice.Archive, *toShorten, h)
	}
	if err != nil && placed {
		_ = choice.Archive.Release(ctx, *h)
	}
	return err
}

// renewHold replaces a hold by another of the same name and sync point. A stand-in keeps the point in between, since the archive's
// objects cannot be changed.
func renewHold(ctx context.Context, a *archive.Archive, old archive.Hold, h *archive.Hold) error {
	h.Reason, h.Onward = cmp.Or(h.Reason, old.Reason), h.Onward || old.Onward
	if h.Until.Equal(old.Until) && h.Reason == old.Reason && h.Onward == old.Onward {
		*h = old
		h.Missing = false
		return a.StoreHold(ctx, *h) // it may have lost one of its two objects
	}
	standIn := *h
	standIn.Name = "renewing-" + rand.Text()
	if err := a.Place(ctx, standIn); err != nil {
		return err
	}
	if err := a.Release(ctx, old); err != nil {
		return err
	}
	if err := a.Place(ctx, *h); err != nil {
		return err
	}
	return a.Release(ctx, standIn)
}

func (o *options) releaseHolds(ctx context.Context, name string, number uint64) error {
	_, a, err := o.openArchive()
	if err != nil {
		return err
	}
	holds, err := a.Holds(ctx)
	holds = slices.DeleteFunc(holds, func(h archive.Hold) bool { return h.Name != name || number != 0 && h.Point.Number != number })
	for i := 0; err == nil && i < len(holds); i++ {
		err = a.Release(ctx, holds[i])
	}
	if err != nil {
		return err
	}
	return o.print(map[string]any{"released": holds}, func(w io.Writer) {
		if len(holds) == 0 {
			fmt.Fprintf(w, "There is no such hold as %q.\n", name)
		}
		for _, h := range holds {
			fmt.Fprintf(w, "Sync point %d is no longer held as %q.\n", h.Point.Number, h.Name)
		}
	})
}
