package extension_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// lingering is a library that holds its process in its last moment, when PostgreSQL has taken its PGPROC back.
const lingering = `
	#include "postgres.h"
	#include "fmgr.h"
	PG_MODULE_MAGIC;
	__attribute__((destructor)) static void linger(void) { for (int i = 0; i < 10; i++) pg_usleep(50000); }`

// A timer watches an ordinary role's statement, and goes on firing if the session is terminated in it.
func TestTheTimerOfATerminatedStatementCrashesNothing(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	library := filepath.Join(s.Dir, "linger.so")
	headers := commitAsk(t, admin, `SELECT setting FROM pg_config WHERE name = 'INCLUDEDIR-SERVER'`)
	compile := exec.Command("cc", "-shared", "-fPIC", "-I", headers, "-idirafter", "../build/include", "-o", library, "-x", "c", "-")
	compile.Stdin = strings.NewReader(lingering)
	if said, err := compile.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	pgtest.Must(t, os.Chmod(library, 0o755))

	life := commitAsk(t, admin, `SELECT tidemark.incarnation()`)
	victim := s.Connect("postgres")
	commitExpect(t, victim, `LOAD '`+library+`'; ALTER TABLE t OWNER TO app`, "", `SET application_name = victim; SET ROLE app`, "")
	commitExpect(t, s.Connect("postgres"), `BEGIN; LOCK t`, "")
	ended := make(chan string, 1)
	go func() { ended <- commitAsk(t, victim, `ALTER TABLE t ADD b int`) }()
	commitAwait(t, admin, `pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE application_name = 'victim' AND wait_event_type = 'Lock'`)
	<-ended
	commitExpect(t, s.Connect("postgres"), `SELECT tidemark.incarnation()`, life)
}
