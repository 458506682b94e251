package trial

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/rig"
)

const strayPause = 250 * time.Millisecond

// strayWrite needs nothing in the database and leaves nothing behind, so it does no harm if it meets a server that
// has just become the primary.
const strayWrite = `BEGIN READ WRITE; CREATE SCHEMA stray; DROP SCHEMA stray; COMMIT`

// tryStrayWrites writes to a server whenever it should take no writes, until the context ends. A server that is added during
// the run is no part of the deployment until "tidemark init" has enrolled it, and nothing is promised of it before that.
func (t *Trial) tryStrayWrites(ctx context.Context, server rig.Server, added bool) {
	for enrolled := !added; !enrolled && Sleep(ctx, strayPause) == nil; {
		enrolled, _ = Ask[bool](ctx, server.AdminConninfo, "SELECT EXISTS (SELECT FROM tidemark.node)") // it may lack the extension yet
	}
	for Sleep(ctx, strayPause) == nil {
		conn, err := pgx.Connect(ctx, server.Conninfo)
		if err != nil {
			continue // servers come and go
		}
		for err == nil && Sleep(ctx, strayPause) == nil {
			if server.Cluster == t.Primary() && !t.hasAmnesia(server.Name) {
				continue
			}
			stray := oracle.Stray{Cluster: server.Cluster, Server: server.Name, Sent: Now()}
			_, err = conn.Exec(ctx, strayWrite)
			stray.Ended = Now()
			if err == nil {
				t.note(func(h *oracle.History) { h.Strays = append(h.Strays, stray) })
			} else if fenced(err) || recovering(err) {
				t.note(func(h *oracle.History) { h.StraysRefused++ })
				_, err = conn.Exec(ctx, "ROLLBACK")
			}
		}
		_ = conn.Close(ctx)
	}
}

// AddAmnesia notes that a server of the primary has just come back without commits that it had acknowledged. That
// lasts until the next handoff.
func (t *Trial) AddAmnesia(server string, since int64) {
	t.note(func(h *oracle.History) {
		h.Amnesias = append(h.Amnesias, oracle.Amnesia{Server: server, From: since, Until: math.MaxInt64})
	})
}

func (t *Trial) hasAmnesia(server string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.audit.Amnesias, func(a oracle.Amnesia) bool { return a.Server == server && a.Until == math.MaxInt64 })
}
