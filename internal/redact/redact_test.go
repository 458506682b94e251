package redact

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
)

func TestNoMessageOfPostgreSQLIsLeft(t *testing.T) {
	const message = `could not store a row: ERROR: value "4111" is out of range (SQLSTATE 22003). The card is 4111.`
	type inner struct{ Fact string }
	document, _ := json.Marshal(map[string]any{"at": int64(1799051496000456), "reasons": []any{message, map[string]string{"why": message}}})
	value := struct {
		Bare, Plain string
		Pointer     *inner
		List        []inner
		ByName      map[string]inner
		JSON        []byte
	}{`ungültige Eingabe "4111" (SQLSTATE 22P02)`, "the server is down", &inner{message}, []inner{{message}}, map[string]inner{"a": {message}}, document}
	All(&value)
	shown := fmt.Sprint(value.Bare, value.Plain, *value.Pointer, value.List, value.ByName, string(value.JSON))
	if strings.Contains(shown, "4111") {
		t.Error(shown)
	}
	for _, kept := range []string{"the server is down", "could not store a row: PostgreSQL gave an error (SQLSTATE 22003)", "SQLSTATE 22P02", "1799051496000456"} {
		if !strings.Contains(shown, kept) {
			t.Errorf("%q is gone from: %s", kept, shown)
		}
	}
	if again := Text("The node is stuck: " + value.Pointer.Fact); again != "The node is stuck: "+value.Pointer.Fact {
		t.Errorf("a second redaction gives: %s", again)
	}
}
