//go:build !amd64

package checksum

import (
	"encoding/binary"

	"lukechampine.com/blake3/guts"
)

func countRoot(total, share *lanes, root *guts.Node, isNew bool) {
	countRootByLibrary(total, share, root, isNew)
}

func addLanes(dst, src *lanes) {
	le := binary.LittleEndian
	for i := 0; i < len(dst); i += 8 {
		le.PutUint64(dst[i:], le.Uint64(dst[i:])+le.Uint64(src[i:]))
	}
}

func subtractLanes(dst, src *lanes) {
	le := binary.LittleEndian
	for i := 0; i < len(dst); i += 8 {
		le.PutUint64(dst[i:], le.Uint64(dst[i:])-le.Uint64(src[i:]))
	}
}
