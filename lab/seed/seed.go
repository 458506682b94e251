// Package seed gives each test its source of chance.
//
// A test that drew a new seed in every run could not be repeated, and a second run would hide its failure. One that kept a
// fixed seed would never try anything new. So a seed follows from the test's name and from a hash of the code: two runs of
// the same code draw the same, and every change of the code draws anew.
package seed

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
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

// Code is a hash of a source tree.
type Code [sha256.Size]byte

// For gives the seed of the test "FOLDER NAME". It is short enough to type, and exact in any JSON reader.
func (c Code) For(test string) uint64 {
	sum := sha256.Sum256(append(c[:], test...))
	return uint64(binary.BigEndian.Uint32(sum[:]))
}

// notCode has what describes or measures the code, so that writing about a failure never draws other seeds.
// Nor does what a run or an editor leaves behind. The patterns are those of .gitignore.
var notCode = []string{".*", "*.md", "*.fail", "*.log", "*.out", "*~", "/docs/", "/journal/", "/evidence/", "/test/runner/costs.txt"}

// Hash hashes the names and contents of a tree's files, without its documents and what its .gitignore names.
func Hash(tree fs.FS) (Code, error) {
	ignored, err := fs.ReadFile(tree, ".gitignore")
	if err != nil {
		return Code{}, err
	}
	patterns := append(strings.Fields(string(ignored)), notCode...)
	hash := sha256.New()
	err = fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		skipped := slices.ContainsFunc(patterns, func(pattern string) bool { return matches(pattern, name) })
		switch {
		case skipped && entry.IsDir():
			return fs.SkipDir
		case skipped || !entry.Type().IsRegular():
			return nil
		}
		contents, err := fs.ReadFile(tree, name)
		fmt.Fprintf(hash, "%q %x\n", name, sha256.Sum256(contents))
		return err
	})
	return Code(hash.Sum(nil)), err
}

// matches compares a pattern that begins with a slash with the whole path, and any other with its last part.
func matches(pattern, name string) bool {
	pattern, anchored := strings.CutPrefix(strings.TrimSuffix(pattern, "/"), "/")
	if !anchored {
		name = path.Base(name)
	}
	matched, _ := path.Match(pattern, name)
	return matched
}
