package handoff

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/audit/verify"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/promote"
)

// This file has the one table of what stands in the way of a handoff. It is a pure function of Facts. A command gathers those from the
// servers (Planner.Examine), and "status" and "doctor" take them from what the agents have found in the background (Outlook). So they
// can differ only by the age of their facts.

// Facts are all that the checks look at. The zero value of each field is no reason to object.
type Facts struct {
	Kind fleet.HandoffKind
	Role fleet.Role
	// Promoted is the cluster that would take writes afterwards.
	Promoted fleet.ClusterName
	// Unfit says why no consent could make the handoff go ahead, and unfenced that a server of the primary needs no lease.
	unfit, unfenced error
	dissent         *dissent
	// unwatched says that the primary has been silent since a long outage of etcd.
	unwatched bool
	// Losses has a sentence for each way in which more than what was in flight would be lost. leaving says that they come of leaving a
	// primary that is alive.
	Losses  []string
	leaving bool
	// unreported are the nodes whose own commits would be destroyed.
	unreported []fleet.NodeName
	// Damaged are the tables that are known to be wrong.
	Damaged     []string
	differences []verify.Mismatch
	nodes       []inspected
	Gaps        Gaps
	// Unlogged are the tables that will be empty, since their rows are not replicated. They are no reason to object.
	Unlogged UnloggedTables
	// alone has a sentence for each node that lacks its synchronous replica.
	alone string
	// unarchived says why archiving stands in the way of a switchover, or of going back. The nodes in uncovered have a copy that no sync
	// point covers, and those in owing owe a base snapshot.
	unarchived       string
	uncovered, owing []fleet.NodeName
	// ways say which nodes come from the archive, and undecrypted that the planner lacks a key to tell.
	ways        Ways
	undecrypted *problem.Error
	// unseen has a sentence for each node of which Outlook knows too little.
	unseen []string
}

// Objection is one reason why a handoff would be refused.
type Objection struct {
	Code string `json:"code"`
	// Flag is the consent that overrules it, if there is one.
	Flag   string `json:"flag"`
	Reason string `json:"reason"`
	Hint   string `json:"hint"`

	refusal *problem.Error
}

// The flags of consent.
const (
	FlagLoss        = "--accept-loss"
	FlagDiscard     = "--discard-unreported"
	FlagUnarchived  = "--accept-unarchived"
	FlagDamage      = "--accept-damage"
	FlagIndexes     = "--accept-outdated-indexes"
	FlagShortGaps   = "--accept-short-gaps"
	FlagClosedNodes = "--accept-closed-nodes"
	FlagDifferences = "--accept-schema-differences"
	FlagForce       = "--force"

	FlagOldPasswords = "--accept-old-passwords"
)

// Field gives the part of a wish that a flag sets.
func (w *Wish) Field(flag string) *bool {
	return map[string]*bool{
		FlagLoss: &w.AcceptLoss, FlagDiscard: &w.Discard, FlagUnarchived: &w.AcceptUnarchived, FlagDamage: &w.AcceptDamage,
		FlagIndexes: &w.AcceptOutdatedIndexes, FlagShortGaps: &w.AcceptShortGaps, FlagClosedNodes: &w.AcceptClosedNodes,
		FlagDifferences: &w.AcceptDifferences, FlagForce: &w.Force, FlagOldPasswords: &w.AcceptOldPasswords,
	}[flag]
}

// check is one row of the table.
type check struct {
	code string
	// The flags that overrule it, in each kind of handoff. The first is the one to offer.
	inFailover, inSwitchover flags
	// find gives the refusal, or nil. Its detail is the reason.
	find func(Facts) *problem.Error
}

type flags = []string

// codeNoReplica is the objection that a command gives some time to pass, as do those of the archive.
const codeNoReplica = "no_replica"

