package witness

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// pulseEvery is the least age at which its count shows a disk to be old.
	pulseEvery = 250 * time.Millisecond
	// callPatience bounds a pulse, and so how long a starting member waits for a peer that it can do without.
	callPatience    = 1500 * time.Millisecond
	readmitPatience = 10 * time.Second
	// logPatience is for a peer that has just answered a pulse, and must read a file of its log.
	logPatience = 10 * time.Second
)

// peers are the other members, as one member calls them.
type peers struct {
	self    string
	members []config.EtcdMember
	conns   []*grpc.ClientConn // to each of members
	log     *slog.Logger
	// heard is the highest count of ours that any of them has told of.
	heard atomic.Uint64
	// ownURL is where this member takes Raft's messages. moved says that etcd sends them elsewhere.
	ownURL string
	moved  atomic.Bool

	mu     sync.Mutex
	newest founding // that any of them has told of
}

func dialPeers(cfg *config.Config, self string, t *transport.Transport, log *slog.Logger) (*peers, error) {
	p := &peers{self: self, log: log}
	for _, m := range cfg.Etcd {
		if m.Name == self {
			p.ownURL = peerURL(cfg, m.Peer).String()
			continue
		}
		security, err := t.EtcdCredentials(m)
		var conn *grpc.ClientConn
		if err == nil {
			conn, err = grpc.NewClient("passthrough:///"+m.Client, grpc.WithTransportCredentials(security), transport.Reconnect(), t.FollowEtcdMember(m),
				grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 3 * time.Second}))
		}
		if err != nil {
			p.close()
			return nil, err
		}
		p.members, p.conns = append(p.members, m), append(p.conns, conn)
	}
	return p, nil
}

func (p *peers) close() {
	for _, conn := range p.conns {
		conn.Close()
	}
}

