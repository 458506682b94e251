package apply

import (
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// EachChange visits the rows and schema changes in the frames that read gives, in the order in which they would be applied. It holds
// each row whole, however long.
func EachChange(read func(visit func(*wire.Frame) error) error, visit func(*change.Record) error) error {
	decompressor, err := newDecompressor()
	if err != nil {
		return err
	}
	defer decompressor.Close()
	var message []byte
	return read(func(f *wire.Frame) (err error) {
		if f.RecordsSize == 0 {
			return nil
		}
		if message, err = decompress(decompressor, message, f); err != nil || f.Remaining > 0 {
			return err
		}
		whole := message
		message = message[:0]
		return change.EachRecord(whole, func(r *change.Record) error {
			r.Commit = f.CommitOf(r.Commit)
			at := r.Commit.Timestamp
			if at == 0 || at < fleet.Timestamp(f.Low) || at > fleet.Timestamp(f.High) || r.Kind != change.KindRow && r.Kind != change.KindSchema {
				return nil
			}
			return visit(r)
		})
	})
}
