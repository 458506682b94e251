package rig

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/tidemark-db/tidemark/lab/process"
	"github.com/tidemark-db/tidemark/lab/topology"
)

// A lab has no hypervisor, but it can take an idle server back together with its memory. A snapshot holds the server's files and
// PostgreSQL's shared memory. It is taken while the postmaster has no children but its own helpers, such as the checkpointer. Those stay
// frozen until the server is taken back, so that their private memory is the snapshot's too. All other processes come and go in between.

// MemorySetting keeps all of a server's shared memory in one piece. SnapshotMachine needs it.
const MemorySetting = "min_dynamic_shared_memory = 16MB"

// Machine is a snapshot of a running server.
type Machine struct {
	lab        *Lab
	server     topology.Process
	postmaster process.Identity
	helpers    []process.Identity
	address    int64
	memory     []byte
	files      map[string][]byte // nil for a folder
}

// SnapshotMachine takes a snapshot of a server that has no clients. The server goes on, but makes no checkpoint until TakeBack.
func (l *Lab) SnapshotMachine(ctx context.Context, server string) (*Machine, error) {
	servers, err := l.Select("server:" + server)
	if err != nil {
		return nil, err
	}
	m := &Machine{lab: l, server: servers[0], postmaster: l.table.Identities(servers[0].ID())[0], files: map[string][]byte{}}
	if err := m.freeze(ctx); err != nil {
		return nil, err
	}
	defer m.postmaster.Signal(syscall.SIGCONT)
	m.helpers = process.Descendants(m.postmaster)
	if err := m.findMemory(); err != nil {
		return nil, err
	}
	return m, errors.Join(m.accessMemory((*os.File).ReadAt), filepath.WalkDir(l.dataDir(m.server), func(path string, entry fs.DirEntry, err error) error {
		if m.files[path] = nil; err == nil && !entry.IsDir() {
			m.files[path], err = os.ReadFile(path)
		}
		return err
	}))
}

// TakeBack returns the server to the snapshot, once its clients have left. Its clocks run on.
func (m *Machine) TakeBack(ctx context.Context) error {
	if err := m.freeze(ctx); err != nil {
		return err
	}
	defer process.Resume(m.postmaster)
	err := filepath.WalkDir(m.lab.dataDir(m.server), func(path string, entry fs.DirEntry, err error) error {
		if _, existed := m.files[path]; err == nil && !existed && !entry.IsDir() {
			return os.Remove(path)
		}
		return err
	})
	for path, text := range m.files {
		// In place, since the helpers have files open.
		if now, _ := os.ReadFile(path); text != nil && !bytes.Equal(now, text) {
			err = errors.Join(err, os.WriteFile(path, text, 0o600), os.Chown(path, ownerOf(filepath.Dir(path)), -1))
		}
	}
	return errors.Join(err, m.accessMemory((*os.File).WriteAt))
}

func ownerOf(path string) int {
	var status syscall.Stat_t
	_ = syscall.Stat(path, &status)
	return int(status.Uid)
}

// freeze ends Tidemark's workers, and freezes the server in the second before they start again. On an error the server goes on.
func (m *Machine) freeze(ctx context.Context) error {
	return until(ctx, m.server.Name+" is idle", func() error {
		frozen, err := process.Pause(ctx, m.postmaster)
		busy := slices.IndexFunc(frozen, func(id process.Identity) bool { return !m.isIdle(id) })
		if err == nil && busy < 0 {
			return nil
		}
		for _, id := range frozen {
			if !slices.Contains(m.helpers, id) {
				id.Signal(syscall.SIGCONT)
			}
			if strings.Contains(title(id), "tidemark keeper") || strings.Contains(title(id), "tidemark marker") {
				id.Signal(syscall.SIGTERM)
			}
		}
		return errors.Join(err, fmt.Errorf("%q is at work", title(frozen[max(busy, 0)])))
	})
}

func title(id process.Identity) string {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", id.Pid))
	return strings.Trim(string(text), "\x00 ")
}

// isIdle reports whether a frozen process is the postmaster with no child to reap, or a helper that waits for work, and so holds no lock.
func (m *Machine) isIdle(id process.Identity) bool {
	if id == m.postmaster {
		children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", id.Pid))
		return len(strings.Fields(string(children))) == len(process.Descendants(id)) && sleeps(id) && !hasSignal(id)
	}
	helper := slices.ContainsFunc([]string{"checkpointer", "background writer", "walwriter", "launcher", "io worker"},
		func(name string) bool { return strings.Contains(title(id), name) })
	return helper && sleeps(id)
}

// sleeps reports whether a process was stopped in one of the calls in which PostgreSQL waits. The C library has epoll_wait where the kernel does.
func sleeps(id process.Identity) bool {
	const epollWaitOnAMD64 = 232
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", id.Pid))
	var call int
	_, err := fmt.Sscan(string(text), &call)
	return err == nil && slices.Contains([]int{syscall.SYS_PSELECT6, syscall.SYS_EPOLL_PWAIT, epollWaitOnAMD64}, call)
}

func hasSignal(id process.Identity) bool {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", id.Pid))
	return !strings.Contains(string(text), "ShdPnd:\t0000000000000000")
}

// findMemory looks for the postmaster's largest shared mapping without a name.
func (m *Machine) findMemory() error {
	maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", m.postmaster.Pid))
	for line := range strings.Lines(string(maps)) {
		var from, to int64
		if _, err := fmt.Sscanf(line, "%x-%x rw-s", &from, &to); err == nil && strings.Contains(line, "/dev/zero") && int(to-from) > len(m.memory) {
			m.address, m.memory = from, make([]byte, to-from)
		}
	}
	if err == nil && m.memory == nil {
		err = errors.New("cannot find the server's shared memory")
	}
	return err
}

func (m *Machine) accessMemory(access func(*os.File, []byte, int64) (int, error)) error {
	file, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", m.postmaster.Pid), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	_, err = access(file, m.memory, m.address)
	return errors.Join(err, file.Close())
}
