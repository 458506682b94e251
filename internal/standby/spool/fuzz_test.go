package spool

import (
	"context"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Any frame that a twin can send is summed, indexed and offered without harm.
func FuzzFrame(f *testing.F) {
	tagged := frame(1, 5, 15, 10)
	tagged.Records, tagged.Cuts[0].Tags, tagged.Cuts[0].Sequences = nil, make([]byte, 30), map[int64]*wire.SequencePosition{1: {Value: 2}}
	for _, seed := range []*wire.Frame{{}, tagged, {Low: -5, High: 1 << 62, Cuts: []*wire.Cut{{}}}} {
		text, _ := proto.Marshal(seed)
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		sent := &wire.Frame{}
		if proto.Unmarshal(text, sent) != nil {
			return
		}
		sent.Sum()
		for _, cut := range sent.Cuts {
			for range cut.TableTags() {
			}
		}
		s := create(t, 1<<20)
		if s.Append(t.Context(), sent) != nil {
			return
		}
		offer, _ := s.Offer(0, 2500)
		ended, end := context.WithCancel(t.Context())
		end() // so that it does not wait for the rest of a batch
		_ = s.Read(ended, offer, func(read *wire.Frame) error {
			if read.Sum() != sent.Sum() {
				t.Errorf("%v came back as %v", sent, read)
			}
			return nil
		})
	})
}

// Whatever overwrites a file, a frame is read as it was written or not at all.
func FuzzDamagedFile(f *testing.F) {
	f.Add(uint8(0), []byte{0, 0, 0, 0})
	f.Add(uint8(9), []byte("damage"))
	f.Fuzz(func(t *testing.T, offset uint8, damage []byte) {
		written := frame(1, 5, 15, 10)
		s := create(t, 1<<20, written)
		if _, err := s.segments[0].file.WriteAt(damage, int64(offset)); err != nil {
			t.Fatal(err)
		}
		if read, err := s.index[0].read(); !problem.Has(err, problem.Corrupt) && (len(read) != 1 || !proto.Equal(read[0], written)) {
			t.Fatalf("read %v, %v", read, err)
		}
		again, err := Open(s.dir, 1<<20)
		if err != nil {
			t.Fatal(err)
		}
		defer again.Close()
		if err := again.Remains(0, func(read *wire.Frame) error {
			if !proto.Equal(read, written) {
				t.Errorf("read %v after a restart", read)
			}
			return nil
		}); err != nil {
			t.Fatal(err)
		}
	})
}
