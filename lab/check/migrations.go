package check

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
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

const (
	// migrationPrefix starts the name of each schema that random statements may change.
	migrationPrefix = "migrated_"
	sessionsPerNode = 3
	// leastSteps is how many statements must be tried in a round, however short its faults are.
	leastSteps = 300
)

func migrationScenarios() []Scenario {
	return []Scenario{{
		Name: "migrations", Summary: "random schemas, statements and migrations from several sessions, while processes are killed",
		Full: Extent{For: 3 * time.Minute}, Short: Extent{Faults: 6},
		Setup: func(s *Setup) { s.Layout.Shards, s.Load.Rate = 8, 300 },
		Play:  playMigrations(killFaults()),
	}, {
		Name: "migrations-any-fault", Summary: "the same with every kind of fault, handoffs among them",
		Full: Extent{For: 5 * time.Minute}, Short: Extent{Faults: 3},
		Setup: func(s *Setup) { s.Layout.Shards, s.Load.Rate = 8, 300 },
		Play:  playMigrations(Faults()),
	}}
}

// milestone is a sync point at which the migrated schemas were quiet, with what each node of the primary held.
type milestone struct {
	number, d int64
	nodes     []migrate.Memory
}

// harmWhileMigrating injects up to three of the faults, one on top of another, and lets the lab recover.
func (r *Run) harmWhileMigrating(ctx context.Context, faults []Fault) error {
	return r.whileMigrating(ctx, func() error {
		for i := range 1 + r.Random.IntN(3) {
			if err := r.Linger(ctx, 300*time.Millisecond, 2*time.Second); err != nil {
				return err
			}
			if err := r.inject(ctx, faults[r.Random.IntN(len(faults))], i > 0); err != nil {
				return err
			}
		}
		return r.Recover(ctx)
	})
}

// playMigrations plays rounds of migrations and faults. After each it compares the twins' dumps and rows, and reads the
// standby at the end of this round and of an earlier one.
func playMigrations(faults []Fault) func(context.Context, *Run) error {
	return func(ctx context.Context, r *Run) error {
		var milestones []milestone
		for r.More() {
			err := r.harmWhileMigrating(ctx, faults)
			if err != nil {
				return err
			}
			latest, err := r.compareTwins(ctx)
			if err != nil {
				return err
			}
			milestones = slices.DeleteFunc(append(milestones, latest), func(m milestone) bool { return m.number <= r.Reign().Point })
			for _, m := range []milestone{latest, milestones[r.Random.IntN(len(milestones))]} {
				if err := r.readMilestone(ctx, m); err != nil {
					return err
				}
			}
		}
		return r.noBackendCrashed()
	}
}

// whileMigrating runs random statements on every node of the primary, and migrates the tables under load, until work is done.
func (r *Run) whileMigrating(ctx context.Context, work func() error) error {
	var done atomic.Bool
	var steps, succeeded atomic.Int64
	var sessions errgroup.Group
	for _, server := range r.Lab.Leaders(r.Primary()) {
		for session := range sessionsPerNode + 1 {
			seed := r.Random.Uint64()
			generator := migrate.NewGenerator(migrationPrefix, seed)
			generator.Trace = func(_ string, err error) {
				if steps.Add(1); err == nil {
					succeeded.Add(1)
				}
			}
			step := generator.Step
			if session == sessionsPerNode {
				step = r.migrateShard(rand.New(rand.NewPCG(seed, 0)))
			}
			sessions.Go(func() error {
				return migrate.Persist(ctx, server.Conninfo, step, func() bool { return !done.Load() })
			})
		}
	}
	err := work()
	if err == nil {
		err = trial.Until(ctx, trial.Patience, func(context.Context) error {
			if steps.Load() < leastSteps || succeeded.Load() < leastSteps/2 {
				return errors.New("the primary runs too few statements")
			}
			return nil
		})
	}
	done.Store(true)
	err = errors.Join(sessions.Wait(), err)
	r.Logf("%d of %d random statements succeeded", succeeded.Load(), steps.Load())
	return err
}

