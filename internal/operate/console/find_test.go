package console

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/problem"
)

var noon = time.Date(2027, 2, 1, 12, 0, 0, 0, time.UTC)

func TestASearchTakesWhatThePageShows(t *testing.T) {
	for text, want := range map[string]query{
		" 1,234,567 ":               {number: 1234567},
		"2027-02-01 12:00:00.5":     {at: noon.Add(time.Second / 2)},
		"2027-02-01 12:00 UTC":      {at: noon},
		"2027-02-01T13:00:00+01:00": {at: noon},
		"1801483200000000":          {at: noon},
		"11:59":                     {at: noon.Add(-time.Minute)},
		"13:00:00":                  {at: noon.Add(-23 * time.Hour)},
		"00:30:00+13":               {at: noon.Add(-time.Hour / 2)},
	} {
		if got, err := parseQuery(text, noon); err != nil || got.number != want.number || !got.at.Equal(want.at) {
			t.Errorf("%q gave %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "-1", "1.5", "25:00", "01/02/2027 12:00", "2027-02-01", "99999999999999999999999"} {
		if got, err := parseQuery(text, noon); err == nil {
			t.Errorf("%q gave %v", text, got)
		}
	}
}

func FuzzParseQuery(f *testing.F) {
	f.Add("2027-02-01 12:00:00.5")
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := parseQuery(text, noon); err != nil && !problem.Has(err, problem.BadConfig) {
			t.Fatal(err)
		}
	})
}
