package wire

import "cmp"

// ReceiptTrailer is the key of the gRPC trailer in which a Receipt travels.
const ReceiptTrailer = "tidemark-receipt-bin"

// After orders the receipts of one etcd cluster. Either may be nil, which comes before all.
func (r *Receipt) After(other *Receipt) bool {
	return cmp.Or(cmp.Compare(r.GetSince(), other.GetSince()), cmp.Compare(r.GetTerm(), other.GetTerm()), cmp.Compare(r.GetIndex(), other.GetIndex())) > 0
}
