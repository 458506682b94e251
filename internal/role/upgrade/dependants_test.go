package upgrade

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestEveryObjectThatAnUpdateDropsIsListed(t *testing.T) {
	found := 0
	for _, name := range []string{"tidemark--1.0--2.0.sql", "tidemark--2.0--3.0.sql"} {
		script, err := os.ReadFile(filepath.Join(pgtest.BinDir(), "extension", name))
		pgtest.Must(t, err)
		for _, drop := range regexp.MustCompile(`(?m)^DROP (TABLE|VIEW|FUNCTION|PROCEDURE) [^(;]*`).FindAllString(string(script), -1) {
			for _, object := range regexp.MustCompile(`tidemark\.(\w+)`).FindAllStringSubmatch(drop, -1) {
				// The first script makes old_decisions itself.
				if found++; !slices.Contains(dropped, object[1]) && object[1] != "old_decisions" {
					t.Errorf("%s drops %s: add that to the list in dependants.go", name, object[0])
				}
			}
		}
	}
	if found < len(dropped) {
		t.Errorf("the scripts drop only %d objects", found)
	}
}
