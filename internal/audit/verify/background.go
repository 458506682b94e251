package verify

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// settleFor keeps the background scan away from a node that has just started, and may have a backlog.
	settleFor = 5 * time.Minute
	// backgroundPatience is long, because giving up on one step throws away the scan of its tables.
	backgroundPatience = time.Hour
)

// Scans is what deep verification, in the background or on demand, last found on a node.
type Scans struct {
	// Point is the newest sync point that was verified from stored rows, or 0. At is when that scan ended.
	Point uint64
	At    time.Time
	// Mismatches are those of the last scan, which ended at Finished. They are without their rows.
	Mismatches []Mismatch
	Finished   time.Time
	// Err ended the last attempt in the background.
	Err error
	// Quarantined are the tables whose rows are known to be wrong now, whatever found that out.
	Quarantined []store.DamagedTable
}

// Scans is safe to call at any time.
func (s *Service) Scans() Scans {
	s.mu.Lock()
	scans := s.scans
	s.mu.Unlock()
	s.quarantine.mu.Lock()
	defer s.quarantine.mu.Unlock()
	scans.Quarantined = s.quarantine.tables
	return scans
}

// scanSlowly verifies the node again and again.
func (s *Service) scanSlowly(ctx context.Context, settings config.Verify, newAudit func() *audit) error {
	for {
		// A new copy forgets the scans, so they are read again each time.
		a := newAudit()
		err := a.connected(ctx, func(conn *pgx.Conn) error { return s.load(ctx, conn, a.role.Reign) })
		if err := supervise.Pause(ctx, min(settleFor, settings.Every)); err != nil {
			return err
		}
		if err != nil || settings.Disabled || time.Since(s.Scans().Finished) < settings.Every {
			continue
		}
		head, err := s.Store.Head(ctx)
		if err == nil && head.Number > 0 {
			err = s.finishPass(ctx, a, head)
		}
		if err != nil && ctx.Err() == nil {
			s.Log.Warn("the scan of stored rows stopped, and will go on later", "error", err)
			s.mu.Lock()
			s.scans.Err = err
			s.mu.Unlock()
		}
	}
}

func (s *Service) finishPass(ctx context.Context, a *audit, head fleet.Marker) error {
	if err := a.resume(ctx, head.Number, s.Scans()); err != nil {
		return err
	}
	if _, _, err := a.check(ctx, &wire.CheckRequest{Point: wire.NewMarker(head), Deep: true}); err != nil {
		return err
	}
	return s.record(ctx, a, a.progress.Point)
}

// recording is connected, for a step that stores what the audit has found. A finding must reach the node's replica, unless it is about
// this server's own rows. An audit that has no other ends although the replica is away.
func (a *audit) recording(ctx context.Context, step func(*pgx.Conn) error) error {
	return a.connected(ctx, func(conn *pgx.Conn) error {
		if !slices.ContainsFunc(a.found, func(m Mismatch) bool { return m.In != InStandby }) {
			if err := database.CommitLocally(ctx, conn); err != nil {
				return err
			}
		}
		return step(conn)
	})
}

// record keeps the outcome of a deep verification of the whole node. It began when point was the head, or later.
func (s *Service) record(ctx context.Context, a *audit, point uint64) error {
	if a.uncompared != "" {
		s.Log.Warn("verification could not compare the schemas and roles", "reason", a.uncompared)
	}
	var fresh []Mismatch
	for _, m := range a.found {
		s.Log.Error("verification found damage", "in", m.In, "shard", m.Shard, "table", m.Table, "object", m.Object, "detail", m.Detail, "hint", m.Hint())
		m.Rows = nil // those who may see the status may not see rows
		fresh = append(fresh, m)
	}
	err := a.recording(ctx, func(conn *pgx.Conn) error {
		if err := s.load(ctx, conn, a.role.Reign); err != nil {
			return err
		}
		standing := slices.DeleteFunc(append([]Mismatch{}, s.Scans().Mismatches...), func(m Mismatch) bool { return a.comparedSchemas || !m.isOfObjects() })
		found := append(standing, fresh...)
		if _, err := conn.Exec(ctx, `
			INSERT INTO tidemark.scans AS s (reign, finished, mismatches, good_point, good_at)
			SELECT reign, now(), $1, CASE WHEN $2 THEN $3::bigint ELSE 0 END, CASE WHEN $2 THEN now() END
			FROM tidemark.node WHERE side = 'standby' AND reign = $4
			ON CONFLICT (singleton) DO UPDATE SET reign = excluded.reign, finished = excluded.finished, mismatches = excluded.mismatches,
				good_point = greatest(s.good_point, excluded.good_point), good_at = coalesce(excluded.good_at, s.good_at)`,
			found, len(found) == 0, int64(point), int64(a.role.Reign)); err != nil {
			return err
		}
		s.mu.Lock()
		s.scans.Err = nil
		s.mu.Unlock()
		return s.load(ctx, conn, a.role.Reign)
	})
	if err != nil {
		return err
	}
	// This tells etcd of damage on the primary. If it fails, the guard makes up for it.
	_ = a.amendQuarantine(ctx, func(*pgx.Batch) {})
	return nil
}

