package resync

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"lukechampine.com/blake3"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// extentSize is how much of a bucket waits in memory, and is then written at once.
	extentSize = 4 << 10
	hashers    = 3
	// takenBack is the bit of a filed key which says that its row is to be uncounted.
	takenBack = 1
)

// salt names rows. Each round has a new one, so two rows whose keys collide fail one round and not the next.
type salt []byte

func (s salt) key(image change.Image) uint64 {
	var hash [32]byte
	if len(image) <= 1000 {
		hash = blake3.Sum256(append(append(make([]byte, 0, 1024), s...), image...))
	} else {
		hasher := blake3.New(len(hash), nil)
		hasher.Write(s)
		hasher.Write(image)
		hasher.Sum(hash[:0])
	}
	return binary.BigEndian.Uint64(hash[:]) &^ takenBack
}

// entry says how often a table holds the row that has some key. Only a table with no primary key can hold it twice.
type entry struct{ key, copies uint64 }

// symbol stands for the entry in a sketch. So a row of which the twins have different numbers is removed and sent as a whole.
func (e entry) symbol() uint64 { return e.key ^ scramble(e.copies) }

func symbolsOf(entries []entry) []uint64 {
	symbols := make([]uint64, len(entries))
	for i, e := range entries {
		symbols[i] = e.symbol()
	}
	return symbols
}

// pile is a tally of some tables: the sum of each, and the keys of its rows. The keys are in a file, and in buckets that each fit
// into memory. It is a scan.Sink.
type pile struct {
	salt    salt
	hashing errgroup.Group

	mu     sync.Mutex
	file   *os.File
	end    int64
	tables map[change.TableID]*tally
}

type tally struct {
	sum     checksum.Sum
	buckets []bucket
}

type bucket struct {
	extents []int64
	pending []byte
}

func bucketOf(key uint64, buckets int) int { return int(key >> 32 * uint64(buckets) >> 32) }

func newPile(cfg *config.Config, server config.Server, open *wire.CompareOpen) (*pile, error) {
	file, err := scratchFile(cfg, server)
	p := &pile{salt: open.Salt, file: file, tables: map[change.TableID]*tally{}}
	p.hashing.SetLimit(hashers)
	for _, t := range open.Tables {
		p.tables[change.TableID(t.Id)] = &tally{buckets: make([]bucket, t.Buckets)}
	}
	return p, err
}

// scratchFile has no name, so nothing is left of it after a crash.
func scratchFile(cfg *config.Config, server config.Server) (*os.File, error) {
	dir := filepath.Join(cfg.StateDir, string(server.Name))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, diskTrouble(err)
	}
	file, err := os.CreateTemp(dir, "resync")
	if err != nil {
		return nil, diskTrouble(err)
	}
	return file, diskTrouble(os.Remove(file.Name()))
}

func diskTrouble(err error) error {
	if err == nil {
		return nil
	}
	return problem.New("state_dir", "could not keep the keys of a resync: %w", err).
		WithHint("Check the room and the health of the disk that has state_dir. A resync needs 24 bytes there for each row of its largest table.")
}

func (p *pile) close() {
	_ = p.wait()
	p.file.Close()
}

// wait returns once all that Count was given is in the pile.
func (p *pile) wait() error { return p.hashing.Wait() }

// Count makes a delta's changes, or takes them back.
func (p *pile) Count(table change.TableID, flow change.Flow, back bool) error {
	delta, err := whole(flow)
	if err != nil {
		return err
	}
	if len(delta) < extentSize { // the log's changes come one by one
		return p.count(table, delta, back)
	}
	delta = slices.Clone(delta)
	p.hashing.Go(func() error { return p.count(table, delta, back) })
	return nil
}

// whole gives a delta that is good for as long as the flow is.
func whole(flow change.Flow) (change.Delta, error) {
	if flow.Rest == nil {
		return flow.Head, nil
	}
	return io.ReadAll(flow.Reader())
}

func (p *pile) count(table change.TableID, delta change.Delta, back bool) error {
	var sum checksum.Sum
	var keys []uint64
	if err := errors.Join(sum.Apply(delta), eachElement(delta, func(element change.Image, isNew bool) error {
		key := p.salt.key(element)
		if isNew == back {
			key |= takenBack
		}
		keys = append(keys, key)
		return nil
	})); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	t := p.tables[table]
	if back {
		t.sum.Subtract(&sum)
	} else {
		t.sum.Add(&sum)
	}
	for _, key := range keys {
		b := &t.buckets[bucketOf(key, len(t.buckets))]
		if b.pending = binary.BigEndian.AppendUint64(b.pending, key); len(b.pending) < extentSize {
			continue
		}
		if _, err := p.file.WriteAt(b.pending, p.end); err != nil {
			return diskTrouble(err)
		}
		b.extents, b.pending = append(b.extents, p.end), b.pending[:0]
		p.end += extentSize
	}
	return nil
}

// Forget uncounts all of a table.
func (p *pile) Forget(table change.TableID) error {
	err := p.wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.tables[table] = &tally{buckets: make([]bucket, len(p.tables[table].buckets))}
	return err
}

// entries gives what a bucket comes to, in order of key. It is for after wait.
func (p *pile) entries(table change.TableID, number int) ([]entry, error) {
	t := p.tables[table]
	if t == nil || number >= len(t.buckets) {
		return nil, problem.New(problem.WrongPeer, "cannot compare bucket %d of table %d: it is not part of this round", number, table)
	}
	b := t.buckets[number]
	keys := make([]uint64, 0, (len(b.extents)+1)*extentSize/8)
	add := func(filed []byte) {
		for ; len(filed) > 0; filed = filed[8:] {
			keys = append(keys, binary.BigEndian.Uint64(filed))
		}
	}
	add(b.pending)
	extent := make([]byte, extentSize)
	for _, offset := range b.extents {
		if _, err := p.file.ReadAt(extent, offset); err != nil {
			return nil, diskTrouble(err)
		}
		add(extent)
	}
	slices.Sort(keys) // so each key is counted before it is taken back
	var entries []entry
	for _, key := range keys {
		last := len(entries) - 1
		switch known := last >= 0 && entries[last].key == key&^takenBack; {
		case key&takenBack == 0 && known:
			entries[last].copies++
		case key&takenBack == 0:
			entries = append(entries, entry{key, 1})
		case !known:
			return nil, problem.New(problem.Diverged, "cannot tell what table %d held: its log removes a row that it never had", table).
				WithHint(`The primary's rows were changed behind its log. The resync starts again from a later moment.`)
		case entries[last].copies == 1:
			entries = entries[:last]
		default:
			entries[last].copies--
		}
	}
	return entries, nil
}
