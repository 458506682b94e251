package upgrade_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/release"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func output(t *testing.T, program string, args ...string) string {
	out, err := exec.Command(program, args...).Output()
	if err != nil {
		t.Fatalf("%s %v: %v", program, args, err)
	}
	return strings.TrimSpace(string(out))
}

func TestTheProgramTheChangelogAndThePackagesHaveOneVersion(t *testing.T) {
	if said := output(t, filepath.Join(pgtest.BinDir(), "tidemark"), "--version"); said != "tidemark version "+release.Version {
		t.Errorf("the program says %q", said)
	}

	changelog, err := os.ReadFile("../../CHANGELOG.md")
	pgtest.Must(t, err)
	var releases []string
	for _, heading := range regexp.MustCompile(`(?m)^## (\S+)`).FindAllSubmatch(changelog, 2) {
		releases = append(releases, string(heading[1]))
	}
	if want := []string{release.Version, strings.Fields(release.Former)[0]}; fmt.Sprint(releases) != fmt.Sprint(want) {
		t.Errorf("the changelog begins with %v, not %v", releases, want)
	}

	dist := t.TempDir()
	output(t, "../../packaging/debian/build", dist, "-Znone")
	packages, _ := filepath.Glob(filepath.Join(dist, "*.deb"))
	if len(packages) != 2 {
		t.Fatalf("the packages are %v", packages)
	}
	for _, file := range packages {
		if version := output(t, "dpkg-deb", "--field", file, "Version"); version != release.Version {
			t.Errorf("%s has version %s", file, version)
		}
	}
	// Packages before 0.4.0 were named after the depth of their commit, or only after the commit.
	for _, earlier := range []string{"0~ffffffff", "0.0~99999+" + format3Commit} {
		output(t, "dpkg", "--compare-versions", release.Version, "gt", earlier)
	}
}
