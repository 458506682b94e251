package pgserver

import (
	"bytes"
	"fmt"
	"regexp"
	"runtime"
	"syscall"
)

var withoutChecksums = regexp.MustCompile(`(?m)^Data page checksum version: +0$`)

// SetPageChecksums turns them on or off in the data of a server that has been shut down cleanly. It does nothing if they are so already.
func (s Server) SetPageChecksums(on bool) error {
	show := s.Install.Command("pg_controldata", s.Dir)
	show.Env = append(show.Environ(), "LC_ALL=C")
	control, err := show.CombinedOutput()
	if err != nil {
		return fmt.Errorf("pg_controldata failed: %w\n%s", err, bytes.TrimSpace(control))
	} else if withoutChecksums.Match(control) != on {
		return nil
	}
	change := s.Install.Command("pg_checksums", "--no-sync", map[bool]string{true: "--enable", false: "--disable"}[on], s.Dir)
	change.SysProcAttr.Pdeathsig = syscall.SIGKILL // or it could still be writing pages when the next caller has started the server
	runtime.LockOSThread()                         // that signal is sent when the thread ends
	defer runtime.UnlockOSThread()
	if out, err := change.CombinedOutput(); err != nil {
		return fmt.Errorf("pg_checksums failed: %w\n%s", err, bytes.TrimSpace(out))
	}
	return nil
}
