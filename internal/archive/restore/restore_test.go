package restore_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const largeTables = `
	CREATE TABLE shard_0000.large (id serial PRIMARY KEY, code text UNIQUE, span int4range, filler text, EXCLUDE USING gist (span WITH &&));
	INSERT INTO shard_0000.large (code, span, filler) SELECT 'c' || i, int4range(i, i + 1), repeat('x', 200) FROM generate_series(1, 30000) i;
	CREATE TABLE shard_0000.parted (id int PRIMARY KEY, large int REFERENCES shard_0000.large) PARTITION BY HASH (id);
	CREATE TABLE shard_0000.part PARTITION OF shard_0000.parted FOR VALUES WITH (MODULUS 1, REMAINDER 0);
	INSERT INTO shard_0000.parted SELECT i, i FROM generate_series(1, 5000) i;
	CREATE TABLE shard_0001.keyless AS SELECT i % 7 AS n FROM generate_series(1, 5000) i;
	CREATE SCHEMA common;
	CREATE TABLE common.rates AS SELECT 1.5 AS rate`

func TestAnInterruptedRestoreGoesOnAndGivesAnOrdinaryDatabase(t *testing.T) {
	s := startSite(t, rig.Options{}, largeTables)
	ctx, primary := t.Context(), s.Leaders("east")[0]
	s.write(`UPDATE shard_0000.large SET filler = repeat('y', 200)`, `DELETE FROM shard_0000.large WHERE id > 29000`,
		`ALTER TABLE shard_0000.large ADD extra int DEFAULT 7`, `CREATE INDEX late ON shard_0000.large (lower(code))`,
		`DELETE FROM shard_0001.keyless WHERE ctid < '(3,0)'`, `UPDATE shard_0001.keyless SET n = 1 WHERE n = 2`)
	m, want := s.archived(), map[string]string{}
	for _, table := range []string{"shard_0000.large", "shard_0000.parted", "shard_0001.keyless", "common.rates"} {
		want[table] = s.digest(primary, table)
	}
	s.write(`UPDATE shard_0000.large SET extra = 8 WHERE id = 1`, `DROP TABLE common.rates`)

	// One load is kept waiting, so that the kill finds the restore half done and with a hole in its progress. With so
	// little memory the sieve overflows.
	args := strings.Fields(fmt.Sprint("restore --memory 1 --point ", m.Number, " ", s.into()))
	pgtest.Must(t, trial.Exec(ctx, s.target().AdminConninfo, `CREATE EXTENSION tidemark`, `SET tidemark.internal = on`, `
		CREATE FUNCTION tidemark.stall() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NEW; END $$;
		CREATE TRIGGER stall BEFORE INSERT ON tidemark.restore_loads FOR EACH ROW WHEN (NEW.number = 2) EXECUTE FUNCTION tidemark.stall();
		ALTER TABLE tidemark.restore_loads ENABLE ALWAYS TRIGGER stall`))
	staller, err := pgx.Connect(ctx, s.target().AdminConninfo)
	pgtest.Must(t, err)
	_, err = staller.Exec(ctx, `SELECT pg_advisory_lock(1)`)
	pgtest.Must(t, err)
	first := s.Tidemark(ctx, args...)
	first.Stderr = t.Output()
	pgtest.Must(t, first.Start())
	pgtest.Eventually(t, "later loads are stored", func() bool {
		return ask[bool](s, s.target(), `SELECT EXISTS (SELECT FROM tidemark.restore_loads WHERE number > 3)`)
	})
	pgtest.Must(t, first.Process.Kill())
	_ = first.Wait()
	if err := trial.Exec(ctx, s.target().Conninfo, `DELETE FROM shard_0001.keyless`); database.ServerError(err).Code != "25006" {
		t.Fatalf("a write to a target that is half restored gave %v", err)
	}
	s.fails(refused, "ask for it again", "restore --point", m.Number-1, "--into", s.spare.ConfigPath())
	staller.Close(ctx)
	pgtest.Must(t, s.spare.Restart(ctx, "server:"+s.target().Name))

	var resumed restore.Result
	s.run(&resumed, strings.Join(args, " "))
	for table, digest := range want {
		if s.digest(s.target(), table) != digest {
			t.Errorf("%s differs from the primary's", table)
		}
	}
	if resumed.Checksum != m.Checksum || !ask[bool](s, s.target(), `SELECT bool_and(indisvalid AND indisready) FROM pg_index`) {
		t.Errorf("it gave %+v, or left an index unusable", resumed)
	}
	pgtest.Must(t, trial.Exec(ctx, s.target().AdminConninfo, `CREATE EXTENSION amcheck`,
		`SELECT bt_index_check(oid, true) FROM pg_class WHERE relkind = 'i' AND relam = 403 AND relnamespace = 'shard_0000'::regnamespace`))
	pgtest.Must(t, trial.Exec(ctx, s.target().Conninfo, `INSERT INTO shard_0000.large (code) VALUES ('takes the next id')`, `CREATE TABLE shard_0000.more ()`))
	for sql, code := range map[string]string{
		`INSERT INTO shard_0000.large (code) VALUES ('c5')`: "23505", `INSERT INTO shard_0000.large (span) VALUES ('[5,9)')`: "23P01",
		`INSERT INTO shard_0000.parted VALUES (0, 29500)`: "23503", `INSERT INTO shard_0000.parted VALUES (5, 5)`: "23505",
	} {
		if err := trial.Exec(ctx, s.target().Conninfo, sql); database.ServerError(err).Code != code {
			t.Errorf("%s gave %v", sql, err)
		}
	}
	var again restore.Result
	if s.run(&again, strings.Join(args, " ")); again.NodesDoneBefore != 2 || again.Rows != 0 {
		t.Errorf("a repeat gave %+v", again)
	}

	t.Log("neither a database with tables nor a node is overwritten")
	s.fails(refused, "It holds a restore", "restore --point 1 --into", s.spare.ConfigPath())
	s.fails(refused, "It is a node of deployment", "restore --point 1 --into", s.ConfigPath())
	into := s.into()
	pgtest.Must(t, trial.Exec(ctx, s.spare.Leaders("east")[1].Conninfo, `CREATE SCHEMA mine; CREATE TABLE mine.own ()`))
	s.fails(refused, "mine.own", "restore --point 1", into)
	if ask[bool](s, s.target(), `SELECT to_regclass('tidemark.node') IS NOT NULL`) {
		t.Error("one node was changed although the other was refused")
	}
	s.fails(noSuchPoint, "the newest is", "restore --point 99999999", into)
	s.fails(noSuchPoint, "cannot find a sync point for", "restore --at 2001-01-01T00:00:00Z", into)

	t.Log("one shard, by time, into one server")
	target := filepath.Join(t.TempDir(), "target.yaml")
	pgtest.Must(t, os.WriteFile(target, fmt.Appendf(nil, `clusters: [{nodes: [{name: any, servers: [{conninfo: %q}]}]}]`, s.target().AdminConninfo), 0o600))
	var next fleet.Marker
	s.run(&next, "points --from", m.Number+1)
	latest := next.U - 1
	var shard restore.Result
	s.run(&shard, "restore --shard shard_0001 --at", latest.Time().Format(time.RFC3339Nano), s.into(), "--into", target)
	if shard.Point != m.Number || s.digest(s.target(), "shard_0001.keyless") != want["shard_0001.keyless"] ||
		s.digest(s.target(), "common.rates") != want["common.rates"] || ask[bool](s, s.target(), `SELECT to_regnamespace('shard_0000') IS NOT NULL`) {
		t.Errorf("it gave %+v, or the wrong tables", shard)
	}

	t.Log("the same again, after the target was emptied")
	pgtest.Must(t, trial.Exec(ctx, s.target().AdminConninfo, `DO $$ DECLARE name name; BEGIN
		FOR name IN SELECT DISTINCT schemaname FROM pg_stat_user_tables WHERE schemaname <> 'tidemark' LOOP
			EXECUTE format('DROP SCHEMA %I CASCADE', name);
		END LOOP; END $$`))
	s.run(&shard, "restore --shard shard_0001 --point", m.Number, "--into", target)
	if !ask[bool](s, s.target(), `SELECT to_regclass('shard_0001.keyless') IS NOT NULL`) || s.digest(s.target(), "shard_0001.keyless") != want["shard_0001.keyless"] {
		t.Errorf("it gave %+v, and not the rows", shard)
	}

	t.Log("with nothing left but the archive")
	pgtest.Must(t, s.load.Abort())
	pgtest.Must(t, s.Kill(ctx, "east", "west", "witness"))
	s.restore(m)
}

