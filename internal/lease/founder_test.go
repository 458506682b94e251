package lease

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// Each round has a keeper of its own, so all that is remembered lies in the server.
func TestAFounderThatIsAloneAgainGivesNoLease(t *testing.T) {
	s := pgtest.Start(t)
	s.Exec(`SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'shard_*', '{}')`)
	server := config.Server{Name: "east-n0", Cluster: "east", Node: "n0", Conninfo: s.Conninfo("postgres")}
	role := fleet.Role{Primary: "east", Epoch: 2, Reign: 1, Lease: time.Minute, Grid: fleet.Grid(20 * time.Millisecond), Identity: fleet.NewIdentity(2, time.Now())}
	renew := func(voters int) error {
		k := newKeeper(Env{Server: server}, role)
		defer k.disconnect()
		pgtest.Must(t, k.connect(t.Context()))
		pgtest.Must(t, database.PinRole(t.Context(), k.conn, role))
		var token int64
		pgtest.Must(t, k.conn.QueryRow(t.Context(), `SELECT tidemark.lease_begin()`).Scan(&token))
		o, err := Observe(t.Context(), k.conn, server.Name)
		pgtest.Must(t, err)
		verdict := store.Verdict{Allowed: true, Etcd: "founded", Role: role, Voters: voters}
		if _, err := k.hear(time.Now(), o, store.Renewal{}, verdict); err != nil {
			return err
		}
		_, err = k.redeem(t.Context(), token, o, verdict)
		return err
	}
	for _, voters := range []int{1, 1, 2, 3} {
		pgtest.Must(t, renew(voters))
	}
	if err := renew(1); !problem.Has(err, store.ForeignEtcd) {
		t.Fatalf("the founder is alone again, and the renewal gave: %v", err)
	}
	role.Epoch = 3
	role.Identity = fleet.NewIdentity(3, time.Now())
	if err := renew(1); err != nil {
		t.Fatalf("after another rebuild: %v", err)
	}
}
