package process

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// handoverVariable tells the supervisor how many files it has inherited, and whether it is tethered.
	handoverVariable = "TIDEMARK_LAB_HANDOVER"
	firstInherited   = 3
	requestPatience  = time.Minute
)

type reply struct {
	Identity Identity
	Error    string
}

// supervisor is the parent of a lab's processes, and adopts their orphans. In a container pid 1 often reaps nothing,
// and PostgreSQL will not start while its last postmaster is a zombie. It never restarts anything of its own accord:
// that would hide a crash.
type supervisor struct {
	table Table
	log   *slog.Logger

	mu      sync.Mutex // held from a fork until its record is written, so that the child is not reaped before
	names   map[int]string
	closing bool
}

// Supervise is the body of the program that Launch starts. When ctx ends it kills all that it started.
func Supervise(ctx context.Context, table Table, log *slog.Logger) error {
	var inherited int
	var tethered bool
	if _, err := fmt.Sscanf(os.Getenv(handoverVariable), "%d %t", &inherited, &tethered); err != nil {
		return fmt.Errorf("cannot supervise unless started by the lab: %w", err)
	}
	for fd := range inherited {
		syscall.CloseOnExec(firstInherited + fd)
	}
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return err
	}
	self, err := Identify(os.Getpid())
	if err != nil {
		return err
	}
	listener, err := net.FileListener(os.NewFile(firstInherited, socketName))
	if err != nil {
		return err
	}
	defer listener.Close()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if tethered {
		go func() { _, _ = io.Copy(io.Discard, os.Stdin); stop() }()
	}
	exits := make(chan os.Signal, 1)
	signal.Notify(exits, syscall.SIGCHLD)
	s := &supervisor{table: table, log: log, names: map[int]string{}}
	go s.serve(listener)
	for {
		select {
		case <-exits:
			s.reap()
		case <-ctx.Done():
			return s.close(self)
		}
	}
}

func (s *supervisor) serve(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		_ = conn.SetDeadline(time.Now().Add(requestPatience))
		var spec Spec
		var answer reply
		if err = json.NewDecoder(conn).Decode(&spec); err == nil {
			answer.Identity, err = s.start(spec)
		}
		if err != nil {
			answer.Error = err.Error()
		}
		_ = json.NewEncoder(conn).Encode(answer)
		conn.Close()
	}
}

func (s *supervisor) start(spec Spec) (Identity, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closing {
		return Identity{}, fmt.Errorf("the lab is going down")
	}
	if id, ok := s.table.Lookup(spec.Name); ok && id.State() != Gone {
		return id, nil
	}
	input, err := os.Open(os.DevNull)
	if err != nil {
		return Identity{}, err
	}
	defer input.Close()
	output, err := os.OpenFile(spec.Log, os.O_APPEND|os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return Identity{}, err
	}
	defer output.Close()
	child, err := os.StartProcess(spec.Args[0], spec.Args, &os.ProcAttr{
		Dir: spec.Dir, Env: append(spec.Env, os.Environ()...), Files: []*os.File{input, output, output},
		Sys: &syscall.SysProcAttr{Credential: spec.User, Setsid: true},
	})
	if err != nil {
		return Identity{}, err
	}
	defer child.Release()
	s.names[child.Pid] = spec.Name
	s.log.Info("started", "name", spec.Name, "pid", child.Pid)
	return s.table.record(spec.Name, child.Pid)
}

func (s *supervisor) reap() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		var status syscall.WaitStatus
		pid, _ := syscall.Wait4(-1, &status, syscall.WNOHANG, nil)
		if pid <= 0 {
			return
		}
		name, ours := s.names[pid]
		delete(s.names, pid)
		if ours && status.Signaled() {
			s.log.Info("ended", "name", name, "pid", pid, "signal", status.Signal())
		} else if ours {
			s.log.Info("ended", "name", name, "pid", pid, "status", status.ExitStatus())
		}
	}
}

func (s *supervisor) close(self Identity) error {
	s.mu.Lock()
	s.closing = true
	s.mu.Unlock()
	defer s.reap()
	return Kill(context.Background(), Descendants(self)...)
}
