package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/maxloss"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/internal/store"
)

// The ways in which a handoff that has begun can fall short.
const (
	// aborted: the old primary is the primary again.
	aborted problem.Code = "aborted"
	// unfinished: the command has stopped waiting, and the agents and coordinators carry on.
	unfinished problem.Code = "unfinished"
)

func switchoverCommand(o *options) *cobra.Command {
	return handoffCommand(o, fleet.Switchover, &cobra.Command{
		Use:   "switchover",
		Short: "Make the standby the primary, and lose nothing",
		Long: `Make the standby the primary, and lose nothing. Writes stop for about a second, and the old primary becomes the
standby by itself.

It is refused unless the standby is close behind, has its replicas, and could replicate the other way. If it cannot finish within
the deadline, it is aborted and the old primary opens again. If this command is stopped, a coordinator finishes the handoff.

If the standby is behind and is replaying schema changes, new ones are made to wait until it has caught up and writes have
stopped. Other writes go on meanwhile. That hold ends with this command, however it ends.

Without --to, each run swaps the clusters. With --to, it is safe to repeat.`,
		Example: "  tidemark switchover --to west --dry-run\n  tidemark switchover --to west",
	})
}

func failoverCommand(o *options) *cobra.Command {
	return handoffCommand(o, fleet.Failover, &cobra.Command{
		Use:   "failover",
		Short: "Make the standby the primary, from the last sync point",
		Long: `Make the standby the primary, from the last sync point. Commits after that point are lost to it; "tidemark rejoin" lists
them later.

The standby first applies what it has received, up to the secured watermark at least. The command says beforehand how long
that should take. If it has not caught up by the deadline, the command exits with 4 and the standby goes on trying. With
--accept-loss, the newest sync point is promoted then, or as soon as a node is found to be away or stuck.

It needs a quorum of etcd, and nothing from the primary's region. It revokes the epoch and waits until the last lease has
run out, so the old primary cannot acknowledge a write afterwards, even if it is only cut off or paused. Once begun it
cannot be called off. It is safe to repeat.

It is refused while a server of the primary answers and takes writes without a lease, as one does that has been released, or
that has lost the library. Stop that server first.

It first watches the leases in etcd. If the primary is alive, as when only the link is cut, it is refused unless you pass
--accept-loss.

A refusal gives all objections at once, each with its flag. A dry run exits with 4 if the real one would, except that it takes
a primary that is alive for lost: it only lists what leaving that would lose. "tidemark status" has the same objections.

It is refused while a node of the standby lacks its synchronous replica, unless you pass --accept-closed-nodes.

It also checks that every node of the standby can reach the point, from its tables or from the archive. If one cannot, it offers
the newest point that all can, and --accept-loss takes that. --point and --at choose an earlier point, as after a bad DELETE or
DROP. The ledger then gets a record that names it. The sync points in between stay listed, and can be restored. If a role has
changed since that point, its old password and memberships come back, so you must also pass --accept-old-passwords.

If a node cannot open after all, there are two ways out. --to with the old primary returns there, with all that it had committed.
--to with the new primary, and --point, starts again from an earlier point. If the new primary is lost before the old one has
followed it, --to with the old primary returns there too.

It is refused while a table of the standby is known to be damaged, unless you pass --accept-damage. If damage is found
while the standby catches up, the failover waits until you run it again with that flag.

It is refused if the C library or ICU has been upgraded under a node's indexes, unless you pass --accept-outdated-indexes. A
node that could not be asked beforehand stays closed until they are built again, or until you run it again with that flag.
The flag is also needed if a scan has found that the standby would look for rows in the wrong partitions.

After a node's copy, its sync points can be restored only once it has stored a base snapshot, which a failover would end. The
command waits for that for half of its deadline, and is then refused unless you pass --accept-unarchived. If no
sync point covers the copy yet, it is refused at once, unless you pass that flag or --accept-loss. With only the latter, the node
takes its snapshot before it opens, or until you run the command again with --accept-unarchived.

Sequences skip ahead, past the values that lost transactions drew. The command names those that have too little room for
that. If a sequence's room is only a guess, it is refused unless you pass --accept-short-gaps. A node that could not be asked,
and finds such a sequence as it opens, stays closed until you run it again with that flag.`,
		Example: "  tidemark failover --to west\n  tidemark failover --to west --at 2027-01-31T09:41:00Z --dry-run",
	})
}

