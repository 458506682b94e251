package proof

import (
	"crypto/ed25519"
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/problem"
)

func TestADrillSignsNamesThatEveryEncoderOfJSONSpellsAlike(t *testing.T) {
	t.Parallel()
	signed, err := Drill{SchemaDifferences: []string{"operator public.<&>\u2028é"}}.Signed(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	if record, _ := json.Marshal(signed); err != nil || !strings.Contains(string(record), `["operator public.%3C%26%3E%E2%80%A8é"]`) {
		t.Errorf("the record is %s (%v)", record, err)
	}
}

// Whatever is accepted must be the one record that was signed.
func FuzzDrill(f *testing.F) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	public := key.Public().(ed25519.PublicKey)
	signed, err := Drill{OK: true, Point: 7, ElapsedMS: 9000}.Signed(key)
	record, _ := json.MarshalIndent(signed, "", " ")
	if _, refusal := OpenDrill(record, public); err != nil || refusal != nil {
		f.Fatal(err, refusal)
	}
	stranger, _, _ := ed25519.GenerateKey(nil)
	if _, err := OpenDrill(record, stranger); !problem.Has(err, Invalid) {
		f.Errorf("another key gives %v", err)
	}
	for _, edit := range []string{`"elapsed_ms": 900`, `"elapsed_ms": 1, "elapsed_ms": 9000`, `"note": 1, "elapsed_ms": 9000`} {
		edited := []byte(strings.Replace(string(record), `"elapsed_ms": 9000`, edit, 1))
		if _, err := OpenDrill(edited, public); !problem.Has(err, Invalid) {
			f.Errorf("a record with %s gives %v", edit, err)
		}
	}
	f.Add(record)
	f.Fuzz(func(t *testing.T, record []byte) {
		if opened, err := OpenDrill(record, public); err == nil && !reflect.DeepEqual(opened, signed) {
			t.Errorf("it accepts %+v", opened)
		}
	})
}
