package history

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Standing is what the caller of AdmitReaders took the server for when it read the ledger's head.
type Standing bool

// A server ignores a head that was meant for its other standing.
const (
	AsLeader  Standing = true
	AsReplica Standing = false
)

// FollowLedger makes a server of the standby refuse plain reads after each start and each promotion, until AdmitReaders.
// It waits for no replica: one that lacks this commit lacks every later batch too, and its own agent makes the same call.
func FollowLedger(ctx context.Context, q database.Querier) error {
	_, err := q.Exec(ctx, `UPDATE tidemark.pins SET follows_ledger = true WHERE NOT follows_ledger RETURNING set_config('synchronous_commit', 'local', true)`)
	return err
}

// LeaveLedger lets a node that is in no later sync point be read without an agent.
func LeaveLedger(ctx context.Context, q database.Querier) error {
	_, err := q.Exec(ctx, `UPDATE tidemark.pins SET follows_ledger = false WHERE follows_ledger RETURNING set_config('synchronous_commit', 'local', true)`)
	return err
}

// AdmitReaders lets the server answer plain reads once it has applied head.
func AdmitReaders(ctx context.Context, q database.Querier, head fleet.Marker, as Standing) error {
	_, err := q.Exec(ctx, `SELECT tidemark.admit_readers($1, $2)`, int64(head.U), bool(as))
	return err
}

// RefuseReaders undoes AdmitReaders.
func RefuseReaders(ctx context.Context, q database.Querier) error {
	_, err := q.Exec(ctx, `SELECT tidemark.refuse_readers()`)
	return err
}
