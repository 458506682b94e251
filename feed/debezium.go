package feed

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"time"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/release"
)

// unavailable is Debezium's default stand-in for a large value that an update left alone.
const unavailable = `"__debezium_unavailable_value"`

var debeziumOps = map[string]string{Insert: "c", Update: "u", Delete: "d", Truncate: "t"}

// debezium prints the payloads that Debezium's JSON converter would, with its schemas turned off.
func (p *printer) debezium(c *Commit) error {
	id, now := c.ID(), time.Now().UnixMilli()
	var order int64
	var orders map[name]int64
	for made, err := range c.Changes() {
		if err != nil {
			return err
		}
		if made.Op == Schema {
			p.text(`{"ddl":`, made.SQL)
			p.tables(`,"tables":`, made.Tables)
		} else {
			p.typedRow(`{"before":`, made.Before)
			p.typedRow(`,"after":`, made.After)
			p.text(`,"op":`, debeziumOps[made.Op])
			if orders == nil {
				orders = map[name]int64{}
			}
			order++
			orders[name{made.Schema, made.Table}]++
			p.text(`,"transaction":{"id":`, id)
			p.number(`,"total_order":`, order)
			p.number(`,"data_collection_order":`, orders[name{made.Schema, made.Table}])
			p.raw("}")
		}
		p.text(`,"source":{"connector":"tidemark","snapshot":"false","version":`, release.Version)
		p.text(`,"name":`, made.Node)
		p.text(`,"schema":`, made.Schema)
		p.text(`,"table":`, made.Table)
		p.text(`,"txId":`, id)
		p.number(`,"ts_ms":`, c.Timestamp/1000)
		p.number(`,"ts_us":`, c.Timestamp)
		p.number(`},"ts_ms":`, now)
		p.raw("}\n")
		if err := p.flush(writeAt); err != nil {
			return err
		}
	}
	return nil
}

func (p *printer) typedRow(lead string, r Row) {
	if p.raw(lead); !r.Exists() {
		p.raw("null")
		return
	}
	p.raw("{")
	comma := ""
	for f := range r.table.Fields(r.image) {
		p.text(comma, f.Name)
		p.b, comma = appendTyped(append(p.b, ':'), f), ","
	}
	p.raw("}")
}

// appendTyped gives integers, floats, truth values and bytes the types that Debezium does. All else is PostgreSQL's text.
func appendTyped(b []byte, f change.Field) []byte {
	switch {
	case f.Omitted:
		return append(b, unavailable...)
	case f.Text == nil:
		return append(b, "null"...)
	}
	switch f.Type {
	case "smallint", "integer", "bigint", "oid":
		return append(b, f.Text...)
	case "real", "double precision":
		if json.Valid(f.Text) { // NaN and Infinity are not
			return append(b, f.Text...)
		}
	case "boolean":
		if string(f.Text) == "t" {
			return append(b, "true"...)
		}
		return append(b, "false"...)
	case "bytea":
		if bytes, err := hex.AppendDecode(nil, f.Text[min(len(`\x`), len(f.Text)):]); err == nil {
			return append(base64.StdEncoding.AppendEncode(append(b, '"'), bytes), '"')
		}
	}
	return change.AppendJSON(b, f.Text)
}
