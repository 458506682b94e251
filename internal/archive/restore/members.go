package restore

import (
	"context"
	"errors"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
)

// lookupPatience bounds the wait for the names of the deployment's servers, whose region may be gone.
const lookupPatience = 2 * time.Second

// members are the deployment's own servers.
type members struct {
	servers []config.Server
	// identities asks those that are up who they are, once.
	identities func() []string
}

func newMembers(ctx context.Context, servers []config.Server) members {
	return members{servers, sync.OnceValue(func() []string { return identitiesOf(ctx, servers) })}
}

// open lets the target take writes once it is released, and reports whether it will. A server of the deployment that has a new
// disk looks like any other empty one. It stays fenced, since applications can find it and the other cluster may be the primary.
func (n *node) open(ctx context.Context, m members) (opens bool, err error) {
	target, err := identify(ctx, n.conn)
	if err != nil {
		return false, err
	}
	if !m.haveAddressOf(ctx, target) && !m.answerAs(target) {
		if err := database.MakeOrdinary(ctx, n.conn); err != nil {
			return false, err
		}
	}
	err = n.conn.QueryRow(ctx, `SELECT NOT tidemark.enrolment_required()`).Scan(&opens)
	return opens, err
}

// identified is what a server can be known by. The way to it may lead through a Unix socket, a proxy or a tunnel.
type identified struct {
	identity string
	// endpoints have the form host:port.
	endpoints []string
}

func endpoint(host string, port uint16) string {
	return net.JoinHostPort(host, strconv.Itoa(int(port)))
}

// identify takes the address that was dialled, and the one that the server itself sees.
func identify(ctx context.Context, conn *pgx.Conn) (s identified, err error) {
	var host string
	var port uint16
	err = conn.QueryRow(ctx, `SELECT (`+selectIdentity+`), coalesce(host(inet_server_addr()), ''), current_setting('port')::int`).Scan(&s.identity, &host, &port)
	if err != nil {
		return s, err
	}
	dialled, reached := conn.Config(), conn.PgConn().Conn().RemoteAddr()
	s.endpoints = []string{endpoint(dialled.Host, dialled.Port), reached.String(), endpoint(host, port)}
	if reached.Network() != "unix" {
		return s, nil
	}
	own, err := net.InterfaceAddrs()
	for _, address := range own {
		if network, is := address.(*net.IPNet); is {
			s.endpoints = append(s.endpoints, endpoint(network.IP.String(), port))
		}
	}
	return s, err
}

// haveAddressOf needs no member to be up, or to let us in.
func (m members) haveAddressOf(ctx context.Context, s identified) bool {
	ctx, cancel := context.WithTimeout(ctx, lookupPatience)
	defer cancel()
	var found atomic.Bool
	var lookups sync.WaitGroup
	for _, server := range m.servers {
		listed, err := pgx.ParseConfig(server.Conninfo)
		if err != nil {
			continue // nobody could connect by that entry
		}
		lookups.Go(func() {
			hosts, _ := net.DefaultResolver.LookupHost(ctx, listed.Host)
			if slices.ContainsFunc(append(hosts, listed.Host), func(host string) bool { return slices.Contains(s.endpoints, endpoint(host, listed.Port)) }) {
				found.Store(true)
			}
		})
	}
	lookups.Wait()
	return found.Load()
}

// answerAs reports whether a member is that very server. One that is silent is taken to be another: the target does answer, and a
// restore must work when the deployment is gone.
func (m members) answerAs(s identified) bool { return slices.Contains(m.identities(), s.identity) }

// selectIdentity tells a running server from its replicas and its clones too.
const selectIdentity = `SELECT concat(system_identifier, ' ', extract(epoch FROM pg_postmaster_start_time())) FROM pg_control_system()`

// identitiesOf leaves empty those that do not answer soon, since their region may be gone.
func identitiesOf(ctx context.Context, servers []config.Server) []string {
	identities := make([]string, len(servers))
	isSlow := func(err error) bool { return pgconn.Timeout(err) || errors.Is(err, context.DeadlineExceeded) }
	var asking sync.WaitGroup
	for i, server := range servers {
		asking.Go(func() {
			_ = insist(ctx, identityPatience, isSlow, func(ctx context.Context) error {
				conn, err := database.Connect(ctx, server, "restore")
				if err != nil {
					return err
				}
				defer database.Close(conn)
				return conn.QueryRow(ctx, selectIdentity).Scan(&identities[i])
			})
		})
	}
	asking.Wait()
	return identities
}

// identityPatience is spent only on a server that is silent. A restore loads its rows meanwhile.
const identityPatience = 30 * time.Second
