package adoption

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const postgresBin = "/usr/lib/postgresql/15/bin"

// fleet stands in for the guide's machines. Their file system is a folder, their host names and ports are ports on
// loopback, and sudo, apt-get, install and systemctl are the scripts in testdata. All else is the real thing.
type fleet struct {
	t         *testing.T
	root      string
	password  string
	addresses map[string]string
	exports   string // from earlier blocks
}

var must = pgtest.Must

func newFleet(t *testing.T) *fleet {
	if _, err := exec.LookPath("dpkg-deb"); err != nil {
		t.Skip("the guide is for Debian")
	}
	root, err := os.MkdirTemp("", "tidemark-adoption-")
	must(t, err)
	f := &fleet{t: t, root: root, password: rand.Text(), addresses: map[string]string{}}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(f.run("east", `tail -n 8 "$ROOT"/log/* || true`))
		}
		f.run("east", `systemctl stop 'tidemark-*'`)
		for _, site := range []string{"east", "west"} {
			f.run(site, `sudo -u postgres pg_ctl stop -m immediate || true`)
		}
		os.RemoveAll(root)
	})
	must(t, os.Chmod(root, 0o755))
	must(t, os.Mkdir(root+"/archive", 0o755))
	if out, err := exec.Command("../../packaging/debian/build", root, "-Znone").CombinedOutput(); err != nil {
		t.Fatalf("could not build the packages (run \"make build\" first): %v\n%s", err, out)
	}
	server, err := os.ReadFile("testdata/make-server")
	must(t, err)
	for _, site := range []string{"east", "west"} {
		f.run(site, string(server))
	}
	return f
}

func (f *fleet) address(name string) string {
	if f.addresses[name] == "" {
		f.addresses[name] = fmt.Sprint("127.0.0.1:", pgtest.FreePort(f.t))
	}
	return f.addresses[name]
}

var (
	guideAddress = regexp.MustCompile(`\b(db0|control)\.[a-z]+:\d+`)
	guideExport  = regexp.MustCompile(`(?m)^export .*\n`)
)

// run gives what a script printed on standard output.
func (f *fleet) run(site, script string) string {
	f.t.Helper()
	script = guideAddress.ReplaceAllStringFunc(script, f.address)
	script = strings.NewReplacer("/etc/tidemark", f.root+"/etc/tidemark", "/mnt/tidemark-archive", f.root+"/archive",
		"deployment: payments\n", "deployment: payments\nstate_dir: "+f.root+"/state\ntls: {dir: tls}\n").Replace(script)
	_, port, _ := net.SplitHostPort(f.address("db0." + site + ":5432"))
	standIns, err := filepath.Abs("testdata/bin")
	must(f.t, err)
	ctx, cancel := context.WithTimeout(context.Background(), pgtest.Patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, "bash", "-eu")
	cmd.Stdin, cmd.Dir, cmd.WaitDelay = strings.NewReader(f.exports+"{\n"+script+"\n} </dev/null"), f.root, 5*time.Second
	cmd.Env = []string{
		"PATH=" + standIns + ":" + f.root + "/usr/bin:" + postgresBin + ":" + os.Getenv("PATH"),
		"ROOT=" + f.root, "PASSWORD=" + f.password, "LEASE_PASSWORD=lease" + f.password, "PEER_PASSWORD=peer" + f.password,
		"TIDEMARK_CONFIG=" + f.root + "/etc/tidemark/tidemark.yaml",
		"PGDATA=" + f.root + "/" + site + "/data", "PGHOST=" + f.root + "/" + site, "PGPORT=" + port, "PGUSER=postgres",
		"APP=host=127.0.0.1 user=app password=app dbname=payments sslmode=require",
	}
	var stdout, stderr bytes.Buffer
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	if err := cmd.Run(); err != nil {
		f.t.Fatalf("%v, from\n%s\n%s%s", err, script, &stdout, &stderr)
	}
	f.exports += strings.Join(guideExport.FindAllString(script, -1), "")
	return stdout.String()
}

func (f *fleet) expect(site, query string, want ...any) {
	f.t.Helper()
	if got := f.run(site, `psql "$APP" -XAt -F ' ' -c "`+query+`"`); got != fmt.Sprintln(want...) {
		f.t.Errorf("on %s, %s\ngave %q, not %v", site, query, got, want)
	}
}

func (f *fleet) refused(site string) {
	f.t.Helper()
	got := f.run(site, `psql "$APP" -X -v VERBOSITY=verbose -c "UPDATE pgbench_branches SET bbalance = 0" 2>&1 || true`)
	if !strings.Contains(got, "25006") {
		f.t.Errorf("%s did not refuse a write as fenced: %s", site, got)
	}
}
