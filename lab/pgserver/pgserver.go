// Package pgserver makes and runs real PostgreSQL servers, with the extension from this build, in folders of their own.
//
// Nothing is installed system-wide, so several builds can run side by side. As root, servers run as an unprivileged user.
package pgserver

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
)

// Superuser is the role that initdb creates.
const Superuser = "postgres"

// Waiver is the line with which a server that has the library takes writes before it is enrolled.
const Waiver = "tidemark.require_enrolment = off"

// Install is PostgreSQL's programs, and a private copy of the extension.
type Install struct {
	BinDir string
	// Settings are the lines of postgresql.conf that load the extension and let it decode.
	Settings []string
	// ExtensionDir is the private folder. Servers look in it for any extension, before their own.
	ExtensionDir string
	shareDir     string
	owner        *syscall.Credential
}

// Find locates PostgreSQL's programs. The result has no extension.
func Find() (*Install, error) {
	pgConfig := os.Getenv("PG_CONFIG")
	if pgConfig == "" {
		pgConfig = "/usr/lib/postgresql/15/bin/pg_config"
	}
	out, err := exec.Command(pgConfig, "--bindir", "--sharedir").Output()
	if err != nil {
		return nil, fmt.Errorf("cannot run %s (install PostgreSQL 15, or set PG_CONFIG): %w", pgConfig, err)
	}
	in := &Install{}
	in.BinDir, in.shareDir, _ = strings.Cut(strings.TrimSpace(string(out)), "\n")
	in.owner, err = unprivileged()
	return in, err
}

// At is the install whose programs are in binDir, for a caller that has found them before.
func At(binDir string) (*Install, error) {
	owner, err := unprivileged()
	return &Install{BinDir: binDir, owner: owner}, err
}

// NewInstall copies the built extension from extensionDir to below dir, where the servers' user can read it.
func NewInstall(extensionDir, dir string) (*Install, error) {
	in, err := Find()
	if err != nil {
		return nil, err
	}
	scripts := filepath.Join(dir, in.shareDir, "extension")
	if err := os.CopyFS(scripts, os.DirFS(extensionDir)); err != nil && !os.IsExist(err) {
		return nil, fmt.Errorf("cannot copy the extension (run \"make build\"): %w", err)
	}
	in.ExtensionDir = scripts
	in.Settings = []string{
		"shared_preload_libraries = 'tidemark'",
		setting("dynamic_library_path", scripts+":$libdir"),
		"wal_level = logical",
		"max_prepared_transactions = 200",
	}
	known, err := in.Command("postgres", "--describe-config").Output()
	if err != nil {
		return nil, fmt.Errorf("cannot run postgres: %w", err)
	}
	// The first is Debian's addition; elsewhere the extension must be installed. The second came in a minor release.
	for _, optional := range [][2]string{{"extension_destdir", dir}, {"output_plugin_libraries", "pgoutput, test_decoding, tidemark"}} {
		if strings.Contains(string(known), optional[0]+"\t") {
			in.Settings = append(in.Settings, setting(optional[0], optional[1]))
		}
	}
	return in, nil
}

// setting is a line of postgresql.conf.
func setting(name, value string) string { return name + " = " + Quote(value) }

// Quote makes a value for postgresql.conf of any characters that a folder's name can hold.
func Quote(value string) string {
	return "'" + strings.NewReplacer(`'`, `''`, `\`, `\\`, "\n", `\n`).Replace(value) + "'"
}

func unprivileged() (*syscall.Credential, error) {
	if os.Geteuid() != 0 {
		return nil, nil
	}
	u, err := user.Lookup("postgres")
	if err != nil {
		if u, err = user.Lookup("nobody"); err != nil {
			return nil, fmt.Errorf("cannot find an unprivileged user to run PostgreSQL: %w", err)
		}
	}
	uid, _ := strconv.Atoi(u.Uid)
	gid, _ := strconv.Atoi(u.Gid)
	return &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}, nil
}

// Command prepares one of PostgreSQL's programs to run as the servers' user, in a process group of its own.
func (in *Install) Command(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(in.BinDir, program), args...)
	cmd.Dir = "/"
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: in.owner, Setsid: true}
	return cmd
}

// Run runs one of PostgreSQL's programs to its end.
func (in *Install) Run(program string, args ...string) error {
	if out, err := in.Command(program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s failed: %w\n%s", program, err, out)
	}
	return nil
}

// MakeDir creates a folder that belongs to the servers' user.
func (in *Install) MakeDir(dir string) error {
	if err := os.MkdirAll(filepath.Dir(dir), 0o755); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	return in.Own(dir)
}

// Own gives a folder to the servers' user, as packages do with the folders around a data directory.
func (in *Install) Own(dir string) error {
	if in.owner == nil {
		return nil
	}
	return os.Chown(dir, int(in.owner.Uid), int(in.owner.Gid))
}

// Server is a data folder and the port that it is served on.
type Server struct {
	Install *Install
	Dir     string
	Port    int
	// Env is added to the postmaster's environment.
	Env []string
}

// Init runs initdb, with any further arguments.
func (s Server) Init(more ...string) error {
	if err := s.Install.MakeDir(s.Dir); err != nil {
		return err
	}
	return s.Install.Run("initdb", append([]string{"-D", s.Dir, "-U", Superuser, "-A", "trust", "-E", "UTF8", "--locale=C", "--no-sync"}, more...)...)
}

// Configure appends lines to postgresql.conf, where later lines win.
func (s Server) Configure(lines ...string) error { return s.appendTo("postgresql.conf", lines) }

// AlterSystem appends lines to the file that ALTER SYSTEM writes.
func (s Server) AlterSystem(lines ...string) error { return s.appendTo("postgresql.auto.conf", lines) }

func (s Server) appendTo(file string, lines []string) error {
	f, err := os.OpenFile(filepath.Join(s.Dir, file), os.O_APPEND|os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = f.WriteString(strings.Join(lines, "\n") + "\n")
	return err
}

// LogPath is where the server logs.
func (s Server) LogPath() string { return s.Dir + ".log" }

// Start starts the postmaster and does not wait for it. The caller reaps it.
func (s Server) Start() (*exec.Cmd, error) {
	log, err := os.OpenFile(s.LogPath(), os.O_APPEND|os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := s.Install.Command("postgres", "-D", s.Dir, "-p", strconv.Itoa(s.Port), "-k", "")
	cmd.Env = append(cmd.Environ(), s.Env...)
	cmd.Stdout, cmd.Stderr = log, log
	return cmd, cmd.Start()
}

// Conninfo connects a role to the server from this machine.
func (s Server) Conninfo(role string) string {
	return fmt.Sprintf("host=127.0.0.1 port=%d user=%s dbname=postgres sslmode=disable", s.Port, role)
}

// WaitReady returns once the server takes connections.
func (s Server) WaitReady(ctx context.Context) error {
	for {
		conn, err := pgx.Connect(ctx, s.Conninfo(Superuser))
		if err == nil {
			return conn.Close(ctx)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("server did not start (see %s): %w", s.LogPath(), err)
		case <-time.After(20 * time.Millisecond):
		}
	}
}
