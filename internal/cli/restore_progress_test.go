package cli

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive/restore"
)

func TestALongRestoreLogsItsRateAndTheTimeLeft(t *testing.T) {
	var node restoring
	var lines []string
	for second := range int64(12) {
		p := restore.Progress{Stage: restore.StageRows, Done: second << 20, Total: 20 << 20}
		if second == 11 {
			p = restore.Progress{Stage: restore.StageCheck}
		}
		if now := time.Unix(second, 0); node.note(p, now) {
			lines = append(lines, node.describe(now))
		}
	}
	if want := []string{"rows 0%", "rows 25%, 1.0 MiB/s, about 15s left", "rows 50%, 1.0 MiB/s, about 10s left", "check"}; !slices.Equal(lines, want) {
		t.Errorf("it logs %q", lines)
	}
}
