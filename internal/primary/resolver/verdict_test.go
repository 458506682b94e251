package resolver

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// This file describes what can be the case after a disaster, what a node then gets to see, and what may not happen. It does not
// repeat the rule: the invariants speak of the world, of which lookUp knows only the evidence.

// world is one state of affairs of a transaction and its home. Each field takes the values that choices lists.
type world struct {
	// history is what the home did before the disaster. "logged" is a commit that only its leader has, and of which no client heard.
	history string
	// disk is the one that the home's leader has come back with. Of the old ones, "earlier" is from before the decision, "later" from after.
	disk string
	// server and replica say whether they run. Without its replica the home can make nothing durable.
	server, replica string
	// membership of "unlisted" is a member or a dropped node that the configuration lacks.
	membership string
	// checker is whoever compares the disk with etcd and the partners: a member's agent, or for others the operator's command.
	checker  string
	consent  string
	patience string
	// afterwards is how the old primary goes on. On the way back the home has its own disk again, or its replica's.
	afterwards string
}

var choices = [...][]string{
	{"nothing", "refused", "logged", "acknowledged"},
	{"own", "own, unopened", "earlier", "later", "earlier reign", "empty"},
	{"up", "down"},
	{"up", "down"},
	{"member", "dropped", "never added", "retired", "unlisted member", "unlisted dropped", "no such node"},
	{"not yet", "checked", "stepped down"},
	{"given", "withheld"},
	{"left", "spent"},
	{"report", "back on its leader", "back on its replica"},
}

func eachWorld(visit func(world)) {
	var v [len(choices)]string
	var fill func(int)
	fill = func(i int) {
		if i == len(v) {
			if w := (world{v[0], v[1], v[2], v[3], v[4], v[5], v[6], v[7], v[8]}); w.isPossible() {
				visit(w)
			}
			return
		}
		for _, v[i] = range choices[i] {
			fill(i + 1)
		}
	}
	fill(0)
}

// isPossible leaves out decisions of a home that does not exist, that was retired after all its parts had ended, or that never took
// writes in our reign. And only a member or a dropped node has anybody who checks its disk.
func (w world) isPossible() bool {
	mayHaveDecided := !w.hasNoHome() && w.disk != "own, unopened"
	return (mayHaveDecided || w.history == "nothing") && (w.membership == "member" || w.membership == "dropped" || w.checker == "not yet")
}

func (w world) hasNoHome() bool { return w.membership == "no such node" || w.membership == "retired" }

func (w world) hasOwnDisk() bool { return w.disk == "own" || w.disk == "own, unopened" }

func (w world) isAsked() bool {
	return w.server == "up" && (w.membership == "member" || w.membership == "dropped" || w.membership == "never added")
}

// diskHasCommit allows only the node's own disk to hold a commit that its replica lacks. See the journal for that assumption.
func (w world) diskHasCommit() bool {
	return w.history == "acknowledged" && (w.disk == "own" || w.disk == "later") || w.history == "logged" && w.disk == "own"
}

// settles says that the question leaves on the replica what the leader shows.
func (w world) settles() bool { return w.isAsked() && w.replica == "up" }

// ourReign is that of the transaction.
const ourReign fleet.Epoch = 5

// knownReign is the answer of tidemark.peer_settle. Only the node's own disk passes a check.
func (w world) knownReign() int64 {
	switch {
	case w.disk == "empty" || w.disk == "own, unopened" && w.checker != "stepped down":
		return 0
	case w.disk == "earlier reign":
		return -int64(ourReign - 2)
	case w.hasOwnDisk() && w.checker != "not yet":
		return int64(ourReign)
	case w.checker == "stepped down": // with consent, as incomplete
		return 0
	}
	return -int64(ourReign)
}

func (w world) evidence() evidence {
	e := evidence{
		home:        map[string]standing{"member": member, "unlisted member": member, "dropped": outsider, "never added": outsider, "unlisted dropped": outsider}[w.membership],
		showsCommit: w.isAsked() && w.diskHasCommit(), settled: w.settles(), consent: w.consent == "given", patient: w.patience == "left",
	}
	if e.settled {
		e.disk = diskStateOf(w.knownReign(), ourReign)
	}
	return e
}

// homeEndsCommitted says whether the home's half exists in the end.
func (w world) homeEndsCommitted() bool {
	if w.history == "logged" && w.afterwards == "back on its replica" {
		return w.settles() && w.disk == "own"
	}
	return w.history == "acknowledged" || w.history == "logged"
}

// violation names the invariant that a verdict breaks, if any.
func (w world) violation(v verdict) string {
	canTell := w.hasNoHome() || w.settles() && (w.diskHasCommit() || w.hasOwnDisk() && w.knownReign() > 0)
	stays := v == wait || v == askOperator
	switch {
	case (v == commit || v == rollBack) && (v == commit) != w.homeEndsCommitted():
		return "the halves differ, and no guess is on record to mark the report and bar the way back"
	case v == guess && w.consent != "given":
		return "it guesses without consent"
	case canTell && (stays || v == guess):
		return "the home can tell, and is not followed"
	case stays && w.consent == "given" && w.patience == "spent":
		return "a consent does not end the wait"
	case v == askOperator && w.consent == "given":
		return "it asks for a consent that it has"
	case w.membership == "member" && w.settles() && w.hasOwnDisk() && w.patience == "left" && (v == guess || v == askOperator):
		return "it gives up on a sound home whose agent is about to vouch"
	case v == wait && w.consent != "given" && w.patience == "spent" && w.settles() && w.knownReign() == 0:
		return "it waits for a home that will never know, and tells the operator nothing"
	}
	return ""
}

func TestNoWorldEndsWithHalfATransactionUnrecorded(t *testing.T) {
	reached, worlds := map[evidence]bool{}, 0
	eachWorld(func(w world) {
		worlds++
		e := w.evidence()
		reached[e] = true
		if why := w.violation(lookUp(e)); why != "" {
			t.Fatalf("in %+v, with the verdict %d, %s", w, lookUp(e), why)
		}
	})
	// Without a home there are only consent and patience. With one, it shows a commit or not, and is unsettled or has one of three disks.
	if want := 4 + 2*2*4*4; len(reached) != want {
		t.Errorf("%d worlds give %d kinds of evidence, and there are %d", worlds, len(reached), want)
	}
}

// Each of these rules was once the product's.
func TestTheInvariantsRejectTheRulesThatLostHalves(t *testing.T) {
	for bug, mistake := range map[string]func(evidence) (verdict, bool){
		"N76":   func(e evidence) (verdict, bool) { return rollBack, !e.settled && !e.showsCommit },
		"N91":   func(e evidence) (verdict, bool) { return rollBack, e.settled && !e.showsCommit && e.disk == lacking },
		"T9302": func(e evidence) (verdict, bool) { return rollBack, e.settled && !e.showsCommit && e.disk == unchecked },
		"T9921": func(e evidence) (verdict, bool) { return commit, e.showsCommit && e.consent },
		"T9922": func(e evidence) (verdict, bool) { return guess, e.settled && !e.showsCommit && e.disk == lacking },
		"T9923": func(e evidence) (verdict, bool) { return rollBack, e.settled && !e.showsCommit && e.home == outsider },
	} {
		var found string
		eachWorld(func(w world) {
			if v, applies := mistake(w.evidence()); applies && w.violation(v) != "" {
				found = fmt.Sprintf("%+v", w)
			}
		})
		if found == "" {
			t.Errorf("no world shows %s", bug)
		}
	}
}
