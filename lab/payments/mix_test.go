package payments

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"testing"
)

func TestMixHasItsStatedShares(t *testing.T) {
	t.Parallel()
	const draws = 400_000
	layout := Layout{Nodes: 4, Shards: 160, Accounts: 2000}
	near := func(what string, count int, want float64) {
		t.Helper()
		if got := float64(count) / draws; math.Abs(got-want) > 0.05*want {
			t.Errorf("%s: a share of %.4f, want %.4f", what, got, want)
		}
	}
	for _, hot := range []bool{false, true} {
		var cross, firstNode, firstShard, withinFirstShard, busiestAccounts int
		mix := newMixer(layout, hot, 1)
		for range draws {
			transfer, node := mix.draw()
			if from, to := transfer.Debit/80_000, transfer.Credit/80_000; from != int64(node) || transfer.Cross != (from != to) || transfer.Debit == transfer.Credit {
				t.Fatalf("drew %s for node %d", &transfer, node)
			}
			for count, holds := range map[*int]bool{
				&cross: transfer.Cross, &firstNode: node == 0, &firstShard: transfer.Debit < 2000,
				&withinFirstShard: max(transfer.Debit, transfer.Credit) < 2000, &busiestAccounts: transfer.Debit%2000 == 0,
			} {
				if holds {
					*count++
				}
			}
		}
		near("across nodes", cross, 0.1)
		near("a shard's busiest account", busiestAccounts, 1/8.47) // the sum of k^-0.99 up to 2,000
		if hot {
			near("within the hot shard", withinFirstShard, 0.5)
		} else {
			near("one node", firstNode, 0.25)
			near("a node's busiest shard", firstShard, 0.25/11.27) // the sum of k^-0.5 up to 40
		}
	}
}

func FuzzReadRecord(f *testing.F) {
	path := filepath.Join(f.TempDir(), "record")
	recorder, err := NewRecorder(path)
	if err != nil {
		f.Fatal(err)
	}
	recorder.Add(Transfer{ID: 1, Outcome: Acknowledged, Server: "east-n0"})
	if err := recorder.Close(); err != nil {
		f.Fatal(err)
	}
	whole, _ := os.ReadFile(path)
	for length := range whole {
		if readRecord(bytes.NewReader(whole[:length]), func(*Transfer) {}) == nil {
			f.Fatalf("a record cut to %d bytes passed for a whole one", length)
		}
	}
	f.Add(whole)
	f.Fuzz(func(_ *testing.T, record []byte) {
		_ = readRecord(bytes.NewReader(record), func(t *Transfer) { _ = t.String() })
	})
}
