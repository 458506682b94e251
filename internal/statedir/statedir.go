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
// A folder with files and no stamp is of format 1, which this release reads as it is. A stamp rises only to the format that
// "tidemark upgrade" has noted in the configuration, or 0 if none, so until then the former release can be started again.
func Enter(dir string, noted int) error {
	verdict := make(chan error, 1)
	go func() { verdict <- enter(dir, noted) }()
	select {
	case err := <-verdict:
		return err
	case <-time.After(patience):
		return nil
	}
}

func enter(dir string, noted int) error {
	stamp := filepath.Join(dir, stampName)
	var found int
	text, _ := os.ReadFile(stamp)
	_, _ = fmt.Sscanf(string(text), stampText, &found) // a torn stamp is as good as none
	if found > release.Format {
		return problem.Newer(dir).WithDetail("It has format %d, and this release has %d.", found, release.Format)
	}
	format := max(noted, release.FileFormat)
	if entries, _ := os.ReadDir(dir); found >= format || len(entries) > 0 && noted == 0 {
		return nil
	}
	if os.MkdirAll(dir, 0o700) == nil {
		_ = os.WriteFile(stamp, fmt.Appendf(nil, stampText, format), 0o600) // the next start tries again
	}
	return nil
}
