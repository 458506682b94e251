package restore

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A reload replays old statements among the roles and the other schemas of today. There a call may find a newer function of the same name,
// %TYPE another type, and a REVOKE by a role that has lost its rights only warns. None of that fails, or need leave a dependency.

// requireSameMeaning fails if, since a statement that is to be replayed, a role has changed, or another schema that it names or searches.
func (r *Reload) requireSameMeaning() error {
	changedSince, rolesChanged := map[string][]string{}, false
	for i, s := range slices.Backward(r.changes) {
		switch {
		case s.Truncates:
		case !r.replays(s):
			rolesChanged = rolesChanged || len(s.Schemas) == 0
			for _, name := range s.Schemas {
				changedSince[name] = wordsOf(name)
			}
		case rolesChanged:
			return fmt.Errorf("a role has changed since a statement that would be replayed: %.100s", s.SQL)
		default:
			said := wordsOfChange(r.node.SchemaChanges[i])
			for name, words := range changedSince {
				if !slices.ContainsFunc(words, func(w string) bool { return !said[w] }) {
					return fmt.Errorf("schema %q has changed since a statement that may have read it: %.100s", name, s.SQL)
				}
			}
		}
	}
	return nil
}

var word = regexp.MustCompile(`\w+`)

// wordsOf gives the same for a name however it is quoted.
func wordsOf(text string) []string { return word.FindAllString(strings.ToLower(text), -1) }

// wordsOfChange covers its statements, their search paths, and their roles, for which a path may have "$user".
func wordsOfChange(text []byte) map[string]bool {
	words := map[string]bool{}
	tokens := json.NewDecoder(bytes.NewReader(text))
	for token, err := tokens.Token(); err == nil; token, err = tokens.Token() {
		value, _ := token.(string)
		for _, w := range wordsOf(value) {
			words[w] = true
		}
	}
	return words
}
