// Package try switches on the designs that are being measured against the standing ones.
package try

import (
	"os"
	"slices"
	"strings"
)

// On reports whether TIDEMARK_TRY, a list with commas, names a design.
func On(name string) bool {
	return slices.Contains(strings.Split(os.Getenv("TIDEMARK_TRY"), ","), name)
}

// Either gives the first value if a design is on.
func Either[T any](name string, on, off T) T {
	if On(name) {
		return on
	}
	return off
}
