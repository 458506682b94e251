package database

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/problem"
)

// Snapshot is a pg_snapshot, cut to the 32 bits that the log has.
type Snapshot struct {
	next    uint32
	running []uint32
	blind   bool
}

// BlindSnapshot is the text of a snapshot that saw no transaction, however far their ids have come since.
const BlindSnapshot = "0:0:"

// ParseSnapshot reads the text of a pg_snapshot.
func ParseSnapshot(text string) (*Snapshot, error) {
	bad := problem.New(problem.Corrupt, "cannot parse the snapshot %q", text).WithHint(`Run "tidemark recopy" for this node.`)
	var xids []uint32
	for field := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ':' || r == ',' }) {
		xid, err := strconv.ParseUint(field, 10, 64)
		if err != nil {
			return nil, bad
		}
		xids = append(xids, uint32(xid))
	}
	if len(xids) < 2 {
		return nil, bad
	}
	return &Snapshot{next: xids[1], running: xids[2:], blind: text == BlindSnapshot}, nil
}

// Saw reports whether a transaction that committed was visible.
func (s *Snapshot) Saw(xid uint32) bool {
	return !s.blind && int32(xid-s.next) < 0 && !slices.Contains(s.running, xid)
}

// AwaitRunning returns once every transaction that has written in this database so far has ended. A snapshot taken
// afterwards sees every commit that was in the log at the call.
func AwaitRunning(ctx context.Context, q Querier) error {
	var running []string // nil at first, which stands for all
	for pause := time.Millisecond; ; pause = min(2*pause, 200*time.Millisecond) {
		if err := q.QueryRow(ctx, `
			SELECT ARRAY(
				SELECT x::text FROM (
					SELECT backend_xid FROM pg_stat_activity WHERE datname = current_database() AND backend_type <> 'autovacuum worker'
					UNION ALL SELECT transaction FROM pg_prepared_xacts WHERE database = current_database()) writers (x)
				WHERE x IS NOT NULL AND ($1::text[] IS NULL OR x::text = ANY ($1)))`, running).Scan(&running); err != nil || len(running) == 0 {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pause):
		}
	}
}

// MakeDurable commits a write of its own, so that the node can no longer lose anything that came before it in the log.
func MakeDurable(ctx context.Context, q Querier) error {
	_, err := q.Exec(ctx, `SELECT pg_logical_emit_message(true, 'tidemark-flush', '')`)
	return err
}

// HoldSchema keeps schema changes out until the transaction ends. If the caller then waits for a table on another
// connection, it must do so with a time limit: the server cannot see that deadlock.
func HoldSchema(ctx context.Context, tx Querier) error {
	_, err := tx.Exec(ctx, `SELECT tidemark.hold_schema()`)
	return err
}
