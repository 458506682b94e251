package upgrade_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func output(t *testing.T, program string, args ...string) string {
	out, err := exec.Command(program, args...).Output()
	if err != nil {
		t.Fatalf("%s %v: %v", program, args, err)
	}
	return strings.TrimSpace(string(out))
}

func needHistory(t *testing.T) {
	if exec.Command("git", "cat-file", "-e", format1Commit).Run() != nil {
		t.Skipf("this needs the repository's history, back to %s", format1Commit)
	}
}

func TestEachPackageIsNewerThanTheLast(t *testing.T) {
	needHistory(t)
	builds := strings.Fields(output(t, "git", "log", "--first-parent", "--reverse", "--format=%h", "-20"))
	builds = append(builds, builds[len(builds)-1]+"-dirty", "v0.1.0-rc1", "v0.1.0-rc1-2-gffffffff", "v0.1.0", "v0.1.0-9-gffffffff", "v0.1.0-10-g00000000", "v0.1.1")
	last := "0~ffffffff" // the highest that a package of format 1 can have
	for _, build := range builds {
		version := output(t, "../../packaging/debian/version", build)
		if out, err := exec.Command("dpkg", "--compare-versions", version, "gt", last).CombinedOutput(); err != nil || len(out) > 0 {
			t.Errorf("%s is not above %s: %s", version, last, out)
		}
		last = version
	}
}

func TestAProgramFromGoInstallKnowsItsVersion(t *testing.T) {
	needHistory(t)
	if testing.Short() {
		t.Skip("this links the program")
	}
	// Go takes the version from the folder .git, which a linked work tree lacks.
	if output(t, "git", "rev-parse", "--git-dir") != output(t, "git", "rev-parse", "--path-format=absolute", "--git-common-dir") {
		t.Skip("this needs a clone")
	}
	t.Setenv("GOBIN", t.TempDir())
	output(t, "go", "install", "-buildvcs=true", "../../cmd/tidemark")
	if said := output(t, filepath.Join(output(t, "go", "env", "GOBIN"), "tidemark"), "--version"); !strings.HasPrefix(said, "tidemark version v") {
		t.Errorf("it says %q", said)
	}
}
