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

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/migrate"
	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const (
	choreSchema = migrationPrefix + "chores"
	choreRest   = 100 * time.Millisecond
	// choreSpell is how long chores go on in a round. A copy is not promised to end while tables are altered without pause.
	choreSpell = 15 * time.Second
)

func choreScenarios() []Scenario {
	return []Scenario{{
		Name: "chores", Summary: "the chores of large tables amid every kind of fault; sync points from the middle of them are read and restored",
		Full: Extent{For: 5 * time.Minute}, Short: Extent{Faults: 1},
		Setup: func(s *Setup) {
			s.Layout.Shards, s.Load.Rate = 8, 300
			s.Lab.Tune = func(c *config.Config) {
				c.Archive.Every, c.Archive.BaseEvery = time.Second, 20*time.Second
			}
		},
		Play: playChores,
	}}
}

// choreFaults are mostly those that change which mechanism carries a chore: kills, handoffs, rejoins and copies.
func choreFaults(brief bool) []Fault {
	if brief {
		return killFaults()
	}
	lostSlot := Fault{Name: "drop-slot", Weight: 9, Alone: true, Inject: dropSlot((*Run).Primary)}
	return slices.Concat(Faults(), killFaults(), handoffFaults(), handoffFaults(), leaderFaults(), []Fault{lostSlot})
}

func (r *Run) createChoreTables(ctx context.Context) error {
	for _, server := range r.Lab.Leaders(r.Primary()) {
		if err := trial.Exec(ctx, server.Conninfo, migrate.ChoreTables(choreSchema)); err != nil {
			return err
		}
	}
	// A handoff before the first base snapshot would leave the first reign's sync points with none.
	return r.awaitArchived(ctx, 1)
}

func playChores(ctx context.Context, r *Run) error {
	if err := r.createChoreTables(ctx); err != nil {
		return err
	}
	// Draws that depend on the number of sync points must not change which faults a seed gives.
	random := rand.New(rand.NewPCG(r.options.Seed, 1))
	for faults := choreFaults(r.brief); r.More(); {
		first, err := r.AwaitFresh(ctx)
		if err != nil {
			return err
		}
		if err := r.amidChores(ctx, first, random, func() error {
			if err := r.Linger(ctx, time.Second, 4*time.Second); err != nil {
				return err
			}
			return r.playRound(ctx, faults)
		}); err != nil {
			return err
		}
		if err := r.judgeMigrations(ctx, random); err != nil {
			return err
		}
		if err := r.revisitChores(ctx, first, random); err != nil {
			return err
		}
	}
	return r.noBackendCrashed()
}

// amidChores does chores on whichever servers lead the primary, and checks the books at the newest sync point, until work is done.
func (r *Run) amidChores(ctx context.Context, first oracle.Sighting, random *rand.Rand, work func() error) error {
	var sessions errgroup.Group
	var done atomic.Bool
	until := time.Now().Add(choreSpell)
	for _, server := range r.Lab.Servers() {
		step := r.choreStep(rand.New(rand.NewPCG(random.Uint64(), 0)))
		due := func() bool {
			return !done.Load() && time.Now().Before(until) &&
				slices.ContainsFunc(r.Lab.Leaders(r.Primary()), func(s rig.Server) bool { return s.Name == server.Name })
		}
		sessions.Go(func() (err error) {
			for err == nil && !done.Load() && trial.Sleep(ctx, choreRest) == nil {
				if due() {
					err = migrate.Persist(ctx, server.Conninfo, step, due)
				}
			}
			return err
		})
	}
	sessions.Go(func() error {
		for last := first.Number; !done.Load() && trial.Sleep(ctx, choreRest) == nil; {
			if point := r.Points.Newest(); point.Number > last && r.sampler.readable(point) {
				last = point.Number
				reading, cancel := context.WithTimeout(ctx, 2*time.Second)
				err := r.checkBooksAt(reading, point)
				cancel()
				if migrate.IsViolation(err) { // any other failure may be a fault's doing
					return err
				}
			}
		}
		return nil
	})
	err := work()
	done.Store(true)
	return errors.Join(sessions.Wait(), err)
}

// choreStep now and then turns to the load's own tables, whose every transfer the oracle knows.
func (r *Run) choreStep(random *rand.Rand) func(context.Context, *pgx.Conn) error {
	chore := migrate.Chores(choreSchema, random, func(name string) { r.count("chore_"+name, 1) })
	return func(ctx context.Context, conn *pgx.Conn) error {
		if random.IntN(4) > 0 {
			return errors.Join(chore(ctx, conn), trial.Sleep(ctx, choreRest))
		}
		table := payments.ShardName(random.IntN(r.Layout.Shards)) + []string{".accounts", ".ledger"}[random.IntN(2)]
		// Each column has a name of its own, because tidemark.at refuses the time when another column had one of the present names.
		names := strings.NewReplacer("{table}", table, "{new}", fmt.Sprintf("m%x", random.Uint32()))
		for _, sql := range []string{
			"SET tidemark.small_table_size = 0",
			"ALTER TABLE {table} ADD {new} bigint DEFAULT txid_current()",
			"CREATE INDEX CONCURRENTLY ON {table} ({new})",
			"ALTER TABLE {table} DROP {new}",
		} {
			if _, err := conn.Exec(ctx, names.Replace(sql)); err != nil {
				return migrate.Judge(sql, err)
			}
			if err := trial.Sleep(ctx, choreRest); err != nil {
				return err
			}
		}
		r.count("chore_on_payments", 1)
		return nil
	}
}

func (r *Run) checkBooksAt(ctx context.Context, point oracle.Sighting) error {
	books := migrate.Books{Schema: choreSchema}
	defer func() { r.count("tables_right_at_d", books.Right) }()
	for _, server := range r.Lab.Leaders(r.Standby()) {
		if err := asSuperuser(ctx, server, func(conn *pgx.Conn) error { return books.CheckAt(ctx, conn, point.D) }); err != nil {
			return fmt.Errorf("%s at sync point %d: %w", server.Name, point.Number, err)
		}
	}
	return nil
}

// revisitChores reads a few sync points of the round again, now that the lab is well, and restores one. A restore may refuse nothing.
func (r *Run) revisitChores(ctx context.Context, first oracle.Sighting, random *rand.Rand) error {
	points := slices.DeleteFunc(slices.Clone(r.Points.Sightings()), func(p oracle.Sighting) bool { return p.Number < first.Number })
	for range 4 {
		if point := points[random.IntN(len(points))]; r.sampler.readable(point) {
			if err := r.checkBooksAt(ctx, point); err != nil {
				return err
			}
		}
	}
	point := points[random.IntN(len(points))]
	restored, err := r.Restore(ctx, point)
	if err != nil {
		return err
	}
	return r.judgeRestoredChores(ctx, point, restored)
}

func (r *Run) judgeRestoredChores(ctx context.Context, point oracle.Sighting, restored trial.Restored) error {
	books := migrate.Books{Schema: choreSchema}
	for _, server := range restored.Into.Leaders(topology.East) {
		if err := asSuperuser(ctx, server, func(conn *pgx.Conn) error { return books.CheckTables(ctx, conn) }); err != nil {
			return fmt.Errorf("the restore from sync point %d: %w", restored.Point, err)
		}
	}
	r.count("restores", 1)
	r.Logf("the restore at %d, from sync point %d, has the %d tables of its books", point.U, restored.Point, books.Right)
	return r.RecordRestored(ctx, point, restored)
}
