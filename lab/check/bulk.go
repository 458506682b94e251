package check

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// bulkScenarios send more than an agent may hold. The frame judges the agents' memory.
func bulkScenarios() []Scenario {
	return []Scenario{{
		Name: "burst", Summary: "ten times the load for a minute",
		Full: Extent{For: time.Minute}, Short: Extent{For: 2 * time.Second},
		Setup: func(s *Setup) { s.Load.Workers = 48 },
		Play:  burst,
	}, {
		Name: "huge-transaction", Summary: "one transaction inserts 5 GB, through a spool of 64 MiB",
		Full: Extent{Bytes: 5e9}, Short: Extent{Bytes: 600e6},
		Setup: func(s *Setup) { s.Lab.Tune = func(c *config.Config) { c.Agent.SpoolMiB = 64 } },
		Play:  hugeTransaction,
	}, {
		Name: "huge-row", Summary: "a row of 100 MB of random bytes is copied, inserted, updated, rewritten, verified and deleted",
		Full: Extent{Bytes: 100e6}, Short: Extent{Bytes: 40e6},
		Setup: func(s *Setup) {
			s.Lab.Populate = func(ctx context.Context, lab *rig.Lab) error {
				return trial.Exec(ctx, lab.Leaders(topology.East)[1].Conninfo,
					"CREATE SCHEMA copied; CREATE TABLE copied.items AS SELECT "+noise(0, s.Extent)+" body")
			}
			// The short form has a smaller budget to go with its smaller row.
			if s.Extent.Bytes != 0 && s.Extent.Bytes < 100e6 {
				s.Lab.Tune = func(c *config.Config) { c.Agent.MemoryMiB = 256 }
			}
		},
		Play: hugeRow,
	}, {
		Name: "plain-reads", Summary: "ordinary queries on the standby see large transactions whole, while its agent is killed amid them",
		Full: Extent{For: time.Minute}, Short: Extent{Faults: 6},
		Play: plainReads,
	}, {
		Name: "standby-away", Summary: "the standby's region is cut off for ten minutes, and the primary carries on",
		Full: Extent{For: 10 * time.Minute}, Short: Extent{For: 5 * time.Second},
		Play: standbyAway,
	}}
}

func burst(ctx context.Context, r *Run) error {
	rate := r.Load.Rate()
	r.Fault("burst", fmt.Sprint(10*rate, " transfers a second"))
	r.Load.SetRate(10 * rate)
	if err := r.measureRate(func() error { return trial.Sleep(ctx, r.options.Extent.For) }); err != nil {
		return err
	}
	r.Load.SetRate(rate)
	return r.catchUp(ctx)
}

func standbyAway(ctx context.Context, r *Run) error {
	r.Fault("partition", r.Standby())
	if err := r.Lab.Partition(ctx, r.Standby()); err != nil {
		return err
	}
	if err := r.measureRate(func() (err error) {
		for err == nil && r.More() {
			err = r.expectCommits(ctx)
		}
		return err
	}); err != nil {
		return err
	}
	return r.catchUp(ctx)
}

// measureRate notes how many transfers a second were acknowledged during a fault.
func (r *Run) measureRate(during func() error) error {
	before, began := r.Load.Counts().Acknowledged, time.Now()
	err := during()
	r.Note("acknowledged_per_s", int64(float64(r.Load.Counts().Acknowledged-before)/time.Since(began).Seconds()))
	return err
}

func hugeTransaction(ctx context.Context, r *Run) error {
	// A row is 512 random letters eight times over, so that the lab's disks hold an eighth of what the agents see.
	const rowBytes = 4096
	rows := cmp.Or(r.options.Extent.Bytes, 5e9) / rowBytes
	if err := r.createSideTable(ctx, "body text"); err != nil {
		return err
	}
	defer r.watchSpool(ctx, 0)()
	if err := r.commitInBulk(ctx, "insert", fmt.Sprintf(`
		INSERT INTO %s SELECT i, repeat(encode(sha512(int8send(i)) || sha512(int8send(-i)) || sha512(int4send(i::int)) || sha512(i::text::bytea), 'hex'), 8)
		FROM generate_series(1::bigint, %d) i`, sideTable, rows)); err != nil {
		return err
	}
	return r.expectSideRows(ctx, rows)
}

// noise is SQL for a bytea that does not compress. As an image it is hexadecimal, and so twice the size.
func noise(seed int, extent Extent) string {
	return fmt.Sprintf("(SELECT string_agg(sha512(int4send(%d + i)), '') FROM generate_series(1, %d) i)", seed, cmp.Or(extent.Bytes, 100e6)/64)
}

func hugeRow(ctx context.Context, r *Run) error {
	if err := r.createSideTable(ctx, "version int, body bytea"); err != nil {
		return err
	}
	// An agent that starts hashes its newest history again, and a deep verification reads the stored row.
	restart := func() error { return r.killAndRecover(ctx, "agent:"+r.Lab.Leaders(r.Standby())[0].Name) }
	verify := func() error { return r.Verify(ctx, "--deep") }
	for _, step := range []struct {
		name, sql string
		then      func() error
		rows      int64
	}{
		{"insert", "INSERT INTO " + sideTable + " VALUES (1, 1, " + noise(0, r.options.Extent) + "), (2, 1, 'small')", verify, 2},
		{"update", "UPDATE " + sideTable + " SET body = " + noise(1e9, r.options.Extent) + " WHERE id = 1", restart, 2},
		{"touch", "UPDATE " + sideTable + " SET version = 2", nil, 2},
		{"migrate", "ALTER TABLE " + sideTable + " ALTER version TYPE bigint", nil, 2},
		{"delete", "DELETE FROM " + sideTable + " WHERE id = 1", nil, 1},
	} {
		err := r.commitInBulk(ctx, step.name, step.sql)
		if err == nil && step.then != nil {
			err = step.then()
		}
		if err == nil {
			err = r.expectSideRows(ctx, step.rows)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
	}
	return nil
}

// commitInBulk runs a statement on the first node. Recovery is the time from its commit to its sync point.
func (r *Run) commitInBulk(ctx context.Context, name, sql string) error {
	server := r.Lab.Leaders(r.Primary())[0]
	r.Fault(name, server.Name)
	began := time.Now()
	if err := trial.Exec(ctx, server.Conninfo, sql); err != nil {
		return err
	}
	committed := time.Now()
	r.Note(name+"_on_primary_ms", committed.Sub(began).Milliseconds())
	clock, err := trial.Ask[int64](ctx, server.Conninfo, "SELECT tidemark.clock()")
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, bulkPatience)
	defer cancel()
	if _, err := r.Points.Await(ctx, clock); err != nil {
		return err
	}
	r.noteRecovery(time.Since(committed))
	return nil
}

// spoolFiles lists the spool of a standby node's leader.
func (r *Run) spoolFiles(node int) []string {
	files, _ := filepath.Glob(filepath.Join(r.Lab.Dir, "state", r.Lab.Leaders(r.Standby())[node].Name, "spool", "*"))
	return files
}

// watchSpool notes the most that a node's spool holds on disk until stop is called.
func (r *Run) watchSpool(ctx context.Context, node int) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		var peak int64
		for trial.Sleep(ctx, 200*time.Millisecond) == nil {
			var size int64
			for _, path := range r.spoolFiles(node) {
				if info, err := os.Stat(path); err == nil {
					size += info.Size()
				}
			}
			peak = max(peak, size)
		}
		r.Note("spool_peak_mib", peak>>20)
	})
	return func() {
		cancel()
		watcher.Wait()
	}
}