// recordShard keeps what a deep verification of one shard has found on the primary. Nothing else remembers that.
func (s *Service) recordShard(ctx context.Context, a *audit, shard string) error {
	if err := s.recordSome(ctx, a, func(m Mismatch) bool { return m.Shard == shard && (m.In == InPrimary || m.In == InBoth) }); err != nil {
		return err
	}
	_ = a.amendQuarantine(ctx, func(*pgx.Batch) {}) // as in record
	return nil
}

// recordSome replaces the findings of some kind, and keeps all that the last deep scan found otherwise.
func (s *Service) recordSome(ctx context.Context, a *audit, isMeant func(Mismatch) bool) error {
	return a.recording(ctx, func(conn *pgx.Conn) error {
		if err := s.load(ctx, conn, a.role.Reign); err != nil {
			return err
		}
		last := s.Scans()
		found := slices.DeleteFunc(append([]Mismatch{}, last.Mismatches...), isMeant)
		for _, m := range a.found {
			if isMeant(m) {
				m.Rows = nil // as in record
				found = append(found, m)
			}
		}
		if _, err := conn.Exec(ctx, `
			INSERT INTO tidemark.scans (reign, finished, mismatches, good_point)
			SELECT reign, $2, $1, 0 FROM tidemark.node WHERE side = 'standby' AND reign = $3
			ON CONFLICT (singleton) DO UPDATE SET reign = excluded.reign, finished = excluded.finished, mismatches = excluded.mismatches`,
			found, last.Finished, int64(a.role.Reign)); err != nil {
			return err
		}
		return s.load(ctx, conn, a.role.Reign)
	})
}

// forgive takes back those findings about the rows of some tables, and about the markers, that an audit did not repeat.
func (s *Service) forgive(ctx context.Context, a *audit, tables []int64) error {
	return a.recording(ctx, func(conn *pgx.Conn) error {
		if err := s.load(ctx, conn, a.role.Reign); err != nil {
			return err
		}
		known := s.Scans().Mismatches
		wasRead := func(m Mismatch) bool {
			return (m.In == InStandby || m.In == InPrimary) && slices.Contains(tables, int64(m.TableID))
		}
		left := slices.DeleteFunc(append([]Mismatch{}, known...), func(old Mismatch) bool {
			checked := old.In == InMarkers || wasRead(old) || slices.ContainsFunc(known, func(m Mismatch) bool { return wasRead(m) && old.mayComeFrom(m) })
			return checked && !slices.ContainsFunc(a.found, old.isRepeatedBy)
		})
		if _, err := conn.Exec(ctx, `UPDATE tidemark.scans SET mismatches = $1`, left); err != nil {
			return err
		}
		return s.load(ctx, conn, a.role.Reign)
	})
}

func (s *Service) load(ctx context.Context, conn *pgx.Conn, reign fleet.Epoch) error {
	s.loading.Lock()
	defer s.loading.Unlock()
	var scans Scans
	var at *time.Time
	err := conn.QueryRow(ctx, `SELECT good_point, good_at, mismatches, finished FROM tidemark.scans WHERE reign = $1`, int64(reign)).
		Scan(&scans.Point, &at, &scans.Mismatches, &scans.Finished)
	if err != nil && !errors.Is(err, pgx.ErrNoRows) {
		return err
	}
	if at != nil {
		scans.At = *at
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	scans.Err = s.scans.Err
	s.scans = scans
	return nil
}
