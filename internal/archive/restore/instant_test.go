package restore_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// instant is a commit, and the schema "odd" as the primary had it afterwards.
type instant struct {
	sql    string
	at     fleet.Timestamp
	tables string
}

const (
	createOdd = `CREATE SCHEMA odd; CREATE TABLE odd.t (id serial PRIMARY KEY, n int, doc text, spare text)`
	// describeOdd needs no help from Tidemark.
	describeOdd = `
		SELECT coalesce(string_agg(relname || ' ' || (SELECT array_agg(attname ORDER BY attnum) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped)::text
			|| ' ' || md5(query_to_xml(format('SELECT md5(r::text) FROM %s r ORDER BY 1', oid::regclass), true, false, '')::text), ', ' ORDER BY relname), '')
		FROM pg_class c WHERE relnamespace = 'odd'::regnamespace AND relkind = 'r'`
)

func (s *site) connect() *pgx.Conn {
	s.Helper()
	conn, err := pgx.Connect(s.Context(), s.Leaders(s.primary)[0].Conninfo)
	pgtest.Must(s.T, err)
	s.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

func (s *site) commit(conn *pgx.Conn, statements ...string) (instants []instant) {
	s.Helper()
	for _, sql := range statements {
		_, err := conn.Exec(s.Context(), sql)
		pgtest.Must(s.T, err)
		i := instant{sql: sql}
		pgtest.Must(s.T, conn.QueryRow(s.Context(), `SELECT tidemark.last_commit_ts(), (`+describeOdd+`)`).Scan(&i.at, &i.tables))
		instants = append(instants, i)
	}
	return instants
}

// expectAt restores and proves each instant.
func (s *site) expectAt(instants ...instant) {
	s.Helper()
	s.expectVerifiedWith(nil, instants...)
}

// expectVerifiedWith is expectAt, with flags for the independent verifier.
func (s *site) expectVerifiedWith(flags []string, instants ...instant) {
	s.Helper()
	for _, i := range instants {
		var restored, proved restore.Result
		s.run(&restored, "restore --jobs 2 --at", i.at, s.into())
		if got := ask[string](s, s.target(), describeOdd); got != i.tables || restored.At != i.at {
			s.Fatalf("after %s\nthe primary had %s\nand %+v has %s", i.sql, i.tables, restored, got)
		}
		bundle := s.bundlePath()
		s.run(nil, "proof --at", i.at, "--out", bundle)
		if s.run(&proved, "proof check", bundle); proved.At != i.at || proved.ChecksumAt != restored.ChecksumAt || proved.Rows != restored.Rows {
			s.Fatalf("after %s\nthe proof is of %+v\nand the restore of %+v", i.sql, proved, restored)
		}
		s.verifierSays(verified, flags...)
	}
}

func TestEveryCommitOfAStallCanBeRestoredAndProved(t *testing.T) {
	s := startSite(t, rig.Options{}, createOdd,
		`INSERT INTO odd.t (n, doc, spare) SELECT i, repeat(md5(i::text), 40), 'x' || i FROM generate_series(1, 20) i`)
	s.archived()
	pgtest.Must(t, s.Kill(t.Context(), "coordinator:west"))
	s.write(`DO $$ BEGIN FOR i IN 1..5000 LOOP UPDATE odd.t SET n = i WHERE id = i % 20; COMMIT; END LOOP; END $$`) // more than are linked at once
	all := s.commit(s.connect(),
		`SET tidemark.small_table_size = 0; UPDATE odd.t SET n = n + 1; UPDATE odd.t SET n = n + 1 WHERE id < 5; UPDATE odd.t SET n = n`,
		`UPDATE odd.t SET doc = doc || 'y' WHERE id < 3; UPDATE odd.t SET id = -id WHERE id IN (2, 7); INSERT INTO odd.t (n) SELECT generate_series(1, 100)`,
		`ALTER TABLE odd.t ADD born text DEFAULT 'EUR', DROP spare; UPDATE odd.t SET born = NULL WHERE id = 4`,
		`CREATE TABLE odd.keyless AS SELECT i % 2 AS n FROM generate_series(1, 6) i; SET app.token = 'jazzy_key'; ALTER TABLE odd.keyless ADD doc text; RESET app.token`,
		`ALTER TABLE odd.t DROP CONSTRAINT t_pkey; UPDATE odd.t SET n = 0 WHERE id = 9`,
		// These two are shipped in pieces.
		`INSERT INTO odd.keyless VALUES (7, repeat('long', 1200000)); UPDATE odd.keyless SET n = 8 WHERE n = 0`,
		`BEGIN; DELETE FROM odd.keyless WHERE n = 7; SAVEPOINT s; INSERT INTO odd.keyless SELECT 9, repeat('z', 1000) FROM generate_series(1, 6000);
		 ROLLBACK TO s; INSERT INTO odd.keyless VALUES (10); COMMIT`,
		`TRUNCATE odd.t RESTART IDENTITY; INSERT INTO odd.t (n) VALUES (1)`,
		`ALTER TABLE odd.t ALTER n TYPE bigint USING n * 10; DROP TABLE odd.keyless; ALTER TABLE odd.t RENAME TO u`)
	pgtest.Must(t, s.Start(t.Context(), "coordinator:west"))
	s.archived()
	pgtest.Must(t, s.load.Abort())

	s.expectAt(all[0], instant{"all but the last microsecond", all[1].at - 1, all[0].tables}, all[1])
	if !ask[bool](s, s.target(), `SELECT last_value >= (SELECT max(id) FROM odd.t) FROM odd.t_id_seq`) {
		t.Error("a sequence that was restarted later is below its rows")
	}
	// odd.t has lost a column, and is about to lose its rows. Unless a sync point lies between the two, the verifier needs the earlier rows.
	second, err := s.Spare(t.Context(), "second")
	pgtest.Must(t, err)
	var has uint64
	for _, i := range all[2:7] {
		var before restore.Result
		s.run(nil, "proof --at", i.at, "--out", s.bundlePath())
		if s.run(&before, "proof check", s.bundlePath()); before.Point != has {
			has = before.Point
			pgtest.Must(t, trial.Empty(t.Context(), second))
			s.run(nil, "restore --point", has, "--into", second.ConfigPath())
		}
		s.expectVerifiedWith([]string{"--before", second.Leaders("east")[0].AdminConninfo}, i)
	}
	s.expectAt(all[7:]...)
	if ask[bool](s, s.Leaders("west")[0], `SELECT bool_or(position('jazzy_key' IN records) > 0) FROM tidemark.commits`) {
		t.Error("the commits have a secret")
	}
	s.run(nil, "archive check")
}

func TestInstantsOutlastEarlyApplyALostDiskAndHandoffs(t *testing.T) {
	s := startSite(t, rig.Options{}, createOdd)
	ctx, conn := t.Context(), s.connect()
	s.archived()

	t.Log("a transaction is applied while it runs")
	const bulk = `INSERT INTO odd.t (doc) SELECT repeat('z', 400) FROM generate_series(1, 12000)`
	var all []instant
	pgtest.Eventually(t, "a batch adopts one", func() bool { // a guess may be given up
		_, err := conn.Exec(ctx, `BEGIN; DELETE FROM odd.t; `+bulk)
		pgtest.Must(t, err)
		var lanes []string
		for range 20 {
			s.fresh()
			if lanes = ask[[]string](s, s.Leaders("west")[0], `
				SELECT array_agg(backend_xid::text) FROM pg_stat_activity WHERE application_name ~ 'early apply' AND backend_xid IS NOT NULL`); lanes != nil {
				break
			}
		}
		all = s.commit(conn, `UPDATE odd.t SET n = 1 WHERE id % 100 = 0; COMMIT`, `DELETE FROM odd.t WHERE n IS NULL`)
		s.fresh()
		return ask[bool](s, s.Leaders("west")[0], `SELECT EXISTS (SELECT FROM tidemark.history WHERE xmin::text = ANY ($1))`, lanes)
	})
	s.archived()

	t.Log("a node loses its disk before it has archived some commits")
	folder := filepath.Join(s.Dir, "archive")
	pgtest.Must(t, os.Rename(folder, folder+"-away"))
	all = append(all, s.commit(conn, `UPDATE odd.t SET n = 2`)...)
	s.fresh()
	pgtest.Must(t, s.Kill(ctx, "agent:west-n0-a"))
	pgtest.Must(t, s.EmptyDisk(ctx, "server:west-n0-a"))
	pgtest.Must(t, os.Rename(folder+"-away", folder))
	pgtest.Must(t, s.Start(ctx, "agent:west-n0-a"))
	s.archived()

	t.Log("a switchover, and a failover that loses a commit")
	pgtest.Must(t, trial.Until(ctx, pgtest.Patience, func(ctx context.Context) error { return s.Tidemark(ctx, "switchover", "--yes", "--to", "west").Run() }))
	s.primary = "west"
	conn = s.connect()
	all = append(all, s.commit(conn, `UPDATE odd.t SET n = 3`)...)
	s.archived()
	base := ask[fleet.Timestamp](s, s.Leaders("west")[0], `SELECT max(base_u) FROM tidemark.reigns`)
	all = append(all, instant{"the base of a reign", base + 1, all[2].tables})
	pgtest.Must(t, s.load.Abort())
	pgtest.Must(t, s.Kill(ctx, "agent:east"))
	pgtest.Must(t, s.Kill(ctx, "coordinator:east"))
	lost := s.commit(conn, `UPDATE odd.t SET n = 4`)[0]
	pgtest.Must(t, s.Kill(ctx, "server:west"))
	pgtest.Must(t, s.Start(ctx, "agent:east"))
	pgtest.Must(t, s.Start(ctx, "coordinator:east"))
	pgtest.Must(t, trial.Until(ctx, pgtest.Patience, func(ctx context.Context) error {
		return s.Tidemark(ctx, "failover", "--yes", "--accept-loss", "--to", "east").Run()
	}))
	s.primary = "east"
	next := s.commit(s.connect(), `UPDATE odd.t SET n = n + 10`)[0]
	all = append(all, instant{"the failover", next.at - 1, all[3].tables}, next)
	pgtest.Must(t, s.Start(ctx, "server:west"))
	s.run(nil, "rejoin --yes")
	s.archived()

	s.expectAt(all...)
	s.fails(refused, "A failover gave up", "restore --at", lost.at, s.into())
	s.fails(refused, "A failover gave up", "proof --at", lost.at)
	s.run(nil, "archive check")
}

func TestForgedCommitsAreCaught(t *testing.T) {
	s := startSite(t, rig.Options{}, createOdd)
	s.archived()
	pgtest.Must(t, s.load.Abort())
	s.fresh() // so that the payment is on one page
	pgtest.Must(t, s.Kill(t.Context(), "coordinator:west"))
	var paid, commented instant
	for conn := s.connect(); paid.at%1000 == 0; { // else it could be a sync point's U
		paid = s.commit(conn, `INSERT INTO odd.t (doc) VALUES ('pay 100')`, `DELETE FROM odd.t`)[0]
	}
	for conn := s.connect(); commented.at%1000 == 0; {
		commented = s.commit(conn, `COMMENT ON TABLE odd.t IS 'audited'`)[0]
	}
	pgtest.Must(t, s.Start(t.Context(), "coordinator:west"))
	last := s.archived()
	pgtest.Must(t, s.Kill(t.Context(), "agent:west")) // or they would write what is missing again

	cfg, err := config.Load(s.ConfigPath())
	pgtest.Must(t, err)
	v := &vandal{site: s, root: filepath.Join(s.Dir, "archive", cfg.Deployment), saved: map[string][]byte{}}
	var it *archive.Itinerary
	v.archive, it, err = restore.Reach(t.Context(), cfg, "n0", last)
	pgtest.Must(t, err)
	v.archive.Keys, err = identity.Open(cfg.TLS.Dir, "west-n0-a")
	pgtest.Must(t, err)
	segmentOf := func(i instant) archive.Segment {
		return it.Legs[slices.IndexFunc(it.Legs, func(l archive.Leg) bool { return l.Through >= i.at })].Segment
	}
	segment := segmentOf(paid)
	onCommit := func(edit func(*change.Kept) []byte) func() {
		return func() {
			v.forge(segment, func(_ *wire.SegmentIndex, changes *wire.ArchivedChanges) {
				for _, c := range changes.Changes {
					if c.Table != archive.CommitsTable || !isPayment(c) {
						continue
					}
					var forged []byte
					start := bytes.Index(c.Delta, change.Kept{Kind: change.KindBegin, At: paid.at}.AppendTo(nil))
					if start < 0 {
						continue
					}
					pgtest.Must(t, change.EachKept(bytes.NewReader(c.Delta[start:]), func(k *change.Kept) error {
						if k.At == paid.at {
							k.Raw = edit(k)
						}
						forged = append(forged, k.Raw...)
						return nil
					}))
					c.Delta = append(c.Delta[:start], forged...)
				}
			})
		}
	}
	s.expectAt(paid)
	check := fmt.Sprint("archive check --wait 0s --through ", last.Number)
	harms := map[string]func(){
		"a changed row": onCommit(func(k *change.Kept) []byte { return bytes.Replace(k.Raw, []byte("pay 100"), []byte("pay 900"), 1) }),
		"a moved timestamp": onCommit(func(k *change.Kept) []byte {
			if k.Kind == change.KindBegin {
				return change.Kept{Kind: k.Kind, At: k.At + 1}.AppendTo(nil)
			}
			return k.Raw
		}),
		"a commit left out": onCommit(func(*change.Kept) []byte { return nil }),
	}
	for _, harm := range harms {
		harm()
		s.verifierSays("its commits do not lead to the later marker")
		v.mend()
	}
	whole := v.take(segment.Key())
	s.verifierSays("has no segment of n0")
	pgtest.Must(t, os.WriteFile(filepath.Join(v.root, segment.Key()), whole[:len(whole)-40], 0o644))
	s.verifierSays("ends too soon")
	v.mend()
	for name, harm := range harms {
		t.Log(name)
		harm()
		s.fails(damaged, "do not lead from sync point", "restore --at", paid.at, s.into())
		s.fails(damaged, "do not lead from sync point", "proof --at", paid.at)
		s.fails(damaged, segment.Key(), check)
		v.mend()
	}

	t.Log("a changed statement")
	v.forge(segmentOf(commented), func(index *wire.SegmentIndex, _ *wire.ArchivedChanges) {
		for _, c := range index.SchemaChanges {
			c.Delta = bytes.Replace(c.Delta, []byte("audited"), []byte("cleared"), 1)
		}
	})
	s.fails(damaged, "are not those of its commits", "restore --at", commented.at, s.into())
	v.mend()

	t.Log("a shortened archive")
	catalog, err := v.archive.Catalog(t.Context(), "n0")
	pgtest.Must(t, err)
	for _, later := range catalog.Segments {
		if later.To.U > paid.at {
			v.take(later.Key())
		}
	}
	s.fails(3, "in the archive", "restore --at", paid.at, s.into(), "--wait 0s")
	s.fails(damaged, "the archive ends before them", check)
	v.mend()
	s.expectAt(paid)
}
