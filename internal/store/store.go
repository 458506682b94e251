// Package store keeps in etcd the few things that the whole deployment must agree on: the role record, the head of the
// ledger, and who leads.
//
// Any member may be dead or silently cut off, so a Store talks to each separately and never waits on just one.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/stale"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// hedgeAfter is how long a request waits for one member before the next is asked as well.
	hedgeAfter = 400 * time.Millisecond
	// requestTimeout outlasts an election.
	requestTimeout = 5 * time.Second
	// detourFor is how long a farther member stays first in line after it beat a nearer one. It stays for longer while the nearest is silent.
	detourFor = 5 * time.Second
)

// Store is a deployment's keys in etcd. It is safe for concurrent use.
type Store struct {
	prefix   string
	members  []member // nearest first
	feeds    feeds
	bound    binding
	receipts receipts
	end      context.CancelFunc
	detour   atomic.Pointer[detour]
	// nearestAnswers says that the first member was quick to answer the last poll.
	nearestAnswers atomic.Bool
	counted        atomic.Pointer[raftTerm]   // the last term in which etcd was seen to have enough members
	hurry          *hurry                     // nil unless Hurry was called
	announcement   atomic.Pointer[fleet.Role] // see Announced
	awaiting       awaiting
}

type member struct {
	config.EtcdMember
	client    *clientv3.Client
	connected *connections
}

type detour struct {
	member int
	until  time.Time
}

// Open connects lazily, so it works while etcd is away. site is where the caller runs, or empty if that is unknown.
func Open(cfg *config.Config, site fleet.ClusterName, t *transport.Transport) (*Store, error) {
	s := withoutMembers(cfg)
	for _, m := range cfg.Etcd {
		security, err := t.EtcdCredentials(m)
		if err != nil {
			s.Close()
			return nil, err
		}
		connected := new(connections)
		client, err := clientv3.New(clientv3.Config{
			Endpoints: []string{m.Client}, Logger: zap.NewNop(),
			DialKeepAliveTime: 10 * time.Second, DialKeepAliveTimeout: 3 * time.Second,
			DialOptions: []grpc.DialOption{
				grpc.WithTransportCredentials(security), // these options come last, and so replace the client's own
				transport.Reconnect(), grpc.WithStaticStreamWindowSize(transport.SmallWindow), grpc.WithStaticConnWindowSize(transport.SmallWindow),
				t.FollowEtcdMember(m), grpc.WithChainUnaryInterceptor(s.exchangeReceipts, s.bound.intercept), grpc.WithStatsHandler(connected),
			},
		})
		if err != nil {
			s.Close()
			return nil, problem.New(problem.BadConfig, "cannot use etcd member %q: %w", m.Name, err).
				WithHint("Check its client address in %s.", cfg.Path)
		}
		s.members = append(s.members, member{m, client, connected})
	}
	distance := func(m member) int {
		switch name := fleet.ClusterName(m.Site); {
		case name == site:
			return 0
		case cfg.Cluster(name).Name == "": // the witness site lies between the regions
			return 1
		}
		return 2
	}
	slices.SortStableFunc(s.members, func(a, b member) int { return cmp.Compare(distance(a), distance(b)) })
	for _, m := range s.members {
		go s.pollIdentity(s.feeds.life, m)
	}
	return s, nil
}

// OpenScratch gives a Store on an etcd that belongs to this process alone. See witness.WithScratch.
func OpenScratch(cfg *config.Config, endpoint string) (*Store, error) {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{endpoint}, Logger: zap.NewNop()})
	if err != nil {
		return nil, err
	}
	s := withoutMembers(cfg)
	s.members = []member{{client: client, connected: new(connections)}}
	return s, nil
}

func withoutMembers(cfg *config.Config) *Store {
	s := &Store{prefix: keyPrefix(cfg.Deployment)}
	s.feeds = feeds{source: s.watchMembers, mayGoBack: s.namesAProcess, byKey: map[string]*feed{}}
	s.bound.replaced = make(chan struct{})
	s.receipts.changed = make(chan struct{}, 1)
	s.feeds.life, s.end = context.WithCancel(context.Background())
	return s
}

// Close drops the connections.
func (s *Store) Close() {
	s.end()
	for _, m := range s.members {
		m.client.Close()
	}
}

