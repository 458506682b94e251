package upgrade

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

func TestASummaryCountsWhatItLeavesOut(t *testing.T) {
	var failures []error
	for i := range mostNamed + 3 {
		failures = append(failures, fmt.Errorf(`the agent of "east-n%d-a" runs 62775a52`, i))
	}
	for count, end := range map[int]string{1: "n0-a\" runs 62775a52", mostNamed: "n19-a\" runs 62775a52", mostNamed + 3: "n19-a\" runs 62775a52; and 3 more"} {
		if got := Summary(errors.Join(failures[:count]...)); !strings.HasSuffix(got, end) {
			t.Errorf("%d failures give %q", count, got)
		}
	}
}
