// Package process starts processes that outlive the command that asked for them, and signals them safely later.
//
// A process is known by its Identity, never by its name or by a bare pid, so a lab can end only what it started.
// The package needs Linux.
package process

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
)

// Identity is one process for all time: a pid can be used again, but not with the same start on the same boot.
type Identity struct {
	Pid   int    `json:"pid"`
	Start uint64 `json:"start"` // in clock ticks since the boot
	Boot  string `json:"boot"`
}

// State is what a process is doing.
type State string

// The states.
const (
	Running State = "running"
	Paused  State = "paused"
	Gone    State = "gone"
)

// stat is what /proc/PID/stat says.
type stat struct {
	state  State
	parent int
	start  uint64
}

func readStat(pid int) (stat, error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return stat{}, err
	}
	// The command's name comes in brackets, and may itself hold brackets and spaces.
	fields := strings.Fields(string(text[bytes.LastIndexByte(text, ')')+1:]))
	if len(fields) < 20 {
		return stat{}, fmt.Errorf("cannot parse the status of process %d", pid)
	}
	s := stat{state: Running}
	s.parent, _ = strconv.Atoi(fields[1])
	s.start, _ = strconv.ParseUint(fields[19], 10, 64)
	switch state, threads := fields[0], fields[17]; {
	case state == "T":
		s.state = Paused
	case state == "X", state == "Z" && threads == "1": // while other threads remain, so do the sockets
		s.state = Gone
	}
	return s, nil
}

func bootID() string {
	text, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(text))
}

// Identify gives the identity of the process that has this pid now.
func Identify(pid int) (Identity, error) {
	s, err := readStat(pid)
	return Identity{Pid: pid, Start: s.start, Boot: bootID()}, err
}

// State looks at the process now.
func (id Identity) State() State {
	s, err := readStat(id.Pid)
	if err != nil || s.start != id.Start || id.Boot != bootID() {
		return Gone
	}
	return s.state
}

// Signal signals this one process, unless it is gone.
func (id Identity) Signal(signal syscall.Signal) {
	if id.Pid <= 0 {
		return
	}
	// The handle is taken before the check, so the pid cannot change hands between the check and the signal.
	handle, err := os.FindProcess(id.Pid)
	if err != nil {
		return
	}
	defer handle.Release()
	if id.State() != Gone {
		_ = handle.Signal(signal) // fails only if it has just ended
	}
}
