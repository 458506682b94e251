package lease

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/partner"
	"github.com/tidemark-db/tidemark/internal/store"
)

// A primary's server can come back with a disk from an earlier moment, and PostgreSQL takes that for a crash. So whatever trusts a disk to hold
// its node's acknowledged commits needs a Verdict: an admission, a rejoin, the way back, a removal and a rebuild. This file has the rules, and
// does no I/O. evidence.go gathers what they go by.
//
// A life of a server lasts from a start or a promotion to the next, and is named by its incarnation. A disk remembers the lives that have
// written to it, and where its log ended with each. Unlike the numbers of timelines, those names never repeat.
//
// A second machine has heard of every commit that was acknowledged under a lease: the node's partner, or etcd. Each can name a life, a position
// and a checksum of the log before it. So a disk is whole if all who may have heard last have answered, and its log, when that life ended,
// reached every such position with those contents. model/hearing.pml checks this rule.

// Finding is what a Verdict says of a disk.
type Finding int

const (
	// Unknown: nothing shows that a commit is missing, but somebody who might know of one is away or has forgotten.
	Unknown Finding = iota
	// Whole: it has every commit that its node has acknowledged.
	Whole
	// Lacking: it falls short of what somebody has seen of its node. No further evidence can change that.
	Lacking
)

// Verdict says whether a primary's disk holds all that its node has acknowledged in a reign. The zero Verdict vouches for nothing.
type Verdict struct {
	Finding Finding
	// Why is a clause that gives the reason, unless the disk is whole.
	Why string
	// Passing says, of an unknown disk, that somebody does not answer and may yet settle it.
	Passing bool
	// Recorded says, of a lacking disk, that the disk itself or its node's store.Incumbent shows it.
	Recorded bool
	// beyondDoubt says, of a whole disk, that the finding holds even if etcd has forgotten who the partner was.
	beyondDoubt bool
}

// evidence is all that is known of one disk.
type evidence struct {
	reign     fleet.Epoch
	disk      Observation
	incumbent store.Incumbent
	// lives has each life that is named below or by the incumbent, if it has written to the disk.
	lives map[string]life
	// recorded is the position in the incumbent's last renewal.
	recorded heardOf
	// takenBack says that the life which had the last lease goes on, and does not recognise a note of its own.
	takenBack bool
	// secured is a time up to which the standby is known to hold this node's log, or 0.
	secured fleet.Timestamp

	// said has the answer of every process that may have been the node's partner, and notes has the signed ones among their notes.
	said  []partner.Recollection
	notes []heardOf
	// replicas has the answers of the node's other servers. They are not asked after a promotion.
	replicas []replayed
	// unadmitted is the disk's own record of its partner. It is nil unless a life has ended, since the last one that was admitted, of which
	// the machine cannot tell that the log has all its commits.
	unadmitted *store.Heard
	// wroteAlone says that the server has taken writes with no lease, no partner and no replica, as it may after "tidemark init".
	wroteAlone bool
}

// life is what a disk knows of a life that has written to it.
type life struct {
	// end is nil if the life goes on, or ended under a release that did not note where.
	end *fleet.LSN
	// whole says that the machine itself can tell that no commit of that life is missing.
	whole bool
	// lastMark is nil for the running life, until its first write.
	lastMark *fleet.Timestamp
}

func (l life) goesOn() bool { return l.end == nil && l.whole }

// heardOf says that a life may have acknowledged its log up to a position.
type heardOf struct {
	by      string
	life    string
	through fleet.LSN
	// differs says that the disk has other contents before that position than the life had then.
	differs bool
	// ahead is the end of log that was still on its way to the replicas, or 0. It is 0 too if the disk was one of those replicas, and has
	// run ever since: see extension/src/node/overlap.c.
	ahead fleet.LSN
}

func (e evidence) verdict() Verdict {
	if why := e.lacksRecorded(); why != "" {
		return Verdict{Finding: Lacking, Why: why, Recorded: true}
	}
	if why := cmp.Or(e.lacksShipped(), e.lacksNoted(), e.lacksReplicated()); why != "" {
		return Verdict{Finding: Lacking, Why: why}
	}
	if d := e.doubt(); d.why != "" {
		return Verdict{Finding: Unknown, Why: d.why, Passing: d.passing}
	}
	return Verdict{Finding: Whole, beyondDoubt: e.lastLeased().whole || !slices.ContainsFunc(e.said, isSilent)}
}

// lastLeased is the life that made the node's last renewal. It is zero if etcd or the disk knows none.
func (e evidence) lastLeased() life { return e.lives[e.incumbent.Heard.Life] }