// handoffResult is the JSON of switchover and failover.
type handoffResult struct {
	Primary   fleet.ClusterName `json:"primary"`
	Epoch     fleet.Epoch       `json:"epoch"`
	Point     uint64            `json:"point"`
	SyncPoint fleet.Marker      `json:"sync_point"`
	Kind      fleet.HandoffKind `json:"kind"`
	Timeline  []fleet.Entry     `json:"timeline,omitempty"`
	DryRun    bool              `json:"dry_run,omitempty"`
	Rebuild   *rebuildResult    `json:"rebuild,omitempty"` // with which a forced failover began
	// Losses are the reasons for which a failover needs --accept-loss.
	Losses []string `json:"losses,omitempty"`
	// Objections are the reasons for which a dry run fails.
	Objections handoff.Objections `json:"objections,omitempty"`
	// CostMillis is the span of commits that, by a dry run, a failover from a lost primary loses.
	CostMillis *int64 `json:"failover_cost_ms,omitempty"`
	// Forecast is what the dry run of a failover expects of the catching up.
	Forecast *handoff.Forecast `json:"forecast,omitempty"`
	// Gaps are the sequences that, by a dry run, a failover would move by less than their whole gap.
	Gaps handoff.Gaps `json:"gaps,omitzero"`
	// Unlogged are the tables that, by a dry run, would be empty afterwards.
	Unlogged handoff.UnloggedTables `json:"unlogged_tables,omitempty"`
	// Fork is the number of the record that a failover to an earlier point appended to the ledger.
	Fork   uint64       `json:"fork,omitempty"`
	Course fleet.Course `json:"course,omitempty"`
	// Ways and Advice are those of a dry run.
	Ways   handoff.Ways `json:"ways,omitempty"`
	Advice string       `json:"advice,omitempty"`
	// HookFailure says why after_open had not succeeded when the command ended.
	HookFailure string `json:"hook_failure,omitempty"`
}

// handoffFlags is the command line of switchover and failover.
type handoffFlags struct {
	kind fleet.HandoffKind
	consent
	wish              handoff.Wish
	deadline, holdFor time.Duration
}

// consentFlags each gain a handoff that would otherwise be refused; the time that this saves was not measured. Each is off because it
// gives up what its help names. Pass one only after a refusal has named it, and if waiting or mending costs more.
var consentFlags = []struct {
	name string
	only fleet.HandoffKind // empty if both commands have it
	help string
}{
	// See journal/bugs/W3-handoffs-that-outrun-the-archive.md.
	{handoff.FlagUnarchived, "", "go ahead although some published sync points could then never be restored"},
	// See journal/bugs/F5b-consent-to-no-loss.md and journal/bugs/M6-a-late-yes.md.
	{handoff.FlagLoss, fleet.Failover, "go ahead although more than what was in flight would be lost"},
	// See journal/bugs/H2-rejoin-trusted-a-short-log.md.
	{handoff.FlagDiscard, fleet.Failover, "restore a node from the archive even if it holds commits that no report can list"},
	// See journal/bugs/U1301-a-failover-brought-back-revoked-passwords.md.
	{handoff.FlagOldPasswords, fleet.Failover, "go ahead although the earlier point has passwords that may have been revoked since"},
	// See journal/sequences-skip-what-is-known-to-fit.md.
	{handoff.FlagShortGaps, fleet.Failover, "go ahead although sequences whose room is not known could repeat lost values"},
	// See journal/bugs/W4-damage-met-while-catching-up.md.
	{handoff.FlagDamage, fleet.Failover, "go ahead although tables of the standby are in quarantine"},
	// See journal/bugs/N43b-a-failover-promotes-outdated-indexes.md.
	{handoff.FlagIndexes, fleet.Failover, "go ahead although the C library or ICU has changed under the standby's indexes, or rows lie in the wrong partitions"},
	// See journal/bugs/D17g-a-failover-waits-for-another-database.md and journal/one-table-of-checks.md.
	{handoff.FlagClosedNodes, fleet.Failover, "go ahead although a missing replica, fsync being off, or a prepared transaction of another database would keep a node closed"},
	// In a switchover it also accepts outdated indexes. See journal/bugs/N43-an-upgrade-under-the-standbys-indexes.md and journal/fingerprint.md.
	{handoff.FlagDifferences, "", "go ahead although a copy or verify has found that schemas or roles differ"},
}

