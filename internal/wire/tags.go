package wire

import (
	"encoding/binary"
	"iter"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
)

const taggedSize = 8 + len(checksum.Tag{})

// AddTag appends one table to the cut's tags.
func (c *Cut) AddTag(table change.TableID, tag checksum.Tag) {
	c.Tags = append(binary.BigEndian.AppendUint64(c.Tags, uint64(table)), tag[:]...)
}

// TableTags yields the cut's tags.
func (c *Cut) TableTags() iter.Seq2[change.TableID, checksum.Tag] {
	return func(yield func(change.TableID, checksum.Tag) bool) {
		for b := c.GetTags(); len(b) >= taggedSize; b = b[taggedSize:] {
			if !yield(change.TableID(binary.BigEndian.Uint64(b)), checksum.Tag(b[8:])) {
				return
			}
		}
	}
}
