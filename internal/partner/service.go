package partner

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// longestAttendance bounds what one request can ask for.
	longestAttendance = 10 * time.Minute
	// unnamedFor is how long after the last request an attendance lasts while the server's lease does not name it. It takes one of
	// the server's connections.
	unnamedFor = 2 * time.Second
	// lastCallTimeout is how long an attendance that has ended waits for a server that hangs.
	lastCallTimeout = 500 * time.Millisecond
)

// Service makes a process the partner of any server whose renewer asks for that. It needs neither etcd nor a server of its own.
type Service struct {
	wire.UnimplementedPartnerServer
	config *config.Config
	folder string
	login  string
	log    *slog.Logger

	life    context.Context
	end     context.CancelFunc
	running sync.WaitGroup
	board   switchboard

	mu    sync.Mutex
	wards map[fleet.ServerName]*ward
	// clockLines has the line of each server whose readers ask for this process's clock.
	clockLines map[fleet.ServerName]*line
}

// ward is a server that this process has been asked to attend.
type ward struct {
	notes      *notebook
	attendance *attendance // nil between two
}

// dismiss ends the attendance, if there is one. The next has a new secret, which the server believes only after a renewal of its lease.
// The caller holds the service's lock.
func (w *ward) dismiss() {
	if w.attendance != nil {
		w.attendance.end()
		w.attendance = nil
	}
}

// attendance lasts as long as one connection to a server.
type attendance struct {
	secret int64
	*line
	// end stops it for good. No note that is kept after that is answered.
	end func()
	// expiry ends it, unless another request comes first.
	expiry  *time.Timer
	askedAt atomic.Pointer[time.Time]
	// settled is closed once it is connected, or has failed to with err.
	settled chan struct{}
	err     error
}

// NewService prepares the process of this name, which logs in to other machines' servers with login.
func NewService(cfg *config.Config, name, login string, log *slog.Logger) *Service {
	s := &Service{config: cfg, folder: filepath.Join(cfg.StateDir, name, "partner"), login: login, log: log, wards: map[fleet.ServerName]*ward{},
		clockLines: map[fleet.ServerName]*line{}}
	s.life, s.end = context.WithCancel(context.Background())
	return s
}

// Register adds the service to a server.
func (s *Service) Register(server *grpc.Server) { wire.RegisterPartnerServer(server, s) }

// Close ends every attendance.
func (s *Service) Close() {
	s.mu.Lock()
	s.end()
	s.mu.Unlock()
	s.running.Wait()
	for _, w := range s.wards {
		w.notes.close()
	}
}

// lookUp reads the configuration again for a node or a server that was added since the process started.
func (s *Service) lookUp() *config.Config {
	if fresh, err := s.config.Reload(); err == nil {
		return fresh
	}
	return s.config
}

// Attend implements wire.PartnerServer.
func (s *Service) Attend(ctx context.Context, request *wire.AttendRequest) (*wire.Attendance, error) {
	server, err := s.config.Server(fleet.ServerName(request.Server))
	if err != nil {
		server, err = s.lookUp().Server(fleet.ServerName(request.Server))
	}
	if err != nil {
		return nil, err
	}
	if err := transport.RequireRenewerOf(ctx, server.Cluster, server.Node); err != nil {
		return nil, err
	}
	if request.OnlyClock {
		return &wire.Attendance{Clock: clock(), LineKey: s.clockLineOf(server.Name).key}, nil
	}
	span := time.Duration(min(request.ForMs, longestAttendance.Milliseconds())) * time.Millisecond
	a, err := s.prolong(server, span)
	if err != nil {
		return nil, err
	}
	select {
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case <-a.settled:
		return &wire.Attendance{Secret: a.secret, Clock: clock(), Edition: a.notes.synced.Load(), LineKey: a.key, Serial: a.notes.newest().Serial.bytes(),
			Machine: ThisMachine()}, a.err
	}
}

func (s *Service) clockLineOf(server fleet.ServerName) *line {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.clockLines[server] == nil {
		s.clockLines[server] = s.board.connect(nil)
	}
	return s.clockLines[server]
}

