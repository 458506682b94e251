package pgtest

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/tidemark-db/tidemark/lab/seed"
)

// root is the top of the source tree.
func root() string {
	_, file, _, _ := runtime.Caller(0)
	return filepath.Join(filepath.Dir(file), "..", "..", "..")
}

// Seed gives this test's seed, and logs it. It is the same in every run until a new base is drawn; see package seed.
func Seed(t testing.TB) uint64 {
	t.Helper()
	drawn, given, err := seed.Given()
	Must(t, err)
	if !given {
		here, err := os.Getwd()
		Must(t, err)
		folder, err := filepath.Rel(root(), here)
		Must(t, err)
		drawn = seed.For(folder + " " + t.Name())
	}
	t.Logf("to draw the same again, set %s=%d", seed.Variable, drawn)
	return drawn
}

// Random gives a source of chance that follows from Seed. It belongs to one goroutine.
func Random(t testing.TB) *rand.Rand {
	t.Helper()
	return rand.New(rand.NewPCG(Seed(t), 0))
}
