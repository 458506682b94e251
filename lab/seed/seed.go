// Package seed gives each test its source of chance.
//
// A test that drew a new seed in every run could not be repeated, and a second run would hide its failure. One that kept a
// fixed seed would never try anything new. So a seed follows from the test's name and from one base, in base.txt. That is
// drawn at random once before the first whole run of a batch of changes. The mend of a failure then meets the same draw.
package seed

import (
	"crypto/sha256"
	_ "embed"
	"encoding/binary"
	"fmt"
	"os"
	"strconv"
	"strings"
)

// Variable sets the seed of a test, and of the lab's commands that it runs. test/runner sets it for each test.
const Variable = "TIDEMARK_SEED"

// Given reads Variable.
func Given() (seed uint64, given bool, err error) {
	text := os.Getenv(Variable)
	if text == "" {
		return 0, false, nil
	}
	if seed, err = strconv.ParseUint(text, 10, 64); err != nil {
		return 0, false, fmt.Errorf("%s must be a whole number, not %q", Variable, text)
	}
	return seed, true, nil
}

//go:embed base.txt
var base string

// For gives the seed of the test "FOLDER NAME". It is short enough to type, and exact in any JSON reader.
func For(test string) uint64 { return from(base, test) }

func from(base, test string) uint64 {
	sum := sha256.Sum256([]byte(field(base, "base") + " " + test))
	return uint64(binary.BigEndian.Uint32(sum[:]))
}

// Base gives the base, and the last commit that had passed a whole run when it was drawn.
func Base() (drawn, after string) { return field(base, "base"), field(base, "after") }

func field(text, name string) string {
	for line := range strings.Lines(text) {
		if value, found := strings.CutPrefix(line, name+" "); found {
			return strings.TrimSpace(value)
		}
	}
	panic("lab/seed/base.txt lacks a line for " + name)
}
