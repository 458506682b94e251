package pgserver

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// relocate makes the installation appear below root, with its full path, and points BinDir there.
//
// A server finds its extensions by a path relative to its own program, after following links. So the server, and pg_ctl, which
// starts the one beside it, are copied. The folders on the way to them and to the extensions are real, and the rest are links.
func (in *Install) relocate(root string) error {
	original, extensions := in.BinDir, filepath.Join(in.shareDir, "extension")
	in.BinDir = filepath.Join(root, original)
	if err := os.MkdirAll(in.BinDir, 0o755); err != nil {
		return err
	}
	for _, program := range []string{"postgres", "pg_ctl"} {
		if err := in.copyProgram(filepath.Join(original, program), root); err != nil {
			return err
		}
	}
	prefix := original
	for prefix != "/" && !strings.HasPrefix(extensions, prefix+"/") {
		prefix = filepath.Dir(prefix)
	}
	for _, dir := range []string{original, extensions} {
		for ; dir != prefix; dir = filepath.Dir(dir) {
			if err := linkEntries(dir, filepath.Join(root, dir)); err != nil {
				return err
			}
		}
	}
	return linkEntries(prefix, filepath.Join(root, prefix))
}

// copyProgram leaves an earlier copy alone, since it may be running.
//
// The programs of conda-forge do not look relative to themselves. Its installer writes the folders' names into them, into
// fields that are padded with zeros. So the copy gets the private folder's name in the same way.
func (in *Install) copyProgram(program, root string) error {
	if _, err := os.Stat(filepath.Join(root, program)); err == nil {
		return nil
	}
	content, err := os.ReadFile(program)
	if err != nil {
		return err
	}
	private := []byte(filepath.Join(root, in.shareDir) + "\x00")
	field := make([]byte, len(private))
	copy(field, in.shareDir)
	// A child that is forked meanwhile would hold the file open for writing, and then it could not be run.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	return os.WriteFile(filepath.Join(root, program), bytes.ReplaceAll(content, field, private), 0o755)
}

// linkEntries gives the folder "to" a link for each entry of "from" that it lacks, but for those of an installed Tidemark.
func linkEntries(from, to string) error {
	entries, err := os.ReadDir(from)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), "tidemark") {
			continue
		}
		if err := os.Symlink(filepath.Join(from, entry.Name()), filepath.Join(to, entry.Name())); err != nil && !os.IsExist(err) {
			return err
		}
	}
	return nil
}