func handoffCommand(o *options, kind fleet.HandoffKind, cmd *cobra.Command) *cobra.Command {
	f, flags := handoffFlags{kind: kind}, cmd.Flags()
	f.addFlags(cmd)
	flags.StringVar((*string)(&f.wish.To), "to", "", "the `CLUSTER` that should be the primary afterwards")
	flags.DurationVar(&f.deadline, "deadline", time.Minute, "how long it may take")
	for _, c := range consentFlags {
		if c.only == "" || c.only == kind {
			flags.BoolVar(f.wish.Field(c.name), strings.TrimPrefix(c.name, "--"), false, c.help)
		}
	}
	var at string
	if kind == fleet.Failover {
		flags.Uint64Var(&f.wish.Point, "point", 0, "promote sync point `N`, and give up the later ones")
		flags.StringVar(&at, "at", "", "promote the newest sync point at or before this `TIME`, such as 2027-01-31T23:59:59Z")
		cmd.MarkFlagsMutuallyExclusive("point", "at")
		// See journal/bugs/X18c-a-claim-that-cannot-be-checked.md.
		flags.StringVar((*string)(&f.wish.Disbelieve), "disbelieve", "", "with --accept-loss: the `NODE` of the standby whose claim to know more than etcd is forged")
	} else {
		flags.DurationVar(&f.holdFor, "hold-migrations", 0, "how long schema changes may wait for the standby to catch up, or 0 (default: half the deadline)")
	}
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if err := requireDeadline(f.deadline); err != nil {
			return err
		}
		if !flags.Changed("hold-migrations") {
			f.holdFor = f.deadline / 2
		}
		// An empty variable in a script must not turn a failover to an earlier point into one to the last.
		if flags.Changed("at") || flags.Changed("point") && f.wish.Point == 0 {
			if f.wish.At, err = parseTime(at); err != nil {
				return err
			}
		}
		f.wish.Force, _ = flags.GetBool("force")
		f.wish.Patience, f.wish.Rehearsal = f.deadline/6, f.dryRun
		return o.runHandoff(cmd, f)
	}
	return cmd
}

func requireDeadline(deadline time.Duration) error {
	if deadline <= 0 {
		return problem.New(problem.BadConfig, "cannot keep a deadline of %v", deadline).WithHint("Give a time such as 60s.")
	}
	return nil
}

// catchUp lets the standby work off its schema changes.
func (o *options) catchUp(ctx context.Context, planner handoff.Planner, plan handoff.Plan, hold *handoff.Hold, limit, patience time.Duration) (handoff.Plan, error) {
	started := time.Now()
	// Whatever a look waits for, the hold is not to last much beyond its limit.
	ctx, cancel := context.WithTimeoutCause(ctx, limit+patience,
		problem.New(problem.Refused, "cannot switch over to %q: it was not seen to catch up in %v", plan.Role.Standby, limit).
			WithDetail("Nothing was changed.").WithHint(`"tidemark status" shows more.`))
	defer cancel()
	plan, err := planner.CatchUp(ctx, plan, hold, limit, patience, func(nodes []fleet.NodeName) {
		fmt.Fprintf(o.commentary(), "Holding new schema changes on %s.\n", handoff.NameNodes(nodes))
	})
	if err != nil {
		return plan, cmp.Or(context.Cause(ctx), err)
	}
	if !plan.Begun {
		fmt.Fprintf(o.commentary(), "%s has caught up, after %v.\n", plan.Role.Standby, time.Since(started).Round(100*time.Millisecond))
	}
	return plan, nil
}

