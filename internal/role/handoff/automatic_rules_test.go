package handoff

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const aSecond fleet.Timestamp = 1_000_000

// lostRegion has a healthy standby of one node. Its primary was lost just after a renewal, whose ceiling was a whole second ahead.
func lostRegion() automaticCase {
	const secured = 1000 * aSecond
	role := fleet.Role{Epoch: 3, Reign: 3, Phase: fleet.Open, Primary: "east", Standby: "west", Nodes: []fleet.NodeName{"n0"}, Lease: 6 * time.Second}
	head := fleet.Marker{Number: 9, Epoch: 3, U: secured, Nodes: 1}
	found, _ := json.Marshal(Findings{Reign: 3, Applied: secured})
	west := config.Cluster{Name: "west", Nodes: []config.Node{{Name: "n0", Servers: []config.Server{{Name: "w"}}}}}
	return automaticCase{
		silence: lease.Silence{Last: store.LastRenewal{Revision: 5, Ceiling: secured + aSecond*12/10}, Watched: 7 * time.Second, Unanswered: 7 * time.Second},
		Hearing: Hearing{
			Config: &config.Config{Failover: config.DefaultFailover(), Clusters: []config.Cluster{west}},
			Overview: store.Overview{Role: role, Head: head, Secured: secured,
				Leaders: map[[2]string]fleet.ServerName{{"west", "n0"}: "w"}, Elected: map[fleet.ClusterName]bool{"west": true}},
			Records: &Records{Standing: store.Standing{Role: role, Head: store.Tip{Marker: head}}},
			Agents:  map[fleet.ServerName]*wire.ProcessStatus{"w": {Findings: found, Database: &wire.Database{}, Applying: &wire.Applying{Received: int64(secured)}}},
		},
	}
}

func TestEachRuleWithholdsAnAutomaticFailoverByItself(t *testing.T) {
	received := func(c *automaticCase, more fleet.Timestamp) { c.Agents["w"].Applying.Received += int64(more) }
	for _, story := range []struct {
		name, want string
		change     func(*automaticCase)
	}{
		{"the region is lost", "", func(*automaticCase) {}},
		{"etcd was away", "no_quorum", func(c *automaticCase) { c.silence.Watched = 6 * time.Second }},
		{"leases are longer than the file says", "no_quorum primary_answers", func(c *automaticCase) { c.Role.Lease = time.Minute }},
		{"a leader moves", "primary_answers", func(c *automaticCase) { c.silence.Unanswered = time.Second }},
		{"the leases lapsed behind a cut link", "link_cut", func(c *automaticCase) { c.behindCutLink = true }},
		{"the same, without coordinators", "link_cut", func(c *automaticCase) { c.silence.Sign, c.silence.SignAge = 6, 6*time.Second }},
		{"the region was lost after a lapse", "", func(c *automaticCase) { c.silence.Sign, c.silence.SignAge = 6, 7*time.Second }},
		{"a pause", "paused", func(c *automaticCase) { c.Role.Pause.At = time.Now() }},
		{"the link was cut first", "max_loss", func(c *automaticCase) { c.silence.Last.Ceiling += aSecond }},
		{"etcd was rebuilt", "max_loss", func(c *automaticCase) { c.silence.Last.Ceiling = 1 }},
		{"something secured is not applied", "catching_up", func(c *automaticCase) { c.Secured++; received(c, 1) }},
		{"much more was received than secured", "catching_up", func(c *automaticCase) { received(c, aSecond) }},
		{"a change came after the inspection", "uninspected", func(c *automaticCase) { c.Head.U++ }},
		{"a replica is away", "no_replica", func(c *automaticCase) { c.Agents["w"].Database.LacksReplica = true }},
		{"an agent is away", "unseen uninspected", func(c *automaticCase) { delete(c.Agents, "w") }},
		{"a long outage of etcd", "primary_unknown", func(c *automaticCase) { c.Unwatched = true }},
		{"etcd has gone back", "unfit", func(c *automaticCase) { c.Contradiction = "a server knows more" }},
		{"no rejoin since the last", "unfit", func(c *automaticCase) { c.Role.Diverged, c.Head.Epoch = true, 2 }},
	} {
		c := lostRegion()
		story.change(&c)
		var codes []string
		for _, o := range c.objections() {
			if codes = append(codes, o.Code); o.Reason == "" || o.Hint == "" {
				t.Errorf("%s: %+v does not explain itself", story.name, o)
			}
		}
		if got := strings.Join(codes, " "); got != story.want {
			t.Errorf("%s: it is withheld for %q, and should be for %q", story.name, got, story.want)
		}
	}
}