func (p *peers) pulse(ctx context.Context, conn *grpc.ClientConn, count uint64) (*wire.PulseReply, error) {
	ctx, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	reply, err := wire.NewWitnessClient(conn).Pulse(ctx, &wire.PulseRequest{Member: p.self, Count: count}, grpc.WaitForReady(true))
	if status.Code(err) == codes.Unimplemented {
		return &wire.PulseReply{}, nil // a plain etcd, which can vouch for nothing
	}
	for seen := p.heard.Load(); seen < reply.GetHeard() && !p.heard.CompareAndSwap(seen, reply.Heard); {
		seen = p.heard.Load()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	theirs := foundingOf(reply.GetFounding())
	if theirs.after(p.newest) {
		p.newest = theirs
	}
	if url := reply.GetPeerUrl(); url != "" && theirs == p.newest {
		p.moved.Store(url != p.ownURL)
	}
	return reply, err
}

func (p *peers) latest() founding {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.newest
}

// answer is what a peer tells a member that is starting.
type answer struct {
	heard uint64
	log   *wire.LogReply // nil from a plain etcd
}

// survey asks every peer once, and gives the answers by name. It leaves out a peer that is still in an earlier etcd than own,
// whose log and counts say nothing about this one.
func (p *peers) survey(ctx context.Context, own founding) map[string]answer {
	var mu sync.Mutex
	answers := map[string]answer{}
	var calls sync.WaitGroup
	for i, conn := range p.conns {
		calls.Go(func() {
			pulse, err := p.pulse(ctx, conn, 0)
			if theirs := foundingOf(pulse.GetFounding()); err != nil || theirs.Token != "" && own.after(theirs) {
				return
			}
			ctx, cancel := context.WithTimeout(ctx, logPatience)
			defer cancel()
			log, err := wire.NewWitnessClient(conn).Log(ctx, &wire.LogRequest{Member: p.self})
			if err == nil || status.Code(err) == codes.Unimplemented {
				mu.Lock()
				defer mu.Unlock()
				answers[p.members[i].Name] = answer{pulse.Heard, log}
			}
		})
	}
	calls.Wait()
	return answers
}

// judge asks until the answers settle whether a disk with these counts and this log is the member's latest, and the gate has opened for
// it. If so, judge also gives the etcd that the member is to run, and how far the member has yet to catch up.
func (p *peers) judge(ctx context.Context, g *gate, disk counts, end position, waitForAll bool) (verdict, founding, lag, error) {
	for round, began := 1, time.Now(); ; round++ {
		l := g.survey(ctx, p, disk.Founding, end)
		answers := l.now
		latest := p.latest()
		if latest.after(disk.Founding) && (disk.Founding.Token != "" || latest.Forced) || p.moved.Load() {
			return outdated, latest, l, nil
		}
		var heard []uint64
		plainEtcd := false
		for _, a := range answers {
			if end.lacks(a.log) {
				return outdated, latest, l, nil
			}
			heard = append(heard, a.heard)
			plainEtcd = plainEtcd || a.log == nil
		}
		patienceOver := (!waitForAll || disk.Alone) && time.Since(began) >= callPatience
		switch v := judgeDisk(disk.Own, heard, len(p.conns), patienceOver, disk.Alone); {
		case v == undecided:
			g.shut.Store(nil) // too few peers answer to tell
		case v == current && !g.opens(l, len(answers) == len(p.conns)):
		case v == outdated || disk.Founding.Token != "" || plainEtcd:
			return v, disk.Founding, l, nil
		case latest.Token != "":
			return v, latest, l, nil
		case !slices.ContainsFunc(p.members, func(m config.EtcdMember) bool { return m.Name < p.self }):
			// Every disk is empty. The member with the first name draws the token, and the others wait for that.
			return v, newFounding(founding{}, false), l, nil
		case disk.Own > 0:
			return v, disk.Founding, l, nil
		}
		if round%10 == 2 && g.shut.Load() == nil {
			p.log.Warn("waiting for the other members to confirm that this disk is not an old one", "answered", len(heard), "of", len(p.conns))
		}
		if err := supervise.Pause(ctx, pulseEvery); err != nil {
			return undecided, founding{}, lag{}, err
		}
	}
}

// readmit has a peer replace this member by a new one, and gives the peer URLs of the rest, and their etcd. That takes a
// quorum of the rest.
func (p *peers) readmit(ctx context.Context, own founding) ([]string, founding, error) {
	for round := 0; ; round++ {
		var failures []error
		for _, conn := range p.conns {
			known, err := p.pulse(ctx, conn, 0)
			theirs := foundingOf(known.GetFounding())
			if err == nil && !p.latest().after(theirs) && !own.after(theirs) {
				var reply *wire.ReadmitReply
				call, cancel := context.WithTimeout(ctx, readmitPatience)
				reply, err = wire.NewWitnessClient(conn).Readmit(call, &wire.ReadmitRequest{Member: p.self, MemberId: known.MemberId, PeerUrl: p.ownURL})
				if cancel(); err == nil {
					p.moved.Store(false)
					return reply.Peers, theirs, nil
				}
			}
			failures = append(failures, err)
		}
		if round%20 == 0 {
			p.log.Warn("could not be added to etcd again yet; that needs a quorum of the other members", "error", errors.Join(failures...))
		}
		if err := supervise.Pause(ctx, pulseEvery); err != nil {
			return nil, founding{}, err
		}
	}
}

// keepBeating fails only if the disk does.
func (p *peers) keepBeating(ctx context.Context, disk *pulses) error {
	ctx, cancel := context.WithCancel(ctx)
	var callers sync.WaitGroup
	defer callers.Wait()
	defer cancel()
	var durable atomic.Uint64
	for _, conn := range p.conns {
		callers.Go(func() {
			for supervise.Pause(ctx, pulseEvery) == nil {
				_, _ = p.pulse(ctx, conn, durable.Load()) // the next one says more
			}
		})
	}
	return supervise.Every(ctx, pulseEvery, func(context.Context) error {
		count, err := disk.beat(p.heard.Load())
		if err != nil {
			return fmt.Errorf("could not date the disk: %w", err)
		}
		durable.Store(count)
		return nil
	})
}
