package commits

import (
	"cmp"
	"context"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Transaction is all that one transaction changed, on any node. It is good only until the Sink returns.
type Transaction struct {
	At fleet.Timestamp
	// Home is the node that took the timestamp. Before format 4 that was not recorded. It is then empty, and all the commits
	// that have this timestamp come as one, so that none is ever split.
	Home fleet.NodeName

	parts  []part // by node, and then in the order of its log
	buffer []byte
}

type part struct {
	*haul
	slice
}

func (p part) homeName() fleet.NodeName { return p.homes[p.home].Node }

// Change is a change to a row, or else to the schema. A row's images are good until the next Change.
type Change struct {
	Node   fleet.NodeName
	Table  *change.Definition
	Row    change.Pair
	Schema *SchemaChange
}

// Changes can be used more than once. An error is its last.
func (t *Transaction) Changes() iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		for _, p := range t.parts {
			records, err := p.shelf.get(p.extent, &t.buffer)
			for err == nil && len(records) > 0 {
				c := Change{Node: p.node}
				if ref, n := takeNumber(&records), takeNumber(&records); ref == 0 {
					c.Schema = p.changes[n]
				} else {
					c.Table = p.tables[ref-1]
					err = change.Delta(records[:n]).Each(func(row change.Pair) { c.Row = row })
					records = records[n:]
				}
				if err == nil && !yield(c, nil) {
					return
				}
			}
			if err != nil {
				yield(Change{}, err)
				return
			}
		}
	}
}

// MayChangeSchema is false for most transactions that do not, without reading them.
func (t *Transaction) MayChangeSchema() bool {
	return slices.ContainsFunc(t.parts, func(p part) bool { return p.changesAt[t.At] })
}

func takeNumber(b *[]byte) int64 {
	n, size := binary.Uvarint(*b)
	*b = (*b)[size:]
	return int64(n)
}

// cursor walks a haul's index.
type cursor struct {
	*haul
	next           slice // its timestamp is 0 at the end
	runs           []extent
	unread, buffer []byte
}

func (c *cursor) advance() (err error) {
	if len(c.unread) == 0 && len(c.runs) > 0 {
		if c.unread, err = c.shelf.get(c.runs[0], &c.buffer); err != nil {
			return err
		}
		c.runs = c.runs[1:]
	}
	c.next = slice{}
	if len(c.unread) > 0 {
		c.next = slice{fleet.Timestamp(takeNumber(&c.unread)), int(takeNumber(&c.unread)), extent{takeNumber(&c.unread), takeNumber(&c.unread)}}
	}
	return nil
}

// merger joins the nodes' commits into transactions.
type merger struct {
	cursors     []cursor
	tied        []part
	transaction Transaction
}

func newMerger(hauls []*haul) (*merger, error) {
	m := &merger{cursors: make([]cursor, len(hauls))}
	for i, h := range hauls {
		m.cursors[i] = cursor{haul: h, runs: h.index}
		if err := m.cursors[i].advance(); err != nil {
			return nil, err
		}
	}
	return m, nil
}

// through visits the transactions up to a timestamp, in order of timestamp and then of home.
func (m *merger) through(ctx context.Context, u fleet.Timestamp, visit func(*Transaction) error) error {
	for {
		at := u + 1
		for i := range m.cursors {
			if next := m.cursors[i].next.at; next != 0 {
				at = min(at, next)
			}
		}
		if at > u || ctx.Err() != nil {
			return context.Cause(ctx)
		}
		m.tied = m.tied[:0]
		for i := range m.cursors {
			for c := &m.cursors[i]; c.next.at == at; {
				m.tied = append(m.tied, part{c.haul, c.next})
				if err := c.advance(); err != nil {
					return err
				}
			}
		}
		if err := m.visitTied(at, visit); err != nil {
			return err
		}
	}
}

func (m *merger) visitTied(at fleet.Timestamp, visit func(*Transaction) error) error {
	t := &m.transaction
	t.At, t.Home, t.parts = at, "", m.tied
	if slices.ContainsFunc(m.tied, func(p part) bool { return !p.homes[p.home].Known }) {
		return visit(t)
	}
	slices.SortStableFunc(m.tied, func(a, b part) int { return cmp.Compare(a.homeName(), b.homeName()) })
	for rest := m.tied; len(rest) > 0; rest = rest[len(t.parts):] {
		n := 1
		for t.Home = rest[0].homeName(); n < len(rest) && rest[n].homeName() == t.Home; {
			n++
		}
		t.parts = rest[:n]
		if err := visit(t); err != nil {
			return err
		}
	}
	return nil
}
