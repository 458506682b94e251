package sealing_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/sealing"
)

func TestAValueOpensOnlyWithItsKeyAndContext(t *testing.T) {
	old := sealing.Ring{sealing.NewMaster()}
	rotated := old.With(sealing.Ring{sealing.NewMaster()})
	value, context := []byte("opensesame"), []byte("here")
	sealed, err := old.Derive("n0").Seal(value, context)
	if err != nil || bytes.Contains(sealed, value) {
		t.Fatalf("it is sealed as %q, %v", sealed, err)
	}
	stored, err := sealing.ParsePEM(slices.Concat(rotated.Derive("n1").PEM("n1"), rotated.Derive("n0").PEM("n0")))
	if err != nil {
		t.Fatal(err)
	}
	if opened, err := stored["n0"].Open(sealed, context); err != nil || !bytes.Equal(opened, value) {
		t.Errorf("after a rotation it opens as %q, %v", opened, err)
	}

	expect := func(what string, code problem.Code) func([]byte, error) {
		return func(_ []byte, err error) {
			if !problem.Has(err, code) {
				t.Errorf("%s gave %v", what, err)
			}
		}
	}
	newer, _ := stored["n0"].Seal(value, context)
	expect("a ring from before the rotation", sealing.KeyMissing)(old.Derive("n0").Open(newer, context))
	expect("an empty ring", sealing.KeyMissing)(sealing.Ring{}.Seal(value, context))
	expect("another node's key", sealing.Unreadable)(old.Derive("n1").Open(sealed, context))
	expect("another context", sealing.Unreadable)(stored["n0"].Open(sealed, nil))
	expect("a later version", sealing.Unreadable)(stored["n0"].Open(append([]byte{2}, sealed[1:]...), context))
}

func FuzzOpen(f *testing.F) {
	ring := sealing.Ring{sealing.MasterFrom([]byte("seed"))}
	sealed, _ := ring.Seal([]byte("value"), nil)
	for i := range sealed {
		f.Add(sealed[:i])
		f.Add(slices.Concat(sealed[:i], []byte{sealed[i] ^ 1}, sealed[i+1:]))
	}
	f.Fuzz(func(t *testing.T, altered []byte) {
		if value, err := ring.Open(altered, nil); err == nil && string(value) != "value" || err == nil && len(altered) != len(sealed) {
			t.Errorf("%x opens as %q", altered, value)
		}
		_, _ = sealing.ParsePEM(altered)
	})
}
