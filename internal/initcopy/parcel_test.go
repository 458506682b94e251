package initcopy

import (
	"bytes"
	"io"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// The bytes are taken first for a twin's parcel that holds a long delta, and then for data that must survive the trip.
func FuzzParcels(f *testing.F) {
	var parcels []*wire.Parcel
	out := newPacker(func(p *wire.Parcel) error { parcels = append(parcels, p); return nil })
	in := newUnpacker(func() (p *wire.Parcel, err error) {
		if len(parcels) == 0 {
			return nil, io.EOF
		}
		p, parcels = parcels[0], parcels[1:]
		return p, nil
	})
	f.Add(out.encoder.EncodeAll(change.Delta(nil).Append(change.Pair{New: change.Image("\x01\x01a")}), nil), false)
	f.Add([]byte("not compressed"), true)
	f.Fuzz(func(t *testing.T, data []byte, more bool) {
		parcels = []*wire.Parcel{{Data: data, More: more}}
		_ = change.EachImage(in.long(1<<20), func(image io.Reader, _ int64, _ bool) error {
			_, err := io.Copy(io.Discard, image)
			return err
		})
		if parcels = nil; len(data) == 0 {
			return
		}
		_ = out.pack(data)
		if got, _, err := in.unpack(); err != nil || !bytes.Equal(got, data) {
			t.Fatalf("%q came back as %q, %v", data, got, err)
		}
	})
}
