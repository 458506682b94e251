package upgrade

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// An agent dumps the schema after a change by hand, and archives that, within seconds. The update waits for so long.
const (
	archivePatience = 15 * time.Second
	archivePause    = 500 * time.Millisecond
)

var errUnarchived = errors.New("its schema was changed by hand, and the archive does not have that")

// onceArchived runs an update of the extension, or its rehearsal. That drops tidemark.hand_dumps, which sync points may still need.
func (u *Upgrade) onceArchived(ctx context.Context, conn *pgx.Conn, update func(context.Context, *pgx.Conn, ...database.UpdateGuard) error) error {
	if u.Config.Archive.URL == "" {
		return update(ctx, conn)
	}
	for until := time.Now().Add(archivePatience); ; {
		err := update(ctx, conn, requireHandChangesArchived)
		if !errors.Is(err, errUnarchived) || time.Now().After(until) || supervise.Pause(ctx, archivePause) != nil {
			return err
		}
	}
}

// requireHandChangesArchived keeps further changes by hand out until the transaction ends. A primary's own need no dump before the update.
func requireHandChangesArchived(ctx context.Context, tx pgx.Tx) error {
	if _, err := tx.Exec(ctx, `LOCK tidemark.hand_changes, tidemark.hand_dumps IN SHARE MODE`); err != nil {
		return err
	}
	var waiting bool
	err := tx.QueryRow(ctx, `
		SELECT EXISTS (SELECT FROM tidemark.hand_dumps)
		    OR EXISTS (SELECT FROM tidemark.hand_changes, tidemark.node WHERE NOT archived AND side = 'standby')`).Scan(&waiting)
	if err == nil && waiting {
		return errUnarchived
	}
	return err
}