func describePlan(w io.Writer, kind fleet.HandoffKind, plan handoff.Plan, holdFor time.Duration, now time.Time) {
	switch role := plan.Role; {
	case plan.Needless || plan.Epoch < role.Epoch:
		fmt.Fprintf(w, "%s is the primary already, in epoch %d.\n", role.Primary, role.Epoch)
		if plan.Advice != "" {
			fmt.Fprintf(w, "Its handoff is stuck. %s\n", plan.Advice)
		}
	case plan.Course == fleet.Back:
		fmt.Fprintf(w, "Failover back to %s, ending epoch %d, in which no sync point of %s was published.\n", role.Standby, role.Epoch, role.Primary)
	case plan.Target.Number != 0:
		to := role.Standby
		if plan.Course == fleet.Again {
			to = role.Primary
		}
		fmt.Fprintf(w, "Failover to %s at %s, ending epoch %d. The last is %s.\n", to, handoff.Describe(plan.Target), role.Epoch, handoff.Describe(plan.Head))
		if refilled := plan.Ways.With(handoff.FromArchive); len(refilled) > 0 {
			fmt.Fprintf(w, "%s will be restored from the archive, and takes no writes until that is done.\n", handoff.NameNodes(refilled))
		}
	case plan.Begun:
		fmt.Fprintf(w, "A handoff from %s to %s is under way. Joining it.\n", role.Primary, role.Standby)
	case kind == fleet.Switchover:
		fmt.Fprintf(w, "Switchover from %s to %s, ending epoch %d.\n", role.Primary, role.Standby, role.Epoch)
		fmt.Fprintf(w, "All %d nodes are well on both sides, and %s is %v behind. Writes will stop briefly. None will be lost.\n",
			len(role.Nodes), role.Standby, plan.Age.Round(time.Millisecond))
		if len(plan.Replaying) > 0 {
			fmt.Fprintf(w, "First %s must catch up, and it is replaying schema changes. New ones will wait for up to %v while it does, "+
				"and then until writes stop.\n", role.Standby, holdFor)
		}
	default:
		fmt.Fprintf(w, "Failover from %s to %s, ending epoch %d.\n", role.Primary, role.Standby, role.Epoch)
		if !plan.Pulse.Alive() {
			fmt.Fprintf(w, "%s is lost: none of its nodes renews its lease. If it is only cut off, it acknowledges writes for up to %v after its "+
				"last renewal, and those are lost too.\n", role.Primary, role.Lease)
		}
		if cost, known := plan.Cost(); known {
			fmt.Fprintf(w, "This loses about %v of commits: those between the secured watermark and the last renewal. Any after that renewal are lost too.\n", cost.Round(time.Millisecond))
		} else if plan.Forecast != nil && !plan.Pulse.Alive() {
			fmt.Fprintf(w, "How much this loses is not known, because etcd does not show when %s last renewed a lease.\n", role.Primary)
		}
		fmt.Fprintf(w, "The last sync point so far is %d, with the commits up to %s (%v ago).\n",
			plan.Head.Number, plan.Head.TrueU().Format(milliseconds), max(now.Sub(plan.Head.TrueU()), 0).Round(time.Millisecond))
		if role.Paused() {
			fmt.Fprintf(w, "%s is paused there. This ends the pause, and applies what came since. To leave that out, pass --point %d.\n", role.Standby, plan.Head.Number)
		}
		if plan.Forecast != nil {
			plan.Forecast.Describe(w, role.Standby, now.Add(plan.Head.ClockAhead())) // it counts in timestamps
		}
	}
}

const milliseconds = "2006-01-02 15:04:05.000 MST"

