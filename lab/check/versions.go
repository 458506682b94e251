package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// One session migrates a node from version to version, in ways that take no lock which a reader has. It replaces a function, swaps two
// schemas and attaches a new table. Every server of that node, on both sides, is read meanwhile. No way may give a version that is older than
// what was acknowledged, or on the standby published, before the read was sent. The ways may differ beyond that: on any PostgreSQL a
// migration can commit between a statement's plan and its snapshot.

const (
	firstVersion = `
		CREATE SCHEMA versions CREATE TABLE newest (n bigint) CREATE TABLE parts (n bigint) PARTITION BY LIST (n);
		CREATE SCHEMA versions_live CREATE TABLE t (n bigint); CREATE SCHEMA versions_staged CREATE TABLE t (n bigint);
		INSERT INTO versions.newest VALUES (0); INSERT INTO versions_live.t VALUES (0); INSERT INTO versions_staged.t VALUES (0)`
	nextVersion = `
		UPDATE versions.newest SET n = {n};
		CREATE OR REPLACE FUNCTION versions.defined() RETURNS bigint LANGUAGE sql IMMUTABLE AS 'SELECT {n}';
		UPDATE versions_staged.t SET n = {n};
		ALTER SCHEMA versions_live RENAME TO versions_former; ALTER SCHEMA versions_staged RENAME TO versions_live;
		ALTER SCHEMA versions_former RENAME TO versions_staged;
		CREATE TABLE versions.part_{n} (n bigint); INSERT INTO versions.part_{n} VALUES ({n});
		ALTER TABLE versions.parts ATTACH PARTITION versions.part_{n} FOR VALUES IN ({n})`
	readVersion = `
		SELECT side, reign, ARRAY[n, versions.defined(), (SELECT n FROM versions_live.t), (SELECT coalesce(max(n), 0) FROM versions.parts)]
		FROM versions.newest, tidemark.node`

	// keptParts is how many versions' tables are dropped at a time, which does wait for readers. At least as many stay.
	keptParts        = 8
	versionEvery     = 250 * time.Millisecond
	readVersionEvery = 25 * time.Millisecond
	// versionPatience ends a statement on a server that is paused or cut off.
	versionPatience = 3 * time.Second
)

// version is one whose commit was acknowledged.
type version struct{ n, reign, timestamp int64 }

// versions is the record of one spell.
type versions struct {
	run  *Run
	node string

	mu           sync.Mutex
	acknowledged []version
}

// whileReadingVersions plays all of that until work is done.
func (r *Run) whileReadingVersions(ctx context.Context, work func() error) error {
	v := &versions{run: r, node: r.Lab.Leaders(r.Primary())[0].Node}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var all errgroup.Group
	until := time.Now().Add(migrationSpell)
	all.Go(func() error {
		for time.Now().Before(until) && trial.Sleep(ctx, versionEvery) == nil {
			_ = v.migrate(ctx) // any fault may fail it
		}
		return nil
	})
	for _, server := range r.Lab.Servers() {
		if server.Node == v.node {
			all.Go(func() error { return v.keepReading(ctx, server, until) })
		}
	}
	err := work()
	stop()
	return errors.Join(all.Wait(), err)
}

// migrate is not cancelled with the spell, so that its transaction has ended when that has.
func (v *versions) migrate(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), versionPatience)
	defer cancel()
	for _, leader := range v.run.Lab.Leaders(v.run.Primary()) {
		if leader.Node != v.node {
			continue
		}
		return asSuperuser(ctx, leader, func(conn *pgx.Conn) error {
			var made version
			err := pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error { return makeVersion(ctx, tx, &made) })
			if err == nil {
				err = conn.QueryRow(ctx, `SELECT tidemark.last_commit_ts()`).Scan(&made.timestamp)
			}
			if err == nil {
				v.mu.Lock()
				defer v.mu.Unlock()
				v.acknowledged = append(v.acknowledged, made)
			}
			return err
		})
	}
	return nil
}

func makeVersion(ctx context.Context, tx pgx.Tx, made *version) error {
	var isFirst bool
	if err := tx.QueryRow(ctx, `SELECT to_regnamespace('versions') IS NULL`).Scan(&isFirst); err != nil {
		return err
	}
	if isFirst {
		if _, err := tx.Exec(ctx, firstVersion); err != nil {
			return err
		}
	}
	if err := tx.QueryRow(ctx, `SELECT n + 1, reign FROM versions.newest, tidemark.node FOR UPDATE OF newest`).Scan(&made.n, &made.reign); err != nil {
		return err
	}
	sql := strings.ReplaceAll(nextVersion, "{n}", fmt.Sprint(made.n))
	for old := made.n - 2*keptParts + 1; made.n%keptParts == 0 && old > 0 && old <= made.n-keptParts; old++ {
		sql += fmt.Sprint("; DROP TABLE versions.part_", old)
	}
	_, err := tx.Exec(ctx, sql)
	return err
}

// due gives the newest version that a server of a side must show now, or the zero one.
func (v *versions) due(side string) (newest version) {
	published := v.run.Points.Newest().U
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, made := range v.acknowledged {
		if side == "primary" || made.timestamp <= published {
			newest = made
		}
	}
	return newest
}

func (v *versions) keepReading(ctx context.Context, server rig.Server, until time.Time) error {
	var conn *pgx.Conn
	defer func() {
		if conn != nil {
			_ = conn.Close(ctx)
		}
	}()
	for round := 0; time.Now().Before(until) && trial.Sleep(ctx, readVersionEvery) == nil; round++ {
		reading, cancel := context.WithTimeout(ctx, versionPatience)
		if conn == nil || conn.IsClosed() {
			conn, _ = pgx.Connect(reading, server.AdminConninfo)
		}
		var wrong error
		if conn != nil {
			wrong = v.read(reading, conn, server, round)
		} else {
			_ = trial.Sleep(ctx, versionEvery)
		}
		cancel()
		if wrong != nil {
			return fmt.Errorf("a plain read on %s beside a migration %w", server.Name, wrong)
		}
	}
	return nil
}

// read fails only for a wrong answer. A handoff may lose versions, so one is due only on a server that says that it is in the same reign.
func (v *versions) read(ctx context.Context, conn *pgx.Conn, server rig.Server, round int) error {
	side := "standby"
	if server.Cluster == v.run.Primary() {
		side = "primary"
	}
	due := v.due(side)
	if due.n == 0 {
		return nil
	}
	var denied error
	if round%3 == 0 {
		_, err := conn.Exec(ctx, fmt.Sprint("TABLE versions.part_", due.n))
		if failure, ok := errors.AsType[*pgconn.PgError](err); ok && (failure.Code == "42P01" || failure.Code == "3F000") {
			denied = err
		}
	}
	var shownSide string
	var reign int64
	var shown []int64
	mode := []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeSimpleProtocol}[round%2]
	if conn.QueryRow(ctx, readVersion, mode).Scan(&shownSide, &reign, &shown) != nil {
		v.run.count("refused_version_reads", 1)
		return nil
	}
	v.run.count("version_reads", 1)
	switch {
	case shownSide != side || reign != due.reign:
	case slices.Min(shown) < due.n:
		return fmt.Errorf("showed the versions %v, by rows, function, schema and partitions, where %d was due", shown, due.n)
	case denied != nil && shown[0] < due.n+keptParts:
		return fmt.Errorf("denied the table of version %d: %w", due.n, denied)
	}
	return nil
}
