package word

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Relayed judges the frames that come from another server of a standby node, before they enter the spool. Those that come
// from the twin itself need no judging, because TLS has shown who sent them. It belongs to one stream.
//
// It admits no records or samples that the primary did not send, and only cuts that go on from the last without a gap. Rows and
// schema changes that are withheld or repeated then fail to add up to the cuts' checksums when they are applied.
type Relayed struct {
	Checker
	// At is the spool's newest cut. Its Resume is zero if only its U is known.
	At fleet.Position
	// CopiedAt is the timestamp up to which the node's copy may hold commits that the stream rightly leaves out.
	CopiedAt fleet.Timestamp
	// Filter says which those are, as HashFilter gives it. It is nil on a replica, which does not know and believes its leader.
	Filter []byte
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
	w := f.Word
	if err := r.authenticate(w); err != nil {
		return err
	}
	// A spool drops the records of a frame when none of its commits counts any more.
	dropped := len(f.Records) == 0 && f.RecordsSize == 0 && f.Remaining == 0 && f.Piece == nil && f.Outcome == nil
	if !dropped && !bytes.Equal(hashRecords(f), w.Records) {
		return errors.New("its records are not those that were signed")
	}
	if !bytes.Equal(hashCuts(f.Cuts...), w.Cuts) {
		return errors.New("its cuts are not those that were signed")
	}
	for _, earlier := range f.EarlierSamples {
		if err := r.authenticate(earlier.GetWord()); err != nil {
			return err
		}
		if !bytes.Equal(hashCuts(earlier.GetSample()), earlier.Word.Sample) {
			return errors.New("a sample of sequences is not the one that was signed")
		}
	}
	switch {
	case f.LastCut() <= r.At.U:
	case fleet.Timestamp(w.After) > r.At.U:
		return fmt.Errorf("it follows the cut at %v, and the spool ends at %v", fleet.Timestamp(w.After), r.At.U)
	case fleet.Timestamp(w.FilteredThrough) > max(r.CopiedAt, r.At.U):
		return errors.New("its stream was asked to leave out commits that the copy lacks")
	case r.At.U < r.CopiedAt && r.Filter != nil && !bytes.Equal(w.Filter, r.Filter):
		return errors.New("its stream was asked to leave out other commits than those that the copy holds")
	case fleet.LSN(w.ReadFrom) > r.At.Resume && r.At.Resume != 0:
		// This refuses no honest stream, which matters in a failover. A cut's Resume depends only on the log, and not on where its
		// stream began. And it never falls from one cut to the next.
		return fmt.Errorf("its stream began at %v in the log, and so may lack commits from %v on", fleet.LSN(w.ReadFrom), r.At.Resume)
	}
	return nil
}

// HashFilter stands for the commits that a stream leaves out because a copy holds them. It is nil if there is no copy.
func HashFilter(overlap *wire.Overlap) []byte {
	if overlap == nil {
		return nil
	}
	hash := sha256.New()
	fmt.Fprintln(hash, overlap.ReadyAt)
	for _, copied := range overlap.Snapshots {
		fmt.Fprintf(hash, "%q %d\n", copied.Snapshot, slices.Sorted(slices.Values(copied.Tables)))
	}
	return hash.Sum(nil)
}

func hashRecords(f *wire.Frame) []byte {
	hash := sha256.New()
	hash.Write(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, f.RecordsSize), f.Remaining))
	hash.Write(f.Records)
	if f.Piece != nil || f.Outcome != nil { // this is longer, so no other frame can have the same
		plain := hash.Sum(nil)
		f.WritePieceFields(hash)
		return hash.Sum(plain)
	}
	return hash.Sum(nil)
}

func hashCuts(cuts ...*wire.Cut) []byte {
	hash := sha256.New()
	for _, cut := range cuts {
		cut.WriteFields(hash)
	}
	return hash.Sum(nil)
}
