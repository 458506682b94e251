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
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/lab/migrate"
	"github.com/tidemark-db/tidemark/lab/oracle"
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
	// restAmidFaults leaves the cores for the other faults, where migrations are only one of many.
	restAmidFaults = 80 * time.Millisecond
	// migrationSpell is how long they go on there. A copy of a large node is not promised to end while migrations never do.
	migrationSpell = 20 * time.Second
	// rewriteWeight is how many times longer the rest is after a shard's tables have been rewritten.
	rewriteWeight = 10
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
	point oracle.Sighting
	nodes map[string]migrate.Memory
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

// playMigrations plays rounds of migrations and faults, and judges each.
func playMigrations(faults []Fault) func(context.Context, *Run) error {
	return func(ctx context.Context, r *Run) error {
		for r.More() {
			if err := r.harmWhileMigrating(ctx, faults); err != nil {
				return err
			}
			if err := r.judgeMigrations(ctx, r.Random); err != nil {
				return err
			}
		}
		return r.noBackendCrashed()
	}
}

// judgeMigrations compares the twins' dumps and rows. It then reads the standby there, and where they were compared at
// some earlier time. The lab must be well, and nothing may be migrating.
func (r *Run) judgeMigrations(ctx context.Context, random *rand.Rand) error {
	latest, err := r.compareTwins(ctx)
	if err != nil {
		return err
	}
	r.milestones = append(slices.DeleteFunc(r.milestones, func(m milestone) bool { return !r.sampler.readable(m.point) }), latest)
	var readers errgroup.Group
	for _, m := range []milestone{latest, r.milestones[random.IntN(len(r.milestones))]} {
		r.readMilestone(ctx, m, &readers)
	}
	return readers.Wait()
}

// migrators are sessions that run random statements, and migrate the tables under load.
type migrators struct {
	run    *Run
	random *rand.Rand
	rest   time.Duration   // after each step
	until  time.Time       // the end of the spell, if there is one
	on     map[string]bool // the servers that have some

	sessions         errgroup.Group
	done             atomic.Bool
	steps, succeeded atomic.Int64
}

// joinPrimary starts them on each leader of the primary that has none yet.
func (m *migrators) joinPrimary(ctx context.Context) {
	for _, server := range m.run.Lab.Leaders(m.run.Primary()) {
		if m.on[server.Name] {
			continue
		}
		m.on[server.Name] = true
		for session := range sessionsPerNode + 1 {
			seed := m.random.Uint64()
			generator := migrate.NewGenerator(migrationPrefix, seed)
			generator.Trace = func(sql string, err error) {
				if err := migrate.Record(m.run.Lab.LogPath("statements"), fmt.Sprint(server.Name, "/", session), sql, err); err != nil {
					m.run.Logf("could not record a statement: %v", err)
				}
				if m.steps.Add(1); err == nil {
					m.succeeded.Add(1)
				}
			}
			step := m.paced(generator.Step, m.rest)
			if session == sessionsPerNode {
				step = m.paced(m.run.migrateShard(rand.New(rand.NewPCG(seed, 0))), rewriteWeight*m.rest)
			}
			m.sessions.Go(func() error {
				return migrate.Persist(ctx, server.Conninfo, step, func() bool { return !m.done.Load() })
			})
		}
	}
}

func (m *migrators) enough() bool {
	return m.steps.Load() >= leastSteps && m.succeeded.Load() >= leastSteps/2
}

// paced rests after a step, and leaves it out once the spell is over. The session stays, to finish interrupted detaches.
func (m *migrators) paced(step func(context.Context, *pgx.Conn) error, rest time.Duration) func(context.Context, *pgx.Conn) error {
	return func(ctx context.Context, conn *pgx.Conn) error {
		if !m.until.IsZero() && time.Now().After(m.until) && m.enough() {
			return trial.Sleep(ctx, lookPause)
		}
		return errors.Join(step(ctx, conn), trial.Sleep(ctx, rest))
	}
}

