package trial

import (
	"context"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
)

// Restored is what "tidemark restore" printed, and the cluster that it filled.
type Restored struct {
	Point       int64
	Checksum    string
	Rows, Bytes int64
	Into        *rig.Lab `json:"-"`
}

// Empty takes a cluster that has been restored into back to how it started, but for its roles.
func Empty(ctx context.Context, spare *rig.Lab) error {
	for _, server := range spare.Leaders(topology.East) {
		conn, err := pgx.Connect(ctx, server.AdminConninfo+" options='-c tidemark.internal=on -c synchronous_commit=off'")
		if err != nil {
			return err
		}
		defer conn.Close(ctx)
		rows, _ := conn.Query(ctx, `
			SELECT 'DELETE FROM tidemark.node' WHERE to_regclass('tidemark.node') IS NOT NULL
			UNION ALL SELECT 'DROP EXTENSION IF EXISTS tidemark CASCADE'
			UNION ALL SELECT format('DROP SCHEMA IF EXISTS %I CASCADE', nspname) FROM pg_namespace WHERE nspname !~ '^pg_|^information_schema$'`)
		script, err := pgx.CollectRows(rows, pgx.RowTo[string])
		for i := 0; err == nil && i < len(script); i++ {
			_, err = conn.Exec(ctx, script[i])
		}
		if err != nil {
			return fmt.Errorf("could not empty %s: %w", server.Name, err)
		}
	}
	return nil
}

// Restore empties the trial's spare cluster, and restores a sync point into it. Only one may run at a time.
func (t *Trial) Restore(ctx context.Context, at oracle.Sighting) (Restored, error) {
	r, err := t.restore(ctx, "--point", at.Number)
	if err == nil && (r.Point != at.Number || r.Checksum != at.Checksum) {
		err = fmt.Errorf("restoring sync point %d with the checksum %s gave %d with %s", at.Number, at.Checksum, r.Point, r.Checksum)
	}
	return r, err
}

// RestoreAt is Restore for any timestamp.
func (t *Trial) RestoreAt(ctx context.Context, at int64) (Restored, error) {
	return t.restore(ctx, "--at", at)
}

func (t *Trial) restore(ctx context.Context, flag string, value int64) (r Restored, err error) {
	if t.spare == nil {
		t.spare, err = t.Lab.Spare(ctx, "restored")
	} else {
		err = Empty(ctx, t.spare)
	}
	if err != nil {
		return r, err
	}
	r.Into = t.spare
	err = t.Tidemark(ctx, t.Standby(), &r, "restore", flag, strconv.FormatInt(value, 10), "--into", t.spare.ConfigPath(), "--wait", Patience.String())
	return r, err
}

// CaptureRestored restores a sync point, and adds the tables that this gives to the record as the snapshot at its U.
func (t *Trial) CaptureRestored(ctx context.Context, at oracle.Sighting) error {
	restored, err := t.Restore(ctx, at)
	if err != nil {
		return err
	}
	return t.RecordRestored(ctx, at, restored)
}

// RecordRestored is CaptureRestored for a sync point that has just been restored, or for an instant, which has only a U.
func (t *Trial) RecordRestored(ctx context.Context, at oracle.Sighting, restored Restored) error {
	cluster := oracle.Cluster{}
	for _, server := range restored.Into.Leaders(topology.East) {
		cluster[server.Node] = server.AdminConninfo
	}
	snapshot, err := oracle.ReadTables(ctx, fmt.Sprintf("the restore at %d, from sync point %d", at.U, restored.Point), cluster, t.Layout, at.U)
	if err != nil {
		return err
	}
	snapshot.Point, snapshot.Existed = at.Number, at.Seen
	return t.Record.SaveSnapshot(snapshot)
}