// checks has the gravest first.
var checks = []check{
	{"unfit", nil, nil, func(f Facts) *problem.Error { return problem.From(f.unfit) }},
	{"unfenced", nil, nil, func(f Facts) *problem.Error { return problem.From(f.unfenced) }},
	{"primary_unknown", flags{FlagForce}, nil, Facts.findUnwatched},
	{"stale_etcd", flags{FlagLoss}, nil, Facts.findDissent},
	{"unreported", flags{FlagDiscard}, nil, Facts.findUnreported},
	{"damage", flags{FlagDamage}, nil, Facts.findDamage},
	{"outdated_indexes", flags{FlagIndexes}, nil, Facts.findOutdatedIndexes},
	{"misplaced_rows", flags{FlagIndexes}, nil, Facts.findMisplacedRows},
	{"misbuilt", flags{FlagDifferences}, nil, Facts.findMisbuilt},
	{"schema_differences", nil, flags{FlagDifferences}, Facts.findDifferences},
	{"prepared_elsewhere", flags{FlagClosedNodes}, nil, Facts.findBlockedNodes},
	{"fsync_off", flags{FlagClosedNodes}, nil, Facts.findUnsyncedNodes},
	{codeNoReplica, flags{FlagClosedNodes}, nil, Facts.findLoneLeaders},
	{"key_missing", flags{FlagClosedNodes}, nil, Facts.findKeylessNodes},
	{"too_few_locks", flags{FlagClosedNodes}, nil, Facts.findTooFewLocks},
	{"archive_undecrypted", flags{FlagUnarchived}, nil, Facts.findUndecrypted},
	{"loss", flags{FlagLoss}, nil, Facts.findLosses},
	{"revoked_passwords", flags{FlagOldPasswords}, nil, Facts.findRevokedPasswords},
	{"short_gaps", flags{FlagShortGaps}, nil, Facts.findGuessedGaps},
	// With --accept-loss alone the failover goes ahead, and such a node takes its base snapshot before it opens.
	{"uncovered_copy", flags{FlagUnarchived, FlagLoss}, nil, Facts.findUncoveredCopies},
	{"no_base_snapshot", flags{FlagUnarchived}, nil, Facts.findOwedBases},
	{"markers_unread", flags{FlagUnarchived}, nil, Facts.findUnreadMarkers},
	{"unarchived", flags{FlagUnarchived}, flags{FlagUnarchived}, Facts.findUnarchived},
	{"unseen", nil, nil, Facts.findUnseen},
}

// Objections are the reasons to refuse a handoff, in the order of the table.
type Objections []Objection

// Objections gives all that a wish does not overrule. It is never nil.
func (f Facts) Objections(wish Wish) Objections {
	standing := Objections{}
	for _, c := range checks {
		overruling := c.inFailover
		if f.Kind == fleet.Switchover {
			overruling = c.inSwitchover
		}
		refusal := c.find(f)
		if refusal == nil || slices.ContainsFunc(overruling, func(flag string) bool { return *wish.Field(flag) }) {
			continue
		}
		o := Objection{Code: c.code, Reason: strings.TrimSpace(closings.Replace(refusal.Detail)), Hint: refusal.Hint, refusal: refusal}
		if len(overruling) > 0 {
			o.Flag = overruling[0]
		}
		if o.Reason == "" {
			o.Reason = refusal.Error() + "."
		}
		standing = append(standing, o)
	}
	return standing
}

// A refusal's detail may end with one of these, which are no part of its reason.
const nothingChanged, notBegun = "Nothing was changed.", "The failover has not begun."

var closings = strings.NewReplacer(nothingChanged, "", notBegun, "")

// Refusal gives all of the objections in one error, or nil if there is none.
func (all Objections) Refusal() error {
	if len(all) == 0 {
		return nil
	}
	first := all[0].refusal
	detail, hint := first.Detail, first.Hint
	if closings.Replace(detail) == detail {
		detail = strings.TrimSpace(detail + " " + nothingChanged)
	}
	for _, o := range all[1:] {
		detail += fmt.Sprintf("\nAlso, %v. %s", o.refusal, o.refusal.Detail)
		hint += "\nAlso: " + o.Hint
	}
	return problem.New(first.Code, "%w", first).WithDetail("%s", detail).WithHint("%s", hint)
}

func refusal(format string, args ...any) *problem.Error {
	return problem.New(problem.Refused, format, args...)
}

func (f Facts) findUnwatched() *problem.Error {
	if !f.unwatched {
		return nil
	}
	return refusal("cannot fail over without --force: %q may be taking writes beside another etcd", f.Role.Primary).
		WithDetail("It has not renewed a lease here since a long span in which this etcd had no quorum, or no process of Tidemark reached it. "+
			"It may have been rebuilt without %s meanwhile.", f.Role.Standby).
		WithHint("%s", UnwatchedHint(f.Role))
}

func (f Facts) findDissent() *problem.Error {
	if f.dissent == nil {
		return nil
	}
	return problem.From(f.dissent.refusal())
}

