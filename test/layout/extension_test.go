package layout_test

import (
	"debug/elf"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var extension = filepath.Join(root, "extension/src")

// extensionOrder reads the table of the extension's folders in the architecture. It gives a function that tells how
// high a file lies. The files at the top, which load the others, lie above all folders.
func extensionOrder(t *testing.T) func(file string) int {
	text, err := os.ReadFile(filepath.Join(root, "docs/internals/architecture.md"))
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(text), "### The extension's folders")
	heights := map[string]int{}
	for i, row := range regexp.MustCompile("(?m)^\\| `(\\w+)` \\|").FindAllStringSubmatch(section, -1) {
		folder := filepath.Join(extension, row[1])
		if _, err := os.Stat(filepath.Join(folder, row[1]+".h")); err != nil {
			t.Errorf("a folder has no header of its name: %v", err)
		}
		heights[folder] = i
	}
	heights[extension] = len(heights)
	return func(file string) int {
		height, ok := heights[filepath.Dir(file)]
		if !ok {
			t.Fatalf("the folder of %s is not in docs/internals/architecture.md", file)
		}
		return height
	}
}

func extensionFiles(t *testing.T, pattern string) []string {
	top, _ := filepath.Glob(filepath.Join(extension, pattern))
	below, _ := filepath.Glob(filepath.Join(extension, "*", pattern))
	if len(below) == 0 {
		t.Fatalf("no file of the extension matches %s", pattern)
	}
	return append(top, below...)
}

// The compiled files show every use, whichever header declared it.
func TestNoFolderOfTheExtensionCallsAHigherOne(t *testing.T) {
	height := extensionOrder(t)
	definedIn, uses := map[string]string{}, map[string][]string{}
	linked, _ := os.ReadFile(filepath.Join(root, "extension/build/linked")) // without it, no object is found
	objects := filepath.Join(root, "extension", strings.TrimSpace(string(linked)))
	for _, source := range extensionFiles(t, "*.c") {
		object, err := elf.Open(objects + strings.TrimSuffix(strings.TrimPrefix(source, extension), ".c") + ".o")
		if err != nil {
			t.Fatalf(`%v; run "make build" first`, err)
		}
		symbols, err := object.Symbols()
		object.Close()
		if err != nil {
			t.Fatal(err)
		}
		for _, symbol := range symbols {
			if symbol.Section == elf.SHN_UNDEF {
				uses[source] = append(uses[source], symbol.Name)
			} else if elf.ST_BIND(symbol.Info) == elf.STB_GLOBAL {
				definedIn[symbol.Name] = source
			}
		}
	}
	for source, names := range uses {
		for _, name := range names {
			if other, ours := definedIn[name]; ours && height(other) > height(source) {
				t.Errorf("%s uses %s of %s, which lies above it in docs/internals/architecture.md", source, name, other)
			}
		}
	}
}

func TestNoFolderOfTheExtensionIncludesAHigherOne(t *testing.T) {
	height := extensionOrder(t)
	for _, file := range extensionFiles(t, "*.[ch]") {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, include := range regexp.MustCompile(`#include "(\w+/\w+\.h)"`).FindAllStringSubmatch(string(text), -1) {
			header := filepath.Join(extension, include[1])
			if _, err := os.Stat(header); err == nil && height(header) > height(file) {
				t.Errorf("%s includes %s, which lies above it in docs/internals/architecture.md", file, include[1])
			}
		}
	}
}

// A row whose test is gone would claim what nothing checks.
func TestEveryWayOutOfAServerHasItsTest(t *testing.T) {
	table, err := os.ReadFile(filepath.Join(extension, "commit/README.md"))
	if err != nil {
		t.Fatal(err)
	}
	var tests []byte
	files, _ := filepath.Glob(filepath.Join(root, "extension/tests/*_test.go"))
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		tests = append(tests, text...)
	}
	for _, name := range regexp.MustCompile(`\bTest[A-Z]\w+`).FindAll(table, -1) {
		if !strings.Contains(string(tests), "func "+string(name)+"(") {
			t.Errorf("extension/src/commit/README.md names %s, which does not exist", name)
		}
	}
}
