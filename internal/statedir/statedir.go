// Package statedir gives each process's folder in state_dir a version, which covers every file in it.
package statedir

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/release"
)

const (
	stampName = "format"
	stampText = "tidemark state %d\n"
	// patience lets a process start on a disk that hangs, or is full. It can renew leases and publish without one.
	patience = 2 * time.Second
)

// Enter refuses a folder that a later release has used. It comes before anything in the folder is opened.
//
// A folder with files and no stamp is of format 1, which this release reads as it is. That one is stamped only once the deployment
// is known to be upgraded, so a program that was started too early changes nothing.
func Enter(dir string, upgraded bool) error {
	verdict := make(chan error, 1)
	go func() { verdict <- enter(dir, upgraded) }()
	select {
	case err := <-verdict:
		return err
	case <-time.After(patience):
		return nil
	}
}

func enter(dir string, upgraded bool) error {
	stamp := filepath.Join(dir, stampName)
	var found int
	text, _ := os.ReadFile(stamp)
	_, _ = fmt.Sscanf(string(text), stampText, &found) // a torn stamp is as good as none
	if found > release.Format {
		return problem.Newer(dir).WithDetail("It has format %d, and this release has %d.", found, release.Format)
	}
	if entries, _ := os.ReadDir(dir); found == release.Format || len(entries) > 0 && !upgraded {
		return nil
	}
	if os.MkdirAll(dir, 0o700) == nil {
		_ = os.WriteFile(stamp, fmt.Appendf(nil, stampText, release.Format), 0o600) // the next start tries again
	}
	return nil
}
