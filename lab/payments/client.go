package payments

import (
	"context"
	"fmt"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/client"
)

// clientFleet is a Tidemark deployment, used as an application would use it.
type clientFleet struct {
	*client.Client
	protected bool
}

// OpenClient connects through the client package. It takes every server of both clusters, and keeps some
// connections warm to each that is not a primary, if the load says so.
func OpenClient(servers []Server, connections int, load Load) (Fleet, error) {
	config := client.Config{Connections: connections, Warm: load.Warm, Tracer: pauser{}}
	for _, s := range servers {
		config.Servers = append(config.Servers, client.Server{Node: s.Node, Conninfo: s.Conninfo, Name: s.Name, Cluster: s.Cluster})
	}
	c, err := client.New(config)
	return clientFleet{c, load.Protected}, err
}

func (f clientFleet) Commit(ctx context.Context, statements []Statement) (Receipt, error) {
	parts := make([]client.Part, len(statements))
	for i, s := range statements {
		parts[i] = client.Part{Shard: s.Shard, Batch: new(pgx.Batch)}
		parts[i].Batch.Queue(s.SQL, s.Args...)
	}
	commit := f.Client.Commit
	if f.protected {
		commit = f.WithMaxLoss(0).Commit
	}
	told, err := commit(ctx, parts...)
	receipt := Receipt{Timestamp: int64(told.Timestamp), Cluster: told.Cluster, Server: told.Server, Protected: f.protected && !told.Unprotected}
	switch told.Outcome {
	case client.Committed:
		receipt.Outcome = Acknowledged
	case client.Refused:
		receipt.Outcome = Refused
	}
	return receipt, err
}

func (f clientFleet) Bounds(ctx context.Context) ([]Bounds, error) {
	nodeOf, err := f.Shards(ctx)
	if err != nil {
		return nil, err
	}
	byNode := map[string][]string{}
	for shard, node := range nodeOf {
		byNode[node] = append(byNode[node], shard)
	}
	var mu sync.Mutex
	var all []Bounds
	group, ctx := errgroup.WithContext(ctx)
	for _, shards := range byNode {
		group.Go(func() error {
			var bounds []Bounds
			_, err := f.Transact(ctx, shards[:1], pgx.TxOptions{AccessMode: pgx.ReadOnly}, func(tx client.Tx) (err error) {
				bounds, err = readBounds(ctx, tx.On(shards[0]), shards)
				return err
			})
			mu.Lock()
			defer mu.Unlock()
			all = append(all, bounds...)
			return err
		})
	}
	err = group.Wait()
	return all, err
}

// readBounds reads those of a node's shards that hold payments.
func readBounds(ctx context.Context, node client.Querier, shards []string) ([]Bounds, error) {
	rows, _ := node.Query(ctx, "SELECT shard FROM unnest($1::text[]) shard WHERE to_regclass(quote_ident(shard) || '.bounds') IS NOT NULL", shards)
	queries, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil || len(queries) == 0 {
		return nil, err
	}
	for i, shard := range queries {
		queries[i] = fmt.Sprintf("SELECT '%[1]s', first_account, end_account FROM %[1]s.bounds", shard)
	}
	rows, _ = node.Query(ctx, strings.Join(queries, " UNION ALL "), pgx.QueryExecModeExec)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[Bounds])
}
