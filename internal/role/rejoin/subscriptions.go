package rejoin

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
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
// written any other. Unless the saved history has every lost row under its table's present id, all subscriptions are disabled.
func (f *follower) disableSubscriptions(ctx context.Context, at progress) error {
	floor, err := f.undoFloor(ctx)
	if err != nil {
		return err
	}
	return pgx.BeginFunc(ctx, f.conn, func(tx pgx.Tx) error {
		if err := tx.SendBatch(ctx, f.term.Statements()).Close(); err != nil {
			return err
		}
		rows, _ := tx.Query(ctx, `
			WITH lost AS MATERIALIZED (SELECT relid FROM tidemark.tables WHERE id IN (SELECT table_id FROM tidemark.history WHERE u > $1))
			SELECT format('ALTER SUBSCRIPTION %1$I DISABLE; COMMENT ON SUBSCRIPTION %1$I IS %2$L', subname,
			              $3 || regexp_replace(coalesce(obj_description(s.oid, 'pg_subscription'), ''), $4, ''))
			FROM `+ownSubscriptions+`
			WHERE $2 OR EXISTS (
			    SELECT FROM pg_subscription_rel
			    JOIN pg_class c ON c.oid = srrelid OR c.oid IN (SELECT relid FROM pg_partition_tree(srrelid))
			    CROSS JOIN lost
			    WHERE srsubid = s.oid AND (c.oid = lost.relid
			                               OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgenabled IN ('A', 'R') AND NOT tgisinternal)))`,
			int64(floor), at.stage != stageRewind || at.incomplete, fmt.Sprintf(disabledNote, f.role.Reign), disabledPattern)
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

// disableAllSubscriptions is for a node that is about to be promoted without rows that it once had as the primary.
func (f *follower) disableAllSubscriptions(ctx context.Context) (err error) {
	if f.term, err = history.TakeTerm(ctx, f.conn); err != nil {
		return err
	}
	f.Log.Warn("any subscriptions of this node are disabled, since it opens without rows that they may have applied")
	return f.disableSubscriptions(ctx, progress{stage: stageRecopy})
}

// disableSubscriptionsAfterOrigin is for a failover to a sync point from before the node last stepped down. No rejoin undoes what
// it had committed in between, since it stepped down with all of that.
func (f *follower) disableSubscriptionsAfterOrigin(ctx context.Context) error {
	if !f.role.Forked() {
		return nil
	}
	led, err := lastLed(ctx, f.conn)
	if err != nil {
		return err
	}
	var undoes bool
	if err := f.conn.QueryRow(ctx, `SELECT (SELECT base_u > $2 FROM tidemark.reigns WHERE reign > $1 ORDER BY reign LIMIT 1) IS TRUE AND EXISTS (SELECT FROM `+ownSubscriptions+`)`,
		int64(led.reign), int64(f.role.Origin().U)).Scan(&undoes); err != nil || !undoes {
		return err
	}
	return f.disableAllSubscriptions(ctx)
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
