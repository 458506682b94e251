package fleet

import (
	"math"
	"testing"
	"time"
)

func TestTheTimeBetweenDistantTimestampsKeepsItsSign(t *testing.T) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for year := 1; year <= 9999; year++ {
		then := time.Date(year, 12, 31, 23, 59, 59, 0, time.UTC)
		if got, want := TimestampAt(then).Sub(TimestampAt(now)), then.Sub(now); got != want {
			t.Fatalf("the year %d is %v away, and should be %v", year, got, want)
		}
	}
	if Timestamp(math.MaxInt64).Sub(-1) != math.MaxInt64 || Timestamp(math.MinInt64).Sub(1) != math.MinInt64 {
		t.Error("the outermost timestamps wrap around")
	}
}
