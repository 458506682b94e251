package feed

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strconv"

	"github.com/tidemark-db/tidemark/internal/change"
)

// Format is a way to print the feed, as one JSON object a line. docs/change-feed.md shows both.
type Format string

// The formats.
const (
	// Tidemark has a line for each commit.
	Tidemark Format = "tidemark"
	// Debezium has a line for each change, in the envelope of Debezium's connector for PostgreSQL.
	Debezium Format = "debezium"
)

// writeAt is how much is gathered for one write. A commit's line may be far longer.
const writeAt = 256 << 10

// Write prints the feed. It holds nothing back once it has printed a sync point.
func Write(ctx context.Context, w io.Writer, format Format, o Options) error {
	p := &printer{w: w}
	printCommit := p.commit
	if format == Debezium {
		printCommit = p.debezium
	} else if format != Tidemark {
		return badOptions("cannot print the format %q", "Give --format tidemark or debezium.", format)
	}
	err := read(ctx, o, func(e Event) error {
		switch e := e.(type) {
		case *Commit:
			return printCommit(e)
		case Point:
			p.b = fmt.Appendf(p.b, `{"type":"point","number":%d,"u":"%d","checksum":"%s"}`+"\n", e.Number, e.U, e.Checksum)
		case Undo:
			p.b = fmt.Appendf(p.b, `{"type":"undo","back_to":%d}`+"\n", e.BackTo)
		}
		return p.flush(0)
	})
	if unwritten := p.flush(0); err == nil {
		err = unwritten
	}
	return err
}

// printer encodes by hand, since encoding/json would need a map for each row, and a whole transaction in memory.
type printer struct {
	w io.Writer
	b []byte
}

func (p *printer) flush(above int) (err error) {
	if len(p.b) > above {
		_, err = p.w.Write(p.b)
		if p.b = p.b[:0]; cap(p.b) > 16*writeAt {
			p.b = nil
		}
	}
	return err
}

func (p *printer) raw(text string) { p.b = append(p.b, text...) }

// text adds what leads up to a value, and the value.
func (p *printer) text(lead, value string) { p.b = change.AppendJSON(append(p.b, lead...), value) }

func (p *printer) number(lead string, n int64) { p.b = strconv.AppendInt(append(p.b, lead...), n, 10) }

func (p *printer) tables(lead string, tables []Table) {
	if len(tables) > 0 {
		text, _ := json.Marshal(tables) // it has only strings and truth values
		p.b = append(append(p.b, lead...), text...)
	}
}

func (p *printer) commit(c *Commit) error {
	p.number(`{"type":"commit","timestamp":"`, c.Timestamp)
	p.text(`","id":`, c.ID())
	p.raw(`,"changes":[`)
	lead := `{"node":`
	for made, err := range c.Changes() {
		if err != nil {
			return err
		}
		p.text(lead, made.Node)
		p.change(made)
		if lead = `,{"node":`; len(p.b) > writeAt {
			if err := p.flush(0); err != nil {
				return err
			}
		}
	}
	p.raw("]}\n")
	return nil
}

func (p *printer) change(c Change) {
	if c.Table != "" {
		p.text(`,"schema":`, c.Schema)
		p.text(`,"table":`, c.Table)
	}
	p.text(`,"op":`, c.Op)
	if c.Op == Schema {
		p.text(`,"sql":`, c.SQL)
		p.tables(`,"tables":`, c.Tables)
	}
	p.row(`,"before":`, c.Before)
	if unchanged := p.row(`,"after":`, c.After); len(unchanged) > 0 {
		lead := `,"unchanged":[`
		for _, column := range unchanged {
			p.text(lead, column)
			lead = ","
		}
		p.raw("]")
	}
	p.raw("}")
}

// row names the columns that it leaves out.
func (p *printer) row(lead string, r Row) (unchanged []string) {
	if p.raw(lead); !r.Exists() {
		p.raw("null")
		return nil
	}
	p.raw("{")
	comma := ""
	for f := range r.table.Fields(r.image) {
		if f.Omitted {
			unchanged = append(unchanged, f.Name)
			continue
		}
		p.text(comma, f.Name)
		if comma = ","; f.Text == nil {
			p.raw(":null")
		} else {
			p.b = change.AppendJSON(append(p.b, ':'), f.Text)
		}
	}
	p.raw("}")
	return unchanged
}
