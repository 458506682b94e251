package payments

import (
	"math"
	"math/rand/v2"
	"sort"
)

const (
	crossShare  = 0.10
	hotShare    = 0.50
	shardSkew   = 0.5
	accountSkew = 0.99
	// scatter is a prime. Multiplying by it spreads a shard's busy accounts over its pages and over both halves of a split.
	scatter = 1_000_003
)

// zipf draws ranks from 0 with weights 1/(rank+1)^skew. The standard library's needs a skew above 1.
type zipf []float64

func newZipf(n int, skew float64) zipf {
	z, sum := make(zipf, n), 0.0
	for i := range z {
		sum += math.Pow(float64(i+1), -skew)
		z[i] = sum
	}
	return z
}

func (z zipf) draw(r *rand.Rand) int { return sort.SearchFloat64s(z, r.Float64()*z[len(z)-1]) }

// mixer draws transfers. It works on the layout that the lab started with, so the load follows accounts as they move.
type mixer struct {
	layout   Layout
	hot      bool
	from     []int // as in Load
	random   *rand.Rand
	shards   []zipf // for each node
	accounts zipf
}

func newMixer(layout Layout, hot bool, seed uint64) *mixer {
	m := &mixer{layout: layout, hot: hot, random: rand.New(rand.NewPCG(layout.Seed, seed)), accounts: newZipf(layout.Accounts, accountSkew)}
	for node := range layout.Nodes {
		first, end := layout.ShardsOf(node)
		m.shards = append(m.shards, newZipf(end-first, shardSkew))
	}
	return m
}

// draw gives a transfer, and the node that its debit starts on.
func (m *mixer) draw() (t Transfer, node int) {
	t.Amount = 1 + m.random.Int64N(1000)
	if m.hot && m.random.Float64() < hotShare {
		for t.Debit = m.account(0); ; {
			if t.Credit = m.account(0); t.Credit != t.Debit {
				return t, 0
			}
		}
	}
	// The hot shard's transfers stay on their node, so the others cross more often to keep the share of the whole.
	share := crossShare
	if m.hot {
		share /= 1 - hotShare
	}
	node = m.random.IntN(m.layout.Nodes)
	if len(m.from) > 0 {
		node = m.from[m.random.IntN(len(m.from))]
	}
	other := node
	if t.Cross = m.layout.Nodes > 1 && m.random.Float64() < share; t.Cross {
		other = (node + 1 + m.random.IntN(m.layout.Nodes-1)) % m.layout.Nodes
	}
	for t.Debit = m.account(m.shard(node)); ; {
		if t.Credit = m.account(m.shard(other)); t.Credit != t.Debit {
			return t, node
		}
	}
}

func (m *mixer) shard(node int) int {
	first, _ := m.layout.ShardsOf(node)
	return first + m.shards[node].draw(m.random)
}

func (m *mixer) account(shard int) int64 {
	return m.layout.FirstAccount(shard) + int64(m.accounts.draw(m.random))*scatter%int64(m.layout.Accounts)
}