// driveHandoff fails unless the handoff does what was asked, or had already swapped the clusters before the asking.
func (o *options) driveHandoff(ctx context.Context, d *deployment, drains handoff.DrainWatcher, m *handoff.Machine, hold *handoff.Hold, asked fleet.HandoffKind, wish handoff.Wish, past bool, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	opening := startAfterOpen(ctx, m.Hooks, m.Epoch+1)
	defer opening.stop()
	shown, waiting := 0, waitNotice{w: o.commentary()}
	v, err := handoff.Drive(ctx, d.store, drains, m, func(v handoff.View, waitingFor string) {
		hold.Follow(v.Handoff.Step())
		for ; shown < len(v.Handoff.Timeline); shown++ {
			printStep(o.commentary(), v.Handoff, shown)
		}
		waiting.show(waitingFor)
	})
	h := v.Handoff
	switch {
	case problem.Has(err, problem.Refused) || problem.Has(err, handoff.NeedsConsent) || problem.Has(err, database.StaleEtcd):
		return err
	case err != nil && h.Step() == fleet.Unbegun:
		return problem.New(problem.Unreachable, "could not begin the %s: %w", asked, err).
			WithHint(`It may have begun all the same. "tidemark handoffs" will say, once etcd answers.`)
	case err != nil && h.Step() == fleet.Swapped:
		return problem.New(unfinished, "could not see the %s to its end: it is %s, and waits for %s", h.Kind, h.Step(), waiting.what).
			WithDetail("%s%s", d.lackingReplicas(ctx, h.To, v.Opened.Missing(v.Role.Nodes)),
				d.obstacles(ctx, v.Opened, "Nodes that are away do their part when they return, and are fenced until then.")).
			WithHint(`It goes on without this command. "tidemark %s --to %s" follows it again. A node that cannot open leaves two ways out. %s`,
				h.Kind, h.To, handoff.WaysOut(v.Role))
	case err != nil:
		return problem.New(unfinished, "could not see the %s to its end: it is %s, and waits for %s", h.Kind, h.Step(), waiting.what).
			WithDetail("%s", d.obstacles(ctx, v.Opened, "Nodes that are away do their part when they return, and are fenced until then.")).
			WithHint(`It goes on without this command. "tidemark %s --to %s" follows it again.`, h.Kind, h.To)
	case h.Step() == fleet.Aborted && asked == fleet.Failover:
		return problem.New(problem.Superseded, "could not fail over: an aborted switchover ended epoch %d first", h.Epoch).WithHint("Run it again.")
	case h.Step() == fleet.Aborted:
		opening.await(ctx, v)
		return problem.New(aborted, "could not switch over, and gave up because %s", h.Reason).
			WithDetail("%s takes writes again, in epoch %d. Nothing was lost.", h.From, h.Epoch+1).WithHint(`"tidemark status" shows what holds it up.`)
	case v.Role.Reign > h.Epoch+1 || v.Role.Phase == fleet.Revoked:
		return problem.New(problem.Superseded, "could not leave %q as the primary: a later handoff has ended its epoch", h.To).
			WithDetail("The %s that ended epoch %d is over. The deployment is in epoch %d now.", h.Kind, h.Epoch, v.Role.Epoch).
			WithHint(`Look at "tidemark status" before you run this again.`)
	case !wish.Met(h) || wish.To != "" && wish.To != h.To:
		return problem.New(problem.Superseded, "could not fail over as asked: another handoff ended epoch %d first", h.Epoch).
			WithDetail("%s is the primary, from sync point %d.", h.To, h.Point.Number).WithHint(`Look at "tidemark handoffs" before you run this again.`)
	case h.Kind == fleet.Failover && asked == fleet.Switchover && !past:
		return problem.New(problem.Superseded, "could not switch over: a failover took its place").
			WithDetail("%s is the primary, from sync point %d. Later commits were lost.", h.To, h.Point.Number).WithHint(`Run "tidemark rejoin".`)
	}
	result := handoffResult{Primary: h.To, Epoch: h.Epoch + 1, Point: h.Point.Number, SyncPoint: h.Point, Kind: h.Kind, Timeline: h.Timeline}
	result.Fork, result.Course = h.Fork, h.Course
	result.Rebuild = o.forced
	warnOfPasswords(ctx, o.commentary(), d, h)
	if h.Kind == fleet.Failover {
		if untried := (handoff.Planner{Config: d.config}).Untried(ctx, v.Role); untried != "" {
			fmt.Fprintf(o.commentary(), "These sequences could not be tried out in time, so they can repeat lost values: %s. "+
				"Move them on with setval, if that matters.\n", untried)
		}
	}
	result.HookFailure = opening.await(ctx, v)
	return o.print(result, func(w io.Writer) {
		p := h.Point
		if h.Course == fleet.Back {
			fmt.Fprintf(w, "%s is the primary again, in epoch %d, with all that it had committed.\n", h.To, result.Epoch)
			fmt.Fprintf(w, "%s is fenced. \"tidemark rejoin\" lists what it committed, and makes it the standby.\n", h.From)
			return
		}
		fmt.Fprintf(w, "%s is the primary in epoch %d, from sync point %d:\n", h.To, result.Epoch, p.Number)
		fmt.Fprintf(w, "  U          %v  (%s)\n  D          %v\n  checksum   %v\n  published  %s\n",
			p.U, p.U.Time().Format(milliseconds), p.D, p.Checksum, p.Time.Format(milliseconds))
		if h.Fork != 0 {
			fmt.Fprintf(w, "Sync point %d records the fork. \"tidemark lost-writes FILE\" lists what %s undid.\n", h.Fork, h.To)
		}
		if h.Kind == fleet.Failover {
			if p.U < h.Secured {
				fmt.Fprintf(w, "That is %v below the secured watermark. The commits in between are lost. %s\n", h.Secured.Sub(p.U).Round(time.Millisecond), maxloss.MayBeLost)
			}
			fmt.Fprintf(w, "\"tidemark unapplied\" lists what %s had received after U.\n", h.To)
			fmt.Fprintf(w, "%s is fenced. When it is back, \"tidemark rejoin\" lists what it committed after U.\n", v.Role.Standby)
		}
	})
}

