package timekeeper

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// Most is how many timekeepers a server has room for, and usual how many it is given unless the first node has more servers.
	Most  = 8
	usual = 3
	// patience bounds each call to a timekeeper or to the server.
	patience = 2 * time.Second
)

// Process is one that keeps time.
type Process struct{ Name, Address string }

// Of lists the timekeepers of a role record's primary. They include the agents of all the first node's servers. One of those has to run
// for there to be a sync point at all, so no failure of other processes stops sync points.
func Of(cfg *config.Config, role fleet.Role) (all []Process) {
	if len(role.Nodes) < 2 {
		return nil
	}
	cluster := cfg.Cluster(role.Primary)
	addAgents := func(node fleet.NodeName) {
		for _, server := range cluster.Node(node).Servers {
			all = append(all, Process{string(server.Name), server.Address})
		}
	}
	addAgents(role.Nodes[0])
	wanted := min(max(len(all), usual), Most)
	for _, c := range cluster.Coordinators {
		all = append(all, Process{c.Name, c.Address})
	}
	for _, node := range role.Nodes[1:min(usual, len(role.Nodes))] {
		addAgents(node)
	}
	return all[:min(len(all), wanted)]
}

// Known is what a server says of its timekeepers.
type Known struct {
	// Names is nil until this life of the server has been given a list. Silent are those that answer no datagrams.
	Names  []string `json:"names"`
	Silent []string `json:"silent"`
}

// Introducer keeps one server in touch with its timekeepers. It is a part of whoever renews that server's lease, and belongs to one goroutine.
type Introducer struct {
	Config    *config.Config
	Server    config.Server
	Transport *transport.Transport

	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
	busy    [Most]sync.Mutex
}

// Introduce gives the server its list, and looks for the silent ones in the background. While all is well it does nothing.
func (i *Introducer) Introduce(ctx context.Context, q database.Querier, role fleet.Role, known Known) error {
	if fresh, err := i.Config.Reload(); err == nil {
		i.Config = fresh
	}
	all, names := Of(i.Config, role), []string{}
	for _, p := range all {
		names = append(names, p.Name)
	}
	if known.Names == nil || !slices.Equal(known.Names, names) {
		if _, err := q.Exec(ctx, `SELECT tidemark.lease_timekeeper(place, coalesce(($1::text[])[place], '')) FROM generate_series(1, $2::int) place`, names, Most); err != nil {
			return err
		}
		known.Silent = names
	}
	if i.ctx == nil {
		i.ctx, i.stop = context.WithCancel(context.Background())
	}
	for place, p := range all {
		if slices.Contains(known.Silent, p.Name) && i.busy[place].TryLock() {
			i.running.Go(func() {
				defer i.busy[place].Unlock()
				_ = i.attend(i.ctx, place+1, p) // the next renewal tries again, and status names a server that hears no timekeeper
			})
		}
	}
	return nil
}

// Close ends the work in the background.
func (i *Introducer) Close() {
	if i.stop != nil {
		i.stop()
		i.running.Wait()
	}
}

// attend gives the server the way to a timekeeper. It then carries their messages by TLS, until datagrams pass or the timekeeper fails.
func (i *Introducer) attend(ctx context.Context, place int, p Process) error {
	channel, err := i.Transport.Shared(p.Address)
	if err != nil {
		return err
	}
	keeper := wire.NewTimekeeperClient(channel)
	starting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var at peer.Peer
	enlisted, err := keeper.Enlist(starting, &wire.EnlistRequest{}, grpc.Peer(&at))
	if err != nil {
		return err
	}
	address, known := at.Addr.(*net.TCPAddr)
	if !known {
		return errors.New("the timekeeper has no address for datagrams")
	}
	conn, err := database.Connect(starting, i.Server, "time")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	_, err = conn.Exec(starting, `SELECT tidemark.lease_timekeeper($1, $2, $3, $4, $5)`,
		place, p.Name, address.AddrPort().Addr().Unmap().String(), address.Port, enlisted.Key)
	// A coordinator would have to do this for every server whose agent is down, and no sync point comes then anyway.
	for text := []byte{}; err == nil && i.Server.Login == "" && text != nil; {
		text, err = carry(ctx, conn, keeper, place, text)
	}
	return err
}

// carry hands in an answer, and gives that to the server's next question, or nil if it has none.
func carry(ctx context.Context, q database.Querier, keeper wire.TimekeeperClient, place int, answer []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var question []byte
	if err := q.QueryRow(ctx, `SELECT tidemark.carry_time($1, $2)`, place, answer).Scan(&question); err != nil || question == nil {
		return nil, err
	}
	reply, err := keeper.Ask(ctx, &wire.Datagram{Text: question})
	return reply.GetText(), err
}

// Verdicts gives the lines that a primary's leader has lately found sound. Its extension must have format 4.
func Verdicts(ctx context.Context, q database.Querier) (runs []byte, err error) {
	err = q.QueryRow(ctx, `SELECT runs FROM tidemark.timekeepers()`).Scan(&runs)
	return runs, err
}