func (f Facts) findUnreported() *problem.Error {
	if len(f.unreported) == 0 {
		return nil
	}
	return refusal("cannot fail over to %q: it holds commits that no rejoin has listed", f.Promoted).
		WithDetail("%s", describeUnreported(f.unreported, f.Promoted)).
		WithHint(`"tidemark status" says whether it can still rejoin. If not, save what you need with %s, and pass --discard-unreported.`, database.StaleDump)
}

func (f Facts) findDamage() *problem.Error {
	if len(f.Damaged) == 0 {
		return nil
	}
	damage := refusal("cannot promote %q: it holds rows that are known to be wrong", f.Promoted).WithDetail("Damaged: %s.", strings.Join(f.Damaged, ", "))
	if f.Kind == fleet.Switchover {
		return damage.WithHint(`Run "tidemark repair" first.`)
	}
	return damage.WithHint(`If the primary can still be reached, run "tidemark repair" first. If not, pass --accept-damage: ` +
		`applications will then see those rows, and "tidemark restore --shard" can give the right ones.`)
}

func (f Facts) findOutdatedIndexes() *problem.Error {
	nodes, first := f.nodesWith(func(n Findings) string { return strings.Join(n.Outdated, ", ") })
	if len(nodes) == 0 {
		return nil
	}
	return refusal("cannot fail over: it would promote indexes that another version of a collation has sorted").
		WithDetail("The library has changed under the indexes of %s: %s. Queries by them can miss rows.", NameNodes(nodes), first).
		WithHint("%s Or pass --accept-outdated-indexes, and do that on the new primary before applications rely on it.", database.RebuildIndexes)
}

func (f Facts) findMisplacedRows() *problem.Error {
	nodes, first := f.nodesWith(func(n Findings) string { return n.Misplaced })
	if len(nodes) == 0 {
		return nil
	}
	return refusal("cannot fail over: the standby may look for rows in the wrong partitions").
		WithDetail("Queries by a partition key can miss rows on %s. On %s, %s.", NameNodes(nodes), nodes[0], first).
		WithHint(`If the primary can still be reached, "tidemark verify --deep" says what to do. If not, pass --accept-outdated-indexes. ` +
			`Then delete such rows from their partitions and insert them again, before applications rely on the new primary.`)
}

func (f Facts) findMisbuilt() *problem.Error {
	nodes, first := f.nodesWith(func(n Findings) string { return n.Misbuilt })
	if len(nodes) == 0 {
		return nil
	}
	return refusal("cannot fail over: the standby has an object that may give other answers than the primary's").
		WithDetail("A copy could not rebuild all objects on %s. On %s, one is the %s.", NameNodes(nodes), nodes[0], first).
		WithHint(`If the primary can still be reached, "tidemark verify --schemas" says what to do. If not, pass --accept-schema-differences. ` +
			`Then create those objects again, before applications rely on the new primary.`)
}

func (f Facts) findDifferences() *problem.Error {
	if len(f.differences) == 0 {
		return nil
	}
	first := f.differences[0]
	differs := refusal("cannot switch over to %q: %s differs between the clusters", f.Promoted, first.Subject()).
		WithDetail(`"tidemark verify --schemas" lists all that differs.`)
	if first.In == verify.InIndexes {
		differs = refusal("cannot switch over to %q: %s has changed under its indexes", f.Promoted, first.Subject()).WithDetail("%s", first.Detail)
	}
	return differs.WithHint("%s To go ahead anyway, pass --accept-schema-differences.", first.Hint())
}

func (f Facts) findBlockedNodes() *problem.Error {
	nodes, first := f.nodesWith(func(n Findings) string { return n.BlockedBy })
	if len(nodes) == 0 {
		return nil
	}
	return refusal("cannot fail over: a prepared transaction would keep a node closed").
		WithDetail("%s cannot open while a transaction is prepared in another database, since its transaction ids must be raised. %s holds %s.",
			NameNodes(nodes), nodes[0], first).
		WithHint("Commit or roll back what pg_prepared_xacts lists there for other databases, and run this again. " +
			"To open the other nodes first, pass --accept-closed-nodes.")
}

func (f Facts) findUnsyncedNodes() *problem.Error {
	var nodes []fleet.NodeName
	for _, n := range f.nodes {
		if n.Unsynced {
			nodes = append(nodes, n.name)
		}
	}
	if len(nodes) == 0 {
		return nil
	}
	return refusal("cannot fail over: a node would refuse writes").WithDetail("%s has fsync off.", NameNodes(nodes)).
		WithHint("Run ALTER SYSTEM SET fsync = on there, and reload. To open the other nodes first, pass --accept-closed-nodes.")
}

