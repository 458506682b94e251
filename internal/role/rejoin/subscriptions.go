package rejoin

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// A subscription has confirmed to its publisher all that it applied. If a rejoin undoes some of that, the subscription would go on past
// those rows once its server is the primary again. So it is disabled first, and a line at the top of its comment says why.
const (
	disabledNote    = "Disabled by the rejoin of epoch %d, which undid rows of its tables. Copy them again before you enable it.\n"
	disabledPattern = `^Disabled by the rejoin of epoch (\d+),[^\n]*\n`

	ownSubscriptions = `pg_subscription s JOIN pg_database d ON d.oid = subdbid AND datname = current_database()`
)

// disableSubscriptions must precede each stage that takes rows away, and is safe to repeat.
//
// The log does not say who made a lost commit, so a subscription is judged by its tables. One with a trigger that fires for it may have
// written any other. Unless the report has every lost row under its table's present name, all subscriptions are disabled.
func (f *follower) disableSubscriptions(ctx context.Context, at progress) error {
	return pgx.BeginFunc(ctx, f.conn, func(tx pgx.Tx) error {
		if err := tx.SendBatch(ctx, f.term.Statements()).Close(); err != nil {
			return err
		}
		rows, _ := tx.Query(ctx, `
			WITH lost AS MATERIALIZED (SELECT DISTINCT change->>'schema' AS nspname, change->>'table' AS relname FROM tidemark.lost_writes WHERE reign = $1)
			SELECT format('ALTER SUBSCRIPTION %1$I DISABLE; COMMENT ON SUBSCRIPTION %1$I IS %2$L', subname,
			              $3 || regexp_replace(coalesce(obj_description(s.oid, 'pg_subscription'), ''), $4, ''))
			FROM `+ownSubscriptions+`
			WHERE $2 OR EXISTS (
			    SELECT FROM pg_subscription_rel
			    JOIN pg_class c ON c.oid = srrelid OR c.oid IN (SELECT relid FROM pg_partition_tree(srrelid))
			    JOIN pg_namespace n ON n.oid = relnamespace, lost
			    WHERE srsubid = s.oid AND ((n.nspname, c.relname) = (lost.nspname, lost.relname)
			                               OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgenabled IN ('A', 'R') AND NOT tgisinternal)))`,
			int64(f.role.Reign), at.stage != stageRewind || at.incomplete, fmt.Sprintf(disabledNote, f.role.Reign), disabledPattern)
		statements, err := pgx.CollectRows(rows, pgx.RowTo[string])
		for i := 0; err == nil && i < len(statements); i++ {
			_, err = tx.Exec(ctx, statements[i])
		}
		if err != nil {
			return fmt.Errorf("could not disable the subscriptions whose rows are to be undone: %w", err)
		}
		return nil
	})
}

// DisabledSubscriptions names, by node, those that the rejoins of a range of reigns have disabled, and that nobody has enabled since.
func DisabledSubscriptions(ctx context.Context, nodes []config.Node, since, through fleet.Epoch) (map[fleet.NodeName][]string, error) {
	disabled := map[fleet.NodeName][]string{}
	for _, node := range nodes {
		var names []string
		if err := askLeader(ctx, node, []any{&names}, `
			SELECT ARRAY(SELECT subname::text FROM `+ownSubscriptions+`
			             WHERE NOT subenabled AND substring(obj_description(s.oid, 'pg_subscription') FROM $3::text)::numeric BETWEEN $1 AND $2 ORDER BY 1)`,
			int64(since), int64(through), disabledPattern); err != nil {
			return nil, err
		}
		if len(names) > 0 {
			disabled[node.Name] = names
		}
	}
	return disabled, nil
}