const takenBack = "its machine was taken back with its memory, to before something that it had told another machine"

func cutShort(o Observation) string {
	if slices.Contains(o.CutShort, o.Incarnation) {
		return takenBack
	}
	return "its log ends before a commit that its machine remembers having acknowledged"
}

// knowsItIsShort needs no record in etcd, so it also holds before the node's first lease, and after a rebuild from nothing.
func knowsItIsShort(o Observation, reign fleet.Epoch) bool {
	return len(o.CutShort) > 0 && o.Side == fleet.Primary && o.Reign == reign
}

// lacksRecorded compares the disk with what its node showed at its last renewal.
func (e evidence) lacksRecorded() string {
	in, me := e.incumbent, e.disk.Leader
	// Without a ceiling the node has had no lease in this reign, and the incumbent is of an earlier one.
	switch leased := in.Ceiling != 0; {
	case leased && in.System != "" && in.System != me.System: // a rebuild that could not ask the node knows none
		return fmt.Sprintf("its system identifier is %s, and the node's is %s", me.System, in.System)
	case leased && in.Timeline > me.Timeline:
		return fmt.Sprintf("it is on timeline %d, and the node had reached timeline %d", me.Timeline, in.Timeline)
	case in.Ceiling > e.disk.Vouched:
		return fmt.Sprintf("its disk is %v older than the one that the node last showed", in.Ceiling.Sub(e.disk.Vouched))
	case knowsItIsShort(e.disk, e.reign), leased && len(e.disk.CutShort) > 0:
		return cutShort(e.disk)
	case e.takenBack:
		return takenBack
	}
	if e.recorded.life != "" {
		if why := e.fallsShort(e.recorded); why != "" {
			return why
		}
	}
	// The age is not enough. A leader that was replaced while it slept goes on writing to its disk when it wakes.
	if in.Leased.Incarnation != "" && e.lives[in.Leased.Incarnation].lastMark == nil {
		return fmt.Sprintf("its disk has nothing of what server %q wrote under the node's last lease", in.Leased.Server)
	}
	return ""
}

func (e evidence) fallsShort(h heardOf) string {
	switch l, found := e.lives[h.life]; {
	case !found:
		return fmt.Sprintf("its disk has nothing of a life of its node that %s has heard from", h.by)
	case l.end != nil && *l.end < h.through:
		return fmt.Sprintf("its log ended at %v, and %s has heard of commits up to %v", *l.end, h.by, h.through)
	case h.differs:
		return fmt.Sprintf("its log before %v is not the one that %s has heard of, as after its machine was taken back with its memory", h.through, h.by)
	}
	return ""
}

// lacksShipped compares the disk with what its twin holds. Only an admitted life ships its log. So the standby can hold nothing beyond the last
// mark of the incumbent's life, and marks that the disk has logged in later lives prove nothing.
func (e evidence) lacksShipped() string {
	// If the incumbent's first write never reached this disk, the last life that had a lease has to stand in for it.
	lastMark := cmp.Or(e.lives[e.incumbent.Incarnation].lastMark, e.lives[e.incumbent.Leased.Incarnation].lastMark)
	if lastMark == nil || *lastMark >= e.secured {
		return ""
	}
	return fmt.Sprintf("its log ends %v before what the standby holds of it", e.secured.Sub(*lastMark))
}

// currentNotes leaves out what a former partner keeps of an earlier life. If a later life has had a lease, an operator may have consented to go
// on without that.
func (e evidence) currentNotes() []heardOf {
	last, known := e.lives[e.incumbent.Heard.Life]
	return slices.DeleteFunc(slices.Clone(e.notes), func(note heardOf) bool {
		end := e.lives[note.life].end
		return known && end != nil && (last.end == nil || *end < *last.end)
	})
}

func (e evidence) lacksNoted() (why string) {
	for _, note := range e.currentNotes() {
		why = cmp.Or(why, e.fallsShort(note))
	}
	return why
}

// lacksReplicated compares the disk with what the node's replicas have replayed. On an earlier timeline a replica may be ahead of the one that
// was promoted, by commits that nobody was told of. A life that is unknown here is another server's, on a timeline with the same number, and
// etcd knows if that had a lease.
func (e evidence) lacksReplicated() (why string) {
	for _, r := range e.replicas {
		if _, found := e.lives[r.life]; found && r.timeline == e.disk.Leader.Timeline {
			why = cmp.Or(why, e.fallsShort(heardOf{by: fmt.Sprintf("its replica %q", r.name), life: r.life, through: r.through}))
		}
	}
	return why
}
