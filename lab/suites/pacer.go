package suites

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgproto3"
)

// pacer stands between a test and the primary, and holds a statement back if it could undo what the standby has yet to apply.
//
// The standby folds the changes of a batch, so rows that are inserted and deleted within one are never stored there. Most tests
// drop what they made at once, and without the pacer most of their rows would never meet the standby's indexes and types.
type pacer struct {
	listener net.Listener
	server   string
	// pause is called before such a statement, by one session at a time. dropsNew says that the statement is a DROP, and that the
	// schema has grown since the last call that said so.
	pause func(statement string, dropsNew bool)

	turn          sync.Mutex
	wrote, shaped atomic.Bool

	mu         sync.Mutex
	statements int
	refusals   map[string]int
}

var (
	comments    = regexp.MustCompile(`(?s)^(\s|--[^\n]*\n|/\*.*?\*/)*`)
	destructive = regexp.MustCompile(`(?i)^(drop|truncate|delete|update|merge|alter|do|begin|start)\b`)
	quotedName  = regexp.MustCompile(`"[^"]*"|(depends on \w+) .*`)
)

func startPacer(server string, pause func(string, bool)) (*pacer, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	p := &pacer{listener: listener, server: server, pause: pause, refusals: map[string]int{}}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go p.serve(client)
		}
	}()
	return p, nil
}

func (p *pacer) port() int { return p.listener.Addr().(*net.TCPAddr).Port }

func (p *pacer) serve(client net.Conn) {
	defer client.Close()
	server, err := net.Dial("tcp", p.server)
	if err != nil {
		return
	}
	defer server.Close()
	s := &pacedSession{pacer: p}
	go func() {
		// The first message has no type. The tests' clients are told not to ask for encryption.
		from := bufio.NewReader(client)
		if first, err := readMessage(from, 0); err == nil {
			_, _ = server.Write(first)
			relay(from, server, s.beforeRequest)
		}
		_ = server.(*net.TCPConn).CloseWrite()
	}()
	relay(bufio.NewReader(server), client, s.beforeReply)
}

// readMessage reads one message of PostgreSQL's protocol, whose length follows a type of typeBytes bytes.
func readMessage(from *bufio.Reader, typeBytes int) ([]byte, error) {
	header, err := from.Peek(typeBytes + 4)
	if err != nil {
		return nil, err
	}
	message := make([]byte, typeBytes+int(binary.BigEndian.Uint32(header[typeBytes:])))
	_, err = io.ReadFull(from, message)
	return message, err
}

// relay passes messages on until either end closes, and shows each to see first.
func relay(from *bufio.Reader, to io.Writer, see func(kind byte, body []byte)) {
	out := bufio.NewWriter(to)
	for {
		message, err := readMessage(from, 1)
		if err != nil || len(message) < 5 {
			return
		}
		see(message[0], message[5:])
		if _, err := out.Write(message); err != nil || from.Buffered() == 0 && out.Flush() != nil {
			return
		}
	}
}

// pacedSession is one connection of a test.
type pacedSession struct {
	*pacer
	inTransaction atomic.Bool
	onlySelects   atomic.Bool // the last query is a SELECT, and not a CREATE TABLE AS, which ends with the same tag
	// What its transaction has done so far. Only beforeReply uses these.
	writing, shaping bool
}

func (s *pacedSession) beforeRequest(kind byte, body []byte) {
	if kind != 'Q' {
		return
	}
	statement := comments.ReplaceAllString(strings.TrimSuffix(string(body), "\x00"), "")
	lower := strings.ToLower(statement)
	s.onlySelects.Store(strings.HasPrefix(lower, "select") && !strings.Contains(lower, "into "))
	s.mu.Lock()
	s.statements++
	s.mu.Unlock()
	if s.inTransaction.Load() || !destructive.MatchString(statement) {
		return
	}
	s.turn.Lock()
	defer s.turn.Unlock()
	if s.wrote.Swap(false) {
		s.pause(statement, strings.HasPrefix(lower, "drop") && s.shaped.Swap(false))
	}
}

func (s *pacedSession) beforeReply(kind byte, body []byte) {
	switch kind {
	case 'C': // a command's tag
		switch verb, _, _ := strings.Cut(strings.TrimSuffix(string(body), "\x00"), " "); verb {
		case "SET", "RESET", "SHOW", "EXPLAIN", "FETCH", "BEGIN", "COMMIT", "DROP":
		case "ROLLBACK":
			// It may only go back to a savepoint, so what came before still counts.
		case "CREATE", "ALTER", "GRANT", "REVOKE", "COMMENT", "DO", "IMPORT", "REASSIGN":
			s.writing, s.shaping = true, true
		default:
			s.writing = s.writing || !s.onlySelects.Load()
		}
	case 'E':
		var e pgproto3.ErrorResponse
		if e.Decode(body) == nil && strings.HasPrefix(e.Message, "cannot replicate") {
			s.mu.Lock()
			s.refusals[quotedName.ReplaceAllString(e.Message, "$1 X")]++
			s.mu.Unlock()
		}
	case 'Z': // ready for a query, with the transaction's state
		s.inTransaction.Store(string(body) != "I")
		if string(body) == "I" && s.writing {
			s.wrote.Store(true)
			s.shaped.CompareAndSwap(false, s.shaping)
			s.writing, s.shaping = false, false
		}
	}
}
