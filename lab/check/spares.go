package check

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/lab/migrate"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// sparesGoWithin is how long a healthy lab may take to drop the spares of the builds that have ended.
const sparesGoWithin = time.Minute

func spareScenarios() []Scenario {
	return []Scenario{{
		Name: "spares", Summary: "concurrent index builds on the load's tables, and plain ones and rewrites beside them, without pause, amid every kind of fault",
		Full: Extent{For: 4 * time.Minute}, Short: Extent{Faults: 1},
		Setup: func(s *Setup) { s.Layout.Shards, s.Load.Rate = 4, 300 },
		Play:  playSpares,
	}}
}

func playSpares(ctx context.Context, r *Run) error {
	random := rand.New(rand.NewPCG(r.options.Seed, 1))
	for faults := choreFaults(r.brief); r.More(); {
		if err := r.amidBuilds(ctx, random, func() error {
			if err := r.Linger(ctx, time.Second, 3*time.Second); err != nil {
				return err
			}
			return r.playRound(ctx, faults)
		}); err != nil {
			return err
		}
		// This also checks each index against its table, on both sides.
		if err := r.judgeMigrations(ctx, random); err != nil {
			return err
		}
		if err := r.awaitNoSpares(ctx); err != nil {
			return err
		}
	}
	return r.noBackendCrashed()
}

// amidBuilds builds indexes on whichever servers lead the primary, until work is done.
func (r *Run) amidBuilds(ctx context.Context, random *rand.Rand, work func() error) error {
	var sessions errgroup.Group
	var done atomic.Bool
	until := time.Now().Add(choreSpell)
	for _, server := range r.Lab.Servers() {
		step := r.buildStep(rand.New(rand.NewPCG(random.Uint64(), 0)))
		sessions.Go(func() error {
			return migrate.Persist(ctx, server.Conninfo, func(ctx context.Context, conn *pgx.Conn) error {
				if !slices.ContainsFunc(r.Lab.Leaders(r.Primary()), func(s rig.Server) bool { return s.Name == server.Name }) {
					return trial.Sleep(ctx, choreRest)
				}
				return step(ctx, conn)
			}, func() bool { return !done.Load() && time.Now().Before(until) })
		})
	}
	err := work()
	done.Store(true)
	return errors.Join(sessions.Wait(), err)
}

// buildStep builds one of a few indexes anew. The last kind always fails.
func (r *Run) buildStep(random *rand.Rand) func(context.Context, *pgx.Conn) error {
	kinds := []string{
		"CREATE INDEX CONCURRENTLY {i} ON {s}.accounts (balance)",
		"CREATE UNIQUE INDEX CONCURRENTLY {i} ON {s}.accounts (balance, id)",
		"CREATE INDEX CONCURRENTLY {i} ON {s}.accounts ((balance::text)) WHERE balance % 2 = 0",
		"CREATE UNIQUE INDEX CONCURRENTLY {i} ON {s}.accounts ((id % 2))",
	}
	return func(ctx context.Context, conn *pgx.Conn) error {
		kind := random.IntN(len(kinds))
		names := strings.NewReplacer("{s}", payments.ShardName(random.IntN(r.Layout.Shards)), "{i}", fmt.Sprint("built_", kind))
		for _, sql := range []string{"SET tidemark.small_table_size = 0", "DROP INDEX CONCURRENTLY IF EXISTS {s}.{i}", kinds[kind]} {
			if _, err := conn.Exec(ctx, names.Replace(sql)); err != nil {
				return migrate.Judge(sql, err)
			}
		}
		r.count("concurrent_builds", 1)
		if err := buildPlainly(ctx, conn, random); err != nil {
			return err
		}
		r.count("plain_builds", 1)
		if err := rewrite(ctx, conn, random); err != nil {
			return err
		}
		r.count("rewrites", 1)
		return nil
	}
}

// buildPlainly has a table of its own, since it locks out writers. Its transaction ends before, during or after the spare's build.
func buildPlainly(ctx context.Context, conn *pgx.Conn, random *rand.Rand) error {
	const write = "UPDATE {s}.items SET n = n + 1 WHERE random() < 0.1; "
	either := func(a, b string) string { return []string{a, b}[random.IntN(2)] }
	for _, sql := range []string{
		`CREATE SCHEMA IF NOT EXISTS {s}; CREATE TABLE IF NOT EXISTS {s}.items AS SELECT i AS id, i AS n FROM generate_series(1, 2000) i;
			CREATE UNIQUE INDEX IF NOT EXISTS items_id ON {s}.items (id); DROP INDEX IF EXISTS {s}.plain`,
		fmt.Sprintf("BEGIN; %sCREATE INDEX plain ON {s}.items (n); SELECT pg_sleep(%f); %s%s",
			either(write, ""), 0.4*random.Float64(), either(write, ""), either("COMMIT", either("COMMIT", "ROLLBACK"))),
		write,
	} {
		if _, err := conn.Exec(ctx, strings.ReplaceAll(sql, "{s}", migrationPrefix+"plain")); err != nil {
			return migrate.Judge(sql, err)
		}
	}
	return nil
}

// rewrite changes a type, with or without sending the rows. Its transaction ends before, while or after the standby fills the shadow.
func rewrite(ctx context.Context, conn *pgx.Conn, random *rand.Rand) error {
	const write = "UPDATE {s}.wide SET n = n + 1 WHERE random() < 0.01; "
	one := func(of ...string) string { return of[random.IntN(len(of))] }
	for _, sql := range []string{
		`CREATE TABLE IF NOT EXISTS {s}.wide AS SELECT i AS id, i AS n, repeat(md5(i::text), 8) AS doc FROM generate_series(1, 6000) i;
			CREATE UNIQUE INDEX IF NOT EXISTS wide_id ON {s}.wide (id, n)`,
		fmt.Sprintf("BEGIN; %sALTER TABLE {s}.wide ALTER n TYPE %s; SELECT pg_sleep(%f); %s%s", one(write, "", "", ""),
			one("int", "bigint", "numeric(9, 2)", "bigint USING n + 1"), 0.8*random.Float64(), one(write, ""), one("COMMIT", "COMMIT", "COMMIT", "ROLLBACK")),
		write,
	} {
		if _, err := conn.Exec(ctx, strings.ReplaceAll(sql, "{s}", migrationPrefix+"plain")); err != nil {
			return migrate.Judge(sql, err)
		}
	}
	return nil
}

// awaitNoSpares also counts the indexes that have a spare's file, which are the ones that the standby keeps from older snapshots.
func (r *Run) awaitNoSpares(ctx context.Context) error {
	deadline := time.Now().Add(sparesGoWithin)
	for _, server := range slices.Concat(r.Lab.Leaders(r.Primary()), r.Lab.Leaders(r.Standby())) {
		for {
			left, err := trial.Ask[int64](ctx, server.AdminConninfo, `SELECT count(*) + (SELECT count(*) FROM pg_class
				WHERE relnamespace = 'tidemark'::regnamespace AND relname ~ '^shadow_') FROM tidemark.spares()`)
			if err == nil && left == 0 {
				break
			}
			if time.Now().After(deadline) || trial.Sleep(ctx, choreRest) != nil {
				return errors.Join(fmt.Errorf("%s still has %d spares or shadows", server.Name, left), err)
			}
		}
		adopted, err := trial.Ask[int64](ctx, server.AdminConninfo, `SELECT count(*) FROM pg_index WHERE indcheckxmin AND indisvalid`)
		if err != nil {
			return err
		}
		r.count("indexes_from_spares_checked", adopted)
	}
	return nil
}
