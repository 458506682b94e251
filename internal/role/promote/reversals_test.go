package promote

import (
	"log/slog"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestEachPrimaryThatStartsFromOneBaseGoesBeyondTheOneBefore(t *testing.T) {
	n := startSequenceNode(t)
	n.run(`CREATE SEQUENCE s MAXVALUE 9999999`)
	contents := n.sawOnly(1, 1)
	n.run(`SET search_path = pg_catalog`)
	pgtest.Must(t, history.TrySequences(t.Context(), n.conn))
	env := lease.Env{Log: slog.New(slog.DiscardHandler)}
	role := fleet.Role{Reign: 1, Base: fleet.Marker{Number: 7, Epoch: 1}, Diverged: true, Lease: 6 * time.Second}.Upgrade()
	var lastValue, lastXid int64
	for range 4 {
		role.Reversals = role.ReversalsAfter(role.Base, fleet.Across)
		role.Reign++
		n.run(`SELECT setval('public.s', 1)`) // as on the twin
		pgtest.Must(t, moveSequences(t.Context(), env, n.conn, n.term, role, contents))
		pgtest.Must(t, raiseXids(t.Context(), env, n.conn, role, contents))
		value, xid := n.ask(`SELECT nextval('public.s')`), n.ask(`SELECT tidemark.next_xid()`)
		if value <= lastValue || xid <= lastXid {
			t.Fatalf("reign %d begins with the value %d and the id %d, and the one before may have reached %d and %d", role.Reign, value, xid, lastValue, lastXid)
		}
		lastValue, lastXid = value+3000, xid+1<<32
	}
}
