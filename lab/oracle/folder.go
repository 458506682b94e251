package oracle

import (
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/zstd"

	"github.com/tidemark-db/tidemark/lab/payments"
)

// Folder is where a run's history is kept: history.json, a *.transfers file for each generator, and the snapshots.
type Folder string

// TransfersPath is where a generator of this name should record.
func (f Folder) TransfersPath(name string) string { return filepath.Join(string(f), name+".transfers") }

// TransferFiles lists the generators' records.
func (f Folder) TransferFiles() []string {
	paths, _ := filepath.Glob(f.TransfersPath("*")) // fails only for a bad pattern
	return paths
}

// SaveSnapshot adds a snapshot. Its file's name starts with U, so that they sort into the order that Judge needs.
func (f Folder) SaveSnapshot(s *Snapshot) error {
	file, err := os.CreateTemp(string(f), fmt.Sprintf("%019d-*.snapshot", s.U))
	if err != nil {
		return err
	}
	packed, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err == nil {
		err = errors.Join(gob.NewEncoder(packed).Encode(s), packed.Close())
	}
	return errors.Join(err, file.Close())
}

// Save writes all of a history but its transfers and snapshots.
func (f Folder) Save(h History) error {
	text, err := json.Marshal(h)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(string(f), "history.json"), text, 0o644)
}

// Load reads the whole history. Snapshots are read only as they are asked for.
func (f Folder) Load() (History, error) {
	var h History
	text, err := os.ReadFile(filepath.Join(string(f), "history.json"))
	if err != nil {
		return h, err
	}
	if err := json.Unmarshal(text, &h); err != nil {
		return h, fmt.Errorf("cannot read the history in %s: %w", f, err)
	}
	snapshots, _ := filepath.Glob(filepath.Join(string(f), "*.snapshot"))
	h.Snapshots = func(yield func(*Snapshot, error) bool) {
		for _, path := range snapshots {
			if !yield(loadSnapshot(path)) {
				return
			}
		}
	}
	return h, payments.ReadRecords(f.TransferFiles(), func(t *payments.Transfer) { h.Transfers = append(h.Transfers, *t) })
}

func loadSnapshot(path string) (*Snapshot, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	packed, err := zstd.NewReader(file)
	if err != nil {
		return nil, err
	}
	defer packed.Close()
	s := new(Snapshot)
	if err := gob.NewDecoder(packed).Decode(s); err != nil {
		return nil, fmt.Errorf("cannot read the snapshot %s: %w", path, err)
	}
	return s, nil
}

// Judge loads the history and judges it.
func (f Folder) Judge() (Verdict, error) {
	history, err := f.Load()
	if err != nil {
		return Verdict{}, err
	}
	return Judge(history)
}
