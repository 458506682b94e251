package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"time"

	"github.com/tidemark-db/tidemark/lab/measure"
	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// Observation is what an observer saw of a lab whose generators run elsewhere.
type Observation struct {
	Sightings []oracle.Sighting `json:"sightings"`
	Listings  []oracle.Listing  `json:"listings"`
	Until     int64             `json:"until"`
}

// Observe follows the sync points from a site until the context ends, and saves what it saw.
func Observe(ctx context.Context, lab *rig.Lab, site, path string) error {
	follower := trial.Follow(ctx, lab.Tidemark(ctx).Path, lab.SiteConfigPath(site))
	_, err := follower.Await(ctx, 0)
	<-ctx.Done()
	until := trial.Now()
	if follower.Stop(); err != nil {
		return err
	}
	text, err := json.Marshal(Observation{follower.Sightings(), follower.Listings(), until})
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

// Merged is the result of a run over several machines.
type Merged struct {
	Generators int     `json:"generators"`
	Seconds    float64 `json:"seconds"`
	measure.Age
	measure.Traffic
	PointsPerSecond float64 `json:"points_per_s"`
	// ClockSkew is the most by which a generator's clock is proven to be off from a server's. The age is only as good as
	// the agreement between the generators' clocks and the observer's.
	ClockSkew float64 `json:"clock_skew_ms"`
	trial.Findings
}

func (m Merged) String() string {
	return fmt.Sprintf("run       %d generators, %.1f s\nage       %v\nload      %v\npoints    %.1f a second\n"+
		"clocks    at least %.1f ms apart\nchecked   the order of sync points and the rate, but no rows: %d violations %v",
		m.Generators, m.Seconds, m.Age, m.Traffic, m.PointsPerSecond, m.ClockSkew, m.Violations, m.Examples)
}

// Merge joins the generators' records with an observation. The window is the time in which all of them ran, less the
// warm-up. Memory does not grow with the number of transfers.
func Merge(observationPath string, records []string, warmup time.Duration) (merged Merged, series measure.Series, err error) {
	var seen Observation
	text, err := os.ReadFile(observationPath)
	if err == nil {
		err = json.Unmarshal(text, &seen)
	}
	if err == nil && len(seen.Sightings) == 0 {
		err = fmt.Errorf("%s has no sync points", observationPath)
	}
	if err != nil {
		return merged, series, fmt.Errorf("cannot read the observation: %w", err)
	}
	window := measure.Tally{From: seen.Sightings[0].Seen, To: seen.Until}
	var skew int64
	for _, record := range records {
		first, last := int64(math.MaxInt64-warmup.Microseconds()), int64(0)
		if err := payments.ReadRecords([]string{record}, func(t *payments.Transfer) {
			first, last = min(first, t.Due), max(last, t.Due)
			if t.Outcome == payments.Acknowledged {
				skew = max(skew, t.Sent-t.Timestamp, t.Timestamp-t.Ended)
			}
		}); err != nil {
			return merged, series, err
		}
		window.From, window.To = max(window.From, first+warmup.Microseconds()), min(window.To, last)
	}
	if window.From >= window.To {
		return merged, series, fmt.Errorf("cannot find a time after the warm-up at which the observer and all generators ran")
	}
	progress := trial.Progress(seen.Sightings)
	if series, err = trial.Measure(records, &window, map[string][]measure.Progress{trial.WholeFleet: progress}); err != nil {
		return merged, series, err
	}
	merged = Merged{
		Generators: len(records), Seconds: float64(window.To-window.From) / 1e6, Age: series.Summary(), Traffic: window.Traffic(),
		PointsPerSecond: PointsPerSecond(progress, &window), ClockSkew: float64(skew) / 1000,
	}
	verdict, err := oracle.Judge(oracle.History{Listings: seen.Listings})
	JudgeRate(&verdict, merged.Traffic, merged.Offered)
	merged.Findings = trial.FindingsOf(verdict)
	return merged, series, err
}
