package extension_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAServerThatHasLostItsEnrolmentRefusesWrites(t *testing.T) {
	t.Parallel()
	s := pgtest.New(t)
	pgtest.Must(t, s.Server.Init())
	pgtest.Must(t, s.AlterSystem(pgserver.Waiver))
	pgtest.Must(t, s.Configure(append(s.Install.Settings, "shared_buffers = 32MB", "tidemark.database = 'payments'")...))
	s.Boot()
	connect := func(options string) (*pgx.Conn, error) {
		conn, err := pgx.Connect(t.Context(), s.Conninfo("postgres")+" dbname=payments "+options)
		if err == nil {
			t.Cleanup(func() { conn.Close(t.Context()) })
		}
		return conn, err
	}
	session := func(options string) *pgx.Conn {
		conn, err := connect(options)
		pgtest.Must(t, err)
		return conn
	}
	const own, write = "options='-c tidemark.internal=on'", "CREATE TABLE IF NOT EXISTS t (a int)"
	const enrol = `CREATE EXTENSION IF NOT EXISTS tidemark; SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'shard_*', '{}')`
	expectFenced := func(after string) {
		t.Helper()
		if got := commitAsk(t, session(""), write); got != "25006" {
			t.Errorf("after %s, a write gave %q", after, got)
		}
		if _, err := connect("target_session_attrs=read-write"); err == nil {
			t.Errorf("after %s, a driver takes the server for a writable one", after)
		}
	}
	open := func() {
		t.Helper()
		commitExpect(t, session(own), enrol, "", fmt.Sprintf(commitGrant, 1, 600_000), "t")
		commitExpect(t, session(""), write, "")
	}

	s.Exec("CREATE DATABASE payments")
	commitExpect(t, session(""), write, "") // installing stops nothing
	open()
	s.Exec("ALTER SYSTEM RESET tidemark.require_enrolment") // as with a new disk: the default is all that is left
	s.Exec("SELECT pg_reload_conf()")
	commitAwait(t, session(own), "tidemark.enrolment_required()")
	commitExpect(t, session(""), write, "")

	commitExpect(t, session(own), "DROP EXTENSION tidemark CASCADE", "")
	expectFenced("DROP EXTENSION")
	commitExpect(t, session(own), enrol, "")
	expectFenced("enrolling, with no lease")
	open()

	// A restore begins like this. The lease of the database that was dropped is still running.
	s.Exec("DROP DATABASE payments (FORCE)")
	s.Exec("CREATE DATABASE payments")
	expectFenced("DROP DATABASE")
	s.Crash()
	s.Boot()
	expectFenced("a restart")
	s.Exec("CREATE TABLE elsewhere (a int)") // other databases are not ours to fence
	open()
}

func TestAnOldDiskDoesNotBringTheWaiverBack(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	s.Exec(`CREATE TABLE t (a int)`)
	s.WaiveAsTheGuideDoes()
	expect := func(want, when string) {
		t.Helper()
		if got := commitAsk(t, s.Connect("postgres"), `INSERT INTO t VALUES (1)`); got != want {
			t.Errorf("%s, a write gave %q, want %q", when, got, want)
		}
	}
	images := t.TempDir()
	copyDisk := func(from, to string) {
		s.Stop()
		pgtest.Must(t, os.RemoveAll(to))
		pgtest.Must(t, exec.Command("cp", "-a", from, to).Run())
		s.Boot()
	}
	installed, enrolled := filepath.Join(images, "installed"), filepath.Join(images, "enrolled")

	copyDisk(s.Dir, installed)
	expect("", "after installing")
	s.Exec(`SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'shard_*', '{public}')`)
	expect("", "after enrolling")
	copyDisk(s.Dir, enrolled)
	expect("25006", "on a disk that is enrolled and has had no lease, on a machine that knows no more")
	s.Exec(fmt.Sprintf(commitGrant, 1, 600_000))
	expect("", "under the first lease")
	s.Exec(`ALTER SYSTEM SET tidemark.require_enrolment = on`) // as the agent does

	copyDisk(enrolled, s.Dir)
	expect("25006", "on the disk from before the first lease")
	copyDisk(installed, s.Dir)
	expect("25006", "on the disk from before enrolling")
	s.Exec(`ALTER SYSTEM SET tidemark.require_enrolment = off`)
	s.Stop()
	s.Boot()
	expect("", "with a waiver that was given again")
}

// The test cannot reboot its machine. It gives the disk the id of another boot instead, which is all that the server can see of one.
func TestAWaiverEndsAtARebootUnlessTheServerWasReleased(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	s.WaiveAsTheGuideDoes()
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	pgtest.Must(t, err)
	const write = `INSERT INTO t VALUES (1)`
	restart := func(reboot bool) {
		s.Stop()
		path := filepath.Join(s.Dir, "tidemark_waiver")
		if text, _ := os.ReadFile(path); reboot && string(text) == string(boot) {
			pgtest.Must(t, os.WriteFile(path, []byte("7c0fa1d2-0000-4000-8000-000000000000\n"), 0o600))
		}
		s.Boot()
	}
	restart(false)
	s.Exec(`CREATE TABLE t (a int)`)
	restart(false)
	s.Exec(write)

	for range 2 {
		restart(true)
		admin := s.Connect("postgres")
		if _, err := admin.Exec(t.Context(), write); database.ServerError(err).Code != "25006" {
			t.Fatalf("after a reboot, a write gave %v", err)
		}
		s.Exec(`ALTER SYSTEM SET tidemark.require_enrolment = off`)
		s.Exec(`SELECT pg_reload_conf()`)
		commitAwait(t, admin, `NOT tidemark.enrolment_required()`)
		s.Exec(write)
	}

	ours := s.Connect("postgres")
	_, err = ours.Exec(t.Context(), `SET tidemark.internal = on`)
	pgtest.Must(t, err)
	pgtest.Must(t, database.Waive(t.Context(), ours))
	s.Exec(`ALTER SYSTEM SET tidemark.require_enrolment = off`)
	restart(true)
	s.Exec(write)
}

func TestAServerSaysIfItCannotNoteTheEndOfItsWaiver(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	s.WaiveAsTheGuideDoes()
	s.Stop()
	s.Boot()
	admin, folder := s.Connect("postgres"), filepath.Dir(s.Dir)
	const missing = `current_setting('tidemark.missing_waiver_note') <> ''`
	commitExpect(t, admin, `SELECT `+missing, "f")
	before, err := os.Stat(folder)
	pgtest.Must(t, err)
	pgtest.Must(t, os.Chmod(folder, 0o555))
	commitAwait(t, admin, missing)
	commitAlter(t, admin, admin, "tidemark.require_enrolment", "on")
	commitExpect(t, admin, `SELECT `+missing, "t")
	pgtest.Must(t, os.Chmod(folder, before.Mode()))
	commitExpect(t, admin, `SELECT pg_reload_conf()`, "t")
	commitAwait(t, admin, `NOT `+missing)
}
