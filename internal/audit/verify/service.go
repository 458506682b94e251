package verify

import (
	"context"
	"encoding/json"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// commandPatience is how long a step of a command may go on failing before the person is told.
	commandPatience = 30 * time.Second
	mendPatience    = 5 * time.Minute
	progressEvery   = 500 * time.Millisecond
)

// Env is what a Service needs from its agent.
type Env struct {
	Server    config.Server
	Store     *store.Store
	Transport *transport.Transport
	Log       *slog.Logger
	// Admit fails unless the server is the leader of the primary node that the caller means.
	Admit func(*wire.Twin) error
}

// Service is an agent's Audit.
type Service struct {
	wire.UnimplementedAuditServer
	Env
	mending chan struct{} // holds a token during a Mend
	dumping chan struct{} // and during an Inventory
	loading sync.Mutex    // keeps an older reading of tidemark.scans from replacing a newer one

	quarantine *quarantine

	mu     sync.Mutex
	duty   context.Context // nil unless the server has been a standby node's leader
	config *config.Config
	role   fleet.Role
	scans  Scans
}

// NewService gives a service that scans for its twin whenever Admit allows, and checks its node while Serve runs.
func NewService(env Env) *Service {
	return &Service{Env: env, mending: make(chan struct{}, 1), dumping: make(chan struct{}, 1), quarantine: newQuarantine()}
}

// Register adds the service to a gRPC server.
func (s *Service) Register(server *grpc.Server) { wire.RegisterAuditServer(server, s) }

// Serve takes requests and scans in the background until ctx ends. The server must be the leader of a standby node.
func (s *Service) Serve(ctx context.Context, cfg *config.Config, role fleet.Role) error {
	s.mu.Lock()
	s.duty, s.config, s.role = ctx, cfg, role
	s.mu.Unlock()
	inBackground := func() *audit { return s.newAudit(cfg, role, backgroundPatience, int64(cfg.Verify.RateMiB)<<20) }
	var work errgroup.Group
	work.Go(func() error { return s.scanSlowly(ctx, cfg.Verify, inBackground) })
	work.Go(func() error { return s.guard(ctx, inBackground) })
	work.Go(func() error { return s.watchLibraries(ctx, inBackground) })
	work.Go(func() error {
		return supervise.Retry(ctx, s.Log, "examining tables that were damaged on the primary", func(ctx context.Context) error {
			err := s.suspectOwnPast(ctx, s.newAudit(cfg, role, commandPatience, 0))
			if err == nil {
				<-ctx.Done()
			}
			return err
		})
	})
	return work.Wait()
}

func (s *Service) newAudit(cfg *config.Config, role fleet.Role, patience time.Duration, bytesPerSecond int64) *audit {
	return &audit{Env: s.Env, config: cfg, role: role, patience: patience, meter: meter{bytesPerSecond: bytesPerSecond}, quarantine: s.quarantine}
}

// begin starts an audit for a caller. It ends with the call or the duty.
func (s *Service) begin(ctx context.Context, node *wire.Twin, bytesPerSecond int64) (context.Context, *audit, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	notServing := problem.New(problem.Unreachable, "could not verify on %q: it is not the leader of standby node %q in reign %d", s.Server.Name, node.GetNode(), node.GetReign()).
		WithHint(`This passes by itself after a restart, a leader move or a switchover. After a failover, run "tidemark rejoin".`)
	if s.duty == nil || s.duty.Err() != nil || node.GetDeployment() != s.config.Deployment || node.GetCluster() != string(s.Server.Cluster) ||
		node.GetNode() != string(s.Server.Node) || node.GetReign() != uint64(s.role.Reign) {
		return nil, nil, notServing
	}
	ctx, cancel := context.WithCancelCause(ctx)
	detach := context.AfterFunc(s.duty, func() { cancel(notServing) })
	context.AfterFunc(ctx, func() { detach() })
	return ctx, s.newAudit(s.config, s.role, commandPatience, bytesPerSecond), nil
}

// Check implements wire.AuditServer.
func (s *Service) Check(request *wire.CheckRequest, stream grpc.ServerStreamingServer[wire.CheckReply]) error {
	ctx, a, err := s.begin(stream.Context(), request.Node, request.BytesPerSecond)
	if err != nil {
		return err
	}
	var digest fleet.Digest
	var tables int
	done := make(chan error, 1)
	go func() {
		var err error
		if digest, tables, err = a.check(ctx, request); err == nil && request.Deep && request.Shard == "" {
			err = s.record(ctx, a, request.Point.GetNumber())
		} else if err == nil && a.comparedSchemas {
			err = s.recordSome(ctx, a, Mismatch.isOfObjects)
		}
		if err == nil && request.Deep && request.Shard != "" {
			err = s.recordShard(ctx, a, request.Shard)
		}
		done <- err
	}()
	for tick := time.Tick(progressEvery); ; {
		select {
		case <-tick:
			if err := stream.Send(&wire.CheckReply{Rows: a.meter.rows.Load(), Bytes: a.meter.bytes.Load()}); err != nil {
				return err
			}
		case err := <-done:
			if err != nil {
				return err
			}
			reply := a.reply()
			reply.Digest, reply.Tables = digest[:], int64(tables)
			return stream.Send(reply)
		}
	}
}

func (a *audit) reply() *wire.CheckReply {
	found, _ := json.Marshal(append([]Mismatch{}, a.found...)) // it has nothing that can fail to encode
	return &wire.CheckReply{Rows: a.meter.rows.Load(), Bytes: a.meter.bytes.Load(), Mismatches: found, Uncompared: a.uncompared}
}

