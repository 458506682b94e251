package history

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/release"
	"github.com/tidemark-db/tidemark/internal/sealing"
)

// The primary puts whatever may be secret in a schema change into members whose names begin with "secret_". The extension replays
// those, and leaves them out of history. The agent adds the member "sealed" beforehand, from which a restore can put them back.
const (
	secretPrefix = "secret_"
	changeUse    = "schema changes"
	// sealedFormat is the first in which history keeps secrets.
	sealedFormat = 2
)

type members map[string]json.RawMessage

// statements are those of a schema change. The first has the change's own members too.
type statements []members

func parseStatements(text []byte) (statements, error) {
	var first members
	var others statements
	err := json.Unmarshal(text, &first)
	if then, has := first["then"]; has {
		err = json.Unmarshal(then, &others)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot read a schema change: %w", err)
	}
	return append(statements{first}, others...), nil
}

// join is the inverse of parseStatements.
func (s statements) join() ([]byte, error) {
	if len(s) > 1 {
		s[0]["then"], _ = json.Marshal(s[1:]) // all of it has been parsed
	}
	return json.Marshal(s[0])
}

// texts are what a sealed value is bound to, so that it fits no other change.
func (s statements) texts() []byte {
	var texts []byte
	for _, statement := range s {
		var sql string
		_ = json.Unmarshal(statement["sql"], &sql) // the extension reports one that is malformed
		texts = append(append(texts, sql...), 0)
	}
	return texts
}

// SealChange adds the member "sealed" to a schema change that has secrets. It asks for the node's keys only then.
func SealChange(text []byte, nodeKeys func() (sealing.Ring, error)) ([]byte, error) {
	if !bytes.Contains(text, []byte(`"`+secretPrefix)) {
		return text, nil
	}
	all, err := parseStatements(text)
	if err != nil {
		return nil, err
	}
	secrets := make(statements, len(all))
	found := false
	for i, statement := range all {
		secrets[i] = maps.Clone(statement)
		maps.DeleteFunc(secrets[i], func(name string, _ json.RawMessage) bool { return !strings.HasPrefix(name, secretPrefix) })
		found = found || len(secrets[i]) > 0
	}
	if !found {
		return text, nil
	}
	keys, err := nodeKeys()
	if err != nil {
		return nil, err
	}
	value, _ := json.Marshal(secrets) // here and below, all of it has just been parsed
	sealed, err := keys.Derive(changeUse).Seal(value, all.texts())
	if err != nil {
		return nil, err
	}
	all[0]["sealed"], _ = json.Marshal(sealed)
	return json.Marshal(all[0])
}

// WithoutSecrets gives a schema change of the primary's less its secrets. It gives the same bytes every time, which SealChange does not.
func WithoutSecrets(text []byte) ([]byte, error) {
	if !bytes.Contains(text, []byte(`"`+secretPrefix)) {
		return text, nil
	}
	all, err := parseStatements(text)
	if err != nil {
		return nil, err
	}
	for _, statement := range all {
		maps.DeleteFunc(statement, func(name string, _ json.RawMessage) bool { return strings.HasPrefix(name, secretPrefix) })
	}
	return all.join()
}

// StandsFor reports whether a schema change in history is one of the primary's, as WithoutSecrets gives it, or an operator's replacement of that.
func StandsFor(replayed, committed []byte) bool {
	var got, want map[string]any
	if json.Unmarshal(replayed, &got) != nil || json.Unmarshal(committed, &want) != nil {
		return false
	}
	delete(got, "sealed")
	delete(got, "remedies")
	delete(got, "passed_over")
	delete(got, "format")
	delete(want, "format")
	if got["replaces"] == nil {
		return reflect.DeepEqual(got, want)
	}
	return !slices.ContainsFunc([]string{"defined", "dropped", "discarded", "unlogged_drops"}, func(name string) bool {
		return !reflect.DeepEqual(got[name], want[name])
	})
}

// sealedHead is what a schema change in history says of its secrets.
type sealedHead struct {
	Format int    `json:"format"`
	Sealed []byte `json:"sealed"`
}

// OpenChange gives a schema change of history its secrets back.
func OpenChange(text []byte, nodeKeys sealing.Ring) ([]byte, error) {
	var head sealedHead
	if err := json.Unmarshal(text, &head); err != nil {
		return nil, fmt.Errorf("cannot read a schema change: %w", err)
	} else if head.Format > release.FileFormat {
		return nil, problem.Newer("a schema change").WithDetail("It has format %d, and this release has %d.", head.Format, release.FileFormat)
	} else if head.Sealed == nil {
		return text, nil
	}
	all, err := parseStatements(text)
	if err != nil {
		return nil, err
	}
	value, err := nodeKeys.Derive(changeUse).Open(head.Sealed, all.texts())
	if err != nil {
		return nil, err
	}
	var secrets statements
	if err := json.Unmarshal(value, &secrets); err != nil {
		return nil, fmt.Errorf("cannot read the secrets of a schema change: %w", err)
	}
	for i := range min(len(all), len(secrets)) {
		maps.Copy(all[i], secrets[i])
	}
	return all.join()
}

// KeepsSecrets is false for a schema change that history took before version 2.0, which left secrets out.
func KeepsSecrets(text []byte) bool {
	var head sealedHead
	return json.Unmarshal(text, &head) == nil && head.Format >= sealedFormat
}

// SealedIn gives the sealed value of a schema change in history, or nil if it has none.
func SealedIn(text []byte) []byte {
	var head sealedHead
	_ = json.Unmarshal(text, &head) // OpenChange reports one that is malformed
	return head.Sealed
}
