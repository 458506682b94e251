package operating

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// A base backup or a disk image from before "tidemark init" has the waiver, and no enrolment.
func TestAnAgentEndsAWaiverThatComesBack(t *testing.T) {
	t.Parallel()
	d, ctx := &deployment{Lab: labtest.Start(t, rig.Options{Nodes: 1, Shards: 1, Replicas: 1}), t: t}, t.Context()
	waive := func(server rig.Server) {
		t.Helper()
		must(t, trial.Exec(ctx, server.AdminConninfo, `ALTER SYSTEM SET tidemark.require_enrolment = off`, `SELECT pg_reload_conf()`))
		pgtest.Eventually(t, server.Name+" requires its enrolment again", func() bool {
			required, _ := trial.Ask[bool](ctx, server.AdminConninfo, `
				SELECT current_setting(name) = 'on' AND setting = 'on' FROM pg_file_settings WHERE name = 'tidemark.require_enrolment'`)
			return required
		})
	}
	for _, server := range d.Servers() {
		waive(server)
	}
	east := d.Leaders("east")[0]
	must(t, d.EmptyDisk(ctx, "server:"+east.Name))
	waive(east)
	d.refuses(east.Conninfo, []string{fenced}, `CREATE TABLE public.payments ()`)
}
