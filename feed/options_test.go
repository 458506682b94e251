package feed

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/problem"
)

func TestBadOptionsAreRefusedBeforeAnythingIsRead(t *testing.T) {
	now := time.Now()
	for _, c := range []struct {
		says string
		Options
	}{
		{"where the feed is to start", Options{}},
		{"start the feed both", Options{AfterPoint: 1, Since: now}},
		{"end the feed both", Options{AfterPoint: 1, ToPoint: 2, Until: now}},
		{"before it starts", Options{AfterPoint: 2, ToPoint: 1}},
		{"before it starts", Options{Since: now, Until: now.Add(-1)}},
		{"cannot wait", Options{AfterPoint: 1, Wait: -1}},
		{"no name", Options{AfterPoint: 1, Shards: []string{""}}},
		{"name of a table", Options{AfterPoint: 1, Tables: []string{"a.b.c"}}},
		{"name of a table", Options{AfterPoint: 1, Tables: []string{`"a`}}},
		{"name of a table", Options{AfterPoint: 1, Tables: []string{"a."}}},
		{"without its table", Options{AfterPoint: 1, Key: map[string]string{"id": "1"}}},
		{"over 512 bytes", Options{AfterPoint: 1, Tables: []string{"t"}, Key: map[string]string{"id": strings.Repeat("x", 513)}}},
	} {
		if err := Write(t.Context(), io.Discard, Tidemark, c.Options); !problem.Has(err, problem.BadConfig) || !strings.Contains(err.Error(), c.says) {
			t.Errorf("%+v gave %v", c.Options, err)
		}
	}
	if err := Write(t.Context(), io.Discard, "avro", Options{AfterPoint: 1}); err == nil || !strings.Contains(err.Error(), "avro") {
		t.Errorf("an unknown format gave %v", err)
	}
}

func FuzzAQuotedNameIsReadBack(f *testing.F) {
	f.Add(`a."b`, `""`)
	f.Fuzz(func(t *testing.T, schema, table string) {
		parseName(schema)
		if got, ok := parseName(pgx.Identifier{schema, table}.Sanitize()); schema != "" && table != "" && !strings.Contains(schema+table, "\x00") &&
			(!ok || got != name{schema, table}) {
			t.Errorf("%q and %q came back as %q", schema, table, got)
		}
	})
}
