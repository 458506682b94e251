package migrate_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// The change stays in the log, where every stream from the same slot would stop at it again.
func TestACopyGetsPastAChangeThatWasMadeWithoutTheLibrary(t *testing.T) {
	f := start(t)
	primary := f.Leaders(f.primary)[0]
	standby := f.Leaders(f.standby)[0]
	path := filepath.Join(primary.DataDir, "postgresql.auto.conf")
	settings, err := os.ReadFile(path)
	pgtest.Must(t, err)
	restartWith := func(settings string) {
		pgtest.Must(t, os.WriteFile(path, []byte(settings), 0o600))
		pgtest.Must(t, f.Restart(t.Context(), "server:"+primary.Name))
		f.awaitAnswer(primary, "SELECT pg_is_in_recovery()", "false")
	}

	restartWith(string(settings) + "shared_preload_libraries = ''\n")
	f.run(primary.AdminConninfo+" options=-ctidemark.internal=on", "CREATE ROLE clerk")
	restartWith(string(settings))
	pgtest.Eventually(t, "status says that the stream has stopped, and what to do", func() bool {
		out, _ := f.Tidemark(t.Context(), "status").Output()
		return strings.Contains(string(out), "while Tidemark was not loaded") && strings.Contains(string(out), "tidemark recopy")
	})

	f.tidemark("recopy", "--yes", "--node", standby.Node)
	f.awaitAnswer(standby, "SELECT count(*) FROM pg_roles WHERE rolname = 'clerk'", "1")
	f.catchUp()
}
