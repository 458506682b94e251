package client

import (
	"fmt"
	"testing"
)

func FuzzParseReceipt(f *testing.F) {
	for _, seed := range []string{"1799051496000456 1799051496000456 3", "0 7 -1", "", "1 2", "1 2 3 4", "2 1 3"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		r, ok := parseReceipt(text)
		again, _ := parseReceipt(fmt.Sprint(r.timestamp, r.clock, r.epoch))
		if again != r || r.clock < r.timestamp || !ok && r != (nodeReceipt{}) {
			t.Errorf("%q gave %+v, %v", text, r, ok)
		}
	})
}
