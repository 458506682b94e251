//go:build !amd64

package checksum

import "encoding/binary"

func addLanes(dst, src *lanes) {
	le := binary.LittleEndian
	for i := 0; i < len(dst); i += 2 {
		le.PutUint16(dst[i:], le.Uint16(dst[i:])+le.Uint16(src[i:]))
	}
}

func subtractLanes(dst, src *lanes) {
	le := binary.LittleEndian
	for i := 0; i < len(dst); i += 2 {
		le.PutUint16(dst[i:], le.Uint16(dst[i:])-le.Uint16(src[i:]))
	}
}
