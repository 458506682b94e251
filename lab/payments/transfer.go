package payments

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync"
)

// Outcome is what the client was told.
type Outcome uint8

// The outcomes. The zero value is Unknown, which claims the least.
const (
	// Unknown: the commit may have been sent, and no answer came.
	Unknown Outcome = iota
	// Acknowledged: the commit succeeded.
	Acknowledged
	// Refused: the transfer was never sent, or a server said that it did not commit.
	Refused
)

func (o Outcome) String() string { return [...]string{"unknown", "acknowledged", "refused"}[o] }

// Transfer is one transaction, as its client saw it. Times are microseconds since 1970 on the generator's clock.
type Transfer struct {
	ID            int64
	Debit, Credit int64 // accounts
	Amount        int64
	// Cross says that the accounts started on different nodes. Each then gets a ledger row.
	Cross bool

	Due   int64 // when the schedule wanted it sent
	Sent  int64 // no part of it left before this
	Ended int64 // when the client had its outcome

	Outcome Outcome
	// Protected says that it had tidemark.max_loss = 0, and that the client was not told of a suspension.
	Protected bool
	// Timestamp is the commit timestamp of an acknowledged transfer. Without Tidemark it is a WAL position of Server.
	Timestamp       int64
	Cluster, Server string // where the commit went, if it went anywhere
}

// FreshID starts a run of ids. It is random, and not from a seed, so that runs and generators do not meet in one ledger.
func FreshID() int64 { return rand.Int64N(1<<28) << 34 }

// Entry is a row of a ledger, less its memo, which follows from the id.
type Entry struct {
	ID, Account, Counterparty, Amount, CreatedAt int64
}

// TransferOf is the id of the transfer that wrote a ledger row.
func TransferOf(entry int64) int64 { return entry >> 1 }

// Entries are the ledger rows that the transfer writes: the debit's, and for a cross transfer the credit's.
func (t *Transfer) Entries() []Entry {
	entries := []Entry{
		{ID: t.ID << 1, Account: t.Debit, Counterparty: t.Credit, Amount: -t.Amount, CreatedAt: t.Due},
		{ID: t.ID<<1 | 1, Account: t.Credit, Counterparty: t.Debit, Amount: t.Amount, CreatedAt: t.Due},
	}
	if t.Cross {
		return entries
	}
	return entries[:1]
}

func (t *Transfer) String() string {
	return fmt.Sprintf("transfer %d (%d from %d to %d, sent at %d, %s at %d by %q with timestamp %d)",
		t.ID, t.Amount, t.Debit, t.Credit, t.Sent, t.Outcome, t.Ended, t.Server, t.Timestamp)
}

const recordBatch = 1024

// Recorder writes transfers to a file, in the order in which they end. It is safe for concurrent use.
type Recorder struct {
	mu      sync.Mutex
	file    *os.File
	encoder *gob.Encoder
	batch   []Transfer
	err     error
}

// NewRecorder creates the file.
func NewRecorder(path string) (*Recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &Recorder{file: file, encoder: gob.NewEncoder(file)}, nil
}

// Add records a transfer. An error in writing is reported by Close.
func (r *Recorder) Add(t Transfer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.batch = append(r.batch, t); len(r.batch) == recordBatch {
		r.flush()
	}
}

func (r *Recorder) flush() {
	if r.err == nil {
		r.err = r.encoder.Encode(r.batch)
	}
	r.batch = r.batch[:0]
}

// Close ends the record with an empty batch, so that one that was cut short cannot pass for a whole one.
func (r *Recorder) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.batch) > 0 {
		r.flush()
	}
	r.flush()
	return errors.Join(r.err, r.file.Close())
}

// ReadRecords calls visit for every transfer in the files, holding only one batch in memory.
func ReadRecords(paths []string, visit func(*Transfer)) error {
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		err = readRecord(file, visit)
		file.Close()
		if err != nil {
			return fmt.Errorf("cannot read the record %s (did its generator finish?): %w", path, err)
		}
	}
	return nil
}

func readRecord(r io.Reader, visit func(*Transfer)) error {
	decoder := gob.NewDecoder(bufio.NewReader(r))
	for {
		var batch []Transfer
		if err := decoder.Decode(&batch); err != nil || len(batch) == 0 {
			return err
		}
		for i := range batch {
			if batch[i].Outcome > Refused {
				return fmt.Errorf("transfer %d has no valid outcome", batch[i].ID)
			}
			visit(&batch[i])
		}
	}
}
