package payments

import (
	"context"
	"fmt"
	"runtime"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
)

// Tables is the SQL that creates an empty shard, without its indexes.
//
// A ledger row lives in the shard of its "account". Whatever moves accounts must lock them first and only then move
// their ledger rows, because a transfer writes its ledger row while it holds the account.
func Tables(shard string) string {
	return fmt.Sprintf(`
		CREATE SCHEMA %[1]s;
		CREATE TABLE %[1]s.bounds (first_account bigint PRIMARY KEY, end_account bigint NOT NULL);
		CREATE TABLE %[1]s.accounts (id bigint NOT NULL, balance bigint NOT NULL, holder text NOT NULL) WITH (fillfactor = 90);
		CREATE TABLE %[1]s.ledger (
			id bigint NOT NULL, account bigint NOT NULL, counterparty bigint NOT NULL, amount bigint NOT NULL,
			created_at timestamptz NOT NULL, memo text NOT NULL);`, shard)
}

// Indexes is the SQL that completes a shard.
func Indexes(shard string) string {
	return fmt.Sprintf(`
		ALTER TABLE %[1]s.accounts ADD PRIMARY KEY (id);
		ALTER TABLE %[1]s.ledger ADD PRIMARY KEY (id);
		CREATE INDEX ON %[1]s.ledger (account);`, shard)
}

// Create makes and fills every shard. It takes a conninfo for each node, in order.
func (l Layout) Create(ctx context.Context, nodes []string) error {
	if len(nodes) != l.Nodes || l.Shards < l.Nodes || l.Accounts < 2 {
		return fmt.Errorf("cannot lay out %d shards of %d accounts on %d nodes: a node needs a shard, and a shard two accounts",
			l.Shards, l.Accounts, len(nodes))
	}
	group, ctx := errgroup.WithContext(ctx)
	lanes := min(8, max(1, runtime.NumCPU()/l.Nodes))
	for node, conninfo := range nodes {
		first, end := l.ShardsOf(node)
		for lane := range min(lanes, end-first) {
			group.Go(func() error {
				conn, err := pgx.Connect(ctx, conninfo)
				if err != nil {
					return err
				}
				defer conn.Close(ctx)
				for shard := first + lane; shard < end; shard += lanes {
					if err := pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error { return l.createShard(ctx, tx, shard) }); err != nil {
						return fmt.Errorf("could not create %s: %w", ShardName(shard), err)
					}
				}
				return nil
			})
		}
	}
	return group.Wait()
}

func (l Layout) createShard(ctx context.Context, tx pgx.Tx, shard int) error {
	name, first := ShardName(shard), l.FirstAccount(shard)
	bounds := fmt.Sprintf("INSERT INTO %s.bounds VALUES (%d, %d)", name, first, l.FirstAccount(shard+1))
	if _, err := tx.Exec(ctx, Tables(name)+bounds); err != nil {
		return err
	}
	rows := pgx.CopyFromSlice(l.Accounts, func(i int) ([]any, error) {
		return []any{first + int64(i), int64(OpeningBalance), l.Holder(first + int64(i))}, nil
	})
	if _, err := tx.CopyFrom(ctx, pgx.Identifier{name, "accounts"}, []string{"id", "balance", "holder"}, rows); err != nil {
		return err
	}
	if l.Documents > 0 {
		if err := l.createDocuments(ctx, tx, shard); err != nil {
			return err
		}
	}
	_, err := tx.Exec(ctx, Indexes(name)+"ANALYZE "+name+".accounts")
	return err
}