func TestTheAuditorsGuide(t *testing.T) {
	s := startSite(t, rig.Options{})
	s.write(`ALTER TABLE shard_0000.accounts ADD doomed timestamptz DEFAULT now()`)
	m := s.archived()
	s.write(`ALTER TABLE shard_0000.accounts DROP doomed`)
	s.fresh()
	s.run(nil, "switchover --yes")

	root := filepath.Dir(pgtest.BinDir())
	page, err := os.ReadFile(filepath.Join(root, "docs/auditing/guide.md"))
	pgtest.Must(t, err)
	var commands string
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(page), -1) {
		if strings.HasPrefix(block[1], "tidemark proof --at") {
			commands += "TIDEMARK_USER=operator TIDEMARK_CONFIG=" + s.ConfigPath() + " "
		}
		commands += block[1]
	}
	s.run(nil, "certs issue carol --role auditor")
	cmd := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", commands)
	cmd.Dir = t.TempDir()
	cmd.Env = append(os.Environ(), "PATH="+pgtest.BinDir()+":"+filepath.Join(root, "contrib/auditor")+":"+os.Getenv("PATH"),
		"TIDEMARK_CONFIG="+strings.TrimPrefix(s.deskWith("carol.pem"), "-c "), "TIDEMARK_USER=carol", "KEY="+filepath.Join(s.TLSDir(), "carol.pem"),
		"ARCHIVE="+filepath.Join(s.Dir, "archive"), "TARGET="+s.spare.ConfigPath(), "RESTORED="+s.target().Conninfo, "WHEN="+(m.U+1).Time().Format(time.RFC3339Nano))
	out, err := cmd.CombinedOutput()
	for _, text := range []string{
		"Sync points 1 to", fmt.Sprintf("Restored an instant between sync points %d and ", m.Number), "OK, checksum ", "That is sync point", "commits lie at or before the instant",
		"Archive: OK", "etcd confirms", "no longer held",
	} {
		if err != nil || !strings.Contains(string(out), text) {
			t.Fatalf("the guide ended with %v, and should say %q:\n%s", err, text, out)
		}
	}
}

