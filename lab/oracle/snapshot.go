package oracle

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/lab/payments"
)

// Everything, as the U of a snapshot, says that it must hold every transfer that was kept.
const Everything = math.MaxInt64

// Snapshot is every row of the payments data, as one cluster gave it.
type Snapshot struct {
	Name    string // for people
	Point   int64  // the sync point's number, or 0 for a read of the tables themselves
	U       int64
	Existed int64 // a time by which this state is known to have existed, or 0
	Shards  []Shard
	// Nodes names the sync point's nodes, if Shards and Others are all that they held. Its checksum is then worked out again.
	Nodes  []string
	Others []OtherTable
}

// Shard is the rows of one schema. It owns the accounts from First up to, but without, End.
type Shard struct {
	Name, Node string
	First, End int64
	Accounts   []AccountRow
	Ledger     []LedgerRow
	// Bindings has the binding of each of those tables that has one, if the snapshot is whole.
	Bindings map[string][]int
}

func (s *Shard) owns(account int64) bool { return s.First <= account && account < s.End }

// AccountRow is a row of "accounts". Text never changes, so it is compared as it is read, and not kept.
type AccountRow struct {
	ID, Balance int64
	AlteredText bool
}

// LedgerRow is a row of "ledger".
type LedgerRow struct {
	payments.Entry
	AlteredText bool
}

// Cluster is a conninfo for the leader of each node, by the node's name.
type Cluster map[string]string

// ReadAt reads the standby at a sync point's D.
func ReadAt(ctx context.Context, standby Cluster, layout payments.Layout, at Sighting) (*Snapshot, error) {
	s := &Snapshot{Name: fmt.Sprintf("the standby at sync point %d (U %d, D %d)", at.Number, at.U, at.D), Point: at.Number, U: at.U, Existed: at.Seen}
	// A shard is read where it was at D. If it has moved since, its tables have other names or are gone.
	list := fmt.Sprintf(`SELECT definition->>'schema', EXISTS (SELECT FROM tidemark.tables WHERE id = (definition->>'id')::bigint AND relid = to_regclass(name))
		FROM tidemark.tables_at(%d) WHERE definition->>'name' = 'bounds'`, at.D)
	return s, s.read(ctx, standby, layout, list, func(table string, present bool) string {
		if present {
			return fmt.Sprintf("tidemark.at(NULL::%s, %d)", table, at.D)
		}
		return fmt.Sprintf(`tidemark.rows_at('%s', %d) r, jsonb_to_record(r) AS t (first_account bigint, end_account bigint, id bigint,
			balance bigint, holder text, account bigint, counterparty bigint, amount bigint, created_at timestamptz, memo text)`, table, at.D)
	})
}

// ReadWhole is ReadAt, and also reads whatever else the sync point holds.
func ReadWhole(ctx context.Context, standby Cluster, layout payments.Layout, at Sighting) (*Snapshot, error) {
	s, err := ReadAt(ctx, standby, layout, at)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	var nodes int
	group, ctx := errgroup.WithContext(ctx)
	for node, conninfo := range standby {
		group.Go(func() error {
			conn, err := pgx.Connect(ctx, conninfo)
			if err != nil {
				return err
			}
			defer conn.Close(ctx)
			others, err := s.readOthers(ctx, conn, node, at.D)
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			s.Others = append(s.Others, others...)
			return conn.QueryRow(ctx, "SELECT nodes FROM tidemark.sync_points WHERE d = $1", at.D).Scan(&nodes)
		})
	}
	if err = group.Wait(); nodes == len(standby) {
		s.Nodes = slices.Sorted(maps.Keys(standby))
	}
	return s, err
}

// ReadTables reads a cluster's tables as they are. Nothing may be writing, and they must equal the snapshot at u.
func ReadTables(ctx context.Context, name string, cluster Cluster, layout payments.Layout, u int64) (*Snapshot, error) {
	s := &Snapshot{Name: name, U: u}
	const list = `SELECT nspname::text, true FROM pg_namespace WHERE to_regclass(quote_ident(nspname) || '.bounds') IS NOT NULL`
	return s, s.read(ctx, cluster, layout, list, func(table string, _ bool) string { return table })
}

