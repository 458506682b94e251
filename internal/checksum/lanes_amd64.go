package checksum

//go:noescape
func addLanes(dst, src *lanes)

//go:noescape
func subtractLanes(dst, src *lanes)
