package client

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// Outcome is what became of a transaction.
type Outcome int

const (
	// Refused means that nothing was committed, on any node. It is safe to run the transaction again.
	Refused Outcome = iota
	// Committed means that all of it is durable. Without [Client.WithMaxLoss] a failover can still lose it, and then says so.
	Committed
	// Unknown means that the commit was sent and no answer came. All of it happened or none did; look before retrying.
	Unknown
)

func (o Outcome) String() string { return [...]string{"refused", "committed", "unknown"}[o] }

// Errors wrap one of these as well as their cause, such as a *pgconn.PgError.
var (
	ErrRefused = errors.New("nothing was committed")
	ErrUnknown = errors.New("the outcome of the commit is unknown")
)

// ErrNoShard is the cause when no node has a shard.
var ErrNoShard = errors.New("no node has the shard")

// ErrAmbiguousShard is the cause when several nodes have a shard of that name, so that nothing says which is meant.
var ErrAmbiguousShard = errors.New("more than one node has the shard")

// errFenced is the cause when a read ran on a server that is not the primary, and so may be stale.
var errFenced = errors.New("the server is fenced")

// Receipt is returned with an error too.
type Receipt struct {
	Outcome Outcome
	// Timestamp is set if the transaction was committed and tried to write, even if it changed no row. It is in every sync
	// point whose U is at or above it.
	Timestamp Timestamp
	// Unprotected says that some node answered only because an operator has suspended tidemark.max_loss. A failover can lose what
	// the transaction has committed or found. That goes for an error too, such as a unique violation that shows an earlier attempt's row.
	Unprotected bool
	// Node, Server and Cluster say where the commit was sent, or would have been.
	Node, Server, Cluster string
}

func (r Receipt) explain(cause error) error {
	switch {
	case cause == nil:
		return nil
	case r.Outcome == Refused && sqlState(cause) == refusalCode:
		return fmt.Errorf("%w: %w: %w", ErrRefused, ErrMaxLoss, cause)
	case r.Outcome == Refused:
		return fmt.Errorf("%w: %w", ErrRefused, cause)
	case r.Outcome == Unknown:
		return fmt.Errorf("%w: %s: %w", ErrUnknown, r.Server, cause)
	}
	return fmt.Errorf("committed, but could not read a result: %w", cause)
}

func sqlState(err error) string {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Code
	}
	return ""
}

// provesRollback says whether err, in answer to the commit itself or to a statement before it, shows that the commit did
// not happen. Class 08 is how a pooler says that it lost the server. A server that ends the session during the commit
// may have got either side of it.
func provesRollback(err error, atCommit bool) bool {
	e, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || strings.HasPrefix(e.Code, "08") {
		return false
	}
	return !atCommit || e.SeverityUnlocalized == "ERROR"
}

func isFenced(err error) bool { return sqlState(err) == "25006" || errors.Is(err, errFenced) }

// isOvertaken says whether an agent took the transaction for abandoned, and had its home refuse it. The table tells that
// from a serialization failure of the caller's own statements, which is the caller's to handle.
func isOvertaken(err error) bool {
	e, ok := errors.AsType[*pgconn.PgError](err)
	return ok && e.Code == "40001" && e.SchemaName == "tidemark"
}

// isMissing says whether a table, a schema, a function or a type was not there, as after a shard has moved. A prepared statement looks up its
// parameters' types by their OIDs, which gives an internal error.
func isMissing(err error) bool {
	return slices.Contains([]string{"42P01", "3F000", "42883", "42704", "XX000"}, sqlState(err))
}
