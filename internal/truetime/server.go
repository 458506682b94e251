package truetime

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// Unagreed is the code for a process that has not found a majority of clocks that agree.
const Unagreed problem.Code = "time_unagreed"

const (
	tellEvery = time.Second
	// slowestReading bounds the error that a slow or paused process adds to the time that it hands on.
	slowestReading = Tolerance / 2
	readingTries   = 5
)

var errSlow = errors.New("could not tell the server the time: it answers too slowly")

// Tell hands the agreed time to a server.
//
// The time is paired with a reading of the server's monotonic clock, so it stays right however late the second statement
// arrives.
func (c *Clock) Tell(ctx context.Context, q database.Querier) error {
	for range readingTries {
		before, known := c.Now()
		if !known {
			return problem.New(Unagreed, "cannot tell the server the time: no majority of the deployment's wall clocks agrees on one").
				WithHint("At least one other machine must answer, with a coordinator, an agent or a member of etcd. If one does, mend NTP.")
		}
		asked := time.Now()
		var monotonic int64
		if err := q.QueryRow(ctx, `SELECT tidemark.lease_monotonic()`).Scan(&monotonic); err != nil {
			return err
		}
		if took := time.Since(asked); took/2 <= slowestReading {
			_, err := q.Exec(ctx, `SELECT tidemark.lease_set_time($1, $2)`, monotonic, before.Add(took/2).UnixMicro())
			return err
		}
	}
	return errSlow
}

// KeepTelling tells an agent's own server the time until ctx ends, whatever its side, and also while it is a replica. It
// reports no failure: a server that is down or not enrolled has its own warning.
func (c *Clock) KeepTelling(ctx context.Context, server config.Server) error {
	if _, err := c.Await(ctx); err != nil {
		return err
	}
	for {
		if conn, err := database.Connect(ctx, server, "time"); err == nil {
			_ = supervise.Every(ctx, tellEvery, func(ctx context.Context) error { return c.Tell(ctx, conn) })
			database.Close(conn)
		}
		if err := supervise.Pause(ctx, tellEvery); err != nil {
			return err
		}
	}
}
