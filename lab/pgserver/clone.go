package pgserver

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
)

// User is who the servers run as, or nil for the current user.
func (in *Install) User() *syscall.Credential { return in.owner }

// CanReach reports whether the servers' user can get to a folder through all its parents.
func (in *Install) CanReach(dir string) bool {
	return in.asOwner("test", "-x", dir).Run() == nil
}

// WriteFile replaces a file, atomically, with one that belongs to the servers' user.
func (in *Install) WriteFile(path string, content []byte) error {
	if err := os.WriteFile(path+".new", content, 0o600); err != nil {
		return err
	}
	if in.owner != nil {
		if err := os.Chown(path+".new", int(in.owner.Uid), int(in.owner.Gid)); err != nil {
			return err
		}
	}
	return os.Rename(path+".new", path)
}

func (in *Install) asOwner(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(program, args...)
	cmd.Dir = "/"
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: in.owner}
	return cmd
}

// CloneFrom makes the data folder a copy of a fresh one from Init, which is several times faster than another initdb.
// The copy gets a system identifier of its own, so it cannot pass for a replica of the others.
func (s Server) CloneFrom(template string) error {
	if err := s.Install.MakeDir(s.Dir); err != nil {
		return err
	}
	if out, err := s.Install.asOwner("cp", "-a", template+"/.", s.Dir).CombinedOutput(); err != nil {
		return fmt.Errorf("could not copy %s: %w\n%s", template, err, out)
	}
	path := filepath.Join(s.Dir, "global", "pg_control")
	control, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if !reidentify(control) {
		return fmt.Errorf("cannot find the checksum in %s", path)
	}
	if err := s.Install.WriteFile(path, control); err != nil {
		return err
	}
	return s.Install.Run("pg_resetwal", "-D", s.Dir) // the WAL carries the identifier too
}

// reidentify changes the first field of a control file, which is the identifier. The checksum is the last field, and
// its place differs between versions, so it is found as the word that is the checksum of all before it.
func reidentify(control []byte) bool {
	table := crc32.MakeTable(crc32.Castagnoli)
	for end := 8; end+4 <= len(control); end += 4 {
		if crc32.Checksum(control[:end], table) == binary.NativeEndian.Uint32(control[end:]) {
			rand.Read(control[:4])
			binary.NativeEndian.PutUint32(control[end:], crc32.Checksum(control[:end], table))
			return true
		}
	}
	return false
}
