package store

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

func keyPrefix(deployment string) string { return "/tidemark/" + deployment + "/" }

// agentKey is one kind of key that an agent may put. An agent may never delete a key, or put one that is not listed.
type agentKey struct {
	// pattern is the key below the deployment's prefix. {cluster} and {node} stand for the agent's own, which its
	// certificate names. {epoch} stands for any epoch that has begun.
	pattern string
	// side is the side that the agent's cluster must have in {epoch}, or in the role record if the pattern has no epoch.
	// It is what tells an agent from its twin in a key that has no {cluster}. If it is empty, either side may write.
	side fleet.Side
	// valid checks the value. Readers list the keys of all nodes at once, so one that they cannot parse would blind them
	// to every node.
	valid func(Agent, fleet.Role, []byte) bool
}

// agentKeys is the allow-list. A new key that agents write needs a line here.
func agentKeys() []agentKey {
	return []agentKey{
		{pattern: "sync", valid: isEmpty},
		{pattern: "awaited", side: fleet.Primary, valid: isEmpty},
		{pattern: "leaders/{cluster}/{node}", valid: namesOwnServer},
		{pattern: "vigil/{cluster}/{node}", valid: parses[fleet.Timestamp]},
		{pattern: "archives/{cluster}/{node}", valid: parses[string]},
		{pattern: "bases/{cluster}/{node}", valid: parses[BaseNote]},
		{pattern: "solos/{cluster}/{node}", valid: parses[Solo]},
		{pattern: "departures/{cluster}/{node}", valid: parses[[]Departure]},
		{pattern: "last-points/{node}", valid: isLastPointOfRetiredNode},
		{pattern: "epochs/{epoch}/ceilings/{cluster}/{node}", side: fleet.Primary, valid: parses[fleet.Timestamp]},
		{pattern: "epochs/{epoch}/leased/{cluster}/{node}", side: fleet.Primary, valid: namesOwnServer},
		{pattern: "epochs/{epoch}/heard/{cluster}/{node}", side: fleet.Primary, valid: parses[Heard]},
		{pattern: "epochs/{epoch}/dismissed/{cluster}/{node}", side: fleet.Primary, valid: parses[string]},
		{pattern: "epochs/{epoch}/ended/{node}", side: fleet.Primary, valid: parses[fleet.Ended]},
		{pattern: "epochs/{epoch}/takeovers", side: fleet.Primary, valid: parses[Takeovers]},
		{pattern: "epochs/{epoch}/alive/{cluster}/{node}", side: fleet.Primary, valid: isEmpty},
		{pattern: "epochs/{epoch}/holders/{node}", side: fleet.Primary, valid: parses[Holder]},
		{pattern: "epochs/{epoch}/sealed/{node}", side: fleet.Primary, valid: parses[Report]},
		{pattern: "epochs/{epoch}/fenced/{node}", side: fleet.Primary, valid: parses[Report]},
		{pattern: "epochs/{epoch}/opened/{node}", side: fleet.Primary, valid: parses[Report]},
		{pattern: "epochs/{epoch}/opened/{node}/obstacle", side: fleet.Primary, valid: isObstacle},
		{pattern: "epochs/{epoch}/following/{node}", side: fleet.Standby, valid: parses[Report]},
		{pattern: "epochs/{epoch}/following/{node}/obstacle", side: fleet.Standby, valid: isObstacle},
		{pattern: "epochs/{epoch}/holding/{node}", side: fleet.Standby, valid: parses[Report]},
		{pattern: "epochs/{epoch}/quarantine/{node}", side: fleet.Standby, valid: listsOwnTables},
	}
}

// Agent is the holder of an agent's certificate, as etcd's guard sees it.
type Agent struct {
	Deployment string
	Cluster    fleet.ClusterName
	Node       fleet.NodeName
	// Servers are the agent's own, and the others that the configuration lists for its node.
	Servers []fleet.ServerName
}

// MayPut reports whether the agent may store a value under a key. With it, the key of one database machine cannot speak
// for another node or for the twin, force a handoff, or forge a sync point.
//
// role may be stale, since the sides of an epoch never change. A stale one can only refuse too much.
func (a Agent) MayPut(role fleet.Role, key string, value []byte) bool {
	name, ours := strings.CutPrefix(key, keyPrefix(a.Deployment))
	if !ours || a.Cluster == "" || a.Node == "" {
		return false
	}
	epoch, hasEpoch := epochOfKey(name)
	if hasEpoch && epoch > role.Epoch {
		return false
	}
	// The role record does not say who was the primary before its reign. Nothing is decided by those keys any more, and
	// an agent that has missed a handoff must get etcd's ordinary answer, which tells it of the new record.
	bygone := hasEpoch && epoch < role.Reign
	fill := strings.NewReplacer("{cluster}", string(a.Cluster), "{node}", string(a.Node), "{epoch}", fmt.Sprintf("%020d", epoch))
	return slices.ContainsFunc(agentKeys(), func(k agentKey) bool {
		onItsSide := k.side == "" || bygone || role.SideOf(a.Cluster) == k.side
		return onItsSide && fill.Replace(k.pattern) == name && k.valid(a, role, value)
	})
}

// RoleKey is where a deployment's role record lies, for the guard in front of etcd.
func RoleKey(deployment string) string { return keyPrefix(deployment) + "role" }

func epochOfKey(name string) (fleet.Epoch, bool) {
	rest, hasEpoch := strings.CutPrefix(name, "epochs/")
	digits, _, _ := strings.Cut(rest, "/")
	epoch, err := strconv.ParseUint(digits, 10, 63)
	return fleet.Epoch(epoch), hasEpoch && err == nil
}

func isEmpty(_ Agent, _ fleet.Role, value []byte) bool { return len(value) == 0 }

func parses[T any](_ Agent, _ fleet.Role, value []byte) bool {
	return decode(nil, value, new(T)) == nil
}

// namesOwnServer matters because commands and the twin turn to whichever server is named as a node's leader.
func namesOwnServer(a Agent, _ fleet.Role, value []byte) bool {
	var l Leader
	return decode(nil, value, &l) == nil && (l.Server == "" || slices.Contains(a.Servers, l.Server))
}

func isObstacle(_ Agent, _ fleet.Role, value []byte) bool {
	var r Report
	return decode(nil, value, &r) == nil && r.Obstacle != nil
}

// isLastPointOfRetiredNode keeps an agent from writing the note in advance. The first note stands for good.
func isLastPointOfRetiredNode(a Agent, role fleet.Role, value []byte) bool {
	_, retired := role.Keepers[a.Node]
	return retired && parses[fleet.Marker](a, role, value)
}

func listsOwnTables(a Agent, _ fleet.Role, value []byte) bool {
	var tables []DamagedTable
	return decode(nil, value, &tables) == nil && !slices.ContainsFunc(tables, func(d DamagedTable) bool { return d.Node != a.Node })
}
