package archiver

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Once the next statement has been replayed, no new dump can show the schema just after a change by hand. So that dump waits for its
// base snapshot in tidemark.hand_dumps, where a restarted agent and a new leader find it. It has passwords, and is sealed with the node's key.

// handDump names the schema just after some changes by hand, as of the batch at u. No two have the same u.
type handDump struct {
	covers []uint64
	u      fleet.Timestamp
}

// mostHandDumps bounds the dumps that wait, each for a base snapshot of its own.
const mostHandDumps = 16

const handDumpUse = "dumps after changes by hand"

// waitingDumps gives those with a change that no base snapshot has, the oldest first.
func waitingDumps(ctx context.Context, q database.Querier, hand history.HandChanges) ([]handDump, error) {
	if len(hand.Pending) == 0 { // as always before the extension has the table
		return nil, nil
	}
	rows, _ := q.Query(ctx, `SELECT covers, u FROM tidemark.hand_dumps WHERE covers && $1 ORDER BY u`, hand.Pending)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (d handDump, err error) {
		err = row.Scan(&d.covers, &d.u)
		return d, err
	})
}

// storeDump takes the place of any dump at the same batch, on which no statement can rest.
func (a *Archiver) storeDump(ctx context.Context, q database.Querier, d handDump, schema *wire.CopySchema) error {
	keys, err := identity.NodeKeys(a.config, a.server)
	if err != nil {
		return err
	}
	plain, err := proto.Marshal(schema)
	if err != nil {
		return err
	}
	sealed, err := keys.Derive(handDumpUse).Seal(plain, nil)
	if err != nil {
		return err
	}
	_, err = q.Exec(ctx, `
		INSERT INTO tidemark.hand_dumps VALUES ($1, $2, $3) ON CONFLICT (u) DO UPDATE SET covers = excluded.covers, sealed = excluded.sealed`,
		int64(d.u), d.covers, sealed)
	return err
}

func (a *Archiver) readDump(ctx context.Context, q database.Querier, d handDump) (*wire.CopySchema, error) {
	keys, err := identity.NodeKeys(a.config, a.server)
	if err != nil {
		return nil, err
	}
	var sealed []byte
	if err := q.QueryRow(ctx, `SELECT sealed FROM tidemark.hand_dumps WHERE u = $1`, int64(d.u)).Scan(&sealed); err != nil {
		return nil, fmt.Errorf("could not read the dump of a change by hand: %w", err)
	}
	plain, err := keys.Derive(handDumpUse).Open(sealed, nil)
	if err != nil {
		return nil, err
	}
	schema := &wire.CopySchema{}
	return schema, proto.Unmarshal(plain, schema)
}

func forgetDump(ctx context.Context, q database.Querier, d handDump) error {
	_, err := q.Exec(ctx, `DELETE FROM tidemark.hand_dumps WHERE u = $1`, int64(d.u))
	return err
}
