// Package payments is the lab's workload: transfers between accounts, spread over shards and nodes.
//
// A transfer debits one account, credits another and writes a ledger row, so the sum of all balances never changes.
// Everything that a row holds follows from the seed and from the record of transfers, which lets an oracle rebuild it.
package payments

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
)

// OpeningBalance is what every account starts with.
const OpeningBalance = 1_000_000

// Layout is the data that a lab starts with.
//
// Account ids are dense, and each shard owns a range of them, which it states in its table "bounds". So a shard can be
// split or moved by one transaction that moves rows and bounds together, and clients find the new owner by asking.
type Layout struct {
	Nodes    int    `json:"nodes"`
	Shards   int    `json:"shards"`   // over all nodes
	Accounts int    `json:"accounts"` // in each shard
	Seed     uint64 `json:"seed"`
	// Documents is how many large rows each shard starts with. If there are any, the load is that of the workload "week":
	// some transfers also write a document, and a few clients pause in the middle of a commit.
	Documents int `json:"documents,omitempty"`
	// SlowClients has those clients pause with no documents too.
	SlowClients bool `json:"slow_clients,omitempty"`
}

// ShardName is the schema of the shard with this number.
func ShardName(shard int) string { return fmt.Sprintf("shard_%04d", shard) }

// ShardsOf gives the shards that start on a node: from first up to, but without, end.
func (l Layout) ShardsOf(node int) (first, end int) {
	return node * l.Shards / l.Nodes, (node + 1) * l.Shards / l.Nodes
}

// FirstAccount is the lowest account id that starts in a shard.
func (l Layout) FirstAccount(shard int) int64 { return int64(shard) * int64(l.Accounts) }

// TotalAccounts is one more than the highest account id.
func (l Layout) TotalAccounts() int64 { return l.FirstAccount(l.Shards) }

// Holder is the text of an account's row.
func (l Layout) Holder(account int64) string { return filler(l.Seed^0xacc0, account, 80) }

// Memo is the text of a ledger row.
func (l Layout) Memo(entry int64) string { return filler(l.Seed^0x1ed6e7, entry, 108) }

// filler is text with four random bits a letter, so that it compresses about as well as names and references do.
// Repeated padding would flatter the link.
func filler(seed uint64, id int64, length int) string {
	text := make([]byte, length)
	state, bits := mix(seed)^mix(uint64(id)), uint64(0)
	for i := range text {
		if i%16 == 0 {
			state += 0x9e3779b97f4a7c15
			bits = mix(state)
		}
		text[i] = "etaoinshrdlucmf "[bits&15]
		bits >>= 4
	}
	return string(text)
}

// mix is the finaliser of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

const layoutFile = "payments.json"

// Save leaves the layout in a lab's folder, for the generators.
func (l Layout) Save(dir string) error {
	text, err := json.MarshalIndent(l, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, layoutFile), append(text, '\n'), 0o644)
}

// ReadLayout reads what Save left.
func ReadLayout(dir string) (Layout, error) {
	var l Layout
	text, err := os.ReadFile(filepath.Join(dir, layoutFile))
	if err != nil {
		return l, fmt.Errorf("cannot find the payments data (was the lab started with --empty?): %w", err)
	}
	return l, json.Unmarshal(text, &l)
}
