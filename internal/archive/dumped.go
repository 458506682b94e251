package archive

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/release"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// After a change by hand, the primary logs a dump of its schema as if that were a schema change. A restore builds the whole schema before
// it loads any row, so it can start from the last such dump on its route, in place of the base snapshot's.

// maxDumpBytes is the extension's limit for any schema change, which the agents hold whole.
const maxDumpBytes = 32_000_000

var dumpCodec = sync.OnceValue(newCodec)

// loggedDump is the JSON of such a schema change. A release that does not know it fails to replay it, since it names no role.
type loggedDump struct {
	Format int    `json:"format"`
	SQL    string `json:"sql"`
	// Schema is a wire.CopySchema that is sealed and compressed, and has no definitions.
	Schema []byte `json:"schema_dump"`
	// Tables is what shapeOf gave on the primary.
	Tables []byte `json:"tables"`
	// PassedOver is added by a standby on which an operator has replaced a statement. Restores run the replacement too.
	PassedOver bool `json:"passed_over,omitempty"`
	// OfStandby says that addStandbyDump has made it. Its tables are those that history has.
	OfStandby bool `json:"of_standby,omitempty"`
}

// with gives the JSON of d with a schema, and the schema's size before it was compressed.
func (d loggedDump) with(schema *wire.CopySchema) (text []byte, size int, err error) {
	plain, err := proto.Marshal(schema)
	if err != nil {
		return nil, 0, err
	}
	d.Format, d.Schema = release.FileFormat, dumpCodec().encoder.EncodeAll(plain, nil)
	text, err = json.Marshal(d)
	return text, len(plain), err
}

// DumpAsSchemaChange gives what the primary logs. The schema has been sealed, and the definitions are the primary's.
func DumpAsSchemaChange(schema *wire.CopySchema, definitions []change.Definition) ([]byte, error) {
	text, size, err := loggedDump{SQL: "-- a dump of the primary's schema, for the archive", Tables: shapeOf(definitions)}.with(schema)
	if len(text) > maxDumpBytes || size > maxBlock {
		return nil, problem.New(problem.Refused, "cannot log a dump of the schema: it has %d bytes, and %d when it is compressed", size, len(text)).
			WithHint(`Run "tidemark recopy" for this node, which takes the schema to the archive too.`)
	}
	return text, err
}

// shapeOf hashes the names and columns of tables. It leaves out their ids, which a TRUNCATE may change during a dump.
func shapeOf(definitions []change.Definition) []byte {
	var lines []string
	for _, d := range definitions {
		line := fmt.Sprintf("%q %q", d.Schema, d.Name)
		for _, c := range d.Columns {
			line += fmt.Sprintf(" %q %q", c.Name, c.Type)
		}
		lines = append(lines, line)
	}
	slices.Sort(lines)
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", lines))
	return sum[:]
}

func mayHaveDump(text []byte) bool { return bytes.Contains(text, []byte(`"schema_dump"`)) }

// StartAtLastDump puts the last dump among the schema changes in the place of the manifest's schema, and of the changes before it. It passes
// over a dump that the rows would not fit, because somebody has changed a replicated table by hand.
func (it *Itinerary) StartAtLastDump() error {
	if !slices.ContainsFunc(it.SchemaChanges, mayHaveDump) {
		return nil
	}
	at, schema, err := it.lastDump()
	if err != nil || schema == nil {
		return err
	}
	inManifest := len(it.Manifest.SchemaChanges)
	if at >= inManifest {
		it.beforeDump = slices.Concat(it.beforeDump, it.SchemaChanges[inManifest:at])
	}
	it.SchemaChanges = it.SchemaChanges[at+1:]
	manifest := proto.CloneOf(it.Manifest.BaseManifest)
	manifest.Schema, manifest.SchemaChanges = schema, manifest.SchemaChanges[min(at+1, inManifest):]
	it.Manifest.BaseManifest = manifest
	return nil
}

// lastDump gives its place among the schema changes, and its schema with the definitions of that moment. That is nil if there is none.
func (it *Itinerary) lastDump() (at int, schema *wire.CopySchema, err error) {
	books := history.NewContents()
	for _, text := range it.Manifest.Schema.Definitions {
		d, err := change.ParseDefinition(text)
		if err != nil {
			return 0, nil, err
		}
		books.Definitions[d.ID] = d
	}
	var compressed []byte
	var then history.Contents
	var logged bool
	for i, text := range it.SchemaChanges {
		s, err := change.ParseSchemaChange(text)
		if err != nil {
			return 0, nil, err
		}
		books.Redefine(s)
		var dump loggedDump
		if !s.IsDump || json.Unmarshal(text, &dump) != nil || dump.PassedOver {
			continue
		}
		if dump.OfStandby || bytes.Equal(dump.Tables, shapeOf(slices.Collect(maps.Values(books.Definitions)))) {
			at, compressed, then.Definitions = i, dump.Schema, maps.Clone(books.Definitions)
			logged = !dump.OfStandby // which has no fingerprint that could name a step that is left out
		}
	}
	if compressed == nil {
		return 0, nil, nil
	}
	schema = &wire.CopySchema{}
	plain, err := dumpCodec().decoder.DecodeAll(compressed, nil)
	if err != nil || proto.Unmarshal(plain, schema) != nil {
		return 0, nil, Forged("a dump of the schema of node %q cannot be read", it.Base.Node)
	}
	schema.Logged = logged
	AddDefinitions(schema, then)
	return at, schema, nil
}

// AddDefinitions gives a dump the identities of its tables.
func AddDefinitions(schema *wire.CopySchema, contents history.Contents) {
	for _, id := range slices.Sorted(maps.Keys(contents.Definitions)) {
		schema.Definitions = append(schema.Definitions, contents.Definitions[id].JSON)
	}
}

// ChangesSinceBase gives the schema changes that came after the base snapshot's rows, also those that a dump stands for.
func (it *Itinerary) ChangesSinceBase() [][]byte {
	return slices.Concat(it.beforeDump, it.SchemaChanges[len(it.Manifest.SchemaChanges):])
}
