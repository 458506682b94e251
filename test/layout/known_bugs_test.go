package layout_test

import (
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const bugID = `[A-Z][0-9]+[a-z]?`

func TestEachKnownBugHasACaseAndALineInTheList(t *testing.T) {
	// What no system can mend keeps its case, and is named among the assumptions.
	_, assumptions, _ := strings.Cut(prose(t, filepath.Join(root, "docs/concepts/promises.md")), "## What they assume")
	page := prose(t, filepath.Join(root, "docs/known-issues.md")) + assumptions
	listed := map[string]bool{}
	for _, ids := range regexp.MustCompile(`\((`+bugID+`(?:, `+bugID+`)*)\)`).FindAllStringSubmatch(page, -1) {
		for id := range strings.SplitSeq(ids[1], ", ") {
			listed[id] = true
		}
	}
	files, err := os.ReadDir(filepath.Join(root, "test/known-bugs"))
	if err != nil {
		t.Fatal(err)
	}
	for _, file := range files {
		name := regexp.MustCompile(`^(` + bugID + `)-[^.]*$`).FindStringSubmatch(file.Name())
		if name == nil {
			continue
		}
		if !listed[name[1]] {
			t.Errorf("the known issues and the assumptions lack (%s), which test/known-bugs/%s shows", name[1], file.Name())
		}
		delete(listed, name[1])
	}
	for _, id := range slices.Sorted(maps.Keys(listed)) {
		t.Errorf("the known issues or the assumptions name %s, which has no case in test/known-bugs", id)
	}
}
