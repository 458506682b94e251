package restore

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/extension"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestEveryObjectOfTheFormerReleaseThatIsGoneHasAStandIn(t *testing.T) {
	script, err := os.ReadFile(filepath.Join(pgtest.BinDir(), "extension", "tidemark--"+database.FormerExtensionVersion+".sql"))
	pgtest.Must(t, err)
	objects := regexp.MustCompile(`(?m)^CREATE (?:UNLOGGED )?(?:FUNCTION|PROCEDURE|TABLE|VIEW) tidemark\.(\w+)`).FindAllStringSubmatch(string(script), -1)
	if len(objects) == 0 {
		t.Fatal("the script creates nothing")
	}
	for _, object := range objects {
		standsIn := func(declaration string) bool { return strings.HasPrefix(declaration, object[1]+" (") }
		if !slices.Contains(extension.Objects(), object[1]) && !slices.ContainsFunc(tablesOf3, standsIn) {
			t.Errorf("an archive may name tidemark.%s, which is gone: give it a stand-in in former.go", object[1])
		}
	}
}
