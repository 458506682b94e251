package database

import "context"

// A node that is added to a running deployment is joining from its enrolment until a sync point covers it. Both of its servers record that.
// The primary's takes no part in transactions across nodes meanwhile, and the standby's keeps its copy out of every sync point so far.

// BeginJoining comes before the node is a member.
func BeginJoining(ctx context.Context, q Querier) error {
	_, err := q.Exec(ctx, `UPDATE tidemark.node SET joining = true WHERE NOT joining`)
	return err
}

// Joining is false on a server of the former release.
func Joining(ctx context.Context, q Querier) (joining bool, err error) {
	err = q.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tidemark.node n WHERE (to_jsonb(n) ->> 'joining')::boolean)`).Scan(&joining)
	return joining, err
}

// EndJoining is for a server that is joining.
func EndJoining(ctx context.Context, q Querier) error {
	_, err := q.Exec(ctx, `UPDATE tidemark.node SET joining = false`)
	return err
}

// NoteSlotAtJoining is for a primary that has just been armed. Its slot has moved with its twin so far. If a failover retires the node,
// the report has its commits from here on.
func NoteSlotAtJoining(ctx context.Context, q Querier) error {
	if joining, err := Joining(ctx, q); err != nil || !joining {
		return err
	}
	_, err := q.Exec(ctx, `UPDATE tidemark.slot_gap SET enrolled_at = pg_current_wal_insert_lsn(), made = least(made, 1)`)
	return err
}
