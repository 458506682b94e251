package lease

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

func TestARestartedServerGetsNoLeaseWhileItsClockStandsAhead(t *testing.T) {
	role := fleet.Role{Epoch: 1, Reign: 1, Phase: fleet.Open, Primary: "east", Nodes: []fleet.NodeName{"n"}}
	r := renewer{cluster: "east", node: "n", role: role}
	const ceiling = fleet.Timestamp(1_000_000)
	for clock, withheld := range map[fleet.Timestamp]bool{ceiling: true, ceiling + 50: true, ceiling + 100_000: false} {
		o := Observation{State: database.State{Side: fleet.Primary, Reign: 1, Ceiling: 2 * ceiling, BootCeiling: ceiling, Clock: clock}}
		if _, err := r.ask(time.Now(), o); problem.Has(err, Withheld) != withheld {
			t.Errorf("with the clock %v beyond the old ceiling: %v", clock.Sub(ceiling), err)
		}
	}
}
