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
	definition pastDefinition // its columns are in the order of their ids
	lanes      [256]uint64
	rows       uint64
}

// add takes a row with no NULLs.
func (t *tableSum) add(values ...string) {
	row := make([]*string, len(values))
	for i := range values {
		row[i] = &values[i]
	}
	t.addRow(row)
}

// addRow takes a value or nil for each column. It gives the row's key, which is the whole image if the table has no binding.
func (t *tableSum) addRow(row []*string) (key []byte) {
	var others [][]byte
	for i, column := range t.definition.Columns {
		entry := column.entry(row[i])
		if len(t.definition.Binding) == 0 || slices.Contains(t.definition.Binding, column.ID) {
			key = append(key, entry...)
		} else if entry != nil {
			others = append(others, entry)
		}
	}
	t.addElement(key)
	for _, entry := range others {
		t.addElement(append(entry, key...))
	}
	t.rows++
	return key
}

// entry gives what an image has for a value of the column, which may be nothing.
func (c pastColumn) entry(value *string) []byte {
	id := binary.AppendUvarint(make([]byte, 0, 64), uint64(c.ID))
	switch {
	case value == nil && c.Birth == nil:
		return nil
	case value == nil:
		return append([]byte("\x00N"), id...)
	case c.Birth != nil && *c.Birth == hex.EncodeToString([]byte(*value)):
		return nil
	}
	return append(binary.AppendUvarint(id, uint64(len(*value))), *value...)
}

func (t *tableSum) addElement(element []byte) {
	var stretched [2048]byte
	hasher := blake3.New(len(stretched), nil)
	hasher.Write(element)
	hasher.Sum(stretched[:0])
	for i := range t.lanes {
		t.lanes[i] += binary.LittleEndian.Uint64(stretched[8*i:])
	}
}

func (t *tableSum) digest() digest {
	var text []byte
	for _, lane := range t.lanes {
		text = binary.LittleEndian.AppendUint64(text, lane)
	}
	return blake3.Sum256(binary.BigEndian.AppendUint64(text, t.rows))
}

// entry is what stands for the table in its schema.
func (t *tableSum) entry() digest {
	d, version := t.definition, "1\x00"
	if len(d.Binding) > 0 || slices.ContainsFunc(d.Columns, func(c pastColumn) bool { return c.Birth != nil }) {
		version = "2\x00"
	}
	text := binary.BigEndian.AppendUint32([]byte("tidemark heading "+version), uint32(len(d.Columns)))
	for _, column := range d.Columns {
		text = appendName(binary.BigEndian.AppendUint32(text, uint32(column.ID)), column.Name)
		var flags byte
		if slices.Contains(d.Binding, column.ID) {
			flags = 1
		}
		if column.Birth != nil {
			birth, _ := hex.DecodeString(*column.Birth) // if it is malformed, the checksum will differ
			text = appendName(append(text, flags+2), string(birth))
		} else if version == "2\x00" {
			text = append(text, flags)
		}
	}
	for _, parent := range slices.Sorted(slices.Values(d.Parents)) {
		text = appendName(text, parent)
	}
	heading := blake3.Sum256(text)
	ofRows := t.digest()
	return blake3.Sum256(slices.Concat([]byte("tidemark table "+version), heading[:], binary.BigEndian.AppendUint64(nil, t.rows), ofRows[:]))
}

func appendName(text []byte, name string) []byte {
	return append(binary.BigEndian.AppendUint32(text, uint32(len(name))), name...)
}

func rollUp(level string, parts map[string]digest) digest {
	text := []byte("tidemark " + level + " 1\x00")
	for _, name := range slices.Sorted(maps.Keys(parts)) {
		part := parts[name]
		text = append(appendName(text, name), part[:]...)
	}
	return blake3.Sum256(text)
}

// tables gives the entry of each of the shard's tables that has rows.
func (s *Shard) tables(layout payments.Layout) map[string]digest {
	text := func(n int64) string { return strconv.FormatInt(n, 10) }
	sumOf := func(table string) tableSum {
		return tableSum{definition: pastDefinition{Columns: numbered(paymentsColumns[table]...), Binding: s.Bindings[table]}}
	}
	bounds, accounts, ledger := sumOf("bounds"), sumOf("accounts"), sumOf("ledger")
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
	digests := map[string]digest{}
	for name, sum := range map[string]*tableSum{"bounds": &bounds, "accounts": &accounts, "ledger": &ledger} {
		if sum.rows > 0 {
			digests[name] = sum.entry()
		}
	}
	return digests
}

// tablesOf gives the entry of each of a node's tables that has rows, by schema.
func (s *Snapshot) tablesOf(node string, layout payments.Layout) map[string]map[string]digest {
	schemas := map[string]map[string]digest{}
	for _, shard := range s.Shards {
		if shard.Node == node {
			schemas[shard.Name] = shard.tables(layout)
		}
	}
	for _, table := range s.Others {
		if table.Node != node || table.Rows == 0 {
			continue
		}
		if schemas[table.Schema] == nil {
			schemas[table.Schema] = map[string]digest{}
		}
		schemas[table.Schema][table.Name] = table.Entry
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
				if len(tables) > 0 {
					schemas[schema] = rollUp("schema", tables)
				}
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
	if len(s.Others) > 0 {
		v.Tried["checksums_of_migrated_tables"]++
	}
	if want := s.checksum(layout); published.Checksum != want {
		v.Add(WrongChecksum, "%s has rows with the checksum %s, but %q was published", s.Name, want, published.Checksum)
	}
}
