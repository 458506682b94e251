package seed

import (
	"maps"
	"testing"
	"testing/fstest"
)

func TestOnlyAChangeOfTheCodeDrawsAnotherSeed(t *testing.T) {
	tree := fstest.MapFS{".gitignore": {Data: []byte("/bin/\n*.o\n/extension/tidemark--*.sql\n")}, "internal/a.go": {Data: []byte("a")}}
	seedWith := func(file, test string) uint64 {
		changed := maps.Clone(tree)
		if file != "" {
			changed[file] = &fstest.MapFile{Data: []byte("b")}
		}
		code, err := Hash(changed)
		if err != nil {
			t.Fatal(err)
		}
		return code.For(test)
	}
	first := seedWith("", "lab TestOne")
	for file, isCode := range map[string]bool{
		"internal/a.go": true, "extension/sql/1.sql": true, "Makefile": true, "lab/docs/a.go": true, "cmd/bin/a.go": true,
		"": false, "README.md": false, "docs/a.svg": false, "journal/data/a.csv": false, "evidence/a.txt": false, ".git/HEAD": false,
		"test/runner/costs.txt": false, "run.log": false, "bin/tidemark": false, "extension/src/a.o": false, "extension/tidemark--4.0.sql": false,
	} {
		if drewAnew := seedWith(file, "lab TestOne") != first; drewAnew != isCode {
			t.Errorf("with a change of %q, a new seed is %v", file, drewAnew)
		}
	}
	if seedWith("", "lab TestTwo") == first {
		t.Error("two tests have one seed")
	}
}

func TestAGivenSeedMustBeANumber(t *testing.T) {
	t.Setenv(Variable, "3888918338")
	if seed, given, err := Given(); seed != 3888918338 || !given || err != nil {
		t.Errorf("got %d, %v, %v", seed, given, err)
	}
	t.Setenv(Variable, "seven")
	if _, _, err := Given(); err == nil {
		t.Error("a word was taken for a seed")
	}
}
