package tools_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/migrate"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// scriptTimeout is reached only if a tool hangs.
const scriptTimeout = 5 * time.Minute

// site is a lab of one node, and an empty server beside it to restore into.
type site struct {
	*testing.T
	lab, spare       *rig.Lab
	postgres         *pgserver.Install
	primary, standby string // the clusters
	scratch          string
}

func startSite(t *testing.T, tools []tool) *site {
	settings, preload := []string{"shared_buffers = 64MB"}, "tidemark"
	for _, one := range tools {
		settings = append(settings, one.settings...)
		if one.preload != "" {
			preload += ", " + one.preload
		}
	}
	settings = append(settings, fmt.Sprintf("shared_preload_libraries = '%s'", preload))
	s := &site{T: t, primary: topology.East, standby: topology.West}
	s.lab = labtest.Start(t, rig.Options{Nodes: 1, RTT: 2 * time.Millisecond, Settings: settings,
		Tune: func(c *config.Config) { c.Archive.Every = 300 * time.Millisecond }})
	s.scratch = labtest.Dir(t)
	s.postgres = pgtest.Programs(t)
	var err error
	s.spare, err = s.lab.Spare(t.Context(), "spare", settings...)
	pgtest.Must(t, err)
	pgtest.Must(t, trial.Exec(t.Context(), s.server(s.primary).Conninfo, `CREATE TABLE heartbeats (at timestamptz)`))
	return s
}

func (s *site) server(cluster string) rig.Server { return s.lab.Leaders(cluster)[0] }

// use runs one function of a tool's script against the primary. testdata/run.sh says what the variables are for.
func (s *site) use(one tool, function string) {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), scriptTimeout)
	defer cancel()
	primary := s.server(s.primary)
	address, err := pgx.ParseConfig(primary.Conninfo)
	pgtest.Must(s.T, err)
	testdata, err := filepath.Abs("testdata")
	pgtest.Must(s.T, err)
	dir := filepath.Join(s.scratch, one.name)
	if _, err := os.Stat(dir); err != nil {
		pgtest.Must(s.T, s.postgres.MakeDir(dir))
	}
	output, err := os.Create(dir + ".log")
	pgtest.Must(s.T, err)
	defer output.Close()

	script := exec.CommandContext(ctx, "bash", filepath.Join(testdata, "run.sh"), one.name, function)
	script.Dir, script.Stdout, script.Stderr = dir, output, output
	script.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	script.Cancel = func() error { return syscall.Kill(-script.Process.Pid, syscall.SIGTERM) }
	script.WaitDelay = 10 * time.Second
	script.Env = append(os.Environ(), "PATH="+s.postgres.BinDir+":"+os.Getenv("PATH"),
		"PGHOST="+address.Host, "PGPORT="+strconv.Itoa(int(address.Port)), "PGUSER="+address.User, "PGDATABASE="+address.Database,
		"STANDBY="+s.server(s.standby).AdminConninfo, "PRIMARY_DATA="+primary.DataDir,
		"PRIMARY_LOG="+s.lab.LogPath("server:"+primary.Name), "STANDBY_LOG="+s.lab.LogPath("server:"+s.server(s.standby).Name),
		"SPARE_PORT="+strconv.Itoa(pgtest.FreePort(s.T)), "TESTDATA="+testdata, "TOOLS="+filepath.Join(pgtest.BinDir(), "..", "build", "tools"))
	if err := script.Run(); err != nil {
		said, _ := os.ReadFile(output.Name())
		s.Fatalf("%s failed in %q: %v\n%s\n%s", one.name, function, err, said[max(0, len(said)-3000):], s.status())
	}
	s.primaryMustBeUnharmed()
	s.awaitSyncPoint()
}

func (s *site) status() string {
	out, _ := s.lab.Tidemark(s.Context(), "status").CombinedOutput()
	return string(out)
}

func (s *site) tidemark(args ...string) []byte {
	s.Helper()
	out, err := s.lab.Output(s.Context(), args...)
	if err != nil {
		s.Fatalf("tidemark %s: %v\n%s", strings.Join(args, " "), err, out)
	}
	return out
}

var crash = regexp.MustCompile(`(?m)^.*(terminated by signal|PANIC:|TRAP:).*$`)

// primaryMustBeUnharmed also looks at the standby's log, since that server is the next primary.
func (s *site) primaryMustBeUnharmed() {
	s.Helper()
	for _, server := range s.lab.Servers() {
		log, err := os.ReadFile(s.lab.LogPath("server:" + server.Name))
		pgtest.Must(s.T, err)
		if line := crash.Find(log); line != nil {
			s.Fatalf("%s crashed: %s", server.Name, line)
		}
	}
	ctx, cancel := context.WithTimeout(s.Context(), pgtest.Patience)
	defer cancel()
	if err := trial.Exec(ctx, s.server(s.primary).Conninfo, `INSERT INTO public.heartbeats VALUES (now())`); err != nil {
		s.Fatalf("the primary does not commit: %v\n%s", err, s.status())
	}
}

