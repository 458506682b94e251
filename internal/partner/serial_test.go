package partner

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// numbered makes the numbering of a life's note. With a snapshot other than 0, the note is of a second run from that note on.
func numbered(life, number, snapshot int64) numbering {
	n, _ := binary.Append(nil, binary.BigEndian, []int64{life, number, -1})
	for at := number; at > number-repeatedNonces; at-- {
		nonce := uint32(7 * at)
		if snapshot != 0 && at > snapshot {
			nonce++
		}
		n = binary.BigEndian.AppendUint32(n, nonce)
	}
	return n
}

func TestANoteIsNeverReplacedByOneOfAnotherRun(t *testing.T) {
	const life, snapshot = 2, 100
	for last := int64(snapshot + 1); last < snapshot+3*repeatedNonces; last++ {
		notes := newNotebook("")
		notes.take(Note{Life: life}, numbered(life, 1, 0), Serial{})
		// Most of the first run's datagrams are late.
		for number := 1 + (last-1)%5; number <= last; number += 5 {
			for late := number; late > max(number-5, 0); late-- {
				if !notes.extend(Note{Life: life, Through: late}, numbered(life, late, 0), Ahead{}) {
					t.Fatalf("note %d got no answer after %d", late, number)
				}
			}
		}
		kept := notes.newest()
		for number := int64(snapshot + 1); number < snapshot+2*rememberedNonces; number++ {
			note, numbers := Note{Life: life, Through: 1e6}, numbered(life, number, snapshot)
			if notes.extend(note, numbers, Ahead{}) || notes.take(note, numbers, Serial{}) || notes.take(note, numbers, numbered(life, snapshot, 0).serial()) || notes.newest() != kept {
				t.Fatalf("the first run's note %d gave way to the second's %d", last, number)
			}
		}
		if far := numbered(life, last+1000, 0); notes.extend(Note{Life: life}, far, Ahead{}) || !notes.take(Note{Life: life}, far, kept.Serial) {
			t.Fatal("a gap must be bridged by the server's word, and only by that")
		}
		if !notes.take(Note{Life: life + 1}, numbered(life+1, 1, 0), Serial{}) || notes.newest().Serial.life() != life+1 {
			t.Fatal("a new life's note was not kept")
		}
	}
}

func TestASerialOutlivesItsProcessAndIsNeverMisread(t *testing.T) {
	path := filepath.Join(t.TempDir(), "east-n0")
	before, after := newNotebook(path), newNotebook(path)
	defer before.close()
	defer after.close()
	before.take(Note{Life: 2}, numbered(2, 10, 0), Serial{})
	pgtest.Must(t, before.sync())
	pgtest.Must(t, after.sync())
	if after.take(Note{Life: 2}, numbered(2, 11, 9), Serial{}) || !after.take(Note{Life: 2}, numbered(2, 11, 0), Serial{}) {
		t.Error("the next process cannot tell the two runs apart")
	}
	sound, err := os.ReadFile(path)
	pgtest.Must(t, err)
	for i := binary.Size(storedNote{}); i < len(sound); i++ {
		damaged := append([]byte(nil), sound...)
		damaged[i] ^= 2
		pgtest.Must(t, os.WriteFile(path, damaged, 0o600))
		if n, err := newNotebook(path).read(); !problem.Has(err, problem.Corrupt) {
			t.Fatalf("it read %x as %v, %v", damaged, n, err)
		}
	}
}
