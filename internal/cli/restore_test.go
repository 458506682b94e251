package cli

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/problem"
)

func FuzzParseTime(f *testing.F) {
	for _, seed := range []string{"2027-01-31T23:59:59Z", "2027-01-31 23:59:59.5+02", "1799063459620000", "7"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := parseTime(text); err != nil && !problem.Has(err, problem.BadConfig) {
			t.Fatalf("%q: %v", text, err)
		}
	})
}

func TestATimeNeedsItsZone(t *testing.T) {
	for text, valid := range map[string]bool{
		"2027-01-31T23:59:59Z": true, "2027-01-31 23:59:59.5+02": true, "2027-01-31 23:59:59 UTC": true,
		"2027-01-31T23:59:59": false, "2027-01-31 23:59:59.5": false,
	} {
		if _, err := parseTime(text); (err == nil) != valid {
			t.Errorf("%q: %v", text, err)
		}
	}
}
