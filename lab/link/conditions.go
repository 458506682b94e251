// Package link stands in for the network between sites: a TCP proxy with delay, lost packets, a bandwidth cap and silent partitions.
//
// It never loses, repeats or reorders the bytes of a connection. Across a partition nothing passes, not even a close
// or a refusal, and what was held arrives when the partition ends, as retransmissions would.
package link

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Place is where one end of a connection is.
type Place struct {
	Site string
	Node string // unique across sites; empty for a process that belongs to no node
}

func (p Place) in(name string) bool { return name == p.Site || name != "" && name == p.Node }

// Cut stops what From sends to To. Each is a site or a node.
type Cut struct {
	From string `json:"from"`
	To   string `json:"to"`
}

// Path is one direction between two sites.
type Path struct {
	From  string        `json:"from"`
	To    string        `json:"to"`
	Delay time.Duration `json:"delay_ns"`
	// Bandwidth, in bytes a second, is shared by all connections on the path. Zero is no cap.
	Bandwidth int64 `json:"bandwidth"`
	// Loss is the share of packets that are lost, and so arrive only when TCP has sent them again. It must be below 1.
	Loss float64 `json:"loss,omitempty"`
}

// leastResendAfter is the least that Linux adds to a round trip before it sends a packet again.
const leastResendAfter = 200 * time.Millisecond

// crossing draws how long one packet takes. Each loss costs a timeout, which doubles.
func (p Path) crossing() time.Duration {
	took := p.Delay
	for timeout := 2*p.Delay + leastResendAfter; p.Loss > 0 && rand.Float64() < p.Loss; timeout *= 2 {
		took += timeout
	}
	return took
}

// Conditions is the state of the whole network. Between sites with no path, bytes pass at once.
type Conditions struct {
	Paths []Path `json:"paths"`
	// Congested are paths whose delay and loss are added to those of Paths. Of two for one direction, the later counts.
	Congested []Path `json:"congested,omitempty"`
	Cuts      []Cut  `json:"cuts"`
	// Garbled are the directions in which some packets arrive with one bit flipped.
	Garbled []Cut `json:"garbled,omitempty"`
}

func (c *Conditions) path(from, to Place) Path {
	path, worse := pathIn(c.Paths, from, to), pathIn(c.Congested, from, to)
	path.Delay, path.Loss = path.Delay+worse.Delay, path.Loss+worse.Loss
	return path
}

func pathIn(paths []Path, from, to Place) Path {
	for _, path := range slices.Backward(paths) {
		if path.From == from.Site && path.To == to.Site {
			return path
		}
	}
	return Path{}
}

func (c *Conditions) severs(from, to Place) bool { return covers(c.Cuts, from, to) }

func (c *Conditions) garbles(from, to Place) bool { return covers(c.Garbled, from, to) }

func covers(cuts []Cut, from, to Place) bool {
	for _, cut := range cuts {
		if from.in(cut.From) && to.in(cut.To) {
			return true
		}
	}
	return false
}
