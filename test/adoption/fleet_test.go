package adoption

import (
	"bytes"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

var from = flag.String("from", "", "build the packages in a new clone of this git `URL`, which takes minutes")

// serversOf names the machines that run PostgreSQL.
func serversOf(sites ...string) (machines []string) {
	for _, site := range sites {
		machines = append(machines, "db0."+site, "db1."+site)
	}
	return machines
}

// anywhere plays every machine that is not a server.
const anywhere = "db0.east"

// fleet stands in for the guide's machines. Their file system is a folder, their host names and ports are ports on
// loopback, and sudo, apt-get, install and systemctl are the scripts in testdata. All else is the real thing.
type fleet struct {
	t         *testing.T
	root      string
	password  string
	pgConfig  string
	postgres  *pgserver.Install // which has nothing of Tidemark's until a package is unpacked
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
	f.findPostgres()
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(f.run(anywhere, `tail -n 8 "$ROOT"/log/* || true`))
		}
		f.run(anywhere, `systemctl stop 'tidemark-*'`)
		for _, machine := range serversOf("east", "west") {
			f.run(machine, `sudo -u postgres pg_ctl stop -m immediate || true`)
		}
		os.RemoveAll(root)
	})
	must(t, os.Chmod(root, 0o755))
	must(t, os.Mkdir(root+"/archive", 0o755))
	f.buildPackages()
	server, err := os.ReadFile("testdata/make-server")
	must(t, err)
	for _, machine := range serversOf("east", "west") {
		f.run(machine, string(server))
	}
	return f
}

func (f *fleet) output(program string, args ...string) string {
	f.t.Helper()
	out, err := exec.Command(program, args...).CombinedOutput()
	if err != nil {
		f.t.Fatalf("%s %v: %v\n%s", program, args, err, out)
	}
	return string(out)
}

// findPostgres takes the installation that "make build" has used, but not the extension that it has built.
func (f *fleet) findPostgres() {
	f.pgConfig = filepath.Join(pgtest.Programs(f.t).BinDir, "pg_config")
	noExtension := f.t.TempDir()
	must(f.t, os.WriteFile(noExtension+"/built-for", []byte(f.pgConfig), 0o644))
	var err error
	f.postgres, err = pgserver.NewInstall(noExtension, f.root+"/postgres")
	must(f.t, err)
}

func (f *fleet) buildPackages() {
	if *from == "" {
		f.output("env", "BIN="+pgtest.BinDir(), "../../packaging/debian/build", f.root, "-Znone")
		return
	}
	f.output("sh", "-ec", `cd "$1"; git clone "$2" clone; make -C clone -j4 deb PG_CONFIG="$3"; mv clone/dist/*.deb .; rm -rf clone`, "sh", f.root, *from, f.pgConfig)
}

func (f *fleet) address(name string) string {
	if f.addresses[name] == "" {
		f.addresses[name] = fmt.Sprint("127.0.0.1:", pgtest.FreePort(f.t))
	}
	return f.addresses[name]
}

var (
	guideAddress = regexp.MustCompile(`\b(db\d|control)\.[a-z]+:\d+`)
	guideExport  = regexp.MustCompile(`(?m)^export .*\n`)
)

// run gives what a script printed on standard output.
func (f *fleet) run(machine, script string) string {
	f.t.Helper()
	script = guideAddress.ReplaceAllStringFunc(script, f.address)
	script = strings.NewReplacer("/etc/tidemark", f.root+"/etc/tidemark", "/mnt/tidemark-archive", f.root+"/archive",
		"deployment: payments\n", "deployment: payments\nstate_dir: "+f.root+"/state\ntls: {dir: tls}\n").Replace(script)
	_, port, _ := net.SplitHostPort(f.address(machine + ":5432"))
	standIns, err := filepath.Abs("testdata/bin")
	must(f.t, err)
	ctx, cancel := context.WithTimeout(context.Background(), pgtest.Patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, "bash", "-eu")
	cmd.Stdin, cmd.Dir, cmd.WaitDelay = strings.NewReader(f.exports+"{\n"+script+"\n} </dev/null"), f.root, 5*time.Second
	findExtensions := slices.DeleteFunc(slices.Clone(f.postgres.Settings), func(line string) bool { return !strings.HasPrefix(line, "extension_") })
	cmd.Env = []string{
		"PATH=" + standIns + ":" + f.root + "/usr/bin:" + f.postgres.BinDir + ":" + os.Getenv("PATH"),
		"PG_CONFIG=" + f.pgConfig, "POSTGRES_BIN=" + f.postgres.BinDir,
		"EXTENSION_DIR=" + f.postgres.ExtensionDir, "FIND_EXTENSIONS=" + strings.Join(findExtensions, "\n"),
		"SERVER=" + regexp.MustCompile(`db(\d)\.(\w+)`).ReplaceAllString(machine, "$2-n$1"),
		"ROOT=" + f.root, "PASSWORD=" + f.password, "LEASE_PASSWORD=lease" + f.password, "PEER_PASSWORD=peer" + f.password,
		"TIDEMARK_CONFIG=" + f.root + "/etc/tidemark/tidemark.yaml",
		"PGDATA=" + f.root + "/" + machine + "/data", "PGHOST=" + f.root + "/" + machine, "PGPORT=" + port, "PGUSER=postgres",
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

func (f *fleet) expect(machine, query string, want ...any) {
	f.t.Helper()
	if got := f.run(machine, `psql "$APP" -XAt -F ' ' -c "`+query+`"`); got != fmt.Sprintln(want...) {
		f.t.Errorf("on %s, %s\ngave %q, not %v", machine, query, got, want)
	}
}

func (f *fleet) refused(machine string) {
	f.t.Helper()
	got := f.run(machine, `psql "$APP" -X -v VERBOSITY=verbose -c "UPDATE pgbench_branches SET bbalance = 0" 2>&1 || true`)
	if !strings.Contains(got, "25006") {
		f.t.Errorf("%s did not refuse a write as fenced: %s", machine, got)
	}
}
