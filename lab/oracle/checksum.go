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
	lanes [256]uint64
	rows  uint64
}

// add takes a row with no NULLs, whose columns have the ids 1, 2 and so on.
func (t *tableSum) add(values ...string) {
	var image []byte
	for i, value := range values {
		image = appendValue(image, i+1, value)
	}
	t.addImage(image)
}

func appendValue(image []byte, column int, value string) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(image, uint64(column)), uint64(len(value))), value...)
}

func (t *tableSum) addImage(image []byte) {
	var stretched [2048]byte
	hasher := blake3.New(len(stretched), nil)
	hasher.Write(image)
	hasher.Sum(stretched[:0])
	for i := range t.lanes {
		t.lanes[i] += binary.LittleEndian.Uint64(stretched[8*i:])
	}
	t.rows++
}

func (t *tableSum) digest() digest {
	var text []byte
	for _, lane := range t.lanes {
		text = binary.LittleEndian.AppendUint64(text, lane)
	}
	return blake3.Sum256(binary.BigEndian.AppendUint64(text, t.rows))
}

// entry is what stands for the table in its schema. The columns are in the order of their ids.
func (t *tableSum) entry(columns []pastColumn, parents []string) digest {
	text := binary.BigEndian.AppendUint32([]byte("tidemark heading 1\x00"), uint32(len(columns)))
	for _, column := range columns {
		text = appendName(binary.BigEndian.AppendUint32(text, uint32(column.ID)), column.Name)
	}
	for _, parent := range slices.Sorted(slices.Values(parents)) {
		text = appendName(text, parent)
	}
	heading := blake3.Sum256(text)
	ofRows := t.digest()
	return blake3.Sum256(slices.Concat([]byte("tidemark table 1\x00"), heading[:], binary.BigEndian.AppendUint64(nil, t.rows), ofRows[:]))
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
	digests := map[string]digest{}
	for name, sum := range map[string]*tableSum{"bounds": &bounds, "accounts": &accounts, "ledger": &ledger} {
		if sum.rows > 0 {
			digests[name] = sum.entry(paymentsColumns[name], nil)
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