// readersPerNode is how many connections read one node.
const readersPerNode = 2

// read takes a query that lists the schemas with payments, and says of each whether its tables still have those names.
func (s *Snapshot) read(ctx context.Context, cluster Cluster, layout payments.Layout, list string, source func(table string, present bool) string) error {
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	for node, conninfo := range cluster {
		for reader := range readersPerNode {
			group.Go(func() error {
				conn, err := pgx.Connect(ctx, conninfo)
				if err != nil {
					return err
				}
				defer conn.Close(ctx)
				rows, _ := conn.Query(ctx, `SELECT * FROM (`+list+`) l (name, present)
					WHERE name ~ '^shard_\d+$' AND abs(hashtext(name) % $1) = $2`, readersPerNode, reader)
				shards, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct {
					Name    string
					Present bool
				}])
				if err != nil {
					return err
				}
				for _, listed := range shards {
					name := listed.Name
					shard := Shard{Name: name, Node: node}
					if err := shard.read(ctx, conn, layout, func(table string) string { return source(table, listed.Present) }); err != nil {
						return fmt.Errorf("could not read %s on %s: %w", name, node, err)
					}
					mu.Lock()
					s.Shards = append(s.Shards, shard)
					mu.Unlock()
				}
				return nil
			})
		}
	}
	return group.Wait()
}

func (s *Shard) read(ctx context.Context, conn *pgx.Conn, layout payments.Layout, source func(table string) string) error {
	each := func(columns, table string, into []any, visit func() error) error {
		rows, _ := conn.Query(ctx, "SELECT "+columns+" FROM "+source(s.Name+"."+table), pgx.QueryExecModeDescribeExec)
		_, err := pgx.ForEachRow(rows, into, visit)
		if from, ok := withoutPresentTypes(s.Name+"."+table, err); ok {
			rows, _ = conn.Query(ctx, "SELECT "+columns+" FROM "+from, pgx.QueryExecModeDescribeExec)
			_, err = pgx.ForEachRow(rows, into, visit)
		}
		return err
	}
	ranges := 0
	if err := each("first_account, end_account", "bounds", []any{&s.First, &s.End}, func() error { ranges++; return nil }); err != nil {
		return err
	}
	if ranges > 1 {
		s.First, s.End = -1, 0 // fits nowhere, and so is reported
	}

	var text string
	var account AccountRow
	if err := each("id, balance, holder", "accounts", []any{&account.ID, &account.Balance, &text}, func() error {
		account.AlteredText = text != layout.Holder(account.ID)
		s.Accounts = append(s.Accounts, account)
		return nil
	}); err != nil {
		return err
	}

	var row LedgerRow
	var created time.Time
	return each("id, account, counterparty, amount, created_at, memo", "ledger",
		[]any{&row.ID, &row.Account, &row.Counterparty, &row.Amount, &created, &text}, func() error {
			row.CreatedAt, row.AlteredText = created.UnixMicro(), text != layout.Memo(row.ID)
			s.Ledger = append(s.Ledger, row)
			return nil
		})
}

// ReadListing reads a server's table of sync points.
func ReadListing(ctx context.Context, source, conninfo string) (Listing, error) {
	listing := Listing{Source: source, Whole: true}
	conn, err := pgx.Connect(ctx, conninfo)
	if err != nil {
		return listing, err
	}
	defer conn.Close(ctx)
	rows, _ := conn.Query(ctx, `SELECT number, epoch, u, d, replace(checksum::text, '\x', ''), time, nodes, replace(previous::text, '\x', ''),
		       coalesce(back_to, 0), skipped, coalesce(commits, ''), coalesce(lost_until, 0)
		FROM tidemark.sync_points ORDER BY number`)
	var p Point
	var link Link
	var at time.Time
	_, err = pgx.ForEachRow(rows, []any{&p.Number, &p.Epoch, &p.U, &p.D, &p.Checksum, &at, &link.Nodes, &link.Previous, &link.BackTo, &p.Skipped, &link.Commits, &link.LostUntil}, func() error {
		link.Time = at.UnixMicro()
		listing.Points, listing.Links = append(listing.Points, p), append(listing.Links, link)
		return nil
	})
	return listing, err
}