// warnOfPasswords names the roles that a failover's refills have left without a password. Another process may have ended the handoff
// before this one heard every report, so it reads them anew. The agents' logs say the same.
func warnOfPasswords(ctx context.Context, w io.Writer, d *deployment, h fleet.Handoff) {
	if h.Kind != fleet.Failover {
		return
	}
	opened, _ := d.store.Reports(ctx, h.Epoch+1, store.Opened)
	for _, node := range slices.Sorted(maps.Keys(opened)) {
		if roles := opened[node].Passwordless; len(roles) > 0 {
			fmt.Fprintf(w, "%s was restored from a part of the archive that has no passwords. Set those of these roles again, if they had one: %s.\n",
				node, strings.Join(roles, ", "))
		}
	}
}

func printStep(w io.Writer, h fleet.Handoff, i int) {
	entry := h.Timeline[i]
	var meaning string
	switch entry.Step {
	case fleet.Announced:
		meaning = fmt.Sprintf("%s still takes writes", h.From)
	case fleet.Sealing:
		meaning = fmt.Sprintf("%s refuses new writes and finishes the rest", h.From)
	case fleet.CatchingUp:
		meaning = fmt.Sprintf("epoch %d gets no more leases; %s applies what it has received", h.Epoch, h.To)
	case fleet.Closed:
		meaning = fmt.Sprintf("epoch %d gets no more leases or sync points", h.Epoch)
	case fleet.Swapped:
		meaning = fmt.Sprintf("%s cannot write in epoch %d; epoch %d belongs to %s", h.From, h.Epoch, h.Epoch+1, h.To)
	case fleet.Done:
		meaning = fmt.Sprintf("every node of %s takes writes", h.To)
	case fleet.Aborting:
		meaning = h.Reason
	case fleet.Aborted:
		meaning = fmt.Sprintf("every node of %s takes writes again", h.From)
	}
	fmt.Fprintf(w, "  %6.2fs  %-11s  %s\n", entry.At.Sub(h.Timeline[0].At).Seconds(), entry.Step, cmp.Or(entry.Note, meaning))
}

// waitNotice says what a command is waiting for, once that has lasted long enough for a person to wonder.
type waitNotice struct {
	w     io.Writer
	what  string
	since time.Time
	said  bool
}

func (n *waitNotice) show(what string) {
	if what != n.what {
		n.what, n.since, n.said = what, time.Now(), false
	}
	if what != "" && !n.said && time.Since(n.since) > time.Second {
		n.said = true
		fmt.Fprintf(n.w, "           waiting for %s\n", what)
	}
}

func (d *deployment) lackingReplicas(ctx context.Context, cluster fleet.ClusterName, nodes []fleet.NodeName) string {
	return handoff.Planner{Config: d.config, Store: d.store, Transport: d.transport}.LackingReplicas(ctx, cluster, nodes)
}

func handoffsCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "handoffs",
		Short:   "List past and present handoffs, with who began them and the time of each step",
		Example: "  tidemark handoffs --last 3",
		Args:    cobra.NoArgs,
	}
	last := cmd.Flags().Uint("last", 0, "only the newest `N` (default: all)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		d, err := o.connect()
		if err != nil {
			return err
		}
		defer d.close()
		handoffs, err := d.store.Handoffs(cmd.Context(), int(*last))
		if err == nil && len(handoffs) == 0 {
			fmt.Fprintln(o.commentary(), "There has been no handoff.")
		}
		for _, h := range handoffs {
			err = errors.Join(err, o.print(h, func(w io.Writer) {
				fmt.Fprintf(w, "Epoch %d: %s from %s to %s, begun by %s at %s\n", h.Epoch, h.Kind, h.From, h.To, h.Timeline[0].By, h.Timeline[0].At.Format(milliseconds))
				for i := range h.Timeline {
					printStep(w, h, i)
				}
				if h.Fork != 0 {
					fmt.Fprintf(w, "  it went back to sync point %d, and sync point %d records that\n", h.Point.Number, h.Fork)
				}
				for _, table := range h.Damaged {
					fmt.Fprintf(w, "  %s was promoted although it was known to be damaged\n", table)
				}
			}))
		}
		return err
	}
	return cmd
}

// describeLeftBehind names the nodes of the configuration that are not members yet.
func describeLeftBehind(w io.Writer, cfg *config.Config, role fleet.Role) {
	for _, node := range cfg.Cluster(role.Primary).Nodes {
		if role.Awaits(node.Name) {
			fmt.Fprintf(w, "Node %s is not a member yet, so it has no part in this. Its server in %s is not fenced, and no report will list its commits.\n", node.Name, role.Primary)
		}
	}
}
