package rebuild

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// An etcd that is only a little old goes on renewing the primary's leases. If a node kept its lease through the rebuild, it
// would accept the old epoch after another node had opened the new one.
func TestFencingEndsThePrimarysLeaseInTheOldEpoch(t *testing.T) {
	s := pgtest.Start(t)
	s.Exec(`CREATE TABLE t (n int)`)
	s.Exec(`SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'shard_*', '{}')`)
	s.Exec(`SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 600000, 20000)`)
	const write = `SET tidemark.epoch = 1; INSERT INTO t VALUES (1)`
	s.Exec(write)

	leader := record{Server: config.Server{Name: "east-n0", Cluster: "east", Node: "n0", Conninfo: s.Conninfo("postgres")}}
	role := fleet.Role{Primary: "east", Standby: "west", Epoch: 2, Reign: 1, Identity: fleet.NewIdentity(2, time.Now())}
	pgtest.Must(t, fence(t.Context(), leader, role))

	if _, err := s.Connect("postgres").Exec(t.Context(), write); database.ServerError(err).Code != "25006" {
		t.Errorf("a write in the old epoch gave %v", err)
	}
}
