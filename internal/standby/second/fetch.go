package second

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/partner"
	"github.com/tidemark-db/tidemark/internal/standby/spool"
	"github.com/tidemark-db/tidemark/internal/syncpoint/word"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Source is a second spool of an agent's own node, and who has it.
type Source struct {
	partner.Candidate
	Kept
	// Silent says that its process did not answer a Survey, so that it may have any frames.
	Silent bool
}

// Sources may overlap.
type Sources []Source

// After gives the one that continues from u the furthest, or the zero Source.
func (all Sources) After(u fleet.Timestamp) (best Source) {
	for _, s := range all {
		if s.Continues(u) && s.Received > best.Received {
			best = s
		}
	}
	return best
}

// Reach is how far they lead on from u together. That is u itself if none continues it.
func (all Sources) Reach(u fleet.Timestamp) fleet.Timestamp {
	for next := all.After(u); next.Received > u; next = all.After(u) {
		u = next.Received
	}
	return u
}

// Of gives those of one reign.
func (all Sources) Of(reign fleet.Epoch) Sources {
	return slices.DeleteFunc(slices.Clone(all), func(s Source) bool { return s.Reign != reign })
}

// During gives those of the last reign that had begun by an epoch.
func (all Sources) During(epoch fleet.Epoch) Sources {
	var reign fleet.Epoch
	for _, s := range all {
		if s.Reign <= epoch {
			reign = max(reign, s.Reign)
		}
	}
	return all.Of(reign)
}

// candidates lists the other processes that may have a second spool of this agent's node.
func (k *Keeper) candidates(role fleet.Role) []partner.Candidate {
	if !slices.Contains(role.Nodes, k.Node) { // it has been retired
		role.Nodes = slices.Sorted(slices.Values(append(slices.Clone(role.Nodes), k.Node)))
	}
	return partner.Keepers(k.config(), role, k.Cluster, k.Node)
}

// Survey asks for the second spools of this agent's node.
func (k *Keeper) Survey(ctx context.Context, role fleet.Role) Sources {
	candidates := k.candidates(role)
	all := make(Sources, 1+len(candidates))
	if own, _, _ := k.find(ctx, k.Node); own != nil {
		all[0] = Source{Candidate: partner.Candidate{Name: k.Name}, Kept: own.kept()}
	}
	var asking sync.WaitGroup
	for i, c := range candidates {
		asking.Go(func() {
			kept, err := k.call(ctx, c, streamTimeout, &wire.TendRequest{})
			all[1+i] = Source{Candidate: c, Kept: kept, Silent: err != nil}
		})
	}
	asking.Wait()
	return all
}

// Release drops the node's second spools of streams that have ended, and reports whether none can be left.
func (k *Keeper) Release(ctx context.Context, role fleet.Role) (all bool) {
	all = true
	for _, source := range k.Survey(ctx, role) {
		var err error
		switch {
		case !hasEnded(role, k.Node, source.Reign):
		case source.Name == k.Name:
			var own *ward
			if own, err = k.open(k.Node); err == nil {
				err = own.clear()
			}
		default:
			_, err = k.call(ctx, source.Candidate, streamTimeout, &wire.TendRequest{Order: wire.TendRequest_DROP, Reign: uint64(source.Reign)})
		}
		all = all && err == nil && !source.Silent
	}
	return all
}

func (k *Keeper) call(ctx context.Context, c partner.Candidate, timeout time.Duration, request *wire.TendRequest) (Kept, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	conn, err := k.Transport.Shared(c.Address)
	if err != nil {
		return Kept{}, err
	}
	request.Node = string(k.Node)
	kept, err := wire.NewSecondSpoolClient(conn).Tend(ctx, request)
	return KeptOf(kept), wire.FromStatus(err)
}

func (k *Keeper) sealer() (word.Sealer, error) {
	keys, err := identity.NodeKeys(k.Config, config.Server{Name: fleet.ServerName(k.Name), Node: k.Node})
	return word.NewSealer(keys), err
}

// ErrSilent ends a Fetch from a source that has stopped answering.
var ErrSilent = errors.New("it does not send the frames that it was said to hold")

// Fetch brings all that a source has said it holds into a spool of this agent. A partner may be stolen, so each frame needs the word
// of the twin in role's reign.
func (k *Keeper) Fetch(ctx context.Context, role fleet.Role, from Source, into *spool.Stream) error {
	sealer, err := k.sealer()
	if err != nil {
		return err
	}
	relayed := word.Relayed{Checker: word.Checker{Keys: k.Transport.Keyring(), Role: role, Node: k.Node}, At: into.From}
	err = k.read(ctx, from, into.From.U, func(ctx context.Context, frame *wire.Frame) error {
		if err := sealer.Open(frame); err != nil {
			return err
		}
		if err := relayed.Admit(frame); err != nil {
			return err
		}
		if err := into.Append(ctx, frame); err != nil || frame.LastCut() < from.Received {
			return err
		}
		return spool.ErrEnough
	})
	if errors.Is(err, spool.ErrEnough) {
		return nil
	}
	return err
}

// read visits a source's frames, as they are sealed.
func (k *Keeper) read(ctx context.Context, from Source, after fleet.Timestamp, visit func(context.Context, *wire.Frame) error) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	silence := time.AfterFunc(streamTimeout, func() { end(ErrSilent) })
	defer silence.Stop()
	heard := func(ctx context.Context, frame *wire.Frame) error {
		silence.Stop() // the spool may be full for long
		defer silence.Reset(streamTimeout)
		return visit(ctx, frame)
	}
	if from.Name == k.Name {
		own, err := k.open(k.Node)
		if err != nil {
			return err
		}
		return own.frames.Relay(ctx, spool.Lineage{Reign: from.Reign}, after, func(frame *wire.Frame) error { return heard(ctx, frame) })
	}
	conn, err := k.Transport.Dial(from.Address)
	if err != nil {
		return err
	}
	defer conn.Close()
	stream, err := wire.NewSecondSpoolClient(conn).Read(ctx, &wire.ReadRequest{Node: string(k.Node), Reign: uint64(from.Reign), After: int64(after)})
	if err != nil {
		return spool.StreamError(ctx, from.Name, err)
	}
	return spool.Pour(ctx, from.Name, stream.Recv, heard)
}
