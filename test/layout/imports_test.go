// Package layout_test holds the tree to what its documents say of it.
package layout_test

import (
	"go/build"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const (
	root   = "../.."
	module = "github.com/tidemark-db/tidemark/"
)

// folders visits each folder of the source, by its path from the root.
func folders(t *testing.T, visit func(dir string)) {
	err := fs.WalkDir(os.DirFS(root), ".", func(dir string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		if slices.Contains([]string{"bin", "build", "dist"}, dir) || dir != "." && entry.Name()[0] == '.' || entry.Name() == "testdata" {
			return fs.SkipDir
		}
		visit(dir)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

// imports gives what each package imports outside its tests, with our own packages named by their folders.
func imports(t *testing.T) map[string][]string {
	all := map[string][]string{}
	folders(t, func(dir string) {
		p, err := build.ImportDir(filepath.Join(root, dir), 0)
		if _, empty := err.(*build.NoGoError); empty {
			return
		} else if err != nil {
			t.Fatal(err)
		}
		all[dir] = nil
		for _, imported := range p.Imports {
			all[dir] = append(all[dir], strings.TrimPrefix(imported, module))
		}
	})
	return all
}

// layers reads the diagram in the architecture, and gives the line of each folder in it.
func layers(t *testing.T) map[string]int {
	text, err := os.ReadFile(filepath.Join(root, "docs/internals/architecture.md"))
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(text), "Imports point one way")
	parts := strings.Split(section, "```")
	if len(parts) < 3 {
		t.Fatal("docs/internals/architecture.md has no diagram of the imports")
	}
	lines := map[string]int{}
	for i, line := range strings.Split(parts[1], "\n") {
		for name := range strings.FieldsSeq(line) {
			lines["internal/"+name] = i
		}
	}
	return lines
}

func within(dir, top string) bool { return strings.HasPrefix(dir+"/", top+"/") }

func TestImportsPointDownTheDiagram(t *testing.T) {
	lines, all := layers(t), imports(t)
	used := map[string]bool{}
	// entry is the longest name in the diagram that holds a package.
	entry := func(dir string) string {
		for at := dir; at != "."; at = path.Dir(at) {
			if _, ok := lines[at]; ok {
				used[at] = true
				return at
			}
		}
		t.Fatalf("%s is not in the diagram in docs/internals/architecture.md", dir)
		return ""
	}
	for dir, imported := range all {
		if !within(dir, "internal") {
			continue
		}
		from := entry(dir)
		for _, other := range imported {
			if within(other, "internal") && entry(other) != from && lines[entry(other)] <= lines[from] {
				t.Errorf("%s imports %s, which is not below it in docs/internals/architecture.md", dir, other)
			}
		}
	}
	for name := range lines {
		if !used[name] {
			t.Errorf("docs/internals/architecture.md names %s, which holds no package", name)
		}
	}
}

func TestThePartsThatStandAlone(t *testing.T) {
	all := imports(t)
	var reach func(dir string, seen map[string]bool) map[string]bool
	reach = func(dir string, seen map[string]bool) map[string]bool {
		for _, other := range all[dir] {
			if !seen[other] {
				seen[other] = true
				reach(other, seen)
			}
		}
		return seen
	}
	for top, forbidden := range map[string][]string{
		"cmd/tidemark": {"lab"},
		"internal":     {"lab", "client"},
		"client":       {"lab", "internal"},
		// A judge that shared the product's code would share its mistakes.
		"lab/oracle": {"internal"},
		// A pure core that could reach a server or a file would not be one for long.
		"internal/syncpoint/barrier": {"context", "net", "os", "internal/database", "internal/store"},
	} {
		if _, ok := all[top]; !ok && top != "internal" {
			t.Errorf("there is no package %s", top)
		}
		for dir := range all {
			if !within(dir, top) {
				continue
			}
			for other := range reach(dir, map[string]bool{}) {
				if slices.ContainsFunc(forbidden, func(f string) bool { return within(other, f) }) {
					t.Errorf("%s depends on %s", dir, other)
				}
			}
		}
	}
}