// ask sends a request to the first member in line, and to one more each time that it hears nothing for a while. The
// first answer wins. A request may thus run more than once, even after ask has returned, so it must be a read or a
// compare-and-swap.
func ask[T any](ctx context.Context, s *Store, request func(context.Context, *clientv3.Client) (T, error)) (T, error) {
	type answer struct {
		member int
		value  T
		err    error
	}
	caller := ctx
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	first := 0
	if d := s.detour.Load(); d != nil && (time.Now().Before(d.until) || !s.nearestAnswers.Load()) {
		first = d.member
	}
	answers := make(chan answer)
	var lastErr error
	wentBack := map[int]bool{} // the members that say so
	for turn, patience := first, hedgeAfter; ; turn++ {
		// A member drops what it is sent while it still follows a dead leader. But once an election has had its time, silence may mean
		// overload, and each copy adds to it.
		if turn-first >= 2*len(s.members) {
			patience += patience / 2
		}
		go func(i int) {
			value, err := request(clientv3.WithRequireLeader(ctx), s.members[i].client)
			select {
			case answers <- answer{i, value, err}:
			case <-ctx.Done():
			}
		}(turn % len(s.members))
		if ctx.Value(toAll{}) != nil && turn-first < len(s.members)-1 {
			continue
		}
		for next := time.After(patience); next != nil; {
			select {
			case a := <-answers:
				if a.err == nil {
					if a.member != first {
						s.detour.Store(&detour{a.member, time.Now().Add(detourFor)})
					}
					return a.value, nil
				}
				if refusal := refused(a.err); refusal != nil {
					return a.value, refusal
				}
				if isAnswer(a.err, ErrWentBack) {
					wentBack[a.member] = true
				}
				if 2*len(wentBack) > len(s.members) {
					return a.value, stale.Refuse(WentBack)
				}
				lastErr, patience, next = a.err, hedgeAfter, time.After(hedgeAfter/8)
			case <-next:
				next = nil
			case <-ctx.Done():
				var zero T
				if errors.Is(caller.Err(), context.Canceled) {
					return zero, context.Cause(caller)
				}
				return zero, problem.New(problem.Unreachable, "could not reach a quorum of etcd: %w", cmp.Or(lastErr, ctx.Err())).
					WithDetail("%s", s.handshakeFailure()).
					WithHint("A majority of etcd's %d members must be up and in touch. Check the witness and the links.", len(s.members))
			}
		}
	}
}

// handshakeFailure says if a member cannot be reached because of a certificate. etcd's client hides that: it waits for a
// connection until the deadline.
func (s *Store) handshakeFailure() string {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Millisecond)
	defer cancel()
	for _, m := range s.Members(ctx) {
		if text := fmt.Sprint(m.Err); strings.Contains(text, "handshake failed") || strings.Contains(text, "tls:") {
			return fmt.Sprintf("TLS with member %q fails: %s", m.Name, text)
		}
	}
	return ""
}

// refused recognises a member's verdict on the caller's role or on its own room, which asking again cannot change.
func refused(err error) error {
	if errors.Is(err, rpctypes.ErrNoSpace) {
		return problem.New(Full, "cannot write to etcd: it has reached its quota").WithHint(RoomHint)
	}
	if errors.Is(err, rpctypes.ErrPermissionDenied) {
		return problem.New(problem.Forbidden, "cannot do this in etcd: %w", err).WithHint("Use an operator's certificate, with --as.")
	}
	if err := wire.FromStatus(err); problem.Has(err, problem.Forbidden) {
		return err
	}
	return nil
}

// txn runs one transaction through ask.
func (s *Store) txn(ctx context.Context, when []clientv3.Cmp, then []clientv3.Op, otherwise ...clientv3.Op) (*clientv3.TxnResponse, error) {
	if s.hurry != nil && len(when) == 0 && !slices.ContainsFunc(then, func(op clientv3.Op) bool { return !op.IsGet() }) {
		return s.hurry.read(ctx, s, then)
	}
	return ask(ctx, s, func(ctx context.Context, c *clientv3.Client) (*clientv3.TxnResponse, error) {
		return c.Txn(ctx).If(when...).Then(then...).Else(otherwise...).Commit()
	})
}

// get reads one key into value, and gives its revision: 0 if it is absent.
func (s *Store) get(ctx context.Context, key string, value any, options ...clientv3.OpOption) (int64, error) {
	reply, err := s.txn(ctx, nil, []clientv3.Op{clientv3.OpGet(key, options...)})
	if err != nil {
		return 0, err
	}
	return decodeReply(reply, 0, value)
}

// amend changes a key's value by compare-and-swap. It writes nothing if the value stays as it is.
//
// The swap checks what was read, so the first read asks no quorum. Only a read that has asked one can show that nothing is to be done.
func amend[T comparable](ctx context.Context, s *Store, key string, change func(T) T) error {
	for unconfirmed := []clientv3.OpOption{clientv3.WithSerializable()}; ; unconfirmed = nil {
		var stored T
		revision, err := s.get(ctx, key, &stored, unconfirmed...)
		if err != nil || change(stored) == stored && unconfirmed == nil {
			return err
		} else if change(stored) == stored {
			continue
		}
		reply, err := s.txn(ctx, []clientv3.Cmp{unchanged(key, revision)}, []clientv3.Op{put(key, change(stored))})
		if err != nil || reply.Succeeded {
			return err
		}
	}
}

// decodeReply decodes the i-th read of a transaction, as get does.
func decodeReply(reply *clientv3.TxnResponse, i int, value any) (int64, error) {
	found := reply.Responses[i].GetResponseRange().GetKvs()
	if len(found) == 0 {
		return 0, nil
	}
	return found[0].ModRevision, decode(found[0].Key, found[0].Value, value)
}

func put(key string, value any, options ...clientv3.OpOption) clientv3.Op {
	return clientv3.OpPut(key, encode(value), options...)
}

func unchanged(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "=", revision)
}
