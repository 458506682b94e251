package rejoin

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Change is one thing that a lost transaction did.
type Change struct {
	Operation string `json:"op"` // insert, update, delete, setval or schema
	Schema    string `json:"schema,omitempty"`
	Table     string `json:"table,omitempty"`
	// Before and After give each column's text by its name, or null.
	Before map[string]*Text `json:"before,omitzero"`
	After  map[string]*Text `json:"after,omitzero"`
	// Unchanged names the columns that are in neither, because the update left their large values alone.
	Unchanged []string `json:"unchanged,omitempty"`
	SQL       string   `json:"sql,omitempty"`
}

// Text is a column's value as a row image holds it. That is UTF-8, unless the database has no encoding or the value cannot be converted.
type Text string

// MarshalJSON gives a text that is not UTF-8 as {"hex": "..."}. The report may be the only record of the value.
func (t Text) MarshalJSON() ([]byte, error) { return change.AppendJSON(nil, string(t)), nil }

// describe loses nothing if the definition is unknown or out of date: ids stand in for the names.
func describe(id change.TableID, d change.Definition, p change.Pair) Change {
	c := changeTo(id, d, p.Operation())
	c.Before, _ = columns(d, p.Old)
	c.After, c.Unchanged = columns(d, p.New)
	return c
}

// describeSetval gives the sequence's position as its own columns would.
func describeSetval(r *change.Record, d change.Definition) Change {
	c := changeTo(r.Table, d, "setval")
	c.After = map[string]*Text{"last_value": new(Text(strconv.FormatInt(r.Value, 10))), "is_called": new(Text(strconv.FormatBool(r.Called)[:1]))}
	return c
}

func changeTo(id change.TableID, d change.Definition, operation string) Change {
	if d.ID == 0 {
		d.Name = fmt.Sprintf("#%d", id)
	}
	return Change{Operation: operation, Schema: d.Schema, Table: d.Name}
}

func columns(d change.Definition, image change.Image) (row map[string]*Text, omitted []string) {
	if image == nil {
		return nil, nil
	}
	row = make(map[string]*Text, len(d.Columns))
	for f := range d.Fields(image) {
		switch {
		case f.Omitted:
			omitted = append(omitted, f.Name)
		case f.Text == nil:
			row[f.Name] = nil
		default:
			row[f.Name] = new(Text(f.Text))
		}
	}
	return row, omitted
}

// byName gives every column of the definition, and every value. It changes values.
func byName[Value any](d change.Definition, values map[change.ColumnID]*Value) map[string]*Value {
	row := make(map[string]*Value, len(d.Columns))
	for _, column := range d.Columns {
		row[column.Name] = values[column.ID]
		delete(values, column.ID)
	}
	for id, value := range values {
		row[fmt.Sprintf("#%d", id)] = value
	}
	return row
}

// heading is the start of a line of the report. The changes follow it one by one, since there may be millions.
type heading struct {
	Node      fleet.NodeName  `json:"node"`
	Timestamp fleet.Timestamp `json:"timestamp"`
	Time      time.Time       `json:"time"`
	LSN       string          `json:"lsn,omitempty"`
	XID       int64           `json:"xid,omitempty"`
	// Folded marks the net change of all the node's transactions since the sync point before, up to Timestamp.
	Folded bool `json:"folded,omitempty"`
}

// source is one node's lost changes, by timestamp.
type source struct {
	rows   pgx.Rows
	next   heading
	change []byte
}

func (s *source) advance() (bool, error) {
	if !s.rows.Next() {
		return false, s.rows.Err()
	}
	var lsn fleet.LSN
	err := s.rows.Scan(&s.next.Timestamp, &lsn, &s.next.XID, &s.change)
	s.next.Time, s.next.LSN, s.next.Folded = s.next.Timestamp.Time(), lsn.String(), lsn == 0
	if s.next.Folded {
		s.next.LSN = ""
	}
	return err == nil, err
}

// WriteReport writes the transactions that some nodes lost in a range of reigns, one JSON object a line in order of
// timestamp, and counts them. A transaction across nodes has a line for each node, all with the same timestamp.
func WriteReport(ctx context.Context, w io.Writer, nodes []config.Node, since, through fleet.Epoch) (count int, err error) {
	var sources []*source
	for _, node := range nodes {
		conn, _, err := database.ConnectLeader(ctx, node, "rejoin")
		if err != nil {
			return 0, err
		}
		defer database.Close(conn)
		s := &source{next: heading{Node: node.Name}}
		s.rows, _ = conn.Query(ctx, `
			SELECT commit_ts, lsn, xid, change FROM tidemark.lost_writes WHERE reign BETWEEN $1 AND $2 ORDER BY commit_ts, reign, position`,
			int64(since), int64(through))
		if more, err := s.advance(); err != nil {
			return 0, err
		} else if more {
			sources = append(sources, s)
		}
	}
	out := bufio.NewWriter(w)
	for ; len(sources) > 0; count++ {
		first := 0
		for i, s := range sources {
			if s.next.Timestamp < sources[first].next.Timestamp {
				first = i
			}
		}
		more, err := sources[first].writeTransaction(out)
		if err != nil {
			return count, err
		}
		if !more {
			sources = append(sources[:first], sources[first+1:]...)
		}
	}
	return count, out.Flush()
}

// writeTransaction leaves errors of writing for Flush to give.
func (s *source) writeTransaction(out *bufio.Writer) (more bool, err error) {
	this := s.next
	text, err := json.Marshal(this)
	if err != nil {
		return false, err
	}
	out.Write(text[:len(text)-1])
	out.WriteString(`,"changes":[`)
	for {
		text, goesOn, err := readPiece(s.change)
		if err != nil {
			return false, err
		}
		out.Write(text)
		if more, err = s.advance(); !more || s.next != this {
			out.WriteString("]}\n")
			return more, err
		}
		if !goesOn {
			out.WriteString(",")
		}
	}
}
