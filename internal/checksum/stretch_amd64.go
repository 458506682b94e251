package checksum

import (
	"golang.org/x/sys/cpu"
	"lukechampine.com/blake3/guts"
)

var hasAVX512 = cpu.X86.HasAVX512F

var counters = [32]uint32{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31}

func countRoot(total, share *lanes, root *guts.Node, isNew bool) {
	if !hasAVX512 {
		countRootByLibrary(total, share, root, isNew)
		return
	}
	const all = 0xff
	var hasShare, subtracts uint16 = all, 0
	if share == nil {
		share, hasShare = total, 0 // a masked access to no memory is slow
	}
	if !isNew {
		subtracts = all
	}
	countAVX512(total, share, root, &guts.IV, &counters, hasShare, subtracts)
}

//go:noescape
func countAVX512(total, share *lanes, root *guts.Node, iv *[8]uint32, counters *[32]uint32, hasShare, subtracts uint16)
