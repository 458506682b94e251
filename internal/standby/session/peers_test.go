package session

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/standby/spool"
)

func TestWhatCountsAsASecondMachine(t *testing.T) {
	lineage := spool.Lineage{Reign: 1}
	own := spool.Holding{Lineage: lineage, Final: 20, Durable: 40, Received: 40}
	for name, c := range map[string]struct {
		replicasLog, replicasSpool, claimed, twice fleet.Timestamp
		alone                                      bool
	}{
		"a replica that is in step":            {20, 30, 30, 30, false},
		"a replica whose agent is down":        {20, 0, 20, 20, false},
		"a replica whose server is down":       {10, 30, 30, 10, true},
		"a replica that has not been heard of": {0, 30, 30, 0, true},
		"a replica that has lost its spool":    {20, 0, 30, 20, true},
	} {
		r := &Receiver{server: config.Server{Name: "a"}, leader: "a", reign: 1}
		r.peers = map[fleet.ServerName]spool.Holding{"b": {Lineage: lineage, Final: min(own.Final, c.replicasSpool), Durable: c.replicasSpool}}
		r.confirm.onReplica = func() fleet.Timestamp { return c.replicasLog }
		if twice, why := r.securedTwice(own, r.secured(own)), r.securedAlone(own, c.claimed); twice != c.twice || (why != "") != c.alone {
			t.Errorf("with %s, two machines hold up to %d, and status says %q", name, twice, why)
		}
	}
}
