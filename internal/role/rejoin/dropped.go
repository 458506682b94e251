package rejoin

import (
	"context"
	"errors"
	"io"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/primary/resolver"
	"github.com/tidemark-db/tidemark/internal/role/promote"
	"github.com/tidemark-db/tidemark/internal/store"
)

// SaveDropped stores the report of a node of the old primary that was still being added, and that the failover which began a reign
// has therefore retired. No sync point holds any of its commits, so the report has all since it was enrolled. Its rows stay as they
// are. The node's agent has no duty any more, so this is for the operator's command. It is safe to repeat.
// incomplete says that the report may lack a part whose home could not tell the outcome.
func SaveDropped(ctx context.Context, env lease.Env, role fleet.Role, node config.Node, lostIn fleet.Epoch) (incomplete bool, err error) {
	conn, server, err := database.ConnectLeader(ctx, node, "rejoin")
	if err != nil {
		return false, err
	}
	defer database.Close(conn)
	env.Server = server
	if err := saveAll(ctx, env, role, conn, lostIn); err != nil {
		return false, err
	}
	return resolver.HasGuessed(ctx, conn)
}

func saveAll(ctx context.Context, env lease.Env, role fleet.Role, conn *pgx.Conn, lostIn fleet.Epoch) (err error) {
	server := env.Server
	var saved bool
	if err := conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tidemark.lost_writes WHERE reign = $1)`, int64(lostIn)).Scan(&saved); err != nil || saved {
		return err
	}
	admitted := func(ctx context.Context, home fleet.NodeName) (store.Leader, error) {
		return env.Store.Leader(ctx, server.Cluster, home)
	}
	if err := promote.Await(ctx, func() (drained bool, err error) {
		if err := resolver.FinishDeposed(ctx, conn, env.Config.Cluster(server.Cluster), role, admitted, false, env.Log); err != nil {
			return false, err
		}
		err = conn.QueryRow(ctx, `SELECT tidemark.drain($1) IS NOT NULL`, int64(lostIn-1)).Scan(&drained)
		return drained, err
	}); err != nil {
		return err
	}
	f := &follower{Env: env}
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		s := &saver{tx: tx, reign: lostIn}
		if s.definitions, err = presentDefinitions(ctx, tx); err != nil {
			return err
		}
		_, found, err := f.readLog(ctx, 0, func(r *change.Record, long io.Reader) error { return s.list(ctx, r, long) })
		if err != nil {
			return err
		}
		var skips bool
		if err := tx.QueryRow(ctx, `SELECT made > 1 OR through IS NULL FROM tidemark.slot_gap`).Scan(&skips); err != nil {
			return err
		}
		if !found || skips {
			return errors.New("its replication slot is gone, or was made anew")
		}
		return s.store(ctx)
	})
}

// presentDefinitions names the tables from before the log. The log's own schema changes name the rest.
func presentDefinitions(ctx context.Context, q database.Querier) (map[change.TableID]change.Definition, error) {
	definitions := map[change.TableID]change.Definition{}
	var text []byte
	rows, _ := q.Query(ctx, `SELECT tidemark.definitions()`)
	_, err := pgx.ForEachRow(rows, []any{&text}, func() error {
		d, err := change.ParseDefinition(text)
		definitions[d.ID] = d
		return err
	})
	return definitions, err
}

// list is add for a change that will not be undone, and so needs no history.
func (s *saver) list(ctx context.Context, r *change.Record, long io.Reader) (err error) {
	if long != nil { // the operator's command has no budget of memory
		delta, err := io.ReadAll(long)
		if err != nil {
			return err
		}
		if err := change.Delta(delta).Each(func(p change.Pair) { r.Row = p }); err != nil {
			return err
		}
	}
	if s.size >= storeAt {
		if err := s.store(ctx); err != nil {
			return err
		}
	}
	var lost []Change
	if r.Kind != change.KindSchema {
		lost = []Change{describe(r.Table, s.definitions[r.Table], r.Row)}
	} else if lost, err = describeSchemaChange(r.Schema, s.definitions); err != nil {
		return err
	}
	return s.note(r.Commit, lost...)
}
