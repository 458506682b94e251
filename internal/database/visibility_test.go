package database

import "testing"

func FuzzSnapshot(f *testing.F) {
	f.Add("10:20:10,14")
	f.Fuzz(func(_ *testing.T, text string) {
		if s, err := ParseSnapshot(text); err == nil {
			s.Saw(14)
		}
	})
}
