package rig

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"

	"github.com/tidemark-db/tidemark/lab/link"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/process"
	"github.com/tidemark-db/tidemark/lab/topology"
)

// A process of its own delays the traffic inside the regions. So no fault of the link touches that, and the link counts only the bytes
// between sites. It makes the file once it listens.
const (
	regionsDaemon = "regions"
	regionsReady  = "regions.ready"
)

func (l *Lab) startRegions(ctx context.Context) error {
	if l.Topology.LocalRTT == 0 {
		return nil
	}
	daemon, err := l.startDaemon(ctx, regionsDaemon)
	if err != nil {
		return err
	}
	return until(ctx, "the regions have their round trip", func() error {
		if daemon.State() == process.Gone {
			return hopeless{l.crash(regionsDaemon)}
		}
		_, err := os.Stat(l.path("run", regionsReady))
		return err
	})
}

// ServeRegions is the body of the process that leads from each NearPort to its Port.
func (l *Lab) ServeRegions(ctx context.Context, log *slog.Logger) error {
	delay := l.Topology.LocalRTT / 2
	var conditions link.Conditions
	for _, site := range topology.Clusters() {
		conditions.Paths = append(conditions.Paths, link.Path{From: site, To: site, Delay: delay})
	}
	var routes []link.Route
	for _, p := range l.Topology.Where(func(p topology.Process) bool { return p.NearPort != 0 }) {
		listener, err := net.Listen("tcp4", p.Address(p.NearPort))
		if err != nil {
			return err
		}
		place := link.Place{Site: p.Site}
		routes = append(routes, link.Route{Listener: listener, Target: p.Address(p.Port), To: place,
			From: func(*net.TCPConn) (link.Place, bool) { return place, true }})
		if p.Kind == topology.Agent || p.Kind == topology.Coordinator {
			socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(p.Address(p.NearPort))))
			if err != nil {
				return err
			}
			go link.RelayDatagrams(ctx, socket, netip.MustParseAddrPort(p.Address(p.Port)), delay)
		}
	}
	if err := replaceFile(l.path("run", regionsReady), nil); err != nil {
		return err
	}
	link.New(conditions, log).Serve(ctx, routes)
	return nil
}

// fromReplica is the conninfo with which a replica streams from a server.
func (l *Lab) fromReplica(upstream topology.Process) string {
	upstream.Port = cmp.Or(upstream.NearPort, upstream.Port)
	return l.Topology.Conninfo(upstream, pgserver.Superuser, "")
}

// configOf gives the configuration that a process runs with. Where a region has a round trip, each has its own.
func (l *Lab) configOf(p topology.Process) string {
	if p.NearPort == 0 {
		return l.SiteConfigPath(p.Site)
	}
	return l.path("sites", p.Site+"."+string(p.Kind)+"."+p.Name+".yaml")
}

// writeOwnConfigs derives those from the sites'. An agent reaches its own server directly, and any other of its region over the round trip.
func (l *Lab) writeOwnConfigs() error {
	for _, p := range l.Topology.Where(func(p topology.Process) bool { return p.NearPort != 0 && p.Kind != topology.Server }) {
		text, err := os.ReadFile(l.SiteConfigPath(p.Site))
		if err != nil {
			return err
		}
		for _, server := range l.Topology.Where(func(s topology.Process) bool { return s.Kind == topology.Server && s.Site == p.Site }) {
			if p.Kind != topology.Agent || p.Name != server.Name {
				text = bytes.ReplaceAll(text, fmt.Appendf(nil, " port=%d ", server.Port), fmt.Appendf(nil, " port=%d ", server.NearPort))
			}
		}
		if err := replaceFile(l.configOf(p), text); err != nil {
			return err
		}
	}
	return nil
}
