package gossip

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// cluster plays the rounds of many nodes, whose turns are not in step.
type cluster struct {
	now       time.Time
	estimates []estimate
	turns     []int
}

func newCluster(nodes int) *cluster {
	c := &cluster{now: time.Unix(1e9, 0), estimates: make([]estimate, nodes), turns: make([]int, nodes)}
	random := rand.New(rand.NewPCG(1, 0))
	for i := range c.turns {
		c.turns[i] = random.IntN(100)
	}
	return c
}

// play gives the least and the greatest lead over the true time after a span in which node 0 is off by skew.
func (c *cluster) play(span, skew time.Duration) (least, most time.Duration) {
	for range span / round {
		c.now = c.now.Add(round)
		c.estimates[0].hear(c.now, fleet.TimestampAt(c.now.Add(skew)))
		said := make([]fleet.Timestamp, len(c.estimates)) // so that news travels one hop a round
		for i := range c.estimates {
			c.estimates[i].hear(c.now, fleet.TimestampAt(c.now))
			said[i] = c.estimates[i].read(c.now)
		}
		for i := range c.estimates {
			c.turns[i]++
			other := peer(i, len(c.estimates), c.turns[i])
			c.estimates[i].hear(c.now, said[other])
			c.estimates[other].hear(c.now, said[i])
		}
	}
	least = time.Hour
	for _, e := range c.estimates {
		lead := e.read(c.now).Sub(fleet.TimestampAt(c.now))
		least, most = min(least, lead), max(most, lead)
	}
	return least, most
}

func TestEveryNodeKeepsUpWithAFastClockAndNonePassesIt(t *testing.T) {
	for _, nodes := range []int{2, 3, 60, 500} {
		least, most := newCluster(nodes).play(3*time.Second, 5*time.Second)
		t.Logf("%d nodes: the slowest is %v behind", nodes, 5*time.Second-least)
		if least < 5*time.Second-20*time.Millisecond || most > 5*time.Second {
			t.Errorf("%d nodes lead by %v to %v", nodes, least, most)
		}
	}
}

func TestTheLeadDecaysOnceTheClockIsPutRight(t *testing.T) {
	c := newCluster(60)
	c.play(3*time.Second, 5*time.Second)
	if _, most := c.play(510*time.Second, 0); most != 0 {
		t.Errorf("a node still leads by %v", most)
	}
}
