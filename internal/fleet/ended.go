package fleet

// Ended says where the logs of a primary node's replaced leaders end. Such a leader may run on with a replica of its own, and log marks
// above its successor's commits. Whatever it ships beyond its end is no part of the node's history.
type Ended struct {
	// At has, for each incarnation, the last of its marks that its successor has.
	At map[int64]Timestamp `json:"at"`

	Revision int64 `json:"-"` // of the record in etcd, or 0 if no leader was replaced in the reign
}

// Excludes reports whether a cut that an incarnation has shipped lies beyond its end.
func (e Ended) Excludes(life int64, cut Timestamp) bool {
	end, replaced := e.At[life]
	return replaced && cut > end
}