// migrateShard gives a step that migrates the tables under load, in ways that leave the oracle's columns alone.
func (r *Run) migrateShard(random *rand.Rand) func(context.Context, *pgx.Conn) error {
	return func(ctx context.Context, conn *pgx.Conn) error {
		names := strings.NewReplacer("{shard}", payments.ShardName(random.IntN(r.Layout.Shards)), "{new}", fmt.Sprintf("m%x", random.Uint32()))
		for _, sql := range []string{
			"ALTER TABLE {shard}.accounts ADD {new} float8 DEFAULT random(), ADD {new}_empty text",
			"CREATE INDEX CONCURRENTLY {new} ON {shard}.accounts ({new})",
			"ALTER TABLE {shard}.accounts ALTER {new} TYPE numeric(4, 3)",
			"ALTER TABLE {shard}.ledger ADD {new} int DEFAULT 1",
			"DROP INDEX CONCURRENTLY {shard}.{new}",
			"ALTER TABLE {shard}.ledger DROP {new}",
			"ALTER TABLE {shard}.accounts DROP {new}, DROP {new}_empty",
		} {
			if _, err := conn.Exec(ctx, names.Replace(sql)); err != nil {
				return migrate.Judge(sql, err)
			}
			if err := trial.Sleep(ctx, 100*time.Millisecond); err != nil {
				return err
			}
		}
		return nil
	}
}

func asSuperuser(ctx context.Context, server rig.Server, use func(*pgx.Conn) error) error {
	conn, err := pgx.Connect(ctx, server.AdminConninfo)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return use(conn)
}

// compareTwins waits for a sync point after the migrations, and compares each pair's schema and migrated rows.
func (r *Run) compareTwins(ctx context.Context) (milestone, error) {
	point, err := r.AwaitFresh(ctx)
	if err != nil {
		return milestone{}, err
	}
	m := milestone{number: point.Number, d: point.D, nodes: make([]migrate.Memory, r.Layout.Nodes)}
	for node := range m.nodes {
		var sides [2][]string
		for side, cluster := range []string{r.Primary(), r.Standby()} {
			server := r.Lab.Leaders(cluster)[node]
			err := asSuperuser(ctx, server, func(conn *pgx.Conn) (err error) {
				if side == 0 {
					m.nodes[node], err = migrate.Remember(ctx, conn, migrationPrefix)
				} else {
					// A read at the point waits until this node has committed the last of its schema changes.
					_, err = conn.Exec(ctx, "SELECT FROM tidemark.tables_at($1)", m.d)
				}
				if err == nil {
					sides[side], err = migrate.Describe(ctx, conn, migrationPrefix)
				}
				return err
			})
			if err != nil {
				return m, fmt.Errorf("could not read %s: %w", server.Name, err)
			}
		}
		if difference := migrate.Difference(sides[0], sides[1]); difference != "" {
			return m, fmt.Errorf("node %d differs from its twin at sync point %d: %s", node, m.number, difference)
		}
	}
	return m, nil
}

func (r *Run) readMilestone(ctx context.Context, m milestone) error {
	for node, memory := range m.nodes {
		err := asSuperuser(ctx, r.Lab.Leaders(r.Standby())[node], func(conn *pgx.Conn) error {
			answers, err := memory.Check(ctx, conn, m.d)
			r.Logf("node %d at sync point %d: %d tables read by name, %d of them by row type", node, m.number, len(memory), answers)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

var backendCrash = regexp.MustCompile(`.*terminated by signal (6|7|11):.*\n.*`)

// noBackendCrashed looks for crashes that a server recovered from by itself, which sessions take for one of the faults.
func (r *Run) noBackendCrashed() error {
	for _, server := range r.Lab.Servers() {
		log, err := os.ReadFile(r.Lab.LogPath("server:" + server.Name))
		if crash := backendCrash.Find(log); crash != nil {
			err = fmt.Errorf("a backend of %s crashed:\n%s", server.Name, crash)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
