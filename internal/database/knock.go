package database

import (
	"context"
	"net"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
)

// ConnectUnlessMute is Connect for a superuser who expects the server to be gone. It gives up once the server has not sent a single
// byte in patience. One that has gets the usual time.
func ConnectUnlessMute(ctx context.Context, server config.Server, purpose string, patience time.Duration) (*pgx.Conn, error) {
	settings, err := Settings(server, purpose)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	giveUp, dial := time.AfterFunc(patience, cancel), settings.DialFunc
	defer giveUp.Stop()
	settings.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return heardConn{conn, giveUp}, nil
	}
	return pgx.ConnectConfig(ctx, settings)
}

// heardConn stops a timer when bytes arrive.
type heardConn struct {
	net.Conn
	timer *time.Timer
}

func (c heardConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	if n > 0 {
		c.timer.Stop()
	}
	return n, err
}
