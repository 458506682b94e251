package rebuild

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// Whoever has one machine can write what they like into its server's records, and into its twin's. A rebuild would then name
// another primary, roll every node back, or move every clock. But one node may also be the only one that has heard of a handoff.
// The records cannot tell the two apart, so what rests on one node's word, against that of the others, needs the operator's too.

const (
	// An honest node is never this far ahead of all the others.
	leapOfEpochs  = 1000
	leapOfNumbers = 1 << 40
	leapOfTime    = time.Minute
)

// requireSecondWord refuses a role record, a head or a count that only one node vouches for.
func (e evidence) requireSecondWord(role fleet.Role, head fleet.Marker, without []string) error {
	emptied := slices.ContainsFunc(role.Nodes, func(node fleet.NodeName) bool { return e.isEmptied(role.Standby, node) })
	for _, r := range e.servers {
		rest := e
		rest.servers = slices.DeleteFunc(slices.Clone(e.servers), func(other record) bool { return other.Node == r.Node || !other.enrolled })
		if !r.enrolled || len(rest.servers) == 0 || e.isBelieved(r.Node) {
			continue
		}
		refuse := func(claim string, args ...any) error {
			return problem.New(problem.Refused, "cannot rebuild on the word of server %q alone", r.Name).WithDetail("No other node confirms "+claim+".", args...).
				WithHint(`If that is what happened, %s. If not, its records may be forged: stop it, and name it in the rebuild's --without.`,
					e.howToRun(without, append([]string{string(r.Name)}, e.believed...)))
		}
		rest.archive.newest = maps.Clone(e.archive.newest)
		delete(rest.archive.newest, r.Node)
		isHead := func(m fleet.Marker) bool { return m.Number != 0 && m.Hash() == head.Hash() }
		switch {
		case saysTheSame(r.role, role) && !rest.confirmsRole(role):
			return refuse("its role record, by which %s has been the primary since epoch %d, with the nodes %v", role.Primary, role.Reign, role.Nodes)
		case (slices.ContainsFunc(r.markers, isHead) || isHead(e.archive.newest[r.Node])) && !rest.confirmsHead(role, head, emptied && r.Cluster == role.Standby):
			return refuse("its sync point %d, at %v", head.Number, head.U)
		case rest.isLeftBehindBy(r):
			return refuse("its epoch, %d, or its count of sync points, %d", r.highestEpoch(), r.highestNumber())
		}
	}
	return nil
}

// howToRun gives the whole command, since a forced failover has none of these flags, and leaves out the lost cluster by itself.
func (e evidence) howToRun(without, believed []string) string {
	command := "tidemark rebuild"
	if len(without) > 0 {
		command += " --without " + strings.Join(without, ",")
	}
	if len(believed) > 0 {
		command += " --believe " + strings.Join(believed, ",")
	}
	if e.promote != "" {
		return fmt.Sprintf("run %q, and then the failover again", command)
	}
	return fmt.Sprintf("run %q", command)
}

// isBelieved reports whether the operator has vouched for a server of the node, in either cluster.
func (e evidence) isBelieved(node fleet.NodeName) bool {
	return slices.ContainsFunc(e.servers, func(r record) bool { return r.Node == node && slices.Contains(e.believed, string(r.Name)) })
}

// saysTheSame compares two role records, apart from what a rebuild sets anew.
func saysTheSame(a, b fleet.Role) bool {
	a.Epoch, a.Phase, a.CatchingUp, a.Revision = b.Epoch, b.Phase, b.CatchingUp, b.Revision
	a.Identity, a.FirstNumber, a.AddedAfter = b.Identity, b.FirstNumber, b.AddedAfter
	a.Aim = b.Aim
	a.LostWatermark, a.RebuiltAt = b.LostWatermark, b.RebuiltAt
	return reflect.DeepEqual(a, b)
}

func (e evidence) confirmsRole(role fleet.Role) bool {
	return saysTheSame(e.etcd.Role, role) || slices.ContainsFunc(e.servers, func(r record) bool { return saysTheSame(r.role, role) })
}

// confirmsHead allows for servers that store their markers late. Every node of the standby has applied a sync point before it
// is published, and the first nodes have stored its proposal. A batch alone vouches only for the U, and not for the rest of the marker.
//
// If the other nodes of the standby are away, any head passes that does not lie in the future. emptied says that one of them has
// lost its disks instead. It will never bring the true sync points back, so a coordinator or the operator must confirm them now.
func (e evidence) confirmsHead(role fleet.Role, head fleet.Marker, emptied bool) bool {
	hash := head.Hash()
	same := func(m fleet.Marker) bool { return m.Hash() == hash }
	known := slices.Concat(e.others, []fleet.Marker{role.Base, e.etcd.Head}, slices.Collect(maps.Values(e.archive.newest)))
	var sent, noted []fleet.Marker
	for _, c := range e.coordinators {
		known = append(known, c.overheard...)
		sent = append(sent, c.proposed...)
	}
	latest, comparable, held := fleet.TimestampAt(e.now), false, false
	for _, r := range e.servers {
		held = held || r.holds(head.U)
		noted = append(noted, r.noted...)
		known, latest = append(known, r.markers...), max(latest, r.state.Clock)
		comparable = comparable || r.Cluster == role.Standby && len(r.sealed) > 0
	}
	switch {
	case slices.ContainsFunc(known, same):
		return true
	case held:
		return len(noted) == 0 || slices.ContainsFunc(noted, same)
	case comparable:
		return false
	case emptied:
		return slices.ContainsFunc(sent, same)
	}
	return head.U <= latest+fleet.Timestamp(leapOfTime.Microseconds())
}

// isLeftBehindBy finds a count that could overflow, or use up the numbers for good.
func (e evidence) isLeftBehindBy(r record) bool {
	epoch, number := e.etcd.Role.Epoch, e.etcd.Head.Number
	for _, other := range e.servers {
		epoch, number = max(epoch, other.highestEpoch()), max(number, other.highestNumber())
	}
	return r.highestEpoch() > epoch+leapOfEpochs || r.highestNumber() > number+leapOfNumbers
}

func (r record) highestEpoch() fleet.Epoch {
	return max(r.role.Epoch, r.state.Epoch, r.state.Reign, r.state.SealedEpoch)
}

func (r record) highestNumber() uint64 {
	number := r.role.FirstNumber
	for _, m := range r.markers {
		number = max(number, m.Number)
	}
	return number
}
