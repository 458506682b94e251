package change

import "encoding/binary"

// SchemaChanges is the id of no table. A cut has a tag under it, in which each schema change counts as an inserted row. So a
// standby that is given a schema change too few or too many finds out, as it does with rows.
const SchemaChanges TableID = 0

// SchemaOrder follows the schema changes of a stream or of a batch. A tag does not depend on the order of its rows, but what
// statements do depends on theirs, so each one's row says where it stands.
type SchemaOrder struct {
	last  Commit
	place uint64 // of the last one, among those of its commit
}

// AsRow gives the row that stands for the next schema change.
func (o *SchemaOrder) AsRow(r *Record) Pair {
	// One stream has commits in the order of the log, and a stream that takes over from it has later timestamps. So a commit
	// that is earlier by both was moved on its way, and gets a row that the primary cannot have counted.
	var moved byte
	if r.Commit.LSN < o.last.LSN && r.Commit.Timestamp < o.last.Timestamp {
		moved = 1
	}
	if r.Commit != o.last {
		o.last = r.Commit
		o.place = 0
	}
	o.place++
	image := binary.BigEndian.AppendUint64([]byte{moved}, uint64(r.Commit.Timestamp))
	image = binary.BigEndian.AppendUint64(image, o.place)
	return Pair{New: append(image, r.Schema...)}
}
