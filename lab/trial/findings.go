package trial

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/tidemark-db/tidemark/lab/measure"
	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/payments"
)

// Findings is a verdict, as reports print it.
type Findings struct {
	PointsChecked int                 `json:"points_checked"`
	RowsChecked   int64               `json:"rows_checked"`
	Violations    int                 `json:"violations"`
	ByRule        map[oracle.Rule]int `json:"violations_by_rule,omitempty"`
	Tried         map[string]int      `json:"tried,omitempty"`
	Examples      []oracle.Violation  `json:"-"`
}

// FindingsOf sums up a verdict.
func FindingsOf(v oracle.Verdict) Findings {
	return Findings{v.PointsChecked, v.RowsChecked, v.Violations(), v.Counts, v.Tried, v.Examples}
}

func (f Findings) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%d sync points and %d rows: %d violations", f.PointsChecked, f.RowsChecked, f.Violations)
	for _, example := range f.Examples {
		fmt.Fprintf(&b, "\n  VIOLATION %v", example)
	}
	return b.String()
}

// Verify has Tidemark prove its newest sync point by its own checksums.
func (t *Trial) Verify(ctx context.Context, flags ...string) error {
	var result struct {
		OK         bool
		Mismatches any
	}
	err := t.Tidemark(ctx, t.Standby(), &result, append([]string{"verify"}, flags...)...)
	if err == nil && !result.OK {
		err = fmt.Errorf("tidemark verify exits with success, but is not ok: %v", result.Mismatches)
	}
	return err
}

// WholeFleet is the key of progress in commit timestamps, which order the writes of all nodes. Any other key is the name
// of a server, and its progress is in positions of that server's WAL.
const WholeFleet = ""

// Measure reads the generators' records once. It fills the tally, and gives the age over the tally's window.
func Measure(records []string, window *measure.Tally, progress map[string][]measure.Progress) (measure.Series, error) {
	byKey := map[string]*measure.Stream{}
	var streams []*measure.Stream
	for key, p := range progress {
		byKey[key] = measure.NewStream(p)
		streams = append(streams, byKey[key])
	}
	fleet := byKey[WholeFleet]
	var unwatched error
	err := payments.ReadRecords(records, func(t *payments.Transfer) {
		window.Add(t)
		if t.Outcome != payments.Acknowledged || len(streams) == 0 {
			return
		}
		stream := fleet
		if stream == nil {
			stream = byKey[t.Server]
		}
		if stream == nil {
			unwatched = fmt.Errorf("nothing watched the server of %s", t)
			return
		}
		stream.Add(t.Timestamp, t.Ended)
	})
	return measure.Ages(window.From, window.To, streams...), errors.Join(err, unwatched)
}

// WriteSeries writes age over time as CSV.
func WriteSeries(path string, series measure.Series) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(series.WriteCSV(file), file.Close())
}
