package lease

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/partner"
	"github.com/tidemark-db/tidemark/internal/store"
)

// story is what has become of each machine since life 7 of server "a" acknowledged its log up to position 200. Its last renewal but one saw 100.
type story struct{ disk, machine, etcd, partner, replica string }

func allStories() (all []story) {
	for _, disk := range []string{"sound", "short", "of another run", "without that life"} {
		for _, machine := range []string{"ran on", "restarted"} {
			for _, etcd := range []string{"heard the commit", "heard less", "rebuilt"} {
				for _, partner := range []string{"remembers", "silent", "not asked", "emptied", "went back unseen"} {
					for _, replica := range []string{"none", "replayed", "received", "lacks it", "silent"} {
						all = append(all, story{disk, machine, etcd, partner, replica})
					}
				}
			}
		}
	}
	return all
}

func (s story) evidence() evidence {
	const earlier, last = fleet.LSN(100), fleet.LSN(200)
	leader := store.Leader{Server: "a", System: "1", Timeline: 1, Incarnation: "7"}
	e := evidence{reign: 1, lives: map[string]life{}, disk: Observation{State: database.State{Side: fleet.Primary, Reign: 1, Epoch: 1}, Leader: leader, Vouched: 9e6}}
	e.disk.Leader.Incarnation = "8"
	heard := func(by string, through fleet.LSN) heardOf {
		return heardOf{by: by, life: "7", through: through, differs: s.disk == "of another run" && through == last}
	}

	end, mark := map[string]fleet.LSN{"sound": last, "short": earlier, "of another run": 2 * last}[s.disk], fleet.Timestamp(5)
	// A machine's memory is taken back with the other run, and knows the truth otherwise.
	vouches := s.machine == "ran on" && end >= last
	if s.machine == "ran on" && !vouches {
		e.disk.CutShort = []string{"7"}
	}
	if end != 0 {
		e.lives["7"] = life{end: &end, whole: vouches, lastMark: &mark}
	}

	named := store.Heard{Life: "7", Partners: []string{"p"}, Editions: map[string]int64{"p": 10}}
	if s.etcd != "rebuilt" {
		e.incumbent = store.Incumbent{Leader: leader, Leased: leader, Ceiling: 5, Heard: named}
		e.recorded = heard("etcd", map[bool]fleet.LSN{true: last, false: earlier}[s.etcd == "heard the commit"])
	} else if !vouches {
		e.unadmitted = &named
	}

	answer := partner.Recollection{By: "p", Editions: []partner.Edition{10}, Notes: make([]partner.Recalled, 1)}
	switch s.partner {
	case "remembers":
		e.said, e.notes = []partner.Recollection{answer}, []heardOf{heard("p", last)}
	case "went back unseen":
		e.said, e.notes = []partner.Recollection{answer}, []heardOf{heard("p", earlier)}
	case "silent":
		e.said = []partner.Recollection{{By: "p", Silent: true}}
	case "emptied":
		e.said = []partner.Recollection{{By: "p", KeptSince: 10e6}}
	}

	if s.replica != "none" {
		e.replicas = []replayed{map[string]replayed{
			"replayed": {answers: true, life: "7", timeline: 1, through: last, received: last},
			"received": {answers: true, life: "7", timeline: 1, through: earlier, received: last},
			"lacks it": {answers: true, life: "7", timeline: 1, through: earlier, received: earlier},
		}[s.replica]}
	}
	return e
}

// looksSound reports whether the story is one of those that the manual assumes away, because all who answer say the same in one where no commit was lost.
func (s story) looksSound() bool {
	if s.etcd == "heard the commit" {
		return false
	}
	if s.disk == "of another run" && s.machine == "ran on" {
		return s.partner != "remembers"
	}
	// The disks of the server and its partner have gone back together. A replica helps only by where its log ends, in a life that etcd names.
	helps := s.disk == "short" && (s.replica == "replayed" || s.replica == "received" && s.etcd != "rebuilt") || s.replica == "silent" && s.etcd != "rebuilt"
	return s.partner == "went back unseen" && s.machine == "restarted" && s.disk != "without that life" && !helps
}

func TestTheVerdictOnADiskInEveryStory(t *testing.T) {
	found := map[Finding]int{}
	for _, s := range allStories() {
		v := s.evidence().verdict()
		found[v.Finding]++
		away := slices.Contains([]string{"silent", "not asked"}, s.partner) || s.replica == "silent"
		var wrong string
		switch sound := s.disk == "sound"; {
		case (v.Why == "") != (v.Finding == Whole):
			wrong = "it has a reason only if it is whole"
		case !sound && (v.Finding == Whole) != s.looksSound():
			wrong = fmt.Sprintf("a commit is missing, and that this can pass is %v", s.looksSound())
		case !sound && (s.partner == "remembers" || s.etcd == "heard the commit") && v.Finding != Lacking:
			wrong = "somebody has said what is missing"
		case sound && v.Finding == Lacking:
			wrong = "nothing is missing"
		case sound && (s.machine == "ran on" || s.partner == "remembers" && !away) && v.Finding != Whole:
			wrong = "all who could know have vouched"
		case v.Passing && !away && s.replica != "received":
			wrong = "nobody is left to wait for"
		}
		if wrong != "" {
			t.Errorf("%+v gives %+v, but %s", s, v, wrong)
		}
	}
	if len(found) != 3 {
		t.Errorf("the stories give only %v", found)
	}
}

func TestNobodyTrustsADiskThatHasNotBeenJudged(t *testing.T) {
	if (Verdict{}).Refusal(Observation{}, store.Incumbent{}) == nil {
		t.Error("the zero verdict admits a disk")
	}
}

func TestADiskThatEndsBeforeWhatTheStandbyHoldsIsLacking(t *testing.T) {
	e := story{"sound", "ran on", "heard the commit", "remembers", "none"}.evidence()
	for secured, want := range map[fleet.Timestamp]Finding{5: Whole, 6: Lacking} {
		if e.secured = secured; e.verdict().Finding != want || e.verdict().Recorded {
			t.Errorf("with the watermark at %d and the last mark at 5, the verdict is %+v", secured, e.verdict())
		}
	}
}
