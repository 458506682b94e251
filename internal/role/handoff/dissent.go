package handoff

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/stale"
	"github.com/tidemark-db/tidemark/internal/store"
)

// A server that knows more than etcd shows that etcd has gone back, or else its machine is stolen and its records are forged.
// stale.Promoting says when a single node is outvoted. It is then treated like one that does not answer: with --accept-loss a failover
// goes ahead, and that node stays closed.

// dissent is the claim of one node of the standby that etcd has gone back.
type dissent struct {
	node    fleet.NodeName
	servers []string
	claim   error
}

// judgePins compares etcd with what the standby's servers know, and its coordinators have overheard. It gives a dissent that is outvoted,
// and refuses any other.
func judgePins(servers []config.Server, known map[fleet.ServerName]database.Pins, etcd store.Standing, disbelieved fleet.NodeName, overheard ...stale.Witness) (*dissent, error) {
	witnesses := slices.Clone(overheard)
	for _, server := range servers {
		witnesses = append(witnesses, known[server.Name].Witness(string(server.Name), server.Node))
	}
	verdict := stale.Judge(stale.Etcd{Role: etcd.Role, Head: etcd.Head.Marker}, stale.Promoting(disbelieved), witnesses...)
	if verdict.Lone == "" {
		return nil, verdict.Err()
	}
	d := &dissent{node: verdict.Lone, claim: stale.Refuse(verdict.Claims[0].Fact)}
	for _, claim := range verdict.Claims {
		d.servers = append(d.servers, claim.Name)
	}
	if !verdict.Stale {
		return d, nil
	}
	refusal := problem.New(database.StaleEtcd, "%w", d.claim).WithDetail("Only %s says so.", d.who())
	if verdict.Agreeing == 0 {
		return nil, refusal.WithHint("%s No other node that answers agrees with etcd.", database.RebuildHint)
	}
	return nil, refusal.WithHint("%s If you are certain that etcd is well and that those records are forged, "+
		"a failover with --accept-loss --disbelieve %s goes ahead without that node.", database.RebuildHint, d.node)
}

func (d *dissent) who() string { return strings.Join(d.servers, " and ") }

func (d *dissent) refusal() error {
	return problem.New(database.StaleEtcd, "%w", d.claim).WithDetail("Only %s says so, and the other nodes agree with etcd.", d.who()).
		WithHint("%s If etcd is well, those records are forged: a failover with --accept-loss goes ahead without that node.", database.RebuildHint)
}

func (d *dissent) loss() string {
	return fmt.Sprintf("%s says that etcd has gone back, and no other node does. It may stay closed.", d.who())
}