// Mend implements wire.AuditServer. The reply has what still differs afterwards, in these tables and in the markers.
func (s *Service) Mend(ctx context.Context, request *wire.MendRequest) (*wire.CheckReply, error) {
	ctx, a, err := s.begin(ctx, request.Node, request.BytesPerSecond)
	if err != nil {
		return nil, err
	}
	select {
	case s.mending <- struct{}{}:
		defer func() { <-s.mending }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	// A difference that an earlier mend is about to remove must not be mended twice.
	if err := a.awaitMends(ctx); err != nil {
		return nil, err
	}
	var mends []history.Mend
	var u fleet.Timestamp
	var rewriteLater []change.TableID
	indexes, err := a.damagedIndexes(ctx, request.Tables, func(btree, error) {}) // the rows can be mended all the same
	if err != nil {
		return nil, err
	}
	for _, id := range request.Tables {
		d, err := a.locate(ctx, change.TableID(id))
		if err != nil {
			return nil, err
		}
		if d.delta != nil && (d.In == InStandby || d.In == InPrimary && request.FollowPrimary) {
			mends, u = append(mends, history.Mend{Table: d.TableID, Delta: d.delta, IsChange: d.In == InPrimary}), d.u
			a.Log.Warn("mending a table", "shard", d.Shard, "table", d.Table, "rows", d.Differing, "damaged", d.In)
		}
		if table := change.TableID(id); d.delta != nil && d.In == InStandby || indexes[table] != "" && (d.In == "" || d.In == InPrimary) {
			err := a.rewrite(ctx, table)
			if database.ServerError(err).Code == uniqueViolation {
				rewriteLater = append(rewriteLater, table) // once the mend has taken the wrong rows out
			} else if err != nil {
				return nil, err
			}
		}
	}
	if len(mends) > 0 {
		a.patience = 0 // an order that may have been stored must not be given again
		err := a.connected(ctx, func(conn *pgx.Conn) error { return history.OrderMends(ctx, conn, a.role.Reign, u, mends) })
		if a.patience = commandPatience; err == nil {
			err = a.awaitMends(ctx)
		}
		if err != nil {
			return nil, err
		}
	}
	for _, id := range rewriteLater {
		if err := a.rewrite(ctx, id); err != nil {
			return nil, err
		}
	}
	// Rows that were misplaced before the mend are counted anew.
	a.found = slices.DeleteFunc(a.found, func(m Mismatch) bool { return m.In == InPartitions })
	// Also the tables that are not on the list yet, so that no scan from before the mend can put them there.
	if _, err := a.examine(ctx, request.Tables); err != nil {
		return nil, err
	}
	for some := range slices.Chunk(request.Tables, roundTables) {
		if err := a.checkStored(ctx, some); err != nil {
			return nil, err
		}
	}
	if err := a.connected(ctx, func(conn *pgx.Conn) error { return a.checkMarkers(ctx, conn) }); err != nil {
		return nil, err
	}
	return a.reply(), s.forgive(ctx, a, request.Tables)
}

const uniqueViolation = "23505"

// rewrite gives a damaged table and its indexes new files, with the rows that it can read now. Damage to a disk does not go through
// the log. So the indexes may still point at rows that are gone, and would find whatever is stored there next. And the node's replicas
// still have the rows, and would get them a second time from a mend. The rewrite does go through the log, which puts both right.
func (a *audit) rewrite(ctx context.Context, id change.TableID) (err error) {
	failure := a.connected(ctx, func(conn *pgx.Conn) error {
		// Replication queues behind a request for the table's lock, so it is made briefly, and again.
		if _, err := conn.Exec(ctx, `SET lock_timeout = '1s'`); err != nil {
			return err
		}
		_, err = conn.Exec(ctx, `SELECT tidemark.rewrite_table(relid) FROM tidemark.tables WHERE id = $1`, int64(id))
		if database.ServerError(err).Code == uniqueViolation {
			return nil // another try would find the same
		}
		return err
	})
	if failure != nil {
		return problem.New(problem.Unreachable, "could not rewrite a damaged table on server %q: %w", a.Server.Name, failure).
			WithHint(`It needs the table's lock, and room for a second copy. End its readers, and run this again. Or run "tidemark recopy".`)
	}
	return err
}

func (a *audit) awaitMends(ctx context.Context) error {
	giveUp := time.Now().Add(mendPatience)
	return a.connected(ctx, func(conn *pgx.Conn) error {
		for {
			pending, err := history.MendsPending(ctx, conn)
			if err != nil || !pending {
				return err
			}
			if time.Now().After(giveUp) {
				return problem.New(problem.Unreachable, "could not see the mend of node %q through in %v", a.Server.Node, mendPatience).
					WithHint(`It is stored, and takes effect when replication can go on. "tidemark status" says what that waits for.`)
			}
			if err := supervise.Pause(ctx, 50*time.Millisecond); err != nil {
				return err
			}
		}
	})
}

// dialLeader connects to the agent of a node's leader. The caller closes the connection.
func dialLeader(ctx context.Context, cfg *config.Config, s *store.Store, t *transport.Transport, cluster fleet.ClusterName, node fleet.NodeName) (*grpc.ClientConn, error) {
	leader, err := s.Leader(ctx, cluster, node)
	if err != nil {
		return nil, err
	}
	if leader.Server == "" {
		return nil, problem.New(problem.Unreachable, "could not find the leader of node %q in %q", node, cluster).WithHint("Start that node's agents.")
	}
	server, err := cfg.Server(leader.Server)
	if err != nil {
		return nil, err
	}
	return t.Dial(server.Address)
}