// during starts the sessions, and ends them when the work is done and they have run enough statements.
func (m *migrators) during(ctx context.Context, work func() error) error {
	m.on = map[string]bool{}
	m.run.migrating.Store(true)
	defer m.run.migrating.Store(false)
	m.joinPrimary(ctx)
	err := m.run.whileReadingVersions(ctx, work)
	if err == nil {
		err = trial.Until(ctx, trial.Patience, func(context.Context) error {
			if !m.enough() {
				return errors.New("the primary runs too few statements")
			}
			return nil
		})
	}
	m.done.Store(true)
	err = errors.Join(m.sessions.Wait(), err)
	m.run.count("random_statements", m.succeeded.Load())
	m.run.Logf("%d of %d random statements succeeded", m.succeeded.Load(), m.steps.Load())
	return err
}

// whileMigrating migrates on the servers that lead the primary now, until work is done.
func (r *Run) whileMigrating(ctx context.Context, work func() error) error {
	return (&migrators{run: r, random: r.Random}).during(ctx, work)
}

// whileMigratingEverywhere also migrates on each server that comes to lead the primary meanwhile. The sessions on its
// predecessor go on trying. It migrates for one spell at most.
func (r *Run) whileMigratingEverywhere(ctx context.Context, seed uint64, work func() error) error {
	m := &migrators{run: r, random: rand.New(rand.NewPCG(seed, 0)), rest: restAmidFaults, until: time.Now().Add(migrationSpell)}
	return m.during(ctx, func() error {
		working, stop := context.WithCancel(ctx)
		var follower sync.WaitGroup
		defer follower.Wait()
		defer stop()
		follower.Go(func() {
			for more := true; more; m.joinPrimary(ctx) {
				more = trial.Sleep(working, lookPause) == nil
			}
		})
		return work()
	})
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
	pairs := [2][]rig.Server{r.Lab.Leaders(r.Primary()), r.Lab.Leaders(r.Standby())}
	memories, lines := make([]migrate.Memory, len(pairs[0])), make([][2][]string, len(pairs[0]))
	var readers errgroup.Group
	for side, servers := range pairs {
		for node, server := range servers {
			readers.Go(func() error {
				return asSuperuser(ctx, server, func(conn *pgx.Conn) (err error) {
					if side == 0 {
						memories[node], err = migrate.Remember(ctx, conn, migrationPrefix)
					} else {
						// A read at the point waits until this node has committed the last of its schema changes.
						_, err = conn.Exec(ctx, "SELECT FROM tidemark.tables_at($1)", point.D)
					}
					if err == nil {
						lines[node][side], err = migrate.Describe(ctx, conn, migrationPrefix)
					}
					if err != nil {
						return fmt.Errorf("could not read %s: %w", server.Name, err)
					}
					return nil
				})
			})
		}
	}
	m := milestone{point, map[string]migrate.Memory{}}
	if err := readers.Wait(); err != nil {
		return m, err
	}
	for node, server := range pairs[0] {
		if difference := migrate.Difference(lines[node][0], lines[node][1]); difference != "" {
			return m, fmt.Errorf("%s differs from its twin at sync point %d: %s", server.Name, point.Number, difference)
		}
		m.nodes[server.Node] = memories[node]
	}
	r.count("twins_compared", int64(len(m.nodes)))
	return m, nil
}

// readMilestone starts a read of each node that was a member then and still is.
func (r *Run) readMilestone(ctx context.Context, m milestone, readers *errgroup.Group) {
	for _, server := range r.Lab.Leaders(r.Standby()) {
		if memory, member := m.nodes[server.Node]; member {
			readers.Go(func() error {
				return asSuperuser(ctx, server, func(conn *pgx.Conn) error {
					answers, err := memory.Check(ctx, conn, m.point.D)
					r.count("past_tables_read", int64(len(memory)))
					r.Logf("%s at sync point %d: %d tables read by name, %d of them by row type", server.Name, m.point.Number, len(memory), answers)
					return err
				})
			})
		}
	}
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
