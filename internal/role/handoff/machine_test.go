package handoff

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
)

// Each file in testdata tells one story. Run with -rewrite to record a new one.
//
//	step by=NAME [ask=KIND] [accept-loss] [accept-damage] [stale]
//	                                  a process looks, and makes at most one move; "stale" keeps its last view
//	publish u=N [late=DURATION]       a sync point, whose D is that far beyond U
//	sealed node=A clock=N [forged]    a report, which the node's server confirms unless it is forged
//	server node=A [clock=N] [silent]  what the node's server says
//	opened node=A
//	quarantined node=A                a scan has found one of the node's tables damaged
//	secured u=N                       the watermark
//	rebuilt u=N                       etcd was rebuilt, with a lost watermark of at most this
//	add node=A                        a new member
//	holding node=A u=N [stuck] [copying] [differs] [fails=N [first]]
//	                                  a standby node's report to a failover
//	slew by=NAME DURATION             that process's clock gains this much, with no time passing
//	wait DURATION
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		now, revision := time.Unix(0, 0), int64(2)
		etcd := View{Sealed: store.Reports{}, Opened: store.Reports{}, Holding: store.Reports{}, Standing: store.Standing{
			Role: fleet.Role{Epoch: 1, Reign: 1, Phase: fleet.Open, Primary: "east", Standby: "west", Nodes: []fleet.NodeName{"a", "b"}, Grid: fleet.Grid(time.Second), Lease: 6 * time.Second, Revision: 1},
			Head: store.Tip{Marker: fleet.Marker{Number: 1, Epoch: 1, U: 100, Nodes: 2}, Revision: 2},
		}}
		etcd.Drains = Drains{"a": {Answers: true}, "b": {Answers: true}}
		machines, views := map[string]*Machine{}, map[string]View{}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			var out strings.Builder
			for line := range strings.Lines(d.Input) {
				cmd, args, err := datadriven.ParseLine(strings.TrimSpace(line))
				if err != nil {
					t.Fatal(err)
				}
				event := datadriven.TestData{CmdArgs: args}
				var name, node, kind string
				var number int64
				_ = event.MaybeScanArgs(t, "u", &number) || event.MaybeScanArgs(t, "clock", &number)
				event.MaybeScanArgs(t, "node", &node)
				revision++
				switch cmd {
				case "wait":
					span, _ := time.ParseDuration(args[0].Key)
					now = now.Add(span)
				case "slew":
					span, _ := time.ParseDuration(args[1].Key)
					now = now.Add(span)
					event.ScanArgs(t, "by", &name)
					machines[name].Pulse.Slew.Gained += span
				case "publish":
					etcd.Head = store.Tip{Marker: fleet.Marker{Number: etcd.Head.Number + 1, Epoch: 1, U: fleet.Timestamp(number)}, Revision: revision}
					etcd.Head.Nodes = len(etcd.Role.Covering())
					etcd.Head.Under = etcd.Role.Revision
					var late time.Duration
					event.MaybeScanArgs(t, "late", &late)
					etcd.Head.D = fleet.Timestamp(number + late.Microseconds())
				case "sealed":
					etcd.Sealed[fleet.NodeName(node)] = store.Report{Clock: fleet.Timestamp(number)}
					if !event.HasArg("forged") {
						etcd.Drains[fleet.NodeName(node)] = Drain{Answers: true, Clock: fleet.Timestamp(number)}
					}
				case "server":
					etcd.Drains[fleet.NodeName(node)] = Drain{Answers: !event.HasArg("silent"), Clock: fleet.Timestamp(number)}
				case "secured":
					etcd.Secured.Through = fleet.Timestamp(number)
					etcd.Secured.RaisedUnder = etcd.Role.Revision
				case "add":
					etcd.Role = etcd.Role.Add(fleet.NodeName(node))
					etcd.Role.Revision = revision
					if joined := int64(0); event.MaybeScanArgs(t, "joined", &joined) {
						etcd.Role.AddedAt = map[fleet.NodeName]fleet.Timestamp{etcd.Role.Added[0]: fleet.Timestamp(joined)}
					}
				case "rebuilt":
					etcd.Role.LostWatermark = fleet.Timestamp(number)
				case "holding":
					report := store.Report{Reach: fleet.Timestamp(number), Sound: fleet.Runs{{Through: math.MaxInt64 / 2}}}
					if event.HasArg("differs") {
						report.Differs = "s.t"
						report.DiffersAt = report.Reach
					}
					if event.HasArg("copying") {
						report.Earliest = math.MaxInt64
					}
					event.MaybeScanArgs(t, "fails", (*int64)(&report.FailsAt))
					report.FailsFirstThere = event.HasArg("first")
					if event.HasArg("stuck") {
						report.Stuck = "a statement fails"
					}
					etcd.Holding[fleet.NodeName(node)] = report
				case "quarantined":
					etcd.Quarantined = []store.DamagedTable{{Node: fleet.NodeName(node), Shard: "s", Table: "t"}}
				case "opened":
					etcd.Opened[fleet.NodeName(node)] = store.Report{}
				case "step":
					if event.ScanArgs(t, "by", &name); machines[name] == nil {
						event.MaybeScanArgs(t, "ask", &kind)
						machines[name] = &Machine{Epoch: 1, By: name, Request: Request{Kind: fleet.HandoffKind(kind), Deadline: time.Minute, Consent: fleet.Consent{AcceptLoss: event.HasArg("accept-loss")}}}
						machines[name].Request.AcceptDamage = event.HasArg("accept-damage")
						machines[name].Request.AcceptOutdatedIndexes = event.HasArg("accept-indexes")
					}
					if !event.HasArg("stale") {
						etcd.Secured.Under = etcd.Role.Revision
						views[name] = etcd
					}
					decision := machines[name].Step(now, views[name])
					fmt.Fprintf(&out, "%s: %s\n", name, advance(&etcd.Standing, decision, revision))
					if decision.Name == "" && machines[name].fallingShort(now, views[name], decision.WaitingFor) != nil {
						fmt.Fprintf(&out, "%s: is refused\n", name)
					}
				case "look":
					event.ScanArgs(t, "by", &name)
					views[name] = etcd
				default:
					t.Fatalf("unknown event %q", cmd)
				}
			}
			return out.String()
		})
	})
}

