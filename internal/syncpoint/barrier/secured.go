package barrier

import "github.com/tidemark-db/tidemark/internal/fleet"

// Secured says that a node holds all its changes up to Through durably, in its tables or its spool.
type Secured struct {
	// Earliest is the lowest target that the node can apply up to exactly. It is just above the ledger's head, except after an
	// initial copy, which leaves the node somewhere beyond. Until that place is known, it is the end of time.
	Earliest, Through fleet.Timestamp
	// Twice is the part of Through that would outlive the machine of the node's leader.
	Twice fleet.Timestamp
	// Sound has the lines that its twin has found sound.
	Sound fleet.Runs
}

// Watermark is the highest sound line up to which every one of the nodes could apply what it holds, or 0 if there is none.
func Watermark(nodes []fleet.NodeName, held map[fleet.NodeName]Secured, order Order) fleet.Timestamp {
	var earliest, through fleet.Timestamp
	sound := make([]fleet.Runs, len(nodes))
	for i, node := range nodes {
		earliest, sound[i] = max(earliest, held[node].Earliest), held[node].Sound
		if i == 0 || held[node].Through < through {
			through = held[node].Through
		}
	}
	return order.Highest(sound, earliest, through)
}
