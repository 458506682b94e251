// Package stale decides whether etcd has gone back.
//
// An etcd that was emptied or restored looks sound from within. But servers, agents and coordinators each remember something that they
// have had from it, and one that knows more than etcd does has a claim against it. The claim is true unless that machine was stolen, and
// nothing in it tells which. So how many claims it takes depends on what a false one could block: see Rule.
//
// Judge does no I/O. Its caller must read etcd after it has asked the witnesses, so that a sound etcd is never behind them.
package stale

import (
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Etcd is what etcd says.
type Etcd struct {
	// Role is zero if etcd has no record of the deployment.
	Role fleet.Role
	Head fleet.Marker
	// Cluster is the id of the etcd cluster that answered, if the caller knows it.
	Cluster string
}

// Witness is what one server or process remembers. Whatever it does not keep, or was not asked for, is zero.
type Witness struct {
	// Name is for messages.
	Name string
	// Node is empty for a coordinator. The witnesses of one node share a machine or its keys, and so count as one.
	Node fleet.NodeName
	// Far says that it is in the other cluster than the one for which the question is asked.
	Far bool

	// A server keeps these: the newest role record that its agent has acted on, the record under which it has taken writes, the newest
	// sync point that it holds, and the id of the etcd cluster that it had its leases from.
	Pinned     fleet.RoleVersion
	Led        fleet.Led
	Point      uint64
	LeasedFrom string

	// A process keeps these: the newest sync point that it has seen in etcd, and the role record that it follows, with its revision.
	Overheard fleet.Marker
	Follows   fleet.Role
}

// Claim is a witness's word that etcd has gone back.
type Claim struct {
	Witness
	// Fact says what etcd lacks, as a clause.
	Fact string
	// harmless says that passing it over can cost nothing even if it is true. It is of a later epoch of this same etcd, in which the
	// witness took no writes and stored no sync point. Any other could mean a second etcd that gives leases, or numbers that are used twice.
	harmless bool
}

func (w Witness) claim(etcd Etcd) (Claim, bool) {
	role, head := etcd.Role, etcd.Head
	c := Claim{Witness: w}
	sameIdentity := w.Pinned.Identity == role.Identity.ID
	switch {
	case role.Epoch == 0 && w.Pinned.Epoch != 0:
		c.Fact = fmt.Sprintf("etcd has no record of this deployment, and %s is in epoch %d", w.Name, w.Pinned.Epoch)
	case w.Pinned.Epoch != 0 && w.Pinned.Outdates(role):
		c.Fact = fmt.Sprintf("etcd is in epoch %d, and %s has seen a later record, of epoch %d", role.Epoch, w.Name, w.Pinned.Epoch)
		c.harmless = sameIdentity && !w.Led.Contradicts(role) && w.Point <= head.Number
	case w.Led.Contradicts(role):
		c.Fact = fmt.Sprintf("%s has taken writes as the primary under a record that etcd knows nothing of", w.Name)
	case w.Point > head.Number:
		c.Fact = fmt.Sprintf("etcd's ledger ends at sync point %d, and %s holds %d", head.Number, w.Name, w.Point)
	case role.Epoch == 0: // a process may remember an earlier deployment of the same name
	case role.HasForgotten(w.Overheard, head):
		c.Fact = fmt.Sprintf("etcd's ledger ends at sync point %d, and %s has seen sync point %d", head.Number, w.Name, w.Overheard.Number)
	case sameIdentity && w.LeasedFrom != "" && etcd.Cluster != "" && w.LeasedFrom != etcd.Cluster:
		c.Fact = fmt.Sprintf("etcd is another cluster than the one that %s had its leases from", w.Name)
	case w.Follows.Revision > role.Revision && w.Follows.Identity == role.Identity:
		// It does not go back to the earlier record, so etcd refuses its work, even if no server has stored anything that etcd lacks.
		c.Fact = fmt.Sprintf("%s follows a role record that etcd no longer has", w.Name)
	}
	return c, c.Fact != ""
}

// Rule says whose word is enough.
type Rule struct {
	kind        int
	disbelieved fleet.NodeName
}

const (
	anyone = iota
	promoting
	opening
)

// Anyone takes any one claim. It is for a server that judges by its own records, for reports, and for whatever may wait, such as sync points.
func Anyone() Rule { return Rule{kind: anyone} }

// Promoting is for a handoff, which asks the cluster that is to be promoted. A coordinator's word is enough, and so is that of two nodes.
//
// One stolen machine must not keep the others from being promoted. So a single node is outvoted by any other that agrees with etcd, if its
// claim is harmless or the operator has named it as disbelieved. That takes no majority, since such a claim may be passed over even if it is true.
func Promoting(disbelieved fleet.NodeName) Rule { return Rule{promoting, disbelieved} }

// Opening is for a node that is about to open a reign. The word of its own cluster's coordinators is enough, since the handoff took it too.
//
// But they may have been away, or have old disks. So a node's word counts once another node or the far coordinators confirm it. Neither a
// stolen node nor the whole old primary can then keep the node closed. Only if none of its own coordinators answers does any one word count.
func Opening() Rule { return Rule{kind: opening} }

// Verdict is the answer.
type Verdict struct {
	// Stale says that etcd must not be used until it is rebuilt.
	Stale bool
	// Claims are all that were made. If etcd is stale, the first is one that counted. If it is not, they were passed over.
	Claims []Claim
	// Lone is the node that has made every claim, if one has.
	Lone fleet.NodeName
	// Agreeing counts the nodes that follow this same etcd and make no claim.
	Agreeing int
	// OneShort says that etcd passes, and would not if the far coordinators made a claim too. A caller that has not asked them must.
	OneShort bool
}

// Fact is that of the first claim, or empty if etcd is not stale.
func (v Verdict) Fact() string {
	if !v.Stale {
		return ""
	}
	return v.Claims[0].Fact
}

// Judge weighs what the witnesses that have answered remember.
func Judge(etcd Etcd, rule Rule, witnesses ...Witness) (v Verdict) {
	isNearCoordinator := func(w Witness) bool { return w.Node == "" && !w.Far }
	// The far coordinators count as one source, under the empty name.
	sources, agreeing := map[fleet.NodeName]bool{}, map[fleet.NodeName]bool{}
	firstHand, harmless := false, true
	for _, w := range witnesses {
		claim, made := w.claim(etcd)
		switch {
		case made && isNearCoordinator(w) && !firstHand:
			v.Claims, firstHand = slices.Insert(v.Claims, 0, claim), true
		case made:
			v.Claims = append(v.Claims, claim)
		case w.Node != "" && w.Pinned.Epoch != 0 && w.Pinned.Identity == etcd.Role.Identity.ID:
			agreeing[w.Node] = true
		}
		if made {
			sources[w.Node], harmless = true, harmless && claim.harmless
		}
	}
	for node := range sources {
		delete(agreeing, node)
		if len(sources) == 1 {
			v.Lone = node
		}
	}
	v.Agreeing = len(agreeing)

	switch rule.kind {
	case anyone:
		v.Stale = len(v.Claims) > 0
	case promoting:
		outvoted := v.Lone != "" && v.Agreeing > 0 && (harmless || v.Lone == rule.disbelieved)
		v.Stale = len(v.Claims) > 0 && !outvoted
	case opening:
		needed := 1
		if slices.ContainsFunc(witnesses, isNearCoordinator) {
			needed = 2
		}
		v.Stale = firstHand || len(sources) >= needed
		v.OneShort = !v.Stale && len(sources) == needed-1 && !sources[""]
	}
	return v
}
