package transport

import (
	"net"
	"testing"
)

type closable struct {
	net.Conn
	closed bool
}

func (c *closable) Close() error {
	c.closed = true
	return nil
}

func TestStrangersCannotHoldEveryDescriptor(t *testing.T) {
	var q quotas
	honest, oldest, next := new(closable), new(closable), new(closable)
	q.greet(honest)()
	q.greet(oldest)
	q.greet(next)
	for range maxHandshakes - 1 {
		q.greet(new(closable))
	}
	if honest.closed || !oldest.closed || next.closed || len(q.strangers) != maxHandshakes {
		t.Errorf("of %d strangers, the closed ones are: honest %v, oldest %v, next %v", len(q.strangers), honest.closed, oldest.closed, next.closed)
	}
}
