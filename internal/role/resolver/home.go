package resolver

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
)

// decision is a home's final word.
type decision struct {
	GID       string
	Timestamp *int64   // nil if it is refused
	After     *int64   // the clock that the client passed to the home; nil if it is refused
	Deciders  []string // the login that committed, and its role at that moment; none for a superuser
	Age       *int64   // in microseconds, when the question reached the home; nil if that is not known

	askedAt time.Time // before the question was sent
}

// home is the node that decides some transactions.
type home struct {
	node config.Node
	conn *pgx.Conn // to the server that last answered
}

// resolve asks for all the decisions in one commit. Every resolver passes them sorted, so two cannot deadlock.
func (h *home) resolve(ctx context.Context, gids []string) ([]decision, error) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	if h.conn != nil {
		if decisions, err := ask(ctx, h.conn, gids); err == nil {
			return decisions, nil
		}
		h.close()
	}

	// After a leader move two servers may call themselves the leader, and the old one may be the quicker. Only the one
	// with the lease can answer, so all are asked.
	type answer struct {
		conn      *pgx.Conn
		decisions []decision
		err       error
	}
	answers := make(chan answer)
	for _, server := range h.node.Servers {
		go func() {
			var a answer
			if a.conn, a.err = database.Connect(ctx, server.As(database.PeerLogin), "resolver"); a.err == nil {
				a.decisions, a.err = ask(ctx, a.conn, gids)
			}
			answers <- a
		}()
	}
	var decisions []decision
	var failures []error
	for range h.node.Servers {
		a := <-answers
		if a.err == nil && h.conn == nil {
			h.conn, decisions = a.conn, a.decisions
			cancel()
		} else if failures = append(failures, a.err); a.conn != nil {
			database.Close(a.conn)
		}
	}
	if h.conn == nil {
		return nil, fmt.Errorf("could not ask node %q about its transactions: %w", h.node.Name, errors.Join(failures...))
	}
	return decisions, nil
}

// ask reads to the end of the reply, which comes only once the answers are durable.
func ask(ctx context.Context, conn *pgx.Conn, gids []string) ([]decision, error) {
	askedAt := time.Now()
	rows, _ := conn.Query(ctx, `SELECT gid, ts, after, deciders, age FROM unnest($1::text[]) gid, tidemark.peer_resolve(gid)`, pgx.QueryExecModeExec, gids)
	decisions, err := pgx.CollectRows(rows, pgx.RowToStructByPos[decision])
	for i := range decisions {
		decisions[i].askedAt = askedAt
	}
	return decisions, err
}

func (h *home) close() {
	if h.conn != nil {
		database.Close(h.conn)
		h.conn = nil
	}
}
