package agent

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

const healthTimeout = time.Second

// health tells a load balancer whether to send writes to the server. It asks the server's own fence each time, so it
// cannot outlive a lease, and it needs nothing from etcd.
type health struct {
	server config.Server

	mu   sync.Mutex // so that no number of callers takes more than one connection
	conn *pgx.Conn
}

func (h *health) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), healthTimeout)
	defer cancel()
	w.Header().Set("Cache-Control", "no-store")
	switch state, stall, err := h.read(ctx); {
	case database.ServerError(err).Code != "":
		http.Error(w, "the server says: "+database.ServerError(err).Message, http.StatusServiceUnavailable)
	case err != nil:
		http.Error(w, "the server does not answer", http.StatusServiceUnavailable)
	case stall != "":
		http.Error(w, "stalled: "+stall, http.StatusServiceUnavailable)
	case !state.Enrolled || !state.Writable:
		http.Error(w, "fenced", http.StatusServiceUnavailable)
	default:
		fmt.Fprintf(w, "writable in epoch %d\n", state.Epoch)
	}
}

// connect is for the holder of h.mu.
func (h *health) connect(ctx context.Context) (err error) {
	if h.conn == nil || h.conn.IsClosed() {
		h.conn, err = database.Connect(ctx, h.server, "health")
	}
	return err
}

func (h *health) read(ctx context.Context) (state database.State, stall string, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if err := h.connect(ctx); err != nil {
		return state, "", err
	}
	state, err = database.ReadState(ctx, h.conn)
	if err != nil {
		return state, "", err
	}
	if !state.Writable {
		err = h.conn.QueryRow(ctx, `SELECT coalesce(tidemark.write_stall(), '')`).Scan(&stall)
	} else if state.Side == fleet.Primary {
		err = h.conn.QueryRow(ctx, openStall, state.Ceiling, state.LeaseLeft > 0).Scan(&stall)
	}
	return state, stall, err
}

// openStall finds a server whose fence is open, but on which no commit can return.
//
// If its lease has ended by the wall clock alone, it may have been frozen and deposed, and writes wait for a renewal.
//
// The clock's ceiling is committed four times a second. If it is overdue and the fence has not closed for that, then its commit
// is waiting for a synchronous replica.
//
// If it was frozen with all its clocks, only another machine can tell, and current_epoch() asks one.
const openStall = `
SELECT CASE WHEN $2 AND tidemark.lease_wall_ms() = 0 THEN 'the lease has ended by the wall clock, and writes are waiting for a renewal'
            WHEN tidemark.next_ceiling() - $1 > 1000 * setting::bigint THEN 'commits are waiting for a synchronous replica'
            WHEN tidemark.current_epoch() IS NULL THEN 'no other machine confirms the lease'
            ELSE '' END
FROM pg_settings WHERE name = 'tidemark.stall_timeout'`
