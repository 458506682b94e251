package ledger

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
)

const (
	// Fewer markers than this are not worth a connection across the link.
	worthTwin = 50
	// twinPatience bounds the wait for one page from a twin that has gone silent.
	twinPatience = 3 * time.Second
)

// twinFirst spares the sources that all nodes share.
//
// After a handoff every node of the old primary lacks the same markers at the same moment. If each read them from etcd
// and then from the first node that has them, those two would send a copy for every node of the fleet, just when the new
// primary needs its first leases. Each node's twin has them too.
type twinFirst struct {
	Recent
	twin Source
	base uint64
}

// TwinFirst is recent for one node of role's standby. It asks the node's twin for markers from before the reign, and
// recent for whatever the twin does not give.
func TwinFirst(recent Recent, cfg *config.Config, role fleet.Role, node fleet.NodeName) Recent {
	return twinFirst{recent, leaderTable(cfg.Cluster(role.Primary).Node(node)), role.Base.Number}
}

func (t twinFirst) Markers(ctx context.Context, from uint64, limit int) ([]fleet.Marker, error) {
	if from+worthTwin <= t.base {
		if markers, err := t.twin.Markers(ctx, from, int(min(uint64(limit), t.base-from+1))); err == nil && startsAt(markers, from) {
			return unbroken(markers), nil
		}
	}
	return t.Recent.Markers(ctx, from, limit)
}

// leaderTable is the markers of one node.
type leaderTable config.Node

func (node leaderTable) Markers(ctx context.Context, from uint64, limit int) ([]fleet.Marker, error) {
	ctx, cancel := context.WithTimeout(ctx, twinPatience)
	defer cancel()
	conn, _, err := database.ConnectLeader(ctx, config.Node(node).As(database.PeerLogin), "markers")
	if err != nil {
		return nil, err
	}
	defer database.Close(conn)
	return history.Markers(ctx, conn, from, limit)
}
