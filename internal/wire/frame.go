package wire

import (
	"encoding/binary"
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

// Sum is what the frame's checksum should be. Protobuf has no canonical encoding, so the fields are listed here.
func (f *Frame) Sum() uint32 {
	table := crc32.MakeTable(crc32.Castagnoli)
	var sum uint32
	add := func(data []byte, numbers ...uint64) {
		b := make([]byte, 0, 64)
		for _, n := range append(numbers, uint64(len(data))) {
			b = binary.BigEndian.AppendUint64(b, n)
		}
		sum = crc32.Update(crc32.Update(sum, table, b), table, data)
	}
	add(f.Records, f.Number, uint64(f.RecordsSize), f.Remaining, uint64(f.Low), uint64(f.High), uint64(len(f.Cuts)))
	for _, cut := range f.Cuts {
		at := cut.GetPosition()
		add(cut.Tags, uint64(at.GetU()), at.GetResume(), uint64(at.GetMark()), at.GetMarkLsn(), uint64(cut.SampledAt), uint64(len(cut.Sequences)))
		for _, id := range slices.Sorted(maps.Keys(cut.Sequences)) {
			add(nil, cut.Sequences[id].numbers(id)...)
		}
		for _, former := range cut.FormerPositions {
			add(nil, former.GetPosition().numbers(former.GetId())...)
		}
	}
	return sum
}

// numbers gives what a frame's checksum covers of the position of the sequence with this id.
func (p *SequencePosition) numbers(id int64) []uint64 {
	var called uint64
	if p.GetCalled() {
		called = 1
	}
	return []uint64{uint64(id), uint64(p.GetValue()), called}
}
