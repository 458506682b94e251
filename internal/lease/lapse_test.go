package lease

import (
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

func TestWhoMayResumeLapsedLeases(t *testing.T) {
	role := fleet.Role{Nodes: []fleet.NodeName{"a", "b"}}
	one, both := map[fleet.NodeName]bool{"a": true}, map[fleet.NodeName]bool{"a": true, "b": true}
	for _, c := range []struct {
		name string
		said testimony
		grounds
		want problem.Code
	}{
		{"the standby confirms", testimony{confirmed: both}, grounds{}, ""},
		{"the node that is silent may have been promoted", testimony{confirmed: one}, grounds{}, Lapsed},
		{"one server of the standby knows better", testimony{confirmed: both, denied: "w"}, grounds{short: true, unbroken: true}, database.StaleEtcd},
		{"an operator against the standby", testimony{denied: "w"}, grounds{byOperator: true}, database.StaleEtcd},
		{"silence, after a short lapse", testimony{}, grounds{short: true, unbroken: true}, ""},
		{"silence, after a short lapse in which etcd restarted", testimony{}, grounds{short: true}, Lapsed},
		{"silence, after a long one", testimony{}, grounds{unbroken: true}, Lapsed},
		{"silence, after a restart of everything", testimony{}, grounds{}, Lapsed},
		{"silence, while another node takes writes", testimony{}, grounds{writing: true}, ""},
		{"silence, and an operator's word", testimony{}, grounds{byOperator: true}, ""},
	} {
		err := judgeLapse(role, c.said, c.grounds)
		if (err == nil) != (c.want == "") || err != nil && !problem.Has(err, c.want) {
			t.Errorf("%s: got %v, want %q", c.name, err, c.want)
		}
	}
}

func TestALeaseFromAnotherEtcdCoversNobody(t *testing.T) {
	old := fleet.Role{Epoch: 2, Identity: fleet.Identity{ID: "old", Since: 1}}
	rebuilt := fleet.Role{Epoch: 12, Identity: fleet.Identity{ID: "new", Since: 12}}
	for _, c := range []struct {
		role    fleet.Role
		lease   fleet.Epoch
		covered bool
	}{{old, 2, true}, {old, 12, false}, {rebuilt, 2, false}, {rebuilt, 12, true}} {
		var m Memory
		m.sawLease(c.role, time.Now(), database.State{Epoch: c.lease, LeaseLeft: time.Hour})
		if covered, _ := m.recall(&m.hope, c.role, database.State{Epoch: c.lease}); covered != c.covered {
			t.Errorf("under the record of epoch %d, a lease of epoch %d covers the cluster: %v", c.role.Epoch, c.lease, covered)
		}
	}
}

func TestALapseIsShortForThreeLeases(t *testing.T) {
	role, now := fleet.Role{Lease: 6 * time.Second}, time.Now()
	for ended, short := range map[time.Time]bool{now.Add(-17 * time.Second): true, now.Add(-18 * time.Second): false, {}: false} {
		if (lapse{leasesEnded: ended}).isShort(role, now) != short {
			t.Errorf("the leases ended at %v, and at %v the lapse is short: %v", ended, now, !short)
		}
	}
}

// beforeAFreeze gives a time that is an hour ago by the wall clock, and now by the monotonic one. Package time has no way to
// make one, so this sets the second word of a time.Time, which holds the monotonic reading.
func beforeAFreeze(t *testing.T) time.Time {
	then := time.Now().Add(-time.Hour)
	(*[2]time.Duration)(unsafe.Pointer(&then))[1] += time.Hour
	if time.Since(then) >= time.Hour || time.Since(then.Round(0)) < time.Hour {
		t.Fatal("the layout of time.Time has changed")
	}
	return then
}

// A forced failover can have passed while the monotonic clocks of the primary's region stood still.
func TestALapseThatOnlyTheWallClockShowsIsOne(t *testing.T) {
	role := fleet.Role{Epoch: 1, Lease: 10 * time.Minute}
	server := database.State{Epoch: 1, LeaseLeft: role.Lease}
	var m Memory
	_ = m.settle(&m.proof, role, server, beforeAFreeze(t), func() error { return nil })
	m.sawLease(role, beforeAFreeze(t), server)
	if m.lapseBefore(role, server).isShort(role, time.Now()) {
		t.Error("the lapse counts as short")
	}
	if m.settle(&m.proof, role, server, time.Now(), func() error { return problem.New(Lapsed, "the standby is silent") }) == nil {
		t.Error("a lease or a verdict from before the freeze allows a renewal")
	}
}

// An etcd that is restored from the middle of a switchover aborts it, although it may have ended.
func TestTheLeaseOfADrainedServerDoesNotCoverItsReopening(t *testing.T) {
	draining := fleet.Role{Epoch: 1, Reign: 1, Identity: fleet.Identity{ID: "etcd", Since: 1}}
	aborted := draining
	aborted.Epoch = 2
	writing := database.State{Epoch: 1, LeaseLeft: time.Hour}
	drained := database.State{Epoch: 1, SealedEpoch: 1, LeaseLeft: time.Hour}
	var m Memory
	lastWriting := time.Now().Add(-time.Second)
	m.sawLease(draining, lastWriting, writing)
	m.sawLease(draining, time.Now(), drained)
	if settled, _ := m.recall(&m.proof, draining, drained); !settled {
		t.Error("a lease that allows no writes needs a proof")
	}
	if began := m.lapseBefore(aborted, drained).began; !began.Equal(lastWriting) {
		t.Errorf("the reopening needs a proof since %v, and not %v", began, lastWriting)
	}
}

// A failover and a restore can both pass between the question to the standby and etcd's answer.
func TestAnAnswerFromBeforeEtcdWasAskedProvesNothing(t *testing.T) {
	role := fleet.Role{Epoch: 1, Lease: time.Hour}
	var m Memory
	refusal := problem.New(Lapsed, "the standby is silent")
	before := m.settle(&m.hope, role, database.State{}, time.Now(), func() error { return nil })
	after := m.settle(&m.proof, role, database.State{}, time.Now(), func() error { return refusal })
	if before != nil || after == nil || m.hope.err == nil {
		t.Errorf("the verdicts were %v and %v, and the next round begins with %v", before, after, m.hope.err)
	}
}

func TestTheAgentsOfALargeFleetSpreadTheirInquiries(t *testing.T) {
	// inquiries counts those of a fleet's processes in a minute, while the standby gives no good answer.
	inquiries := func(nodes, processes int, ofAgent bool) (count int) {
		synctest.Test(t, func(t *testing.T) {
			role := fleet.Role{Epoch: 1, Lease: 6 * time.Second, Nodes: make([]fleet.NodeName, nodes)}
			for range processes {
				m := Memory{OfAgent: ofAgent}
				for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(retryAfter) {
					_ = m.settle(&m.hope, role, database.State{}, time.Now(), func() error {
						count++
						return problem.New(Lapsed, "the standby is silent")
					})
				}
			}
		})
		return count
	}
	if small, coordinator := inquiries(4, 1, true), inquiries(60, 1, false); small != 120 || coordinator != 120 {
		t.Errorf("a small fleet's agent asked %d times and a large one's coordinator %d, want twice a second", small, coordinator)
	}
	if large := inquiries(60, 60, true); large < 300 || large > 1200 {
		t.Errorf("60 agents asked %d times, want about ten a second in all", large)
	}
}
