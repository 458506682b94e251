package word

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Relayed judges the frames that come from another server of a standby node, before they enter the spool. Those that come
// from the twin itself need no judging, because TLS has shown who sent them. It belongs to one stream.
//
// It admits no records that the primary did not send, and only cuts that go on from the last without a gap. Records that are
// withheld or repeated then fail to add up to the cuts' checksums when they are applied.
type Relayed struct {
	Checker
	// At is the spool's newest cut. Its Resume is zero if only its U is known.
	At fleet.Position
	// CopiedAt is the timestamp up to which the node's copy may hold commits that the stream rightly leaves out.
	CopiedAt fleet.Timestamp
}

// Admit fails unless the frame is as the primary sent it, and continues the spool.
func (r *Relayed) Admit(f *wire.Frame) error {
	if r.Keys == nil {
		return nil
	}
	if err := r.judge(f); err != nil {
		return problem.New(problem.Forbidden, "cannot use a frame from another server of node %q without the primary's word: %w", r.Node, err).
			WithHint("The twin sends it again. If this repeats, the key of that server's agent may be in other hands.")
	}
	if f.LastCut() > r.At.U {
		r.At = f.Cuts[len(f.Cuts)-1].GetPosition().Value()
	}
	return nil
}

func (r *Relayed) judge(f *wire.Frame) error {
	if f.IsDiscard() {
		return nil // a spool also says this of its own accord, and it can only make a later commit lack its pieces
	}
	w := f.Word
	if err := r.authenticate(w); err != nil {
		return err
	}
	// A spool drops the records of a frame when none of its commits counts any more.
	dropped := len(f.Records) == 0 && f.RecordsSize == 0 && f.Remaining == 0 && f.Placement() == nil
	if !dropped && !bytes.Equal(hashRecords(f), w.Records) {
		return errors.New("its records are not those that were signed")
	}
	if cuts, err := hashCuts(f.Cuts); err != nil || !bytes.Equal(cuts, w.Cuts) {
		return errors.New("its cuts are not those that were signed")
	}
	switch {
	case f.LastCut() <= r.At.U:
	case fleet.Timestamp(w.After) > r.At.U:
		return fmt.Errorf("it follows the cut at %v, and the spool ends at %v", fleet.Timestamp(w.After), r.At.U)
	case fleet.Timestamp(w.FilteredThrough) > r.CopiedAt:
		return errors.New("its stream was asked to leave out commits that the copy lacks")
	case fleet.LSN(w.ReadFrom) > r.At.Resume && r.At.Resume != 0 && !r.Role.CatchingUp:
		// Two honest streams can close one cut at different marks, so this may refuse too much. That costs nothing while the
		// twin can send the frames again, but in a failover they may be the only copy.
		return fmt.Errorf("its stream began at %v in the log, and so may lack commits from %v on", fleet.LSN(w.ReadFrom), r.At.Resume)
	}
	return nil
}

func hashRecords(f *wire.Frame) []byte {
	hash := sha256.New()
	hash.Write(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, f.RecordsSize), f.Remaining))
	placement := f.Placement()
	hash.Write(append(binary.BigEndian.AppendUint64(nil, uint64(len(placement))), placement...))
	hash.Write(f.Records)
	return hash.Sum(nil)
}

// hashCuts covers every field that a cut has or will have, but for the samples of sequences: a spool merges those when it
// relays, and they are in no checksum.
func hashCuts(cuts []*wire.Cut) ([]byte, error) {
	hash := sha256.New()
	for _, cut := range cuts {
		bare := proto.CloneOf(cut)
		bare.Sequences, bare.SampledAt = nil, 0
		encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(bare)
		if err != nil {
			return nil, err
		}
		hash.Write(binary.BigEndian.AppendUint64(nil, uint64(len(encoded))))
		hash.Write(encoded)
	}
	return hash.Sum(nil), nil
}
