// Package probe answers for one process when someone asks how it is.
//
// An answer never waits long for anything that may be stuck, since that is when it is needed. It costs nothing while
// nobody asks.
package probe

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/redact"
	"github.com/tidemark-db/tidemark/internal/release"
	"github.com/tidemark-db/tidemark/internal/standby/apply"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/truetime"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// SQLSTATEs. The second is a class: the server is starting or stopping, or somebody has ended the session.
const tooManyConnections, operatorIntervention = "53300", "57P"

// Service is a process's Status service.
type Service struct {
	wire.UnimplementedStatusServer
	transport *transport.Transport
	describe  func(context.Context, *wire.ProcessStatus)
	role      atomic.Pointer[fleet.Role]
	recent    recentPoints
	proposed  recentPoints
	started   time.Time
}

// New gives a service that answers with what every process has, and whatever describe adds.
func New(t *transport.Transport, describe func(context.Context, *wire.ProcessStatus)) *Service {
	s := &Service{transport: t, describe: describe, started: time.Now()}
	s.role.Store(&fleet.Role{})
	return s
}

// Register adds the service to a gRPC server.
func (s *Service) Register(server *grpc.Server) { wire.RegisterStatusServer(server, s) }

// Run keeps the role record in mind until ctx ends.
func (s *Service) Run(ctx context.Context, from *store.Store) error {
	for roles := from.WatchRole(ctx); ; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case role := <-roles:
			s.role.Store(&role)
		}
	}
}

// Role is the role record as it was last heard.
func (s *Service) Role() fleet.Role { return *s.role.Load() }

// Overheard is the newest sync point that etcd has shown this process.
func (s *Service) Overheard() fleet.Marker { return s.recent.newest().Value() }

// Describe implements wire.StatusServer.
func (s *Service) Describe(ctx context.Context, request *wire.StatusRequest) (*wire.ProcessStatus, error) {
	role := s.Role()
	text, err := json.Marshal(role)
	status := &wire.ProcessStatus{Release: release.Version, Format: release.Format, Role: text, RoleRevision: role.Revision}
	if expires := s.transport.Expires(); !expires.IsZero() {
		status.CertificateExpiresUnix = expires.Unix()
	}
	status.OverheardPoint = s.recent.newest()
	if request.GetWithRecentPoints() {
		status.RecentPoints, status.ProposedPoints = s.recent.list(), s.proposed.list()
	}
	status.UptimeMs = time.Since(s.started).Milliseconds()
	s.describe(ctx, status)
	if !s.transport.MayReadRows(ctx) {
		status = proto.CloneOf(status) // the process goes on using its parts
		redact.All(status)
	}
	return status, err
}

// DescribeTime adds what a process knows of the time.
func DescribeTime(clock *truetime.Clock, status *wire.ProcessStatus) {
	now, known := clock.Now()
	status.TimeUnagreed = !known
	if known {
		status.AgreedTime = now.UnixMicro()
	}
	status.WrongClocksMs = map[string]int64{}
	for name, ahead := range clock.Wrong() {
		status.WrongClocksMs[name] = ahead.Milliseconds()
	}
}

// Failure describes an error, or nil. It leaves out the detail, which may quote a row or a statement.
func Failure(err error) *wire.Failure {
	if err == nil {
		return nil
	}
	f := &wire.Failure{Fact: err.Error()}
	if p := problem.From(err); p != nil {
		f.Code, f.Hint = string(p.Code), p.Hint
	}
	// A server that turns its agent away is up, and must not be taken for one that is down.
	switch code := database.ServerError(err).Code; {
	case f.Code != string(problem.Unreachable) || code == "" || strings.HasPrefix(code, operatorIntervention):
	case code == tooManyConnections:
		f.Code = "no_connections"
		f.Hint = `The server is up. End some of its applications' connections. "tidemark doctor" then says how many to reserve for the agent.`
	default:
		f.Code = "login_refused"
		f.Hint = "The server is up. Check the agent's conninfo and password, and pg_hba.conf."
	}
	if d, ok := errors.AsType[*apply.Divergence](err); ok {
		f.Shard, f.Table = d.Shard, d.Table
	}
	if s, ok := errors.AsType[*apply.FailedStatement](err); ok {
		f.Shard, f.Table = s.Shard, s.Table
	}
	return f
}

// MeasureDisk describes the file system that holds a path on this machine, or gives nil.
func MeasureDisk(path string) *wire.Disk {
	var fs syscall.Statfs_t
	if syscall.Statfs(path, &fs) != nil {
		return nil
	}
	return &wire.Disk{FreeBytes: fs.Bavail * uint64(fs.Bsize), TotalBytes: fs.Blocks * uint64(fs.Bsize)}
}

func millisSince(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return time.Since(t).Milliseconds()
}
