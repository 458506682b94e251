package handoff

import (
	"fmt"
	"strings"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
)

// A server that knows more than etcd shows that etcd has gone back, or else its machine is stolen and its records are forged. One
// stolen machine must not keep the other nodes from being promoted. So a single node that any other contradicts is treated like one that
// does not answer: with --accept-loss a failover goes ahead, and that node stays closed. That holds only for a claim that can cost nothing
// if it is true: a later epoch of this same etcd, in which the node took no writes and stored no sync point.
//
// If any other claim is true, there might be a second etcd that gives the primary its leases, or the numbers of sync points might be
// used twice. No answer of any machine tells it from a forged one. So it is passed over only if the operator names that very node.

// outvotedBy is how many other nodes must answer, and agree with etcd. It takes no majority, since the claim may be passed over
// even if it is true. But with no other node, nobody could be promoted.
const outvotedBy = 1

// dissent is the claim of one node of the standby that etcd has gone back.
type dissent struct {
	node    fleet.NodeName
	servers []string
	claim   error
}

// judgePins compares etcd with what the standby's servers know. It gives a dissent that is outvoted, and refuses any other.
func judgePins(servers []config.Server, known map[fleet.ServerName]database.Pins, etcd store.Standing, disbelieved fleet.NodeName) (*dissent, error) {
	var d dissent
	agreeing := map[fleet.NodeName]bool{}
	sameEtcd := true
	for _, server := range servers {
		pins := known[server.Name]
		claim := pins.Check(etcd.Role, etcd.Head.Marker)
		switch {
		case claim == nil && pins.Role.Identity == etcd.Role.Identity.ID:
			agreeing[server.Node] = true
		case claim == nil:
		case d.node != "" && d.node != server.Node:
			return nil, claim
		default:
			d = dissent{node: server.Node, servers: append(d.servers, string(server.Name)), claim: claim}
			sameEtcd = sameEtcd && pins.Role.Identity == etcd.Role.Identity.ID && !pins.Led.Contradicts(etcd.Role) && pins.Point <= etcd.Head.Number
		}
	}
	delete(agreeing, d.node)
	switch {
	case d.node == "":
		return nil, nil
	case (sameEtcd || d.node == disbelieved) && len(agreeing) >= outvotedBy:
		return &d, nil
	}
	refusal := problem.New(database.StaleEtcd, "%w", d.claim).WithDetail("Only %s says so.", d.who())
	if len(agreeing) < outvotedBy {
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
