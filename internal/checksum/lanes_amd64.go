package checksum

import "golang.org/x/sys/cpu"

// hasAVX2 is read by the assembly.
var hasAVX2 = cpu.X86.HasAVX2

//go:noescape
func addLanes(dst, src *lanes)

//go:noescape
func subtractLanes(dst, src *lanes)
