package transport

import (
	"fmt"

	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// maxSwelling bounds the memory that a decoded request takes beyond its own bytes.
	maxSwelling = 8 << 20
	// fieldWeight is about what one message takes in memory, and more than any other field does.
	fieldWeight = 128
	maxDepth    = 16
)

// frugalCodec refuses a request that would take far more memory than its bytes. An empty message in a list is two bytes on
// the wire, and a hundred once it is decoded.
type frugalCodec struct{ encoding.CodecV2 }

func newFrugalCodec() frugalCodec { return frugalCodec{encoding.GetCodecV2(grpcproto.Name)} }

func (c frugalCodec) Unmarshal(data mem.BufferSlice, into any) error {
	if message, ok := into.(proto.Message); ok {
		whole := data.MaterializeToBuffer(mem.DefaultBufferPool())
		defer whole.Free()
		if swelling(whole.ReadOnlyData(), message.ProtoReflect().Descriptor(), 0) > maxSwelling {
			return fmt.Errorf("the request has too many parts, or is nested over %d deep", maxDepth)
		}
	}
	return c.CodecV2.Unmarshal(data, into)
}

// swelling estimates what decoding a message would allocate, and stops once that is above maxSwelling. It leaves malformed
// bytes for the decoder to refuse.
func swelling(message []byte, shape protoreflect.MessageDescriptor, depth int) (bytes int) {
	if depth > maxDepth {
		return maxSwelling + 1
	}
	for len(message) > 0 && bytes <= maxSwelling {
		number, kind, size := protowire.ConsumeField(message)
		if size < 0 {
			break
		}
		bytes += fieldWeight
		if field := shape.Fields().ByNumber(number); field != nil && kind == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(message)
			inner, _ := protowire.ConsumeBytes(message[tagSize:])
			switch field.Kind() {
			case protoreflect.MessageKind:
				bytes += swelling(inner, field.Message(), depth+1)
			case protoreflect.BytesKind, protoreflect.StringKind, protoreflect.Fixed64Kind:
			default:
				bytes += 8 * len(inner) // a packed list, in which a number may be one byte
			}
		}
		message = message[size:]
	}
	return bytes
}
