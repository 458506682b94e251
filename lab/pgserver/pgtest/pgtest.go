// Package pgtest gives a test a real PostgreSQL server with the extension, and removes it afterwards.
package pgtest

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sys/unix"

	"github.com/tidemark-db/tidemark/lab/claim"
	"github.com/tidemark-db/tidemark/lab/pgserver"
)

// Patience bounds every wait. It is long because it is reached only by a failing test.
const Patience = 2 * time.Minute

// Server is a running server that belongs to one test.
type Server struct {
	pgserver.Server
	t          testing.TB
	postmaster *exec.Cmd
}

// Signal sends one to the postmaster alone.
func (s *Server) Signal(signal syscall.Signal) { Must(s.t, s.postmaster.Process.Signal(signal)) }

// BinVariable names, by its absolute path, a folder that "make beside" has filled for another version of PostgreSQL.
const BinVariable = "TIDEMARK_TEST_BIN"

// BinDir is where "make build" leaves the programs and the extension.
func BinDir() string {
	if dir := os.Getenv(BinVariable); dir != "" {
		return dir
	}
	return filepath.Join(root(), "bin")
}

// New gives a server with a folder name and a port, but no data. Start suits most tests.
func New(t testing.TB) *Server {
	t.Helper()
	return newFrom(t, BinDir())
}

func newFrom(t testing.TB, binDir string) *Server {
	t.Helper()
	// Not t.TempDir: the server's user must be able to reach it.
	dir, err := os.MkdirTemp(Scratch(), "tidemark-test-")
	Must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	Must(t, os.Chmod(dir, 0o755))
	install, err := pgserver.NewInstall(filepath.Join(binDir, "extension"), filepath.Join(dir, "install"))
	Must(t, err)
	Must(t, install.Own(dir))
	s := &Server{Server: pgserver.Server{Install: install, Dir: filepath.Join(dir, "data"), Port: FreePort(t)}, t: t}
	t.Cleanup(func() {
		s.Crash()
		if log, err := os.ReadFile(s.LogPath()); err == nil && t.Failed() {
			t.Logf("the end of the log of the server on port %d:\n%s", s.Port, log[max(0, len(log)-4000):])
		}
	})
	return s
}

// Scratch is where servers live: in memory if there is room, unless TMPDIR says otherwise. An enrolled primary
// refuses writes with fsync off, and in memory a sync costs nothing.
func Scratch() string {
	const memory, room = "/dev/shm", 8 << 30
	var fs unix.Statfs_t
	if os.Getenv("TMPDIR") == "" && unix.Statfs(memory, &fs) == nil && fs.Flags&(unix.ST_NOEXEC|unix.ST_RDONLY) == 0 &&
		fs.Bavail*uint64(fs.Bsize) >= room {
		return memory
	}
	return os.TempDir()
}

// Init runs initdb, and waives the enrolment, as installing does. A later Configure can ask for it again.
func (s *Server) Init(more ...string) error {
	if err := s.Server.Init(more...); err != nil {
		return err
	}
	return s.Configure(pgserver.Waiver)
}

// Start gives a running server in which the extension is created but not enrolled.
func Start(t testing.TB, settings ...string) *Server {
	t.Helper()
	return StartFrom(t, BinDir(), settings...)
}

// StartFrom is Start with the version of PostgreSQL that a build is for.
func StartFrom(t testing.TB, binDir string, settings ...string) *Server {
	t.Helper()
	s := newFrom(t, binDir)
	Must(t, s.Init())
	Must(t, s.Configure(s.Install.Settings...))
	Must(t, s.Configure("shared_buffers = 32MB"))
	Must(t, s.Configure(settings...))
	s.Boot()
	s.Exec("CREATE EXTENSION tidemark")
	return s
}

// WaiveAsTheGuideDoes moves the waiver to ALTER SYSTEM, the only place in which "tidemark init" accepts it.
func (s *Server) WaiveAsTheGuideDoes() {
	s.t.Helper()
	Must(s.t, s.AlterSystem(pgserver.Waiver))
	Must(s.t, s.Configure("tidemark.require_enrolment = on"))
}

