// Package second keeps a standby node's stream on a second machine of its region, until the archive has those commits.
//
// A node's own spool lets go of a commit once it is in the node's tables, and both are on one machine. So the leader also seals each
// frame into a second spool of its own, and a partner copies that: a neighbour's agent, or else a coordinator. The leader's copy is
// there so that a new partner can start at the archive's end. The partner's copy serves three ends:
//
//   - With the archive, it refills a node that has lost its disk, even if the primary is lost too.
//   - While the leader is silent, the partner takes the stream from the twin, and the secured watermark goes on.
//   - The primary's slot need not wait for an archive that is away.
//
// A second spool is plainly the twin's stream in one reign, between two timestamps. It holds no frame from which a copy's commits were
// left out, so it continues any tables of the node that stand within it.
//
// Keeper is the part of every process, and Copies is the leader's. See journal/a-second-spool.md.
package second

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Kept is what one process has of a node's second spool.
type Kept struct {
	Node  fleet.NodeName
	Reign fleet.Epoch
	// It has the commits above Starts, up to Received. Those up to Durable would survive a loss of power.
	Starts, Durable, Received fleet.Timestamp
	// Grounded says that the node's rows as of Starts exist off its leader's machine: in the archive, or on a replica. If they do
	// not, the frames are of no use without that machine.
	Grounded bool
	// Trouble says why it takes no more frames, or is empty.
	Trouble string
	Bytes   int64
	// Refill is about how long an empty server would take to reach Received.
	Refill     time.Duration
	StandingIn bool
}

// These are the Trouble of a spool that has reached its limit, and of one whose next frames cannot be had.
const (
	isFull    = "it is full"
	hasMissed = "it has missed some commits"
)

// Continues reports whether it has the commits that follow u.
func (k Kept) Continues(u fleet.Timestamp) bool { return k.Starts <= u && u < k.Received }

func (k Kept) isEmpty() bool { return k.Received <= k.Starts }

func (k Kept) message() *wire.Kept {
	return &wire.Kept{
		Node: string(k.Node), Reign: uint64(k.Reign), Starts: int64(k.Starts), Durable: int64(k.Durable), Received: int64(k.Received),
		Grounded: k.Grounded, Trouble: k.Trouble, Bytes: k.Bytes, RefillMs: k.Refill.Milliseconds(), StandingIn: k.StandingIn,
	}
}

// KeptOf converts from a message.
func KeptOf(m *wire.Kept) Kept {
	return Kept{
		Node: fleet.NodeName(m.GetNode()), Reign: fleet.Epoch(m.GetReign()), Starts: fleet.Timestamp(m.GetStarts()),
		Durable: fleet.Timestamp(m.GetDurable()), Received: fleet.Timestamp(m.GetReceived()), Grounded: m.GetGrounded(), Trouble: m.GetTrouble(),
		Bytes: m.GetBytes(), Refill: time.Duration(m.GetRefillMs()) * time.Millisecond, StandingIn: m.GetStandingIn(),
	}
}
