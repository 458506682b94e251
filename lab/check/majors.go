package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func majorScenarios() []Scenario {
	return []Scenario{{
		Name: "major-upgrade", Summary: "both clusters go to a newer PostgreSQL by pg_upgrade, with a switchover and failovers between, and no copy",
		Full: Extent{Faults: 1}, Short: Extent{Faults: 1}, TwoVersions: true,
		Setup: func(s *Setup) { s.Lab.Replicas, s.Layout.Shards, s.Load.Rate = 1, 8, 300 },
		Play:  upgradeBothClusters,
	}, {
		Name: "major-upgrade-in-place", Summary: "both clusters go to a newer PostgreSQL in one window, with no handoff and no copy, and a failover follows",
		Full: Extent{Faults: 1}, Short: Extent{Faults: 1}, TwoVersions: true,
		Setup: func(s *Setup) { s.Lab.Replicas, s.Layout.Shards, s.Load.Rate = 1, 8, 300 },
		Play:  upgradeInOneWindow,
	}}
}

// upgradeInOneWindow follows the second way of docs/runbooks/major-upgrade.md.
func upgradeInOneWindow(ctx context.Context, r *Run) error {
	const moods = 30000
	if err := r.asApplication(ctx, fmt.Sprintf(`
		DROP TYPE IF EXISTS public.mood CASCADE; DROP TABLE IF EXISTS public.moods; CREATE TYPE public.mood AS ENUM ('calm');
		CREATE TABLE public.moods (id int PRIMARY KEY, mood public.mood, note text);
		INSERT INTO public.moods SELECT id, 'calm', repeat('x', 100) FROM generate_series(1, %d) id`, moods)); err != nil {
		return err
	}
	return withoutCopyOrLoss(ctx, r, func(old oracle.Sighting) []step {
		return []step{
			alterDatabase("SET tidemark.major_upgrade = on"),
			// A node that has changed its leader is on a later timeline than pg_upgrade will give it.
			func(ctx context.Context, r *Run) error {
				return r.Lab.MoveLeader(ctx, placeOf(r.Lab.Leaders(r.Primary())[0]), rig.Move{How: rig.Planned})
			},
			refusedWhileStandbyIsBehind, application("TRUNCATE public.moods"), upgradeAllWithoutLoad,
			func(ctx context.Context, r *Run) error { return r.Capture(ctx, old) },
			func(ctx context.Context, r *Run) error {
				// The standby has set that table's files aside.
				rows, err := trial.Ask[int](ctx, r.Lab.Leaders(r.Standby())[0].AdminConninfo, fmt.Sprintf(`
					SELECT count(mood) FROM tidemark.at(NULL::public.moods, %d) WHERE EXISTS (SELECT FROM tidemark.set_aside_tables)`, old.D))
				if err == nil && rows != moods {
					err = fmt.Errorf("a table had %d rows before the upgrade, and its past has %d", moods, rows)
				}
				return err
			},
			alterDatabase("RESET tidemark.major_upgrade"), application("DROP TABLE IF EXISTS public.moods; DROP TYPE IF EXISTS public.mood"),
			expectNoAlarm, regionLoss,
		}
	})
}

func refusedWhileStandbyIsBehind(ctx context.Context, r *Run) error {
	if _, err := r.orderStandby(ctx, "pause"); err != nil {
		return err
	}
	err := r.asApplication(ctx, "CREATE INDEX IF NOT EXISTS unpublished ON public.fees (fee)")
	if err == nil {
		err = refusedUpgrade((*Run).Primary, "whose last commits may be in no sync point")(ctx, r)
	}
	_, resumeErr := r.orderStandby(ctx, "resume")
	return errors.Join(err, resumeErr)
}

func upgradeAllWithoutLoad(ctx context.Context, r *Run) error {
	r.ProbesRest.Store(true)
	defer r.ProbesRest.Store(false)
	r.Load.SetRate(0)
	defer r.Load.SetRate(r.setup.Load.Rate)
	if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		before := r.Load.Counts()
		if err := trial.Sleep(ctx, time.Second); err != nil || r.Load.Counts() != before {
			return cmp.Or(err, errors.New("the load has not stopped"))
		}
		for _, leader := range r.Lab.Leaders(r.Primary()) {
			if all, err := trial.Ask[bool](ctx, leader.AdminConninfo, "SELECT tidemark.all_is_published()"); err != nil || !all {
				return cmp.Or(err, fmt.Errorf("%s has commits that are in no sync point", leader.Name))
			}
		}
		return nil
	}); err != nil {
		return err
	}
	var all errgroup.Group
	for _, leader := range slices.Concat(r.Lab.Leaders(r.Primary()), r.Lab.Leaders(r.Standby())) {
		r.Fault("pg_upgrade", placeOf(leader))
		all.Go(func() error { return r.Lab.UpgradePostgres(ctx, placeOf(leader)) })
	}
	return all.Wait()
}

type step = func(context.Context, *Run) error

func application(sql string) step {
	return func(ctx context.Context, r *Run) error { return r.asApplication(ctx, sql) }
}

func alterDatabase(clause string) step {
	return func(ctx context.Context, r *Run) error {
		return r.onEachPrimary(ctx, "ALTER DATABASE postgres "+clause)
	}
}

