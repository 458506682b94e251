package wire

import (
	"encoding/binary"
	"hash"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// MaxFrameRecords bounds a frame's records before compression. An ordinary message from the plugin fits in one frame.
const MaxFrameRecords = 320 << 10

// LastCut is the U of the frame's last cut, or 0.
func (f *Frame) LastCut() fleet.Timestamp {
	if len(f.Cuts) == 0 {
		return 0
	}
	return f.Cuts[len(f.Cuts)-1].GetPosition().Value().U
}

// IsHeartbeat tells whether the frame has no records, cuts or outcome.
func (f *Frame) IsHeartbeat() bool { return f.RecordsSize == 0 && len(f.Cuts) == 0 && f.Outcome == nil }

// Sum is what the frame's checksum should be.
func (f *Frame) Sum() uint32 {
	sum := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	writeFields(sum, f.Records, f.Number, uint64(f.RecordsSize), f.Remaining, uint64(f.Low), uint64(f.High), uint64(len(f.Cuts)))
	f.WritePieceFields(sum)
	for _, cut := range f.Cuts {
		cut.WriteFields(sum)
	}
	for _, earlier := range f.EarlierSamples {
		earlier.GetSample().WriteFields(sum)
	}
	return sum.Sum32()
}

// WriteFields gives a hash all that the cut says. Protobuf has no canonical encoding, so the fields are listed here.
func (c *Cut) WriteFields(h hash.Hash) {
	at := c.GetPosition()
	sequences := c.GetSequences()
	writeFields(h, c.GetTags(), uint64(at.GetU()), at.GetResume(), uint64(at.GetMark()), at.GetMarkLsn(),
		uint64(c.GetSampledAt()), uint64(len(sequences)), uint64(len(c.GetFormerPositions())))
	if sound := c.GetSound(); len(sound) > 0 {
		writeFields(h, sound)
	}
	for _, id := range slices.Sorted(maps.Keys(sequences)) {
		writeFields(h, nil, sequences[id].numbers(id)...)
	}
	for _, former := range c.GetFormerPositions() {
		writeFields(h, nil, former.GetPosition().numbers(former.GetId())...)
	}
}

func writeFields(h hash.Hash, data []byte, numbers ...uint64) {
	b := make([]byte, 0, 64)
	for _, n := range append(numbers, uint64(len(data))) {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	h.Write(b)
	h.Write(data)
}

// MergeSamples gives what some cuts say of sequences, as one cut with no position and no tags. A later position replaces an earlier.
func MergeSamples(cuts ...*Cut) *Cut {
	merged := &Cut{Sequences: map[int64]*SequencePosition{}}
	for _, cut := range cuts {
		maps.Copy(merged.Sequences, cut.GetSequences())
		merged.FormerPositions = append(merged.FormerPositions, cut.GetFormerPositions()...)
		merged.SampledAt = max(merged.SampledAt, cut.GetSampledAt())
	}
	return merged
}

// Sample is all that the frame brings of sequences, with the earlier samples.
func (f *Frame) Sample() *Cut {
	var samples []*Cut
	for _, earlier := range f.EarlierSamples {
		samples = append(samples, earlier.GetSample())
	}
	return MergeSamples(append(samples, f.Cuts...)...)
}

// numbers gives what a frame's checksum covers of the position of the sequence with this id.
func (p *SequencePosition) numbers(id int64) []uint64 {
	var called uint64
	if p.GetCalled() {
		called = 1
	}
	return []uint64{uint64(id), uint64(p.GetValue()), called}
}
