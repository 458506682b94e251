package payments

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

// plainFleet runs the same transactions on stock PostgreSQL with its ordinary two-phase commit.
// It is for measuring: its shards stay where the layout put them, and nothing finishes a transaction that it abandons.
type plainFleet struct {
	layout    Layout
	nodes     []Server
	pools     []*pgxpool.Pool
	nodeOf    map[string]int
	positions bool
}

// OpenPlain connects to the nodes of a layout, in order. A receipt's timestamp is a position in its server's WAL, at or
// just after the commit, which is what the built-in replication reports its progress in.
func OpenPlain(ctx context.Context, layout Layout, nodes []Server, connections int) (Fleet, error) {
	return openPlain(ctx, layout, nodes, connections, true)
}

// OpenUnreplicated is OpenPlain without the statement that asks for the position, which no application would send.
// Every timestamp is 1, the lowest that a commit can have.
func OpenUnreplicated(ctx context.Context, layout Layout, nodes []Server, connections int) (Fleet, error) {
	return openPlain(ctx, layout, nodes, connections, false)
}

func openPlain(ctx context.Context, layout Layout, nodes []Server, connections int, positions bool) (Fleet, error) {
	f := &plainFleet{layout: layout, nodes: nodes, nodeOf: map[string]int{}, positions: positions}
	for i, node := range nodes {
		pool, err := pgxpool.New(ctx, fmt.Sprintf("%s pool_max_conns=%d", node.Conninfo, connections))
		if err != nil {
			f.Close()
			return nil, err
		}
		f.pools = append(f.pools, pool)
		for shard, end := layout.ShardsOf(i); shard < end; shard++ {
			f.nodeOf[ShardName(shard)] = i
		}
	}
	return f, nil
}

func (f *plainFleet) Close() {
	for _, pool := range f.pools {
		pool.Close()
	}
}

func (f *plainFleet) Bounds(context.Context) ([]Bounds, error) {
	bounds := make([]Bounds, f.layout.Shards)
	for shard := range bounds {
		bounds[shard] = Bounds{ShardName(shard), f.layout.FirstAccount(shard), f.layout.FirstAccount(shard + 1)}
	}
	return bounds, nil
}

// Commit takes a transfer's two statements, and any more that are for the shard of the second. They come in order of account and so of node, which is also a safe order in
// which to take connections.
func (f *plainFleet) Commit(ctx context.Context, statements []Statement) (Receipt, error) {
	first, last := f.nodeOf[statements[0].Shard], f.nodeOf[statements[1].Shard]
	receipt := Receipt{Outcome: Refused, Cluster: f.nodes[last].Cluster, Server: f.nodes[last].Name}
	other, err := f.pools[first].Acquire(ctx)
	if err != nil {
		return receipt, err
	}
	defer other.Release()
	if first == last {
		return f.commit(ctx, other.Conn(), statements, receipt)
	}
	home, err := f.pools[last].Acquire(ctx)
	if err != nil {
		return receipt, err
	}
	defer home.Release()

	gid := "'" + rand.Text() + "'"
	if err := preparePlain(ctx, other.Conn(), statements[0], gid); err != nil {
		return receipt, err
	}
	receipt, err = f.commit(ctx, home.Conn(), statements[1:], receipt)
	switch receipt.Outcome {
	case Acknowledged:
		pauseIfMarked(ctx)
		if err = other.Conn().PgConn().Exec(ctx, "COMMIT PREPARED "+gid).Close(); err != nil {
			receipt.Outcome = Unknown
		}
	case Refused:
		err = errors.Join(err, other.Conn().PgConn().Exec(ctx, "ROLLBACK PREPARED "+gid).Close())
	}
	return receipt, err
}

func (f *plainFleet) commit(ctx context.Context, conn *pgx.Conn, statements []Statement, receipt Receipt) (Receipt, error) {
	var batch pgx.Batch
	receipt.Timestamp = 1
	batch.Queue("BEGIN")
	for _, s := range statements {
		batch.Queue(s.SQL, s.Args...)
	}
	batch.Queue("COMMIT")
	if f.positions {
		batch.Queue("SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint").QueryRow(func(row pgx.Row) error { return row.Scan(&receipt.Timestamp) })
	}
	err := conn.SendBatch(ctx, &batch).Close()
	if failure, ok := errors.AsType[*pgconn.PgError](err); err == nil {
		receipt.Outcome = Acknowledged
	} else if !ok || failure.Severity != "ERROR" {
		receipt.Outcome = Unknown
	}
	return receipt, err
}

// preparePlain goes below pgx.Batch, which would prepare and cache a statement for every identifier.
func preparePlain(ctx context.Context, conn *pgx.Conn, s Statement, gid string) error {
	described, err := conn.Prepare(ctx, s.SQL, s.SQL)
	if err != nil {
		return err
	}
	var query pgx.ExtendedQueryBuilder
	if err := query.Build(conn.TypeMap(), described, s.Args); err != nil {
		return err
	}
	var batch pgconn.Batch
	batch.ExecParams("BEGIN", nil, nil, nil, nil)
	batch.ExecPrepared(described.Name, query.ParamValues, query.ParamFormats, query.ResultFormats)
	batch.ExecParams("PREPARE TRANSACTION "+gid, nil, nil, nil, nil)
	return conn.PgConn().ExecBatch(ctx, &batch).Close()
}