func (f Facts) findLoneLeaders() *problem.Error {
	if f.alone == "" {
		return nil
	}
	hint := "Start or resume a replica of that node, or make a new one."
	if f.Kind == fleet.Failover {
		hint += " To open the other nodes first, pass --accept-closed-nodes."
	}
	return refusal("cannot promote %q: a node without its synchronous replica would stay closed", f.Promoted).
		WithDetail("%s", strings.TrimSpace(f.alone)).WithHint("%s", hint)
}

func (f Facts) findLosses() *problem.Error {
	if len(f.Losses) == 0 {
		return nil
	}
	loss := refusal("cannot fail over without --accept-loss: it would lose more than what was in flight").WithDetail("%s", strings.Join(f.Losses, " "))
	if f.leaving {
		return loss.WithHint("If the link or a node can be mended, do that, and nothing is lost. If all is well, a switchover loses nothing either. " +
			"If a node's disks are gone for good, or you cannot wait, pass --accept-loss.")
	}
	return loss.WithHint("If that is the lesser evil, pass --accept-loss.")
}

// findGuessedGaps lets a gap pass that is short because the sequence has no more room, since no other choice could be made.
func (f Facts) findGuessedGaps() *problem.Error {
	guessed := f.Gaps.needingConsent()
	if len(guessed) == 0 {
		return nil
	}
	return refusal("cannot fail over without --accept-short-gaps: some sequences could give out values that lost transactions have had").
		WithDetail("%s So they would skip only this many: %s.", promote.WhyGuessed, nameGaps(guessed)).
		WithHint("%s %s Then pass --accept-short-gaps.", promote.GuessAdvice, promote.ChooseGaps)
}

func (f Facts) findUncoveredCopies() *problem.Error {
	if len(f.uncovered) == 0 {
		return nil
	}
	return refusal("cannot fail over to %q yet: it would publish sync points that could never be restored, unless a node opens late", f.Promoted).
		WithDetail("No sync point covers the copy of %s yet, so the archive has no base snapshot of it. Without --accept-unarchived it stays closed until it has stored one. %s", NameNodes(f.uncovered), notBegun).
		WithHint(`Pass --accept-unarchived to open it at once. The new primary loses no rows by that. Or pass --accept-loss to have it wait for the snapshot. ` +
			`Or first mend what "tidemark status" says holds the sync points back.`)
}

func (f Facts) findOwedBases() *problem.Error {
	if len(f.owing) == 0 {
		return nil
	}
	return refusal("cannot fail over to %q yet: some published sync points could then never be restored", f.Promoted).
		WithDetail("The archive is not known to have a base snapshot for the newest sync points of %s, and a primary takes none. %s", NameNodes(f.owing), notBegun).
		WithHint(`If you cannot wait until "tidemark status" shows that they are archived, pass --accept-unarchived. The new primary loses no rows by that.`)
}

func (f Facts) findUnarchived() *problem.Error {
	if f.unarchived == "" {
		return nil
	}
	return refusal("cannot hand over to %q yet: some published sync points could then never be restored", f.Promoted).WithDetail("%s.", f.unarchived).
		WithHint(`Run this again once "tidemark status" shows that they are archived. If you cannot wait, pass --accept-unarchived.`)
}

func (f Facts) findUnseen() *problem.Error {
	if len(f.unseen) == 0 {
		return nil
	}
	reason := f.unseen[0]
	if len(f.unseen) > 1 {
		reason += fmt.Sprintf(", and the like holds for %d more", len(f.unseen)-1)
	}
	return refusal("cannot tell that every node of %q would open", f.Promoted).WithDetail("A failover may have to wait: %s.", reason).
		WithHint(`Start what is down. "tidemark failover --dry-run" asks the servers themselves.`)
}

// nodesWith lists the nodes of which something has been found, and gives what that is for the first.
func (f Facts) nodesWith(found func(Findings) string) (nodes []fleet.NodeName, first string) {
	for _, n := range f.nodes {
		if what := found(n.Findings); what != "" {
			if nodes = append(nodes, n.name); len(nodes) == 1 {
				first = what
			}
		}
	}
	return nodes, first
}
