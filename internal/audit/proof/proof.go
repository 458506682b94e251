// Package proof makes and checks signed statements of what a sync point held.
//
// A statement lists every table's digest, and so lets anyone who can read one shard check it against the marker without
// reading the others. It holds no rows. docs/reference/checksum.md gives the format.
package proof

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// Invalid is the code for a bundle that does not prove what it says.
const Invalid problem.Code = "invalid_proof"

// Statement is what a bundle signs.
type Statement struct {
	Format     string    `json:"format"`
	Deployment string    `json:"deployment"`
	ExportedAt time.Time `json:"exported_at"`
	ExportedBy string    `json:"exported_by"`
	// RowsChecked says that the standby's rows were hashed again for this statement. Else the digests are as recorded.
	RowsChecked bool         `json:"rows_checked"`
	Marker      fleet.Marker `json:"marker"`
	// Chain is the markers that directly follow. Whoever trusts the hash of any one of them can trust Marker.
	Chain []fleet.Marker `json:"chain"`
	Nodes []Node         `json:"nodes"`
	// Instant is set if Nodes are of a time between Marker and the next.
	Instant *Instant `json:"instant,omitempty"`

	format0 bool // it is checked as one of format 0
}

// Node is one node's part of a sync point.
type Node struct {
	Name   string       `json:"name"`
	Digest fleet.Digest `json:"digest"`
	Shards []Shard      `json:"shards"`
}

// Shard is a replicated schema that has tables.
type Shard struct {
	Name   string       `json:"name"`
	Digest fleet.Digest `json:"digest"`
	Tables []Table      `json:"tables"`
}

// Table has all that is needed to hash a table again.
type Table struct {
	Name    string          `json:"name"`
	Rows    int64           `json:"rows"`
	Digest  fleet.Digest    `json:"digest"`
	Columns []change.Column `json:"columns"`
	// Parents are the tables that it inherits from or is a partition of. A table's digest covers only its own rows.
	Parents []string          `json:"parents,omitempty"`
	Binding []change.ColumnID `json:"binding,omitempty"`
}

func (s Statement) heading(t Table) checksum.Heading {
	return checksum.NewHeading(change.Definition{Columns: t.Columns, Parents: t.Parents, Binding: t.Binding, Format0: s.format0})
}

// format is the first thing in every statement, so a signature cannot be taken for one on anything else. Its number is the
// highest version among the tables' entries, or 3 for an instant, or 4 if that has the tables' ids. So a checker that does not know
// that version refuses the statement.
func (s Statement) format() string {
	version := 1
	if s.Instant != nil && s.Instant.coversIDs() {
		version = 4
	} else if s.Instant != nil {
		version = 3
	}
	for _, node := range s.Nodes {
		for _, shard := range node.Shards {
			for _, table := range shard.Tables {
				version = max(version, s.heading(table).Version)
			}
		}
	}
	return fmt.Sprint("tidemark proof ", version)
}

// Rows counts the shard's rows.
func (s Shard) Rows() (rows int64) {
	for _, t := range s.Tables {
		rows += t.Rows
	}
	return rows
}

// Rows counts the node's rows.
func (n Node) Rows() (rows int64) {
	for _, s := range n.Shards {
		rows += s.Rows()
	}
	return rows
}

// Rows counts all rows.
func (s Statement) Rows() (rows int64) {
	for _, n := range s.Nodes {
		rows += n.Rows()
	}
	return rows
}

// Sign gives the bundle. Its second line is exactly the signed bytes, so that ordinary tools can check the signature.
func Sign(s Statement, key ed25519.PrivateKey) ([]byte, error) {
	s.Format = s.format()
	if err := s.check(); err != nil {
		return nil, err
	}
	statement, err := json.Marshal(s)
	if err != nil {
		return nil, err
	}
	return wrap(Fingerprint(key.Public().(ed25519.PublicKey)), ed25519.Sign(key, statement), statement), nil
}

func wrap(fingerprint string, signature, statement []byte) []byte {
	return fmt.Appendf(nil, "{\"key\": %q, \"signature\": %q, \"statement\":\n%s\n}\n", fingerprint, base64.StdEncoding.EncodeToString(signature), statement)
}

// Open checks a bundle's signature, its chain and every roll-up, and gives its statement. It needs nothing else.
//
// JSON parsers disagree about a key that comes twice, or in another case. An auditor's parser could then read a statement
// that ours has not checked. So a bundle must be, byte for byte, what Sign would write for the statement that we read. It
// follows that a field which is added later must be left out when it is empty, or older bundles would be refused.
func Open(bundle []byte, key ed25519.PublicKey) (Statement, error) { return OpenAs(bundle, key, false) }

// OpenAs is Open, or with format0 its like for a bundle of format 0. That has the same member "format" as one of format 1, but weaker checksums.
// So neither is ever accepted in the place of the other.
func OpenAs(bundle []byte, key ed25519.PublicKey, format0 bool) (Statement, error) {
	s, err := openSigned(bundle, key)
	if err != nil {
		return s, err
	}
	other := s
	s.format0, other.format0 = format0, !format0
	switch err := s.check(); {
	case err == nil || other.check() != nil:
		return s, err
	case format0:
		return s, problem.New(Invalid, "cannot accept the proof as one of format 0").WithHint("Leave --format out.")
	}
	return s, problem.New(Invalid, "cannot accept the proof: it has the weaker checksums of format 0").
		WithHint("If it is known to be from before format 1, pass --format 0. Only the signature then vouches for the names of columns and the counts of rows.")
}

