package operating

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func TestAChangedByteOnTheStandbyIsNotRead(t *testing.T) {
	d := startTuned(t, func(c *config.Config) { c.Verify.Disabled = true })
	d.exec(d.connect(d.Leaders("east")[0].Conninfo), "CREATE TABLE payee AS SELECT 'ACCOUNT-1111' AS iban")
	d.awaitPoint()
	standby := d.Leaders("west")[0]
	must(t, trial.Exec(t.Context(), standby.AdminConninfo, "VACUUM FREEZE payee", "CHECKPOINT"))
	file, err := trial.Ask[string](t.Context(), standby.AdminConninfo, "SELECT pg_relation_filepath('payee')")
	must(t, err)
	must(t, d.Kill(t.Context(), "server:"+standby.Name))
	heap, err := os.ReadFile(filepath.Join(standby.DataDir, file))
	must(t, err)
	must(t, os.WriteFile(filepath.Join(standby.DataDir, file), bytes.Replace(heap, []byte("ACCOUNT-1"), []byte("ACCOUNT-9"), 1), 0o600))
	must(t, d.Start(t.Context(), "server:"+standby.Name))
	d.awaitPoint()
	iban, err := trial.Ask[string](t.Context(), standby.Conninfo, "SELECT iban FROM tidemark.at(NULL::payee, (SELECT max(d) FROM tidemark.sync_points))")
	if err == nil || !strings.Contains(err.Error(), "XX001") {
		t.Errorf("the read gives %q, %v", iban, err)
	}
}

func TestANewDiskWithoutPageChecksumsIsNotFilled(t *testing.T) {
	t.Parallel()
	d := &deployment{Lab: labtest.Start(t, rig.Options{Nodes: 1, NoPageChecksums: true}), t: t}
	sites, err := filepath.Glob(filepath.Join(d.Dir, "sites", "*.yaml"))
	must(t, err)
	for _, path := range append(sites, d.ConfigPath()) {
		must(t, os.WriteFile(path, []byte(strings.Replace(read(t, path), "- page_checksums", "- wal_bound", 1)), 0o600))
	}
	must(t, d.Restart(t.Context(), "agent:west-n0"))
	must(t, d.EmptyDisk(t.Context(), "server:west-n0"))
	d.await("the agent says why", func(r *status.Report) bool {
		return len(r.HoldingBack) > 0 && strings.Contains(r.HoldingBack[0].Hint, "pg_checksums --enable")
	})
	pgtest.Eventually(t, "doctor names it", func() bool {
		said, _ := d.Output(t.Context(), "doctor")
		return bytes.Contains(said, []byte("page checksums are off"))
	})
}
