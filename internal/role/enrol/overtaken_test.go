package enrol

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// The removal has read the head at 100, and is frozen. By the time it wakes, a later etcd has published the batch at 200.
func TestARemovalThatWasOvertakenUndoesNothing(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	ctx := t.Context()
	s.Exec(`SELECT tidemark.enrol('d', 'west', 'n0', 'standby', 1, 'shard_*', '{}')`)
	server := config.Server{Name: "west-n0", Cluster: "west", Node: "n0", Conninfo: s.Conninfo("postgres")}
	conn, err := database.Connect(ctx, server, "test")
	pgtest.Must(t, err)
	defer database.Close(conn)
	old := fleet.Role{Primary: "east", Standby: "west", Epoch: 1, Reign: 1, Identity: fleet.NewIdentity(1, time.Now())}
	later := fleet.Role{Primary: "east", Standby: "west", Epoch: 2, Reign: 1, Identity: fleet.NewIdentity(2, time.Now())}
	pgtest.Must(t, database.PinRole(ctx, conn, later))
	_, err = conn.Exec(ctx, `
		INSERT INTO tidemark.batches (u, resume_lsn, mark, mark_lsn) VALUES (100, '0/0', 100, '0/0'), (200, '0/0', 200, '0/0');
		INSERT INTO tidemark.markers (number, epoch, u, d, time, nodes, checksum, previous) VALUES (1, 1, 100, 101, now(), 1, '', '')`)
	pgtest.Must(t, err)

	removal := Removal{Role: old, config: &config.Config{Deployment: "d"}}
	err = removal.retire(ctx, config.Node{Name: "n0", Servers: []config.Server{server}}, fleet.Marker{Number: 1, U: 100})
	var newest fleet.Timestamp
	pgtest.Must(t, conn.QueryRow(ctx, `SELECT max(u) FROM tidemark.batches`).Scan(&newest))
	if !problem.Has(err, database.StaleEtcd) || newest != 200 {
		t.Errorf("the removal has left the node at %d, and said: %v", newest, err)
	}
}
