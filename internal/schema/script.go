package schema

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// script is a dump that is being amended.
type script struct {
	steps []*wire.CopyStep
	// of finds the step that creates an object. Its name would not, since a heading neither quotes names nor keeps their line breaks.
	of map[address]*wire.CopyStep
	// droppedDefaults are set again by keepMeanings, each with a note of its own.
	droppedDefaults []droppedDefault
	// inherited has the columns that keepFormulas has written into each step. Their note must wait until the step's text is final.
	inherited map[*wire.CopyStep][]column
}

// droppedDefault is a parent's default that the step of a child drops, with the statement that puts it back.
type droppedDefault struct {
	of  address
	by  *wire.CopyStep
	sql string
}

// address is an object's catalog and its OID, on the server that is dumped.
type address struct{ class, oid uint32 }

// The OIDs of catalogs are the same on every server.
const (
	pgType       = 1247
	pgProc       = 1255
	pgClass      = 1259
	pgAttrdef    = 2604
	pgConstraint = 2606
	pgTrigger    = 2620
)

// splitScript cuts pg_dump's verbose output into its entries, at the comment that heads each one. It drops the settings
// before the first, and psql's commands.
//
// It follows SQL's quoting, because a function's body or a string may hold text that looks like a heading, and what
// followed that text would be run by a superuser. odd is for parseHeading.
func splitScript(text string, odd oddNames) (*script, error) {
	var steps []*wire.CopyStep
	var next address
	of := map[address]*wire.CopyStep{}
	var sql strings.Builder
	finish := func() {
		if len(steps) > 0 {
			steps[len(steps)-1].Sql = strings.TrimSpace(sql.String())
		}
		sql.Reset()
	}
	for rest := text; rest != ""; {
		n := tokenLength(rest)
		if n < 0 {
			return nil, problem.New(DumpFailed, "cannot parse pg_dump's output: a quotation has no end")
		}
		token := rest[:n]
		rest = rest[n:]
		if heading, ok := strings.CutPrefix(token, "-- Name: "); ok {
			step, err := parseHeading(heading, odd)
			if err != nil {
				return nil, err
			}
			finish()
			steps = append(steps, step)
			if next.class != 0 {
				of[next], next = step, address{}
			}
		} else if strings.HasPrefix(token, "-- TOC entry ") {
			if _, err := fmt.Sscanf(token, "-- TOC entry %d (class %d OID %d)", new(int), &next.class, &next.oid); err != nil {
				return nil, problem.New(DumpFailed, "cannot parse pg_dump's output: %q names no object", token)
			}
		} else if !strings.HasPrefix(token, "--") && token[0] != '\\' {
			sql.WriteString(token)
		}
	}
	finish()
	return &script{steps: steps, of: of}, nil
}

// tokenLength measures the comment, quotation, word or single byte that s starts with. It is -1 if that has no end.
func tokenLength(s string) int {
	closedBy := func(from int, end string) int {
		if i := strings.Index(s[from:], end); i >= 0 {
			return from + i + len(end)
		}
		return -1
	}
	switch c := s[0]; {
	case c == '\\' || strings.HasPrefix(s, "--"):
		line, _, _ := strings.Cut(s, "\n")
		return len(line)
	case c == '\'' || c == '"':
		// A doubled quote reads as two quotations side by side. In E'...' pg_dump doubles quotes too.
		return closedBy(1, s[:1])
	case c == '$':
		n := 1
		for n < len(s) && inWord(s[n]) {
			n++
		}
		if n < len(s) && s[n] == '$' && (s[1] < '0' || s[1] > '9') {
			return closedBy(n+1, s[:n+1])
		}
	case inWord(c):
		n := 1
		for n < len(s) && (inWord(s[n]) || s[n] == '$') {
			n++
		}
		return n
	}
	return 1
}

func inWord(c byte) bool {
	return c == '_' || c >= 0x80 || '0' <= c && c <= '9' || 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z'
}

// oddNames are the server's names that hold a semicolon.
type oddNames struct {
	schemas []string
	roles   []string
}

// parseHeading reads "accounts; Type: TABLE; Schema: shard_0001; Owner: app". The names in it are not quoted, so one that holds a
// separator could pass for another kind or owner. So every way to read it is tried. A kind has no semicolon, and a schema or an owner has one
// only if odd lists it as such. That leaves one way, unless a schema's name holds two of the separators, or a role's holds one.
func parseHeading(heading string, odd oddNames) (*wire.CopyStep, error) {
	exists := func(name string, among []string) bool {
		return !strings.Contains(name, ";") || slices.Contains(among, name)
	}
	var readings []*wire.CopyStep
	for name, afterName := range eachCut(heading, "; Type: ") {
		kind, afterKind, _ := strings.Cut(afterName, "; Schema: ")
		for schema, owner := range eachCut(afterKind, "; Owner: ") {
			if !strings.Contains(kind, ";") && exists(schema, odd.schemas) && exists(owner, odd.roles) {
				readings = append(readings, &wire.CopyStep{Name: name, Kind: kind, Schema: schema, Owner: owner})
			}
		}
	}
	if len(readings) != 1 {
		return nil, problem.New(DumpFailed, "cannot copy an object: pg_dump's heading for it is ambiguous").
			WithDetail("The heading is %q.", heading).WithHint("Rename its schema or its owner, so that the name holds no semicolon.")
	}
	step := readings[0]
	if step.Schema == "-" {
		step.Schema = ""
	} else {
		step.Name = step.Schema + "." + step.Name
	}
	if step.Owner == "-" {
		step.Owner = ""
	}
	return step, nil
}

// eachCut gives what lies before and after each place at which s holds the separator.
func eachCut(s, separator string) iter.Seq2[string, string] {
	return func(yield func(before, after string) bool) {
		for i := range len(s) {
			if strings.HasPrefix(s[i:], separator) && !yield(s[:i], s[i+len(separator):]) {
				return
			}
		}
	}
}

// SplitScript gives the steps of a verbose or plain script of pg_dump's, from a server with no semicolon in its names.
func SplitScript(text string) ([]*wire.CopyStep, error) {
	dump, err := splitScript(text, oddNames{})
	if err != nil {
		return nil, err
	}
	return dump.steps, nil
}