// upgradeBothClusters follows the first way of docs/runbooks/major-upgrade.md.
func upgradeBothClusters(ctx context.Context, r *Run) error {
	year := 2000
	migrate := func(ctx context.Context, r *Run) error {
		year++
		return r.asApplication(ctx, fmt.Sprintf(`
			CREATE TABLE IF NOT EXISTS public.fees_%[1]d PARTITION OF public.fees FOR VALUES FROM ('%[1]d-01-01') TO ('%[1]d-12-31');
			ALTER TABLE public.fees ADD IF NOT EXISTS note_%[1]d text;
			CREATE INDEX IF NOT EXISTS by_note_%[1]d ON public.fees (note_%[1]d);
			INSERT INTO public.fees VALUES ('%[1]d-02-02', 1, 2.5) ON CONFLICT DO NOTHING;
			DO $$ BEGIN ALTER TABLE public.fees ALTER fee DROP NOT NULL; RAISE 'it was not refused'; EXCEPTION WHEN feature_not_supported THEN END $$`, year))
	}
	return withoutCopyOrLoss(ctx, r, func(old oracle.Sighting) []step {
		return []step{
			refusedUpgrade((*Run).Standby, "primary takes every schema change"),
			alterDatabase("SET tidemark.major_upgrade = on"),
			upgradeStandby, func(ctx context.Context, r *Run) error { return r.Capture(ctx, old) }, migrate, expectNoAlarm,
			alterDatabase("RESET tidemark.major_upgrade"), alterDatabase("SET tidemark.major_upgrade = on"),
			regionLoss, migrate, regionLoss, switchover, migrate, expectNoAlarm,
			upgradeStandby, alterDatabase("RESET tidemark.major_upgrade"),
			application("ALTER TABLE public.fees DROP CONSTRAINT IF EXISTS fees_fee_not_null; INSERT INTO public.fees VALUES ('2001-03-03', 1) ON CONFLICT DO NOTHING"),
			expectNoAlarm, switchover,
		}
	})
}

// withoutCopyOrLoss takes some steps, which are given a sync point from before them. No node may be copied, and that point must still be proved and restored.
func withoutCopyOrLoss(ctx context.Context, r *Run, steps func(old oracle.Sighting) []step) error {
	if err := errors.Join(r.asApplication(ctx, `
		CREATE TABLE IF NOT EXISTS public.fees (day date, id int, fee numeric NOT NULL CHECK (fee >= 0), PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
		CREATE OR REPLACE VIEW public.dear AS SELECT id FROM public.fees WHERE fee > 1;
		GRANT ALL ON public.fees TO PUBLIC`), r.Recover(ctx)); err != nil {
		return err
	}
	copies, err := r.copies(ctx)
	if err != nil {
		return err
	}
	old, proof := r.Points.Newest(), filepath.Join(string(r.Record), "proof.json")
	if err := r.Tidemark(ctx, r.Standby(), new(any), "proof", "--point", strconv.FormatInt(old.Number, 10), "--out", proof); err != nil {
		return err
	}
	for _, step := range steps(old) {
		if err := step(ctx, r); err != nil {
			return err
		}
		if err := r.Recover(ctx); err != nil {
			return err
		}
	}
	now, err := r.copies(ctx)
	for place, was := range copies {
		if err == nil && now[place] != was {
			err = fmt.Errorf("%s was copied again", place)
		}
	}
	return errors.Join(err, r.Tidemark(ctx, r.Standby(), new(any), "proof", "check", proof),
		r.CaptureRestored(ctx, old), r.CaptureRestored(ctx, r.Points.Newest()), r.checkArchive(ctx))
}

func refusedUpgrade(cluster func(*Run) string, words string) step {
	return func(ctx context.Context, r *Run) error {
		if err := r.Lab.UpgradePostgres(ctx, placeOf(r.Lab.Leaders(cluster(r))[0])); err == nil || !strings.Contains(err.Error(), words) {
			return fmt.Errorf("pg_upgrade was not refused with %q: %v", words, err)
		}
		return nil
	}
}

func upgradeStandby(ctx context.Context, r *Run) error {
	if _, err := r.orderStandby(ctx, "pause"); err != nil {
		return err
	}
	for _, leader := range r.Lab.Leaders(r.Standby()) {
		r.Fault("pg_upgrade", placeOf(leader))
		if err := r.Lab.UpgradePostgres(ctx, placeOf(leader)); err != nil {
			return err
		}
	}
	_, err := r.orderStandby(ctx, "resume")
	return err
}

// asApplication runs statements on each node of the primary. They must be safe to repeat.
func (r *Run) asApplication(ctx context.Context, sql string) (err error) {
	for _, server := range r.Lab.Leaders(r.Primary()) {
		err = errors.Join(err, tryPatiently(ctx, func(ctx context.Context) error { return trial.Exec(ctx, server.Conninfo, sql) }))
	}
	return err
}

func expectNoAlarm(ctx context.Context, r *Run) error {
	if err := r.Verify(ctx, "--deep"); err != nil {
		return err
	}
	return tryPatiently(ctx, func(ctx context.Context) error {
		return errors.Join(r.Tidemark(ctx, r.Standby(), new(any), "status", "--check"), r.Tidemark(ctx, r.Standby(), new(any), "doctor"))
	})
}
