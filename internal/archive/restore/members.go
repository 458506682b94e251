package restore

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
)

// lookupPatience bounds the wait for the names of the deployment's servers, whose region may be gone.
const lookupPatience = 2 * time.Second

// open lets the target take writes once it is released, and reports whether it will. A server of the deployment that has a new
// disk looks like any other empty one. It stays fenced, since applications can find it and the other cluster may be the primary.
func (n *node) open(ctx context.Context, members []config.Server) (opens bool, err error) {
	if !isAmong(ctx, n.conn, members) {
		if err := database.MakeOrdinary(ctx, n.conn); err != nil {
			return false, err
		}
	}
	err = n.conn.QueryRow(ctx, `SELECT NOT tidemark.enrolment_required()`).Scan(&opens)
	return opens, err
}

// isAmong reports whether a connection leads to the address of one of some servers. None of them has to be up.
func isAmong(ctx context.Context, conn *pgx.Conn, servers []config.Server) bool {
	ctx, cancel := context.WithTimeout(ctx, lookupPatience)
	defer cancel()
	own := conn.Config()
	address, _, _ := net.SplitHostPort(conn.PgConn().Conn().RemoteAddr().String())
	var found atomic.Bool
	var lookups sync.WaitGroup
	for _, server := range servers {
		listed, err := pgx.ParseConfig(server.Conninfo)
		if err != nil || listed.Port != own.Port {
			continue
		}
		if listed.Host == own.Host {
			return true
		}
		lookups.Go(func() {
			if addresses, _ := net.DefaultResolver.LookupHost(ctx, listed.Host); slices.Contains(addresses, address) {
				found.Store(true)
			}
		})
	}
	lookups.Wait()
	return found.Load()
}
