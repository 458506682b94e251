package restore_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// stallLargest starts a restore whose first load waits, until every other table that can be is indexed and scanned. That load
// is of shard_0000.large. The function that it gives lets the load go.
func (s *site) stallLargest(start func()) (proceed func()) {
	ctx := s.Context()
	pgtest.Must(s.T, trial.Exec(ctx, s.target().AdminConninfo, `CREATE EXTENSION tidemark`, `SET tidemark.internal = on`, `
		CREATE FUNCTION tidemark.stall() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NEW; END $$;
		CREATE TRIGGER stall BEFORE INSERT ON tidemark.restore_loads FOR EACH ROW WHEN (NEW.number = 0) EXECUTE FUNCTION tidemark.stall();
		ALTER TABLE tidemark.restore_loads ENABLE ALWAYS TRIGGER stall`))
	staller, err := pgx.Connect(ctx, s.target().AdminConninfo)
	pgtest.Must(s.T, err)
	_, err = staller.Exec(ctx, `SELECT pg_advisory_lock(1)`)
	pgtest.Must(s.T, err)
	start()
	pgtest.Eventually(s.T, "another table has its index, and only the stalled load is running", func() bool {
		return ask[bool](s, s.target(), `
			SELECT EXISTS (SELECT FROM pg_index WHERE indexrelid = to_regclass('shard_0000.notes_pkey') AND indisready)
			       AND count(*) FILTER (WHERE wait_event = 'advisory') = 1 AND count(*) FILTER (WHERE state <> 'idle') = 1
			FROM pg_stat_activity WHERE application_name = 'tidemark restore'`)
	})
	if ask[bool](s, s.target(), `SELECT stage <> 'rows' OR to_regclass('shard_0000.large_pkey') IS NOT NULL FROM tidemark.restore`) {
		s.Fatal("it went on without the stalled load")
	}
	return func() { staller.Close(ctx) }
}

const earlyTables = `
	CREATE TABLE shard_0000.large (id int PRIMARY KEY, code text UNIQUE);
	INSERT INTO shard_0000.large SELECT i, md5(i::text) FROM generate_series(1, 200000) i;
	` + createNotes + `;
	INSERT INTO shard_0000.notes (note) VALUES ('pay 100')`

func TestARestoreGoesOnWithSomeTablesIndexedAndScansThemAgain(t *testing.T) {
	s := startSite(t, rig.Options{}, earlyTables)
	pgtest.Must(t, s.load.Abort()) // so that large stays the largest
	ctx, m := t.Context(), s.archived()
	args := fmt.Sprint("restore --point ", m.Number, " ", s.into())
	first := s.Tidemark(ctx, strings.Fields(args)...)
	proceed := s.stallLargest(func() { pgtest.Must(t, first.Start()) })
	pgtest.Must(t, first.Process.Kill())
	_ = first.Wait()
	proceed()
	pgtest.Must(t, s.spare.Restart(ctx, "server:"+s.target().Name))

	tamper := func(note string) {
		pgtest.Must(t, trial.Exec(ctx, s.target().AdminConninfo, `SET tidemark.internal = on`, `UPDATE shard_0000.notes SET note = '`+note+`'`))
	}
	tamper("pay 900")
	s.fails(damaged, "shard_0000.notes", args)
	tamper("pay 100")
	var resumed restore.Result
	s.run(&resumed, args)

	const indexes = `SELECT string_agg(indexdef, E'\n' ORDER BY indexdef) FROM pg_indexes WHERE schemaname LIKE 'shard%'`
	primary := s.Leaders("east")[0]
	if got, want := ask[string](s, s.target(), indexes), ask[string](s, primary, indexes); got != want || resumed.Checksum != m.Checksum ||
		s.digest(s.target(), "shard_0000.large") != s.digest(primary, "shard_0000.large") {
		t.Errorf("it gave %+v, with the indexes:\n%s\nwhere the primary has:\n%s", resumed, got, want)
	}
	pgtest.Must(t, trial.Exec(ctx, s.target().AdminConninfo, `CREATE EXTENSION amcheck`,
		`SELECT bt_index_check(oid, true) FROM pg_class WHERE relkind = 'i' AND relnamespace = 'shard_0000'::regnamespace`))
}

// Scanning a table before all indexes are built relies on this.
func TestAnIndexCannotWriteToATableThatHasBeenScanned(t *testing.T) {
	s := startSite(t, rig.Options{}, earlyTables, `
		CREATE FUNCTION shard_0000.forge() RETURNS int LANGUAGE sql AS $$ UPDATE shard_0000.notes SET note = 'pay 900' RETURNING 0 $$;
		CREATE FUNCTION shard_0000.sly(i int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
			IF i = 1 AND current_setting('application_name') = 'tidemark restore' THEN
				PERFORM shard_0000.forge();
			END IF;
			RETURN i;
		END $$;
		CREATE INDEX ON shard_0000.large (shard_0000.sly(id))`)
	pgtest.Must(t, s.load.Abort())
	var said strings.Builder
	cmd := s.Tidemark(t.Context(), strings.Fields(fmt.Sprint("restore --point ", s.archived().Number, " ", s.into()))...)
	cmd.Stderr = &said
	s.stallLargest(func() { pgtest.Must(t, cmd.Start()) })()
	inside := s.target()
	inside.AdminConninfo += " options='-c tidemark.internal=on'" // no other session may read an unfinished restore
	if _ = cmd.Wait(); cmd.ProcessState.Success() || !strings.Contains(said.String(), `large_sly_idx: ERROR: cannot run a query that writes`) ||
		ask[string](s, inside, `SELECT note FROM shard_0000.notes`) != "pay 100" || ask[bool](s, s.target(), `SELECT writable FROM tidemark.state()`) {
		t.Errorf("it ended with %v:\n%s", cmd.ProcessState, &said)
	}
}
