package lease

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// replayed is what a server says that it has of its leader's log. Only a replica has a timeline.
type replayed struct {
	name     fleet.ServerName
	answers  bool
	life     string
	through  fleet.LSN
	received fleet.LSN
	timeline uint32
}

func askReplayed(ctx context.Context, server config.Server) (r replayed) {
	r.name = server.Name
	conn, err := database.Connect(ctx, server, "admission")
	if err != nil {
		return r
	}
	defer database.Close(conn)
	if conn.PgConn().ParameterStatus("in_hot_standby") == "on" {
		err = conn.QueryRow(ctx, `SELECT life, through, timeline, coalesce(pg_last_wal_receive_lsn() - '0/0', 0)::bigint FROM tidemark.lease_replayed()`).
			Scan(&r.life, &r.through, &r.timeline, &r.received)
	}
	r.answers = err == nil || errors.Is(err, pgx.ErrNoRows)
	return r
}
