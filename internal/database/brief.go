package database

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// briefSilence is how long Briefly's locks outlive a caller that has stopped.
const briefSilence = "5s"

// Briefly runs a short transaction for a command, whose machine may freeze or be cut off at any moment. The server then ends the
// session, so that its locks do not keep out the agent, or the same command from another desk.
func Briefly(ctx context.Context, conn *pgx.Conn, work func(pgx.Tx) error) error {
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, `SET LOCAL idle_in_transaction_session_timeout = '`+briefSilence+`'`); err != nil {
			return err
		}
		return work(tx)
	})
}