// Boot starts the postmaster and waits until it takes connections.
func (s *Server) Boot() {
	s.t.Helper()
	var err error
	s.postmaster, err = s.Server.Start()
	Must(s.t, err)
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	Must(s.t, s.WaitReady(ctx))
}

// Crash stops the server at once, with no checkpoint.
func (s *Server) Crash() { s.end(syscall.SIGQUIT) }

// Stop shuts the server down cleanly, so that its next start needs no recovery.
func (s *Server) Stop() { s.end(syscall.SIGINT) }

func (s *Server) end(signal syscall.Signal) {
	if s.postmaster != nil {
		_ = s.postmaster.Process.Signal(signal)
		_ = s.postmaster.Wait()
		s.postmaster = nil
	}
}

// FakeWallClock restarts the server, and gives a function that puts its wall clock at an offset. The server is told the true time first.
func (s *Server) FakeWallClock() (set func(offset time.Duration)) {
	s.t.Helper()
	setAll := s.FakeClocks()
	return func(offset time.Duration) { setAll(offset, 0, 0) }
}

// FakeClocks is FakeWallClock for the monotonic clocks too: those that NTP slews, and the raw one.
func (s *Server) FakeClocks() (set func(wall, slewed, raw time.Duration)) {
	s.t.Helper()
	library, err := os.ReadFile(filepath.Join(BinDir(), "wallclock.so"))
	Must(s.t, err)
	Must(s.t, s.Install.WriteFile(s.Dir+".so", library))
	Must(s.t, s.Install.WriteFile(s.Dir+".clock", make([]byte, 24)))
	clock, err := os.OpenFile(s.Dir+".clock", os.O_WRONLY, 0)
	Must(s.t, err)
	s.t.Cleanup(func() { clock.Close() })
	s.Stop()
	s.Env = []string{"LD_PRELOAD=" + s.Dir + ".so", "TIDEMARK_LAB_CLOCK=" + clock.Name()}
	s.Boot()
	s.Exec(`SELECT tidemark.set_time(tidemark.monotonic(), $1) WHERE NOT pg_is_in_recovery()`, time.Now().UnixMicro())
	return func(wall, slewed, raw time.Duration) {
		Must(s.t, binary.Write(io.NewOffsetWriter(clock, 0), binary.NativeEndian, []time.Duration{wall, slewed, raw}))
	}
}

// Conninfo gives a connection as long as any other wait. An agent gives up after 3 s and tries again, but a test calls the same code
// only once, and a busy machine can keep the test's process off the cores for longer than that.
func (s *Server) Conninfo(role string) string {
	return fmt.Sprintf("%s connect_timeout=%.0f", s.Server.Conninfo(role), Patience.Seconds())
}

// Connect opens a connection that is closed with the test.
func (s *Server) Connect(role string) *pgx.Conn {
	s.t.Helper()
	conn, err := pgx.Connect(context.Background(), s.Conninfo(role))
	Must(s.t, err)
	s.t.Cleanup(func() { conn.Close(context.Background()) })
	return conn
}

// Exec runs SQL as the superuser on a connection of its own.
func (s *Server) Exec(sql string, args ...any) {
	s.t.Helper()
	conn, err := pgx.Connect(context.Background(), s.Conninfo(pgserver.Superuser))
	Must(s.t, err)
	defer conn.Close(context.Background())
	_, err = conn.Exec(context.Background(), sql, args...)
	Must(s.t, err)
}

// FreePort reserves a port until the test is over. Neither another test nor an outgoing connection can get it, so its
// server may start late, or stop and start again.
func FreePort(t testing.TB) int {
	t.Helper()
	port, err := claim.ReservePort()
	Must(t, err)
	t.Cleanup(port.Close)
	return port.First
}

// Must ends the test on an error.
func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Eventually waits until the condition holds.
func Eventually(t testing.TB, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Patience); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}
