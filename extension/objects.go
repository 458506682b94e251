// Package extension tells the programs what the extension's SQL of the same build creates.
package extension

import (
	"embed"
	"io/fs"
	"regexp"
	"sync"
)

//go:embed sql/*.sql
var scripts embed.FS

var creation = regexp.MustCompile(`(?m)^CREATE (?:UNLOGGED )?(?:FUNCTION|PROCEDURE|TABLE|VIEW) tidemark\.(\w+)`)

// Objects gives the names of the functions, tables and views in the schema tidemark. The caller must not change the slice.
var Objects = sync.OnceValue(func() (names []string) {
	files, _ := fs.Glob(scripts, "sql/*.sql") // the pattern is well formed
	for _, file := range files {
		text, _ := scripts.ReadFile(file) // it is in the program
		for _, match := range creation.FindAllSubmatch(text, -1) {
			names = append(names, string(match[1]))
		}
	}
	return names
})
