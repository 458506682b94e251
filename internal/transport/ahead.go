package transport

import (
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
)

// DialAhead begins a connection that a later Dial of the address takes over, which spares that the round trips of a handshake.
// discard closes it if none has.
func (t *Transport) DialAhead(address string) (discard func()) {
	conn, err := t.dial(address)
	if err != nil {
		return func() {} // Dial will say so
	}
	conn.Connect()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ahead = append(t.ahead, conn)
	return func() {
		if t.takeAhead(func(c *grpc.ClientConn) bool { return c == conn }) != nil {
			conn.Close()
		}
	}
}

func (t *Transport) readyAhead(address string) *grpc.ClientConn {
	return t.takeAhead(func(c *grpc.ClientConn) bool {
		return c.Target() == scheme+address && c.GetState() == connectivity.Ready
	})
}

func (t *Transport) takeAhead(fits func(*grpc.ClientConn) bool) (conn *grpc.ClientConn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := slices.IndexFunc(t.ahead, fits); i >= 0 {
		conn = t.ahead[i]
		t.ahead = slices.Delete(t.ahead, i, i+1)
	}
	return conn
}
