package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"github.com/tidemark-db/tidemark/lab/pgserver"
)

// A version is another PostgreSQL on which some tests are repeated. The Go code has been through the race detector on the first
// one, so there it is left out.
type version struct {
	// name is that of its build's folder in bin, and begins the name of each of its jobs.
	name, release string
	// repeated gives the tests of each folder.
	repeated map[string]*regexp.Regexp
	// remedy says how to get its build.
	remedy string
}

var versions = []version{
	{"newer", "18", map[string]*regexp.Regexp{
		"extension/tests":          regexp.MustCompile(`^Test`),
		"lab/check":                regexp.MustCompile(`^TestTheClientUnderFaults(/switchover|/failover)?$`),
		"internal/initcopy":        regexp.MustCompile(`Of18|NamesWhat`),
		"internal/schema":          regexp.MustCompile(`Fingerprint|Digest`),
		"internal/database":        regexp.MustCompile(`Timeout`),
		"internal/archive/restore": regexp.MustCompile(`^TestAFrozenRetirement`),
	}, `give "make test" its pg_config as NEWER_PG_CONFIG, or install micromamba`},
	{"older", "15.18", map[string]*regexp.Regexp{
		"extension/tests": regexp.MustCompile(`RowsPlugin(Streams|SendsNoPieces|Loses)|RolledBack|Subtransactions`),
		"lab/migrate":     regexp.MustCompile(`^TestShortcutsAgreeWithPlainSQL`),
	}, `give "make test" its pg_config as OLDER_PG_CONFIG`},
}

// onOtherVersions gives a plan for each version that repeats some of a folder's tests, and whose build is there.
func (p plan) onOtherVersions(root, folder string) (plans []plan) {
	for _, v := range versions {
		p.version, p.build = v, filepath.Join(root, "bin", v.name)
		if _, err := os.Stat(p.build); err == nil && v.repeated[folder] != nil {
			plans = append(plans, p)
		}
	}
	return plans
}

func (p plan) includes(folder, test string) bool {
	return p.build == "" || p.version.repeated[folder].MatchString(test)
}

// label tells a repeated job's name from the first one's.
func (p plan) label(name string) string {
	if p.build != "" {
		return p.version.name + ":" + name
	}
	return name
}

// describeVersions says on which versions the tests ran, and how to add one that was skipped.
func describeVersions() string {
	first, err := pgserver.Find("bin/extension")
	if err != nil {
		return err.Error()
	}
	said := fmt.Sprintf("The servers were PostgreSQL %d.", first.Major)
	for _, v := range versions {
		if builtFor, err := os.ReadFile(filepath.Join("bin", v.name, "extension", "built-for")); err == nil {
			said += fmt.Sprintf("\nFor the tests marked %q they were those of %s.", v.name+":", filepath.Dir(string(builtFor)))
		} else if fmt.Sprint(first.Major) != v.release {
			said += fmt.Sprintf("\nTHE TESTS ON %s WERE SKIPPED. For those, %s.", v.release, v.remedy)
		}
	}
	return said
}
