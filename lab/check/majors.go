package check

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"time"

	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func majorScenarios() []Scenario {
	small := func(s *Setup) { s.Lab.Replicas, s.Layout.Shards, s.Load.Rate = 1, 8, 300 }
	return []Scenario{{
		Name: "major-upgrade", Summary: "both clusters go to a newer PostgreSQL by pg_upgrade and a switchover, amid other faults, with no copy and no consent",
		Full: Extent{For: time.Minute}, Short: Extent{Faults: 1}, Setup: small, TwoVersions: true,
		Play: copying(nothing, upgradeBothClusters),
	}, {
		Name: "major-upgrade-halfway", Summary: "switchovers, failovers and migrations in both directions while the clusters have different versions",
		Full: Extent{For: 3 * time.Minute}, Short: Extent{Faults: 1}, Setup: small, TwoVersions: true,
		Play: copying(nothing, stayHalfway),
	}, {
		Name: "failover-slots", Summary: "leaders move to replicas that have the slot by PostgreSQL's own synchronisation, with no copy",
		Full: Extent{Faults: 12}, Short: Extent{Faults: 4}, LeastMajor: 17,
		Setup: func(s *Setup) {
			small(s)
			s.Lab.Settings = []string{rig.SyncSlots}
		},
		Play: inTurn(moveOn((*Run).Primary, rig.Killed), switchover, moveOn((*Run).Primary, rig.Frozen), moveOn((*Run).Standby, rig.Planned)),
	}}
}

// inOrder plays steps one after another, and lets the lab recover after each.
func (r *Run) inOrder(ctx context.Context, steps ...func(context.Context, *Run) error) error {
	for _, step := range steps {
		if err := step(ctx, r); err != nil {
			return err
		}
		if err := r.Recover(ctx); err != nil {
			return err
		}
	}
	return nil
}

// upgradeBothClusters follows docs/operating/major-upgrade.md. The frame reads old sync points again at the end.
func upgradeBothClusters(ctx context.Context, r *Run) error {
	if err := r.inOrder(ctx, migratePortably); err != nil {
		return err
	}
	old, proof := r.Points.Newest(), filepath.Join(string(r.Record), "proof.json")
	if err := r.Tidemark(ctx, r.Standby(), new(any), "proof", "--point", strconv.FormatInt(old.Number, 10), "--out", proof); err != nil {
		return err
	}
	readOld := func(ctx context.Context, r *Run) error { return r.Capture(ctx, old) }
	err := r.inOrder(ctx, upgradeStandby, readOld, migratePortably, expectNoAlarm, switchover, migratePortably, expectRefusal, expectNoAlarm,
		upgradeStandby, dropNotNullsByName, expectNoAlarm, regionLoss)
	if err != nil {
		return err
	}
	return errors.Join(r.Tidemark(ctx, r.Standby(), new(any), "proof", "check", proof),
		r.CaptureRestored(ctx, old), r.CaptureRestored(ctx, r.Points.Newest()), r.checkArchive(ctx))
}

func stayHalfway(ctx context.Context, r *Run) error {
	err := r.inOrder(ctx, migratePortably, upgradeStandby)
	for turn := 0; err == nil && (turn == 0 || r.More()); turn++ {
		err = r.inOrder(ctx, switchover, migratePortably, expectRefusal, switchover, migratePortably,
			regionLoss, expectRefusal, migratePortably, expectNoAlarm, regionLoss, expectNoAlarm)
	}
	return err
}

// upgradeStandby has a second fault after each node.
func upgradeStandby(ctx context.Context, r *Run) error {
	if _, err := r.orderStandby(ctx, "pause"); err != nil {
		return err
	}
	for _, leader := range r.Lab.Leaders(r.Standby()) {
		r.Fault("pg_upgrade", placeOf(leader))
		if err := r.Lab.UpgradePostgres(ctx, placeOf(leader)); err != nil {
			return err
		}
		var err error
		switch r.Random.IntN(4) {
		case 0:
			err = r.kill(ctx, placeOf(leader))
		case 1:
			err = r.kill(ctx, r.Pick(topology.Agent, r.Primary()))
		case 2:
			err = r.moveLeader(ctx, leader, rig.Killed)
		default:
			err = r.moveLeader(ctx, r.pickLeader(r.Primary()), rig.Killed)
		}
		if err := errors.Join(err, r.Mend(ctx)); err != nil {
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

// migratePortably makes objects that each version records or dumps in its own way. After the rename, a version that names
// NOT NULL constraints has other names than a later pg_upgrade chooses.
func migratePortably(ctx context.Context, r *Run) error {
	return r.asApplication(ctx, fmt.Sprintf(`
		DROP SCHEMA IF EXISTS %[1]s CASCADE; CREATE SCHEMA %[1]s; SET LOCAL search_path = %[1]s;
		CREATE DOMAIN amount AS numeric NOT NULL CHECK (VALUE >= 0);
		CREATE TABLE draft (id int PRIMARY KEY, fee amount, term interval NOT NULL, doubled int GENERATED ALWAYS AS (2 * id) STORED) PARTITION BY HASH (id);
		CREATE TABLE part PARTITION OF draft FOR VALUES WITH (MODULUS 1, REMAINDER 0);
		ALTER TABLE draft RENAME TO fees;
		INSERT INTO fees VALUES (1, 2.5, '1 day');
		CREATE VIEW dear AS SELECT id, fee FROM fees WHERE fee > 1 ORDER BY id;
		GRANT ALL ON fees TO PUBLIC; REVOKE DELETE ON fees FROM PUBLIC`, fmt.Sprintf("portable_%x", r.Random.Uint32())))
}

// dropNotNullsByName would stop the standby if it had other names for them. Before version 18 there are none.
func dropNotNullsByName(ctx context.Context, r *Run) error {
	return r.asApplication(ctx, `DO $$ DECLARE k record; BEGIN
		FOR k IN SELECT * FROM pg_constraint WHERE contype = 'n' AND conname LIKE '%term%' AND coninhcount = 0 AND connamespace::regnamespace::text LIKE 'portable%' LOOP
			EXECUTE format('ALTER TABLE %s DROP CONSTRAINT %I', k.conrelid::regclass, k.conname);
		END LOOP; END $$`)
}

// expectRefusal requires that a newer primary turns down a function that its twin lacks. Each of these came with one version.
func expectRefusal(ctx context.Context, r *Run) error {
	return r.asApplication(ctx, `DO $$ BEGIN
		EXECUTE 'CREATE VIEW public.too_new AS SELECT ' ||
			(ARRAY['erf(1)', 'to_bin(1)', 'gamma(1)'])[current_setting('server_version_num')::int / 10000 - 15];
		RAISE 'the primary took what its twin cannot replay';
		EXCEPTION WHEN feature_not_supported THEN END $$`)
}

func expectNoAlarm(ctx context.Context, r *Run) error {
	if err := r.Verify(ctx, "--deep"); err != nil {
		return err
	}
	return tryPatiently(ctx, func(ctx context.Context) error { return r.Tidemark(ctx, r.Standby(), new(any), "status", "--check") })
}