// prolong has the server attended for a span from now, and starts on that if need be.
func (s *Service) prolong(server config.Server, span time.Duration) (*attendance, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.life.Err() != nil {
		return nil, problem.New(problem.Unreachable, "cannot attend server %q: this process is stopping", server.Name)
	}
	w := s.wards[server.Name]
	if w == nil {
		w = &ward{notes: s.notebookOf(server.Name)}
		s.wards[server.Name] = w
	}
	now := time.Now()
	if w.attendance != nil && w.attendance.expiry.Reset(span) {
		w.attendance.askedAt.Store(&now)
		return w.attendance, nil
	}
	w.dismiss()
	ctx, cancel := context.WithCancel(s.life)
	a := &attendance{secret: newSecret(), line: s.board.connect(w.notes), expiry: time.AfterFunc(span, cancel), settled: make(chan struct{})}
	a.end = func() { cancel(); s.board.disconnect(a.line) }
	a.askedAt.Store(&now)
	w.attendance = a
	s.running.Go(func() {
		for range slots {
			s.running.Go(func() { a.line.sendAnswers(ctx) })
		}
		if err := a.run(ctx, server.As(s.login), s.log); err != nil && ctx.Err() == nil && a.err == nil {
			s.log.Info("no longer hearing commits", "of", server.Name, "error", err)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if w.attendance == a {
			w.dismiss()
		}
	})
	return a, nil
}

func (s *Service) notebookOf(server fleet.ServerName) *notebook {
	return newNotebook(filepath.Join(s.folder, string(server)))
}

// newSecret is never 0, which stands for no partner.
func newSecret() int64 {
	var bits [8]byte
	rand.Read(bits[:])
	return int64(binary.BigEndian.Uint64(bits[:]) | 1)
}

// run answers the server's questions until ctx ends, the connection fails, or the server has another partner.
func (a *attendance) run(ctx context.Context, server config.Server, log *slog.Logger) error {
	// A process whose disk fails declines, so that another is chosen.
	if a.err = a.notes.sync(); a.err != nil {
		log.Error("cannot store notes, and so cannot be a partner", "of", server.Name, "error", problem.Render(a.err))
		close(a.settled)
		return a.err
	}
	var e *exchange
	conn, err := database.Connect(ctx, server, "partner")
	if err == nil {
		defer database.Close(conn)
		// A call that ctx interrupted would leave an error in the server's log. So it gets the time to end by itself.
		defer context.AfterFunc(ctx, func() { time.AfterFunc(lastCallTimeout, func() { conn.PgConn().Conn().Close() }) })()
		e, err = newExchange(ctx, conn, a.secret)
	}
	a.err = err
	close(a.settled)
	for heard := int64(0); err == nil && ctx.Err() == nil; {
		var next *numberedQuestion
		// A note of a commit that will get no answer could have a sound successor refused.
		if next, err = e.answer(heard); next != nil && ctx.Err() == nil {
			var kept bool
			if kept, err = a.keep(ctx, e, next); kept {
				heard = next.Number
			}
		} else if time.Since(*a.askedAt.Load()) > unnamedFor {
			break
		}
	}
	return err
}

// keep syncs the note of a question. If it cannot tell that the note is of the same run as the last, it shows that one to the server. The
// question stays open if datagrams have brought a later note meanwhile.
func (a *attendance) keep(ctx context.Context, e *exchange, q *numberedQuestion) (kept bool, err error) {
	if kept = a.notes.take(q.Note, q.numbers, Serial{}); !kept {
		last := a.notes.newest().Serial
		if err := e.show(last); err != nil || ctx.Err() != nil {
			return false, err
		}
		kept = a.notes.take(q.Note, q.numbers, last)
	}
	return kept, a.notes.sync()
}

// Recall implements wire.PartnerServer.
func (s *Service) Recall(ctx context.Context, request *wire.RecallRequest) (*wire.PartnerNotes, error) {
	cluster, node := fleet.ClusterName(request.Cluster), fleet.NodeName(request.Node)
	if err := transport.RequireRenewerOf(ctx, cluster, node); err != nil {
		return nil, err
	}
	since, _ := s.keptSince()
	reply := &wire.PartnerNotes{KeptSince: int64(since)}
	for _, server := range s.lookUp().Cluster(cluster).Node(node).Servers {
		notes := s.notebookOf(server.Name)
		s.mu.Lock()
		if w := s.wards[server.Name]; w != nil {
			notes = w.notes
			if request.Dismiss && string(server.Name) == request.Server {
				w.dismiss()
			}
		}
		s.mu.Unlock()
		kept, err := notes.read()
		if err != nil {
			s.log.Error("could not say what was heard", "of", server.Name, "error", problem.Render(err))
			return nil, err
		}
		if string(server.Name) == request.Server {
			reply.Edition, reply.Serial = int64(kept.Edition), kept.Serial.bytes()
		}
		if n := kept.Note; n != (Note{}) {
			reply.Notes = append(reply.Notes, &wire.PartnerNote{Reign: n.Reign, Life: n.Life, Through: n.Through, Signature: n.Signature, Ahead: kept.Ahead.bytes()})
		}
	}
	return reply, nil
}
