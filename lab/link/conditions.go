// Package link stands in for the network between sites: a TCP proxy with delay, a bandwidth cap and silent partitions.
//
// It never loses, repeats or reorders the bytes of a connection. Across a partition nothing passes, not even a close
// or a refusal, and what was held arrives when the partition ends, as retransmissions would.
package link

import "time"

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
}

// Conditions is the state of the whole network. Between sites with no path, bytes pass at once.
type Conditions struct {
	Paths []Path `json:"paths"`
	Cuts  []Cut  `json:"cuts"`
	// Garbled are the directions in which some packets arrive with one bit flipped.
	Garbled []Cut `json:"garbled,omitempty"`
}

func (c *Conditions) path(from, to Place) Path {
	for _, path := range c.Paths {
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
