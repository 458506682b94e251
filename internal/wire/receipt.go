package wire

import (
	"cmp"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
)

// receiptKey is where a Receipt travels in gRPC's metadata: in the trailer of a reply of etcd, and in the header of a request to it.
const receiptKey = "tidemark-receipt-bin"

// Pair gives the key and the value under which the receipt travels.
func (r *Receipt) Pair() (key, value string) {
	text, _ := proto.Marshal(r) // numbers and bytes always encode
	return receiptKey, string(text)
}

// ReceiptIn gives nil if there is none.
func ReceiptIn(md metadata.MD) *Receipt {
	receipt := new(Receipt)
	if values := md.Get(receiptKey); len(values) == 0 || proto.Unmarshal([]byte(values[0]), receipt) != nil {
		return nil
	}
	return receipt
}

// After orders the receipts of one etcd cluster. Either may be nil, which comes before all.
func (r *Receipt) After(other *Receipt) bool {
	return cmp.Or(cmp.Compare(r.GetSince(), other.GetSince()), cmp.Compare(r.GetTerm(), other.GetTerm()), cmp.Compare(r.GetIndex(), other.GetIndex())) > 0
}