// openSigned checks all but what the statement says.
func openSigned(bundle []byte, key ed25519.PublicKey) (s Statement, err error) {
	var signed struct {
		Key       string          `json:"key"`
		Signature []byte          `json:"signature"`
		Statement json.RawMessage `json:"statement"`
	}
	if err := json.Unmarshal(bundle, &signed); err != nil {
		return s, invalid("It is not a bundle.")
	}
	if !bytes.Equal(bundle, wrap(signed.Key, signed.Signature, signed.Statement)) {
		return s, invalid("It has been changed since it was signed: it is not the three lines that were written.")
	}
	if signed.Key != Fingerprint(key) {
		return s, invalid("It names the key %q, and the key that you trust is %s.", signed.Key, Fingerprint(key))
	}
	if !ed25519.Verify(key, signed.Statement, signed.Signature) {
		return s, invalid("It has been changed since it was signed.")
	}
	if err := json.Unmarshal(signed.Statement, &s); err != nil || s.Format != s.format() {
		return Statement{}, invalid("Its format is not %q.", s.format())
	}
	if again, err := json.Marshal(s); err != nil || !bytes.Equal(again, signed.Statement) {
		return Statement{}, invalid("Its statement is not in the one form that is allowed, so different programs could read it differently.")
	}
	return s, nil
}

// distinct reports whether no two of the things have the same name. A reader might otherwise pick the one that does not count.
func distinct[T any, Name comparable](things []T, name func(T) Name) bool {
	seen := map[Name]bool{}
	for _, thing := range things {
		seen[name(thing)] = true
	}
	return len(seen) == len(things)
}

func (s Statement) checkNames() error {
	once := distinct(s.Nodes, func(n Node) string { return n.Name })
	for _, node := range s.Nodes {
		once = once && distinct(node.Shards, func(s Shard) string { return s.Name })
		for _, shard := range node.Shards {
			once = once && distinct(shard.Tables, func(t Table) string { return t.Name })
			for _, table := range shard.Tables {
				once = once && distinct(table.Columns, func(c change.Column) string { return c.Name }) &&
					distinct(table.Columns, func(c change.Column) change.ColumnID { return c.ID })
				for _, id := range table.Binding {
					if !(change.Definition{Columns: table.Columns}).HasColumn(id) {
						return invalid("The binding of table %s.%s names a column that it lacks.", shard.Name, table.Name)
					}
				}
			}
		}
	}
	if !once {
		return invalid("It lists a node, a shard, a table or a column twice.")
	}
	return nil
}

// check makes sure that the tables add up to the marker. A signer cannot make them do so with other rows, or with other names for their columns.
func (s Statement) check() error {
	if err := s.checkNames(); err != nil {
		return err
	}
	// Format 0 takes a table's digest for its entry. So a signer could give a later sync point's entries as digests, with any counts and columns.
	if s.format0 && (s.Instant != nil || s.Marker.Commits != fleet.Digest{} || s.Last().Commits != fleet.Digest{}) {
		return invalid("Its markers are newer than format 0.")
	}
	var nodes []checksum.Part
	empty := new(checksum.Sum).Digest()
	for _, node := range s.Nodes {
		var shards []checksum.Part
		for _, shard := range node.Shards {
			var tables []checksum.Part
			for _, table := range shard.Tables {
				if (table.Rows == 0) != (table.Digest == empty) {
					return invalid("Table %s.%s has %d rows, and a digest that says otherwise.", shard.Name, table.Name, table.Rows)
				} else if table.Rows != 0 {
					entry := s.heading(table).Entry(table.Rows, table.Digest)
					tables = append(tables, checksum.Part{Name: table.Name, Digest: entry})
				}
			}
			if checksum.RollUp(checksum.Schema, tables) != shard.Digest {
				return invalid("The tables of shard %q do not add up to its digest.", shard.Name)
			} else if len(tables) > 0 {
				shards = append(shards, checksum.Part{Name: shard.Name, Digest: shard.Digest})
			}
		}
		if checksum.RollUp(checksum.Node, shards) != node.Digest {
			return invalid("The shards of node %q do not add up to its digest.", node.Name)
		}
		nodes = append(nodes, checksum.Part{Name: node.Name, Digest: node.Digest})
	}
	if len(nodes) != s.Marker.Nodes || checksum.RollUp(checksum.Fleet, nodes) != s.Checksum() {
		return invalid("The nodes do not add up to the checksum of sync point %d.", s.Marker.Number)
	}
	previous := s.Marker
	for _, m := range s.Chain {
		if !m.Follows(previous) {
			return invalid("Sync point %d does not follow %d.", m.Number, previous.Number)
		}
		previous = m
	}
	if s.Instant != nil {
		return s.checkInstant()
	}
	return nil
}

// Last is the newest marker that the statement has.
func (s Statement) Last() fleet.Marker {
	if len(s.Chain) == 0 {
		return s.Marker
	}
	return s.Chain[len(s.Chain)-1]
}

func invalid(detail string, args ...any) error {
	return problem.New(Invalid, "cannot accept the proof").WithDetail(detail, args...).
		WithHint(`Do not rely on it. Ask for a new one, and have "tidemark verify --deep" run.`)
}
