package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"github.com/tidemark-db/tidemark/lab/pgserver"
)

const (
	// newerBuild is where "make test" leaves the extension for a second, newer version of PostgreSQL.
	newerBuild = "bin/newer"
	// onNewer begins the name of each job that runs on that version.
	onNewer = "newer:"
	newest  = 18
)

// repeated gives, for a folder, the tests that also run on the newer version. The Go code has been through the race detector
// on the first version, so here it is left out.
var repeated = map[string]*regexp.Regexp{
	"extension/tests":          regexp.MustCompile(`^Test`),
	"lab/check":                regexp.MustCompile(`^TestTheClientUnderFaults(/switchover|/failover)?$`),
	"internal/initcopy":        regexp.MustCompile(`Of18`),
	"internal/archive/restore": regexp.MustCompile(`Of18`),
	"internal/database":        regexp.MustCompile(`Timeout`),
}

// onNewer gives the plan that repeats a folder's tests, if some are and the build is there.
func (p plan) onNewer(root, folder string) (plan, bool) {
	p.newer = filepath.Join(root, newerBuild)
	_, err := os.Stat(p.newer)
	return p, err == nil && repeated[folder] != nil
}

func (p plan) includes(folder, test string) bool {
	return p.newer == "" || repeated[folder].MatchString(test)
}

// label tells a repeated job's name from the first one's.
func (p plan) label(name string) string {
	if p.newer != "" {
		return onNewer + name
	}
	return name
}

// describeVersions says on which versions the tests ran, and how to add the newest if it is missing.
func describeVersions() string {
	first, err := pgserver.Find("bin/extension")
	if err != nil {
		return err.Error()
	}
	said := fmt.Sprintf("The servers were PostgreSQL %d.", first.Major)
	if _, err := os.Stat(newerBuild); err == nil {
		second, err := pgserver.Find(newerBuild + "/extension")
		if err != nil {
			return err.Error()
		}
		return fmt.Sprintf("%s For the tests marked %q they were %d.", said, onNewer, second.Major)
	}
	if first.Major < newest {
		said += fmt.Sprintf(" NOTHING WAS TESTED ON %d. For that, give \"make test\" its pg_config as NEWER_PG_CONFIG, or install micromamba.", newest)
	}
	return said
}
