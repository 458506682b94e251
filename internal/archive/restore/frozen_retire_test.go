package restore_test

import (
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

// The first command is frozen while it waits for the lock on schema changes, which it is then given.
func TestAFrozenRetirementDoesNotKeepAnotherOut(t *testing.T) {
	r := startRetiring(t, rig.Options{})
	ctx, n2 := t.Context(), r.Leaders("east")[2]
	holder, err := pgx.Connect(ctx, n2.AdminConninfo)
	pgtest.Must(t, err)
	defer holder.Close(ctx)
	_, err = holder.Exec(ctx, `BEGIN; SELECT tidemark.hold_schema()`)
	pgtest.Must(t, err)

	first := r.Tidemark(ctx, "retire", "--node", "n2", "--yes")
	pgtest.Must(t, first.Start())
	defer func() {
		_ = first.Process.Kill()
		_ = first.Wait()
	}()
	const locks = `SELECT EXISTS (SELECT FROM pg_locks JOIN pg_stat_activity USING (pid)
		WHERE application_name = 'tidemark retire' AND classid = 'pg_extension'::regclass AND mode = 'ExclusiveLock')`
	pgtest.Eventually(t, "the command waits for the lock", func() bool { return ask[bool](r.site, n2, locks) })
	pgtest.Must(t, first.Process.Signal(syscall.SIGSTOP))
	_, err = holder.Exec(ctx, `ROLLBACK`)
	pgtest.Must(t, err)

	pgtest.Eventually(t, "the frozen command has let go of the lock", func() bool { return !ask[bool](r.site, n2, locks) })
	r.run(nil, "retire --node n2 --yes")
}
