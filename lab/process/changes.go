package process

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// changesFile has a line for each Change, in a table's folder.
const changesFile = "changes"

// Change says that the process of a name was started, or ended on purpose.
type Change struct {
	Name string
	At   int64 // in microseconds since 1970
}

func (t Table) noteChange(name string) error {
	file, err := os.OpenFile(filepath.Join(t.Dir, changesFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, name, time.Now().UnixMicro())
	return errors.Join(err, file.Close())
}

// Changes gives all that there have been.
func (t Table) Changes() (changes []Change) {
	text, _ := os.ReadFile(filepath.Join(t.Dir, changesFile))
	for line := range strings.Lines(string(text)) {
		var c Change
		if _, err := fmt.Sscan(line, &c.Name, &c.At); err == nil {
			changes = append(changes, c)
		}
	}
	return changes
}
