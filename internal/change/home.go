package change

import (
	"encoding/binary"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// homeFollows comes directly after the fields of a B or a C that has a Home. It is the type of no record.
const homeFollows = 'H'

// Home is the node whose clock gave a commit its timestamp. Commits on different nodes often share a timestamp, but only the parts of
// one transaction share both.
type Home struct {
	Known bool           // it is not in format 3
	Node  fleet.NodeName // empty for the node whose log has the commit
}

// HomeNamed is the inverse of Name.
func HomeNamed(name []byte) Home { return Home{name != nil, fleet.NodeName(name)} }

// Name is nil only if the home is not known.
func (h Home) Name() []byte {
	if !h.Known {
		return nil
	}
	return append([]byte{}, h.Node...)
}

func (h Home) appendTo(b []byte) []byte {
	if !h.Known {
		return b
	}
	return append(binary.AppendUvarint(append(b, homeFollows), uint64(len(h.Node))), h.Node...)
}

func (c *cursor) home() Home {
	if len(c.rest) == 0 || c.rest[0] != homeFollows {
		return Home{}
	}
	c.take(1)
	return Home{true, fleet.NodeName(c.take(c.uvarint()))}
}
