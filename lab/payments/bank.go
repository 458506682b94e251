package payments

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/singleflight"

	"github.com/tidemark-db/tidemark/client"
)

// Statement is SQL that runs on the node of one shard.
type Statement struct {
	Shard string
	SQL   string
	Args  []any
}

// Receipt is what became of a transaction.
type Receipt struct {
	Outcome         Outcome
	Timestamp       int64
	Cluster, Server string
	Protected       bool // as in Transfer
}

// Bounds says that a shard owns the accounts from First up to, but without, End.
type Bounds struct {
	Shard      string
	First, End int64
}

// Server is where an application reaches one PostgreSQL server.
type Server struct{ Name, Cluster, Node, Conninfo string }

// Fleet is the servers that hold the shards.
type Fleet interface {
	// Commit runs the statements in order, as one transaction.
	Commit(ctx context.Context, statements []Statement) (Receipt, error)
	// Bounds asks every shard which accounts it owns now.
	Bounds(ctx context.Context) ([]Bounds, error)
	Close()
}

// route is a shard, with its statements written out once.
type route struct {
	Bounds
	adjust, adjustAndEnter string
}

// Both statements fail if the account is not there, which undoes the transaction with no extra round trip.
const (
	adjustSQL = `WITH changed AS (UPDATE %[1]s.accounts SET balance = balance + $2 WHERE id = $1 RETURNING id)
		SELECT 1 / count(*) FROM changed`
	adjustAndEnterSQL = `WITH changed AS (UPDATE %[1]s.accounts SET balance = balance + $2 WHERE id = $1 RETURNING id)
		INSERT INTO %[1]s.ledger VALUES ($3, (SELECT id FROM changed), $4, $2, $5, $6)`
)

// moved reports whether an error says that an account, or its whole shard, has gone elsewhere.
func moved(err error) bool {
	const divisionByZero, notNull, noTable, noSchema = "22012", "23502", "42P01", "3F000"
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && slices.Contains([]string{divisionByZero, notNull, noTable, noSchema}, failure.Code) || errors.Is(err, client.ErrNoShard)
}

// Bank turns transfers into transactions, and follows accounts when their shard splits or moves.
type Bank struct {
	layout  Layout
	fleet   Fleet
	routes  atomic.Pointer[[]route] // sorted, with no gaps
	reading singleflight.Group
}

// OpenBank learns where the accounts are.
func OpenBank(ctx context.Context, layout Layout, fleet Fleet) (*Bank, error) {
	b := &Bank{layout: layout, fleet: fleet}
	return b, b.readRoutes(ctx)
}

func (b *Bank) readRoutes(ctx context.Context) error {
	bounds, err := b.fleet.Bounds(ctx)
	if err != nil {
		return err
	}
	slices.SortFunc(bounds, func(x, y Bounds) int { return cmp.Compare(x.First, y.First) })
	var routes []route
	var next int64
	for _, shard := range bounds {
		if shard.First == next && shard.End > next {
			routes = append(routes, route{shard, fmt.Sprintf(adjustSQL, shard.Shard), fmt.Sprintf(adjustAndEnterSQL, shard.Shard)})
			next = shard.End
		}
	}
	if next != b.layout.TotalAccounts() {
		// Nodes are not read at one instant, so a shard in mid-move can be missed.
		return fmt.Errorf("could not find the shard of account %d", next)
	}
	b.routes.Store(&routes)
	return nil
}

// rerouteWait spaces out attempts while a shard is on its way.
const rerouteWait = 20 * time.Millisecond

// Commit sends a transfer and notes its outcome in it. The error says why it was not acknowledged.
func (b *Bank) Commit(ctx context.Context, t *Transfer) error {
	if b.layout.Documents > 0 || b.layout.SlowClients {
		ctx = mayPause(ctx, t)
	}
	for {
		routes := b.routes.Load()
		t.Sent = time.Now().UnixMicro()
		receipt, err := b.fleet.Commit(ctx, b.statements(*routes, t))
		t.Ended = time.Now().UnixMicro()
		t.Outcome, t.Timestamp, t.Cluster, t.Server = receipt.Outcome, receipt.Timestamp, receipt.Cluster, receipt.Server
		t.Protected = receipt.Protected
		if t.Outcome != Refused || !moved(err) {
			return err
		}
		if b.routes.Load() == routes {
			// If this fails, the next attempt fails as this one did, and asks again.
			_, _, _ = b.reading.Do("", func() (any, error) { return nil, b.readRoutes(ctx) })
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(rerouteWait):
		}
	}
}

// statements locks the lower account first. No server can see a deadlock that spans nodes, so every transfer must take
// its locks in the same order.
func (b *Bank) statements(routes []route, t *Transfer) []Statement {
	find := func(account int64) *route {
		return &routes[sort.Search(len(routes), func(i int) bool { return routes[i].End > account })]
	}
	statements := make([]Statement, 0, 2)
	for _, e := range t.Entries() {
		r := find(e.Account)
		statements = append(statements, Statement{r.Shard, r.adjustAndEnter,
			[]any{e.Account, e.Amount, e.ID, e.Counterparty, time.UnixMicro(e.CreatedAt), b.layout.Memo(e.ID)}})
	}
	if !t.Cross {
		r := find(t.Credit)
		statements = append(statements, Statement{r.Shard, r.adjust, []any{t.Credit, t.Amount}})
	}
	if t.Credit < t.Debit {
		slices.Reverse(statements)
	}
	if b.layout.Documents > 0 {
		statements = append(statements, b.layout.documentStatements(statements[1].Shard, t)...)
	}
	return statements
}
