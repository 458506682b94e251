package proof

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"net/url"
	"regexp"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// drillFormat is the first thing in the signed bytes, so a drill's signature cannot be taken for a proof's.
const drillFormat = "tidemark drill 1"

// Drill is the record of a restore that was made to show that it can be. What is signed is its JSON on one line, without Signature.
type Drill struct {
	Format     string `json:"format"`
	OK         bool   `json:"ok"`
	Deployment string `json:"deployment"`

	Point    uint64          `json:"point"`
	Epoch    fleet.Epoch     `json:"epoch"`
	U        fleet.Timestamp `json:"u"`
	Checksum fleet.Digest    `json:"checksum"`
	// Published says that etcd named the sync point as its newest. Otherwise it was the newest that the archive had.
	Published bool `json:"published"`

	StartedAt time.Time `json:"started_at"`
	ElapsedMS int64     `json:"elapsed_ms"`

	// Tables, Rows and Bytes count what was read back from the target and hashed.
	Nodes          int              `json:"nodes"`
	Tables         int              `json:"tables"`
	Rows           int64            `json:"rows"`
	Bytes          int64            `json:"bytes"`
	ArchiveBytes   int64            `json:"archive_bytes"`
	WithoutSecrets []fleet.NodeName `json:"without_secrets,omitempty"`
	// These say how the restored schema may differ from the primary's, as in a restore's result.
	SchemaDifferences []string `json:"schema_differences,omitempty"`
	SchemaNotCompared string   `json:"schema_not_compared,omitempty"`
	Concessions       []string `json:"concessions,omitempty"`

	Key       string `json:"key"`
	Signature []byte `json:"signature,omitempty"`
}

// Signed gives the record with its format, its key and its signature.
func (d Drill) Signed(key ed25519.PrivateKey) (Drill, error) {
	d.Format, d.Key, d.Signature = drillFormat, Fingerprint(key.Public().(ed25519.PublicKey)), nil
	d.SchemaDifferences, d.Concessions = spelledAlike(d.SchemaDifferences), spelledAlike(d.Concessions)
	text, err := json.Marshal(d)
	d.Signature = ed25519.Sign(key, text)
	return d, err
}

// spelledAlike writes as %XX the characters that Go escapes in JSON and jq does not, or the reverse. An auditor checks the signature
// over what jq prints, and an object's name may have any character.
func spelledAlike(texts []string) (plain []string) {
	for _, text := range texts {
		plain = append(plain, escapedByOne.ReplaceAllStringFunc(strings.ToValidUTF8(text, "?"), url.QueryEscape))
	}
	return plain
}

var escapedByOne = regexp.MustCompile(`[<>&\x00-\x1f\x7f\x{2028}\x{2029}]`)

// OpenDrill checks a record's signature. Like Open it allows only one form of the JSON, here but for white space.
func OpenDrill(record []byte, key ed25519.PublicKey) (d Drill, err error) {
	refuse := func(detail string, args ...any) (Drill, error) {
		return Drill{}, problem.New(Invalid, "cannot accept the record of the drill").WithDetail(detail, args...).
			WithHint(`Do not rely on it. Have "tidemark drill" run again.`)
	}
	var compact bytes.Buffer
	if json.Compact(&compact, record) != nil || json.Unmarshal(record, &d) != nil || d.Format != drillFormat {
		return refuse("Its format is not %q.", drillFormat)
	}
	if d.Key != Fingerprint(key) {
		return refuse("It names the key %q, and the key that you trust is %s.", d.Key, Fingerprint(key))
	}
	unsigned := d
	unsigned.Signature = nil
	again, _ := json.Marshal(d) // which is empty if it fails, and then differs
	signed, _ := json.Marshal(unsigned)
	if !bytes.Equal(again, compact.Bytes()) || !ed25519.Verify(key, signed, d.Signature) {
		return refuse("It has been changed since it was signed.")
	}
	return d, nil
}
