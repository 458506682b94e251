package client

import (
	"cmp"
	"context"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

// endpoint is one server. Hosts are kept apart because pgx tries them in turn, and so waits long for a silent one.
type endpoint struct {
	name, cluster string
	config        *pgxpool.Config
}

func parseEndpoints(server Server, shared Config) ([]*endpoint, error) {
	all, err := pgxpool.ParseConfig(server.Conninfo)
	if err != nil {
		return nil, err
	}
	all.MaxConns = cmp.Or(int32(shared.Connections), all.MaxConns)
	first := all.ConnConfig
	first.ValidateConnect = nil // we choose the server ourselves
	first.OnNotice = keepReceipt
	first.Tracer = shared.Tracer
	// pgx's caches keep a parameter's type after a migration has changed it, and then round values in silence. So a statement of Transact
	// is described anew each time, inside its transaction. Commit has a cache of its own, which the server checks.
	mode := first.DefaultQueryExecMode
	if mode == pgx.QueryExecModeCacheStatement || mode == pgx.QueryExecModeCacheDescribe {
		first.DefaultQueryExecMode = pgx.QueryExecModeDescribeExec
	}
	all.AfterConnect = func(_ context.Context, conn *pgx.Conn) error {
		if mode == pgx.QueryExecModeCacheStatement {
			preparedOn(conn).statements = map[statementKey]*pgconn.StatementDescription{}
		}
		return nil
	}
	hosts := append([]*pgconn.FallbackConfig{{Host: first.Host, Port: first.Port, TLSConfig: first.TLSConfig}}, first.Fallbacks...)

	var endpoints []*endpoint
	for _, host := range hosts {
		// sslmode=prefer lists each host twice.
		if i := slices.IndexFunc(endpoints, func(e *endpoint) bool {
			return e.config.ConnConfig.Host == host.Host && e.config.ConnConfig.Port == host.Port
		}); i >= 0 {
			same := endpoints[i].config.ConnConfig
			same.Fallbacks = append(same.Fallbacks, host)
			continue
		}
		config := all.Copy()
		one := config.ConnConfig
		one.Host, one.Port, one.TLSConfig, one.Fallbacks = host.Host, host.Port, host.TLSConfig, nil
		name := cmp.Or(server.Name, net.JoinHostPort(host.Host, strconv.Itoa(int(host.Port))))
		endpoints = append(endpoints, &endpoint{name: name, cluster: server.Cluster, config: config})
	}
	return endpoints, nil
}

// route is a pool of connections to the server that was last found to be a node's primary.
type route struct {
	*endpoint
	pool *pgxpool.Pool
	// cut closes every socket, which frees all who wait on a server that will never answer.
	cut context.CancelFunc
}

func openRoute(ctx context.Context, e *endpoint) (*route, error) {
	life, cut := context.WithCancel(ctx)
	config := e.config.Copy()
	config.ConnConfig.DialFunc = dialWithin(life, config.ConnConfig.DialFunc)
	pool, err := pgxpool.NewWithConfig(life, config)
	if err != nil {
		cut()
		return nil, err
	}
	return &route{endpoint: e, pool: pool, cut: cut}, nil
}

func (r *route) close() {
	r.cut()
	r.pool.Close()
}

// retire takes no more calls, and cuts off those that have not ended by the deadline. Cutting at once would turn a
// refusal that is on its way, and can be retried, into an unknown outcome.
func (r *route) retire(deadline time.Time) {
	defer r.cut()
	defer time.AfterFunc(time.Until(deadline), r.cut).Stop()
	r.pool.Close()
}

// dialWithin makes connections that are closed when life ends.
func dialWithin(life context.Context, dial pgconn.DialFunc) pgconn.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if life.Err() != nil {
			return nil, net.ErrClosed
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(life, cancel)()
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &boundConn{conn, context.AfterFunc(life, func() { conn.Close() })}, nil
	}
}

type boundConn struct {
	net.Conn
	unbind func() bool
}

func (c *boundConn) Close() error {
	c.unbind()
	return c.Conn.Close()
}
