package lease

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/supervise"
)

// lookEvery is how soon a waiting agent sees a new role record, and how often a backup looks for a commit that waits.
const lookEvery = 100 * time.Millisecond

// awaitCommit is the agent's pause between renewals. It ends as soon as there is a new role record, or a commit waits for a renewal.
// A commit does if its partner is silent, or tidemark.commit_awaits_renewal is on.
func (k *keeper) awaitCommit(ctx context.Context, pause time.Duration) {
	for end := time.Now().Add(pause); time.Now().Before(end) && len(k.roles) == 0; {
		wanted, err := k.commitWaits(ctx, lookEvery, 0)
		if err != nil {
			_ = supervise.Pause(ctx, retryAfter) // The renewal meets the same failure, and reports it.
		}
		if wanted || err != nil {
			return
		}
	}
}

// awaitNeglectedCommit is a backup's pause on a server whose commits do. It returns true if a commit has waited for half the pause, in which
// the server's own agent would have served it. Between its looks it runs no statement, and so holds no snapshot.
func (k *keeper) awaitNeglectedCommit(ctx context.Context, pause time.Duration) bool {
	for end := time.Now().Add(pause); time.Now().Before(end) && supervise.Pause(ctx, lookEvery) == nil; {
		if wanted, err := k.commitWaits(ctx, 0, pause/2); wanted || err != nil {
			return wanted
		}
	}
	return false
}

// commitWaits says whether a commit that waits now, or comes within wait, is still without a renewal after grace.
func (k *keeper) commitWaits(ctx context.Context, wait, grace time.Duration) (wanted bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, k.role.Lease)
	defer cancel()
	if err := k.connect(ctx); err != nil {
		return false, err
	}
	err = k.conn.QueryRow(ctx, `SELECT tidemark.lease_await_commit($1, $2)`, wait.Milliseconds(), grace.Milliseconds()).Scan(&wanted)
	return wanted, err
}