// awaitSyncPoint gives the number of a sync point that holds all that the primary has committed, once the standby shows it.
func (s *site) awaitSyncPoint() int64 {
	s.Helper()
	clock, err := trial.Ask[int64](s.Context(), s.server(s.primary).AdminConninfo, `SELECT tidemark.clock()`)
	pgtest.Must(s.T, err)
	for deadline := time.Now().Add(pgtest.Patience); ; time.Sleep(20 * time.Millisecond) {
		number, err := trial.Ask[int64](s.Context(), s.server(s.standby).AdminConninfo,
			`SELECT number FROM tidemark.sync_points WHERE u > $1 ORDER BY number DESC LIMIT 1`, clock)
		if err == nil {
			return number
		}
		if time.Now().After(deadline) {
			s.Fatalf("the stream has stopped: %v\n%s", err, s.status())
		}
	}
}

func (s *site) switchOver() {
	s.Helper()
	s.tidemark("switchover", "--yes")
	s.primary, s.standby = s.standby, s.primary
}

func (s *site) copyAfresh() {
	s.Helper()
	s.tidemark("recopy", "--node", s.server(s.standby).Node, "--yes")
}

func (s *site) loseStandbyDisk() {
	s.Helper()
	pgtest.Must(s.T, s.lab.EmptyDisk(s.Context(), "server:"+s.server(s.standby).Name))
}

func (s *site) standbyMustEqualPrimary(after string) {
	s.Helper()
	s.awaitSyncPoint()
	s.mustEqualPrimary(s.server(s.standby), after)
	s.tidemark("verify", "--deep", "--rate", "0")
	s.tidemark("verify", "--schemas") // which fails if it cannot compare them
	s.primaryMustBeUnharmed()
}

func (s *site) restoreMustEqualPrimary(after string) {
	s.Helper()
	// The first sync point after a copy may be older than the copy's base backup, and so not be restorable.
	var point int64
	pgtest.Eventually(s.T, "a fresh sync point can be restored", func() bool {
		var listing struct {
			Restorable []struct{ From, To struct{ Number int64 } }
		}
		if point == 0 {
			point = s.awaitSyncPoint()
		}
		pgtest.Must(s.T, json.Unmarshal(s.tidemark("archive", "list", "--json"), &listing))
		if len(listing.Restorable) == 0 {
			return false
		}
		newest := listing.Restorable[len(listing.Restorable)-1]
		point = max(point, newest.From.Number)
		return point <= newest.To.Number
	})
	pgtest.Must(s.T, s.spare.EmptyDisk(s.Context(), "server:"+topology.East))
	s.tidemark("restore", "--point", strconv.FormatInt(point, 10), "--into", s.spare.ConfigPath())
	restored := s.spare.Leaders(topology.East)[0]
	s.mustEqualPrimary(restored, after)

	const nextID = "SELECT txid_snapshot_xmax(txid_current_snapshot())"
	primaryID, err := trial.Ask[int64](s.Context(), s.server(s.primary).AdminConninfo, nextID)
	pgtest.Must(s.T, err)
	restoredID, err := trial.Ask[int64](s.Context(), restored.AdminConninfo, nextID)
	pgtest.Must(s.T, err)
	if restoredID < primaryID {
		s.Errorf("after %s, transaction ids start at %d, below the primary's %d", after, restoredID, primaryID)
	}
}

// mustEqualPrimary compares by PostgreSQL's own tools: the dump of the schema, the roles, and every row.
func (s *site) mustEqualPrimary(other rig.Server, after string) {
	s.Helper()
	if difference := migrate.Difference(s.describe(s.server(s.primary)), s.describe(other)); difference != "" {
		s.Fatalf("after %s, %s", after, difference)
	}
}

func (s *site) describe(server rig.Server) []string {
	s.Helper()
	conn, err := pgx.Connect(s.Context(), server.AdminConninfo)
	pgtest.Must(s.T, err)
	defer conn.Close(s.Context())
	lines, err := migrate.Describe(s.Context(), conn, "")
	pgtest.Must(s.T, err)
	// The roles that a restore's target has keep their own passwords.
	roles, err := s.postgres.Command("pg_dumpall", "--roles-only", "--no-role-passwords", "--dbname", server.AdminConninfo).Output()
	pgtest.Must(s.T, err)
	lines = append(lines, slices.DeleteFunc(strings.Split(string(roles), "\n"), func(line string) bool { return strings.HasPrefix(line, `\`) })...)
	rows, _ := conn.Query(s.Context(), `
		SELECT format('%s has %s', setrole::regrole, setconfig) FROM pg_db_role_setting
		UNION ALL SELECT format('%s %s of %s', extname, extversion, extowner::regrole) FROM pg_extension ORDER BY 1`)
	notDumped, err := pgx.CollectRows(rows, pgx.RowTo[string])
	pgtest.Must(s.T, err)
	return append(lines, notDumped...)
}