// With no schema change to replay, the indexes and constraints are created after the rows. That too can be interrupted.
func TestIndexesThatComeAfterTheRowsAreAllThere(t *testing.T) {
	s := startSite(t, rig.Options{}, largeTables)
	ctx := t.Context()
	s.write(`UPDATE shard_0000.large SET filler = 'y' WHERE id % 3 = 0`, `DELETE FROM shard_0000.large WHERE id > 29000`)
	args := strings.Fields(fmt.Sprint("restore --jobs 5 --point ", s.archived().Number, " ", s.into()))

	pgtest.Must(t, trial.Exec(ctx, s.target().AdminConninfo, `CREATE EXTENSION tidemark`, `SET tidemark.internal = on`, `
		CREATE FUNCTION tidemark.spoil() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'planted'; END $$;
		CREATE TRIGGER spoil BEFORE DELETE ON tidemark.copy_steps FOR EACH ROW WHEN (OLD.kind = 'FK CONSTRAINT') EXECUTE FUNCTION tidemark.spoil();
		ALTER TABLE tidemark.copy_steps ENABLE ALWAYS TRIGGER spoil`))
	if err := s.Tidemark(ctx, args...).Run(); err == nil || ask[string](s, s.target(), `SELECT stage FROM tidemark.restore`) != restore.StageCheck {
		t.Fatalf("it should stop after the rows, and gave %v", err)
	}
	pgtest.Must(t, trial.Exec(ctx, s.target().AdminConninfo, `SET tidemark.internal = on`, `DROP FUNCTION tidemark.spoil CASCADE`))
	s.run(new(restore.Result), strings.Join(args, " "))

	const described = `
		SELECT string_agg(d, E'\n' ORDER BY d) FROM (
			SELECT pg_get_indexdef(indexrelid) || indisvalid || indisready FROM pg_index WHERE indrelid::regclass::text LIKE 'shard%'
			UNION ALL SELECT conrelid::regclass || pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid::regclass::text LIKE 'shard%') all_of (d)`
	if got, want := ask[string](s, s.target(), described), ask[string](s, s.Leaders("east")[0], described); got != want {
		t.Errorf("the target has:\n%s\nand the primary:\n%s", got, want)
	}
	pgtest.Must(t, trial.Exec(ctx, s.target().AdminConninfo, `CREATE EXTENSION amcheck`,
		`SELECT bt_index_check(oid, true) FROM pg_class WHERE relkind = 'i' AND relam = 403 AND relnamespace = 'shard_0000'::regnamespace`))
	pgtest.Must(t, trial.Exec(ctx, s.target().Conninfo, `INSERT INTO shard_0000.large (code) VALUES ('takes the next id')`))
}
