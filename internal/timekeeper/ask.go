package timekeeper

import (
	"context"
	"crypto/hmac"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Most is how many processes keep time at once.
const Most = 3

// Process is one that keeps time.
type Process struct{ Name, Address string }

// Of lists the timekeepers of a role record's primary. The last is always a member's agent, without which there is no sync point anyway.
func Of(cfg *config.Config, role fleet.Role) (all []Process) {
	if len(role.Nodes) < 2 {
		return nil
	}
	cluster := cfg.Cluster(role.Primary)
	for _, c := range cluster.Coordinators[:min(len(cluster.Coordinators), Most-1)] {
		all = append(all, Process{c.Name, c.Address})
	}
	for _, node := range role.Nodes {
		if servers := cluster.Node(node).Servers; len(servers) > 0 && len(all) < Most {
			all = append(all, Process{string(servers[0].Name), servers[0].Address})
		}
	}
	return all
}

// Way is what it takes to ask a timekeeper.
type Way struct {
	Address netip.AddrPort
	Key     []byte
}

// Enlist finds the way to a timekeeper.
func (p Process) Enlist(ctx context.Context, t *transport.Transport) (Way, error) {
	conn, err := t.Shared(p.Address)
	if err != nil {
		return Way{}, err
	}
	var at peer.Peer
	reply, err := wire.NewTimekeeperClient(conn).Enlist(ctx, &wire.EnlistRequest{}, grpc.Peer(&at))
	if err != nil {
		return Way{}, err
	}
	address, known := at.Addr.(*net.TCPAddr)
	if !known || len(reply.Key) < idSize {
		return Way{}, errors.New("the timekeeper has no address or key for datagrams")
	}
	return Way{netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), address.AddrPort().Port()), reply.Key}, nil
}

// reading bounds the lead of another clock over our raw one.
type reading struct{ least, most fleet.Timestamp }

func (r reading) middle() fleet.Timestamp { return r.least + (r.most-r.least)/2 }

// read makes a few exchanges until ctx ends, and keeps the closest bounds.
func (w Way) read(ctx context.Context, raw func() fleet.Timestamp) (best reading, err error) {
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(w.Address))
	if err != nil {
		return best, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for i := range 3 {
		question := fields(Format, field(w.Key, 0), rand.Int64(), 0)
		asked, answer := raw(), make([]byte, 2*size)
		if _, err := conn.Write(slices.Concat(question, sign(w.Key, question)[:halfMAC])); err != nil {
			return best, err
		}
		n, err := conn.Read(answer)
		if err != nil {
			return best, err
		}
		r := reading{fleet.Timestamp(field(answer, 3)) - raw(), fleet.Timestamp(field(answer, 2)) - asked}
		if n != size || !hmac.Equal(sign(w.Key, question, answer[:fieldsSize])[:halfMAC], answer[fieldsSize:n]) {
			return best, errors.New("the timekeeper's answer is not signed")
		}
		if i == 0 || r.most-r.least < best.most-best.least {
			best = r
		}
	}
	return best, nil
}
