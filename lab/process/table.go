package process

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

const (
	supervisorName  = "supervisor"
	socketName      = "supervisor.sock"
	recordSuffix    = ".pid"
	dismissalSuffix = ".dismissed"
)

// Table is a folder with one record for each process that was started, and the socket of their supervisor.
// Any number of processes may use one table at once.
type Table struct {
	Dir string
}

// Spec says how to start a process.
type Spec struct {
	Name string
	Args []string // the program's path first
	Env  []string // beyond the supervisor's own
	Dir  string
	Log  string // receives its output, appended
	User *syscall.Credential
}

// Lookup gives the process that was last started under a name. It may have ended since.
func (t Table) Lookup(name string) (Identity, bool) {
	var id Identity
	text, err := os.ReadFile(filepath.Join(t.Dir, name+recordSuffix))
	ok := err == nil && json.Unmarshal(text, &id) == nil
	return id, ok
}

// Dismiss notes that a process is about to be ended on purpose.
func (t Table) Dismiss(name string) {
	if id, ok := t.Lookup(name); ok {
		_ = os.WriteFile(filepath.Join(t.Dir, name+dismissalSuffix), fmt.Append(nil, id), 0o644)
		_ = t.noteChange(name)
	}
}

// Dismissed tells a process that was ended on purpose from one that crashed.
func (t Table) Dismissed(name string, id Identity) bool {
	text, _ := os.ReadFile(filepath.Join(t.Dir, name+dismissalSuffix))
	return string(text) == fmt.Sprint(id)
}

func (t Table) record(name string, pid int) (Identity, error) {
	id, err := Identify(pid)
	if err != nil {
		return id, err
	}
	text, _ := json.Marshal(id)
	path := filepath.Join(t.Dir, name+recordSuffix)
	if err := os.WriteFile(path+".new", text, 0o644); err != nil {
		return id, err
	}
	return id, errors.Join(os.Rename(path+".new", path), t.noteChange(name))
}

func (t Table) names() []string {
	var names []string
	entries, _ := os.ReadDir(t.Dir)
	for _, entry := range entries {
		if name, ok := strings.CutSuffix(entry.Name(), recordSuffix); ok {
			names = append(names, name)
		}
	}
	return names
}

// Supervised reports whether the supervisor is there.
func (t Table) Supervised() bool {
	id, ok := t.Lookup(supervisorName)
	return ok && id.State() != Gone
}

// InUse reports whether any recorded process still exists.
func (t Table) InUse() bool {
	for _, name := range t.names() {
		if id, _ := t.Lookup(name); id.State() != Gone {
			return true
		}
	}
	return false
}

// withSocket passes a short path to the socket. The real one may exceed the 107 bytes that a socket's address can have.
func (t Table) withSocket(use func(*net.UnixAddr) error) error {
	dir, err := os.Open(t.Dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	return use(&net.UnixAddr{Net: "unix", Name: fmt.Sprintf("/proc/self/fd/%d/%s", dir.Fd(), socketName)})
}

// Launch starts the table's supervisor: cmd must be a program that calls Supervise. It keeps the held files open for
// as long as it lives. If tethered, it ends everything when the calling process ends.
func (t Table) Launch(cmd *exec.Cmd, tethered bool, held ...*os.File) error {
	if err := os.MkdirAll(t.Dir, 0o700); err != nil {
		return err
	}
	// The socket is bound here, so requests can queue before the supervisor is ready.
	var socket *os.File
	err := t.withSocket(func(address *net.UnixAddr) error {
		if err := os.Remove(address.Name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		listener, err := net.ListenUnix("unix", address)
		if err != nil {
			return err
		}
		listener.SetUnlinkOnClose(false)
		defer listener.Close()
		socket, err = listener.File()
		return err
	})
	if err != nil {
		return err
	}
	defer socket.Close()
	cmd.ExtraFiles = append([]*os.File{socket}, held...)
	cmd.Env = append(cmd.Environ(), fmt.Sprintf("%s=%d %t", handoverVariable, len(cmd.ExtraFiles), tethered))
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if tethered {
		// Nothing is ever written. The pipe closes when this process ends, or when Wait returns.
		if _, err := cmd.StdinPipe(); err != nil {
			return err
		}
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	_, err = t.record(supervisorName, cmd.Process.Pid)
	go func() { _ = cmd.Wait() }()
	return err
}

// Start has the supervisor start a process, unless one of that name exists.
func (t Table) Start(ctx context.Context, spec Spec) (Identity, error) {
	var answer reply
	err := t.withSocket(func(address *net.UnixAddr) error {
		conn, err := new(net.Dialer).DialContext(ctx, "unix", address.Name)
		if err != nil {
			return fmt.Errorf("the supervisor does not answer: %w", err)
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		if err := json.NewEncoder(conn).Encode(spec); err != nil {
			return err
		}
		return json.NewDecoder(conn).Decode(&answer)
	})
	if err == nil && answer.Error != "" {
		err = errors.New(answer.Error)
	}
	if err != nil {
		return Identity{}, fmt.Errorf("could not start %s: %w", spec.Name, err)
	}
	return answer.Identity, nil
}

// Kill ends the named processes with all below them.
func (t Table) Kill(ctx context.Context, names ...string) error {
	for _, name := range names {
		t.Dismiss(name)
	}
	return Kill(ctx, t.Identities(names...)...)
}

// Identities looks up several names, and leaves out those with no record.
func (t Table) Identities(names ...string) []Identity {
	var ids []Identity
	for _, name := range names {
		if id, ok := t.Lookup(name); ok {
			ids = append(ids, id)
		}
	}
	return ids
}

// Close ends the supervisor and every recorded process. It works even if the supervisor is dead or stuck.
func (t Table) Close(ctx context.Context) error {
	for _, name := range t.names() {
		t.Dismiss(name)
	}
	if supervisor, ok := t.Lookup(supervisorName); ok {
		// Left to itself it ends its children first, and so can reap them.
		supervisor.Signal(syscall.SIGTERM)
		supervisor.Signal(syscall.SIGCONT)
		patience, cancel := context.WithTimeout(ctx, 30*time.Second)
		defer cancel()
		_ = Wait(patience, supervisor)
	}
	return t.Kill(ctx, t.names()...)
}