// advance makes the comparisons of store.Advance.
func advance(etcd *store.Standing, d Decision, revision int64) string {
	m := d.Move
	switch {
	case d.Name == "" && d.WaitingFor == "":
		return "nothing to do"
	case d.Name == "":
		return "waits for " + d.WaitingFor
	case m.Role.Revision != etcd.Role.Revision || m.Handoff.Revision != etcd.Handoff.Revision || m.AtHead != 0 && m.AtHead != etcd.Head.Number ||
		m.ChangesRole && m.Role.Reign > m.Handoff.Epoch && m.Role.Base.Number != etcd.Head.Number:
		return d.Name + " is refused by etcd"
	}
	etcd.Handoff, etcd.Handoff.Revision = m.Handoff, revision
	text := fmt.Sprintf("%s -> %s", d.Name, m.Handoff.Step())
	if r := m.Role; m.ChangesRole {
		etcd.Role, etcd.Role.Revision = r, revision
		text += fmt.Sprintf("; %s is %s in epoch %d of reign %d, base %d, diverged %t", r.Primary, r.Phase, r.Epoch, r.Reign, r.Base.Number, r.Diverged)
		if r.Aim.Through != 0 {
			text += fmt.Sprintf("; aims at %v without %v", r.Aim.Through, r.Aim.Without)
		}
		if len(r.Retired) > 0 {
			text += fmt.Sprintf("; retired %v", r.Retired)
		}
	}
	if d.Name == "abort" {
		text += "; " + m.Handoff.Reason
	}
	return text
}
