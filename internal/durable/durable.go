// Package durable writes files that survive a loss of power, whole or not at all.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// A File has its name only once it is committed.
type File struct {
	*renameio.PendingFile
	folder string
}

// Create begins a file that will replace the one at path. Defer its Cleanup, which removes it unless it was committed.
func Create(path string, mode fs.FileMode) (File, error) {
	folder := filepath.Dir(path)
	pending, err := renameio.NewPendingFile(path, renameio.WithTempDir(folder), renameio.WithStaticPermissions(mode))
	return File{pending, folder}, err
}

// Commit gives the file its name. The name is part of the folder, which must be synced too.
func (f File) Commit() error {
	if err := f.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return SyncFolder(f.folder)
}

// WriteFile replaces the file at path in one step.
func WriteFile(path string, content []byte, mode fs.FileMode) error {
	file, err := Create(path, mode)
	if err != nil {
		return err
	}
	defer file.Cleanup()
	if _, err := file.Write(content); err != nil {
		return err
	}
	return file.Commit()
}

// SyncFolder makes the creation, renaming and removal of a folder's files durable.
func SyncFolder(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
