package session

import (
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
)

// lineLasts is how long after its last frame a connection to the twin may be used for another stream.
const lineLasts = time.Second

type dialer interface {
	Dial(address string) (*grpc.ClientConn, error)
}

// line keeps the connection to the twin from one stream to the next. Every change of the role record ends the stream, and the handshakes
// would add two round trips to the age. One that has not just worked is not kept, so a dead link or an old certificate cannot stay in use.
type line struct {
	dialer  dialer
	heardAt atomic.Pointer[time.Time]

	mu      sync.Mutex
	address string // of the last Dial
	idle    *grpc.ClientConn
}

func (l *line) heard() { l.heardAt.Store(new(time.Now())) }

// Dial is followed by putBack, before it is called again.
func (l *line) Dial(address string) (*grpc.ClientConn, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	idle, same := l.idle, l.address == address
	if l.idle, l.address = nil, address; idle != nil && same && idle.GetState() == connectivity.Ready {
		return idle, nil
	} else if idle != nil {
		idle.Close()
	}
	return l.dialer.Dial(address)
}

func (l *line) putBack(conn *grpc.ClientConn) {
	heardAt := l.heardAt.Load()
	if heardAt == nil || time.Since(*heardAt) >= lineLasts {
		conn.Close()
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.idle = conn
	time.AfterFunc(lineLasts-time.Since(*heardAt), func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.idle == conn {
			l.idle = nil
			conn.Close()
		}
	})
}
