package pgserver

import (
	"fmt"
	"os"
	"path/filepath"
)

// A build is a folder of Tidemark's programs, with the extension for one version of PostgreSQL. "make build NEWER_PG_CONFIG=..."
// leaves a second one inside the first.

// majorOf gives 0 if there is no such build.
func majorOf(build string) (major int) {
	extension := filepath.Join(build, "extension")
	if _, err := os.Stat(extension); err != nil {
		return 0
	}
	if in, err := Find(extension); err == nil {
		major = in.Major
	}
	return major
}

// BuildSince gives the first of the two builds that is for this major version or a later one.
func BuildSince(binDir string, major int) (string, error) {
	for _, build := range []string{binDir, filepath.Join(binDir, "newer")} {
		if majorOf(build) >= major {
			return build, nil
		}
	}
	return "", fmt.Errorf(`this needs PostgreSQL %d or later: run "make build NEWER_PG_CONFIG=..." with its pg_config`, major)
}

// NewerBuild gives the second build.
func NewerBuild(binDir string) (string, error) { return BuildSince(binDir, majorOf(binDir)+1) }
