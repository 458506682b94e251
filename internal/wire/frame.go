package wire

import "github.com/tidemark-db/tidemark/internal/fleet"

// MaxFrameRecords bounds a frame's records before compression. An ordinary message from the plugin fits in one frame.
const MaxFrameRecords = 320 << 10

// LastCut is the U of the frame's last cut, or 0.
func (f *Frame) LastCut() fleet.Timestamp {
	if len(f.Cuts) == 0 {
		return 0
	}
	return f.Cuts[len(f.Cuts)-1].GetPosition().Value().U
}
