package agent

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// A server of the standby refuses plain reads after each start and each promotion, until its agent has told it the ledger's head and
// it has applied that. See extension/src/past/readers.c.

// headEvery is how soon a replica that has lost its leader stops answering.
const headEvery = 250 * time.Millisecond

// admitReaders is for a leader that etcd has admitted. No later sync point is published without it, so it is told only once.
func (d duty) admitReaders(ctx context.Context, _ lease.Env, _ fleet.Role) error {
	head, err := d.store.Head(ctx)
	if err != nil {
		return err
	}
	conn, err := database.Connect(ctx, d.server, "readers")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	return history.AdmitReaders(ctx, conn, head, history.AsLeader)
}

// keepAdmittingReaders is for a replica, which can fall behind at any time.
func (d duty) keepAdmittingReaders(ctx context.Context) error {
	conn, err := database.Connect(ctx, d.server, "readers")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	// It may have yet to replay its leader's enrolment or upgrade.
	if err := waitUntil(ctx, conn, `SELECT to_regproc('tidemark.admit_readers') IS NOT NULL`); err != nil {
		return err
	}
	return supervise.Every(ctx, headEvery, func(ctx context.Context) error {
		head, err := d.store.Head(ctx)
		if err != nil {
			return err
		}
		return history.AdmitReaders(ctx, conn, head, history.AsReplica)
	})
}
