package rejoin

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestARejoinAsksForNoForkFromBeforeTheLastInit(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	ctx := t.Context()
	conn, err := database.Connect(ctx, config.Server{Name: "east-n0", Conninfo: s.Conninfo("postgres")}, "test")
	pgtest.Must(t, err)
	defer database.Close(conn)
	for _, c := range []struct {
		name             string
		begun, led, want fleet.Epoch
	}{
		{name: "it has led since the first init", begun: 1, want: 2},
		{name: "an older release began the deployment", want: 2},
		{name: "its extension was dropped before a second init", begun: 4, want: 5},
		{name: "it kept its extension", begun: 4, led: 3, want: 5},
		{name: "it has been promoted since", begun: 4, led: 6, want: 7},
	} {
		if c.led != 0 {
			_, err := conn.Exec(ctx, `INSERT INTO tidemark.reigns (reign, base_u, pin) VALUES ($1, 100, '0/1')`, int64(c.led))
			pgtest.Must(t, err)
		}
		f := &follower{role: fleet.Role{FirstEpoch: c.begun, Reign: 8}}
		if since, err := f.forksSince(ctx, conn); err != nil || since != c.want {
			t.Errorf("%s: it asks for the forks from reign %d on, and not %d: %v", c.name, since, c.want, err)
		}
	}
}
