package oracle

import (
	"encoding/binary"
	"encoding/hex"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"lukechampine.com/blake3"

	"github.com/tidemark-db/tidemark/lab/payments"
)

// This file was written from docs/reference/checksum.md alone.

type digest = [32]byte

type tableSum struct {
	lanes [1024]uint16
	rows  uint64
}

// largeAbove is the length of text above which a value is an element of its own.
const largeAbove = 512

// shape is what the checksum says of a table besides its rows.
type shape struct {
	ID      uint64   `json:",string"`
	Parents []string // every ancestor
	Columns []column // by rising id
	Binding []int
}

type column struct {
	ID         int
	Name, Type string
	Birth      *[]byte
}

// add takes a row with no NULLs, birth values or large values, whose columns have the ids 1, 2 and so on.
func (t *tableSum) add(values ...string) {
	var image []byte
	for i, value := range values {
		image = appendValue(image, i+1, value)
	}
	t.addElement(image)
	t.rows++
}

// addRow takes any row, as its values by name. NULL is nil.
func (t *tableSum) addRow(s shape, values map[string]*string) {
	var image, key []byte
	var large []column
	for _, c := range s.Columns {
		value, binds := values[c.Name], slices.Contains(s.Binding, c.ID)
		var entry []byte
		switch {
		case value == nil && c.Birth == nil, value != nil && c.Birth != nil && *value == string(*c.Birth):
		case value == nil:
			entry = binary.AppendUvarint([]byte("\x00N"), uint64(c.ID))
		case len(*value) > largeAbove && len(s.Binding) > 0 && !binds:
			entry = binary.AppendUvarint([]byte("\x00L"), uint64(c.ID))
			large = append(large, c)
		default:
			entry = appendValue(nil, c.ID, *value)
		}
		image = append(image, entry...)
		if binds {
			key = append(key, entry...)
		}
	}
	t.addElement(image)
	for _, c := range large {
		t.addElement(append(appendValue([]byte("\x00V"), c.ID, string(key)), *values[c.Name]...))
	}
	t.rows++
}

func appendValue(image []byte, column int, value string) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(image, uint64(column)), uint64(len(value))), value...)
}

func (t *tableSum) addElement(element []byte) {
	var stretched [2048]byte
	hasher := blake3.New(len(stretched), nil)
	hasher.Write(element)
	hasher.Sum(stretched[:0])
	for i := range t.lanes {
		t.lanes[i] += binary.LittleEndian.Uint16(stretched[2*i:])
	}
}

func appendText(b []byte, text string) []byte {
	return append(binary.BigEndian.AppendUint32(b, uint32(len(text))), text...)
}

func (s shape) digest() digest {
	flags := map[bool]byte{false: 0, true: 1}
	text := binary.BigEndian.AppendUint64([]byte("tidemark shape 2\x00"), s.ID)
	text = binary.BigEndian.AppendUint32(text, uint32(len(s.Parents)))
	for _, parent := range slices.Sorted(slices.Values(s.Parents)) {
		text = appendText(text, parent)
	}
	for _, c := range s.Columns {
		text = appendText(appendText(binary.BigEndian.AppendUint64(text, uint64(c.ID)), c.Name), c.Type)
		text = append(text, flags[slices.Contains(s.Binding, c.ID)], flags[c.Birth != nil])
		if c.Birth != nil {
			text = appendText(text, string(*c.Birth))
		}
	}
	return blake3.Sum256(text)
}

func tableDigest(rows, shape digest) digest {
	return blake3.Sum256(slices.Concat([]byte("tidemark table 2\x00"), rows[:], shape[:]))
}

func (t *tableSum) digest() digest {
	var text []byte
	for _, lane := range t.lanes {
		text = binary.LittleEndian.AppendUint16(text, lane)
	}
	return blake3.Sum256(binary.BigEndian.AppendUint64(text, t.rows))
}

func rollUp(level string, parts map[string]digest) digest {
	text := []byte("tidemark " + level + " 2\x00")
	for _, name := range slices.Sorted(maps.Keys(parts)) {
		part := parts[name]
		text = append(appendText(text, name), part[:]...)
	}
	return blake3.Sum256(text)
}

// rowDigests gives the digest of the rows of each of the shard's tables.
func (s *Shard) rowDigests(layout payments.Layout) map[string]digest {
	text := func(n int64) string { return strconv.FormatInt(n, 10) }
	var bounds, accounts, ledger tableSum
	if s.First != 0 || s.End != 0 {
		bounds.add(text(s.First), text(s.End))
	}
	for _, row := range s.Accounts {
		accounts.add(text(row.ID), text(row.Balance), layout.Holder(row.ID))
	}
	for _, row := range s.Ledger {
		created := time.UnixMicro(row.CreatedAt).UTC().Format("2006-01-02 15:04:05.999999-07")
		ledger.add(text(row.ID), text(row.Account), text(row.Counterparty), text(row.Amount), created, layout.Memo(row.ID))
	}
	return map[string]digest{"bounds": bounds.digest(), "accounts": accounts.digest(), "ledger": ledger.digest()}
}

// tablesOf gives the digest of each of a node's tables, by schema.
func (s *Snapshot) tablesOf(node string, layout payments.Layout) map[string]map[string]digest {
	ofShards := map[string]map[string]digest{}
	for _, shard := range s.Shards {
		if shard.Node == node {
			ofShards[shard.Name] = shard.rowDigests(layout)
		}
	}
	schemas := map[string]map[string]digest{}
	for _, table := range s.Tables {
		if table.Node != node {
			continue
		}
		rows := ofShards[table.Schema][table.Name]
		if table.Rows != nil {
			rows = *table.Rows
		}
		if schemas[table.Schema] == nil {
			schemas[table.Schema] = map[string]digest{}
		}
		schemas[table.Schema][table.Name] = tableDigest(rows, table.Shape)
	}
	// A table that the snapshot has read is part of the sync point, even if the standby does not list it.
	for schema, tables := range ofShards {
		for name, rows := range tables {
			if schemas[schema] == nil {
				schemas[schema] = map[string]digest{}
			}
			if _, listed := schemas[schema][name]; !listed {
				schemas[schema][name] = rows
			}
		}
	}
	return schemas
}

// checksum is what a sync point with exactly these rows must carry.
func (s *Snapshot) checksum(layout payments.Layout) string {
	nodes := map[string]digest{}
	var mu sync.Mutex
	var group sync.WaitGroup
	for _, node := range s.Nodes {
		group.Go(func() {
			schemas := map[string]digest{}
			for schema, tables := range s.tablesOf(node, layout) {
				schemas[schema] = rollUp("schema", tables)
			}
			mu.Lock()
			defer mu.Unlock()
			nodes[node] = rollUp("node", schemas)
		})
	}
	group.Wait()
	fleet := rollUp("fleet", nodes)
	return hex.EncodeToString(fleet[:])
}

// judgeChecksum ties the published checksum to rows that the other rules have tied to the clients' record.
func judgeChecksum(v *Verdict, s *Snapshot, layout payments.Layout, published Point) {
	v.Tried["checksums"]++
	if slices.ContainsFunc(s.Tables, func(t Table) bool { return t.Rows != nil }) {
		v.Tried["checksums_of_migrated_tables"]++
	}
	if want := s.checksum(layout); published.Checksum != want {
		v.Add(WrongChecksum, "%s has rows with the checksum %s, but %q was published", s.Name, want, published.Checksum)
	}
}
