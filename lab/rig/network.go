package rig

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/link"
	"github.com/tidemark-db/tidemark/lab/process"
	"github.com/tidemark-db/tidemark/lab/topology"
)

// The link's process reads the first file on SIGHUP, and copies it to the second once it is in force.
const (
	linkDaemon        = "link"
	wantedConditions  = "link.json"
	appliedConditions = "link.applied.json"
)

// linked reports whether the lab has a link of its own. A lab over several machines has their network instead.
func (l *Lab) linked() bool { return l.Topology.Listen == topology.Loopback }

func paths(rtt time.Duration, bandwidth int64) []link.Path {
	var all []link.Path
	both := func(a, b string, rtt time.Duration, bandwidth int64) {
		all = append(all, link.Path{From: a, To: b, Delay: rtt / 2, Bandwidth: bandwidth}, link.Path{From: b, To: a, Delay: rtt / 2, Bandwidth: bandwidth})
	}
	both(topology.East, topology.West, rtt, bandwidth)
	both(topology.East, topology.Witness, rtt/2, 0)
	both(topology.West, topology.Witness, rtt/2, 0)
	return all
}

func (l *Lab) startLink(ctx context.Context, rtt time.Duration, bandwidth int64) error {
	if err := writeJSON(l.path("run", wantedConditions), link.Conditions{Paths: paths(rtt, bandwidth)}); err != nil {
		return err
	}
	daemon, err := l.startDaemon(ctx, linkDaemon)
	if err != nil {
		return err
	}
	return l.awaitLink(ctx, daemon)
}

func (l *Lab) awaitLink(ctx context.Context, daemon process.Identity) error {
	return until(ctx, "the link has taken its conditions", func() error {
		if daemon.State() == process.Gone {
			return hopeless{l.crash(linkDaemon)}
		}
		wanted, _ := os.ReadFile(l.path("run", wantedConditions))
		if applied, err := os.ReadFile(l.path("run", appliedConditions)); err != nil || !bytes.Equal(wanted, applied) {
			return errNotYet
		}
		return nil
	})
}

// Conditions gives the present state of the link.
func (l *Lab) Conditions() (link.Conditions, error) {
	var conditions link.Conditions
	if !l.linked() {
		return conditions, problem.New(problem.Refused, "cannot reach the link: a lab over several machines has none").
			WithHint("Use the tools of their network.")
	}
	err := readJSON(l.path("run", wantedConditions), &conditions)
	return conditions, err
}

// changeLink returns once the change is in force.
func (l *Lab) changeLink(ctx context.Context, change func(*link.Conditions)) error {
	return l.locked(ctx, linkDaemon, func() error {
		conditions, err := l.Conditions()
		if err != nil {
			return err
		}
		change(&conditions)
		if err := writeJSON(l.path("run", wantedConditions), conditions); err != nil {
			return err
		}
		daemon, _ := l.table.Lookup(linkDaemon)
		daemon.Signal(syscall.SIGHUP)
		return l.awaitLink(ctx, daemon)
	})
}

// Partition silently cuts a site, or a node such as "east-n0", off from the given sites or nodes, or with none given
// from all other sites. Cuts add up until Heal. Traffic within a site does not use the link, and is never cut.
func (l *Lab) Partition(ctx context.Context, place string, from ...string) error {
	cuts, err := l.cuts(place, from)
	if err != nil {
		return err
	}
	for _, cut := range cuts {
		cuts = append(cuts, link.Cut{From: cut.To, To: cut.From})
	}
	return l.changeLink(ctx, func(c *link.Conditions) { c.Cuts = append(c.Cuts, cuts...) })
}

// PartitionOneWay is Partition for only what the first place sends.
func (l *Lab) PartitionOneWay(ctx context.Context, place string, to ...string) error {
	cuts, err := l.cuts(place, to)
	if err != nil {
		return err
	}
	return l.changeLink(ctx, func(c *link.Conditions) { c.Cuts = append(c.Cuts, cuts...) })
}

// Garble flips a bit now and then in what one place sends to another, until Heal.
func (l *Lab) Garble(ctx context.Context, from, to string) error {
	cuts, err := l.cuts(from, []string{to})
	if err != nil {
		return err
	}
	return l.changeLink(ctx, func(c *link.Conditions) { c.Garbled = append(c.Garbled, cuts...) })
}

// Congest adds to the round trip between a site and the given sites, or with none given all others, and loses a share of the packets each
// way. That lasts until Heal, or the next call for the same sites.
func (l *Lab) Congest(ctx context.Context, rtt time.Duration, loss float64, site string, others ...string) error {
	cuts, err := l.cuts(site, others)
	if err != nil {
		return err
	}
	isNode := func(place string) bool { return !slices.Contains(topology.Sites(), place) }
	if rtt < 0 || loss < 0 || loss >= 1 || isNode(site) || slices.ContainsFunc(others, isNode) {
		return problem.New(problem.BadConfig, "cannot congest the link of %s by %v with a loss of %v", site, rtt, loss).
			WithHint("Name whole sites, a round trip that is not negative, and a loss from 0 to below 1.")
	}
	return l.changeLink(ctx, func(c *link.Conditions) {
		for _, cut := range cuts {
			c.Congested = append(c.Congested,
				link.Path{From: cut.From, To: cut.To, Delay: rtt / 2, Loss: loss}, link.Path{From: cut.To, To: cut.From, Delay: rtt / 2, Loss: loss})
		}
	})
}

// EndCongestion undoes Congest, and leaves partitions as they are.
func (l *Lab) EndCongestion(ctx context.Context) error {
	return l.changeLink(ctx, func(c *link.Conditions) { c.Congested = nil })
}

func (l *Lab) cuts(place string, others []string) ([]link.Cut, error) {
	site, err := l.siteOf(place)
	if err != nil {
		return nil, err
	}
	if len(others) == 0 {
		others = slices.DeleteFunc(topology.Sites(), func(other string) bool { return other == site })
	}
	var cuts []link.Cut
	for _, other := range others {
		if otherSite, err := l.siteOf(other); err != nil {
			return nil, err
		} else if otherSite == site {
			return nil, problem.New(problem.BadConfig, "cannot cut %s from %s: the link carries only what crosses sites", place, other).
				WithHint("Name places at different sites, or pause a process instead.")
		}
		cuts = append(cuts, link.Cut{From: place, To: other})
	}
	return cuts, nil
}

func (l *Lab) siteOf(place string) (string, error) {
	for _, p := range l.Topology.Processes {
		if place == p.Site || place == p.Place() {
			return p.Site, nil
		}
	}
	return "", problem.New(problem.BadConfig, "cannot find the site or node %q", place).
		WithHint("The sites are east, west and witness. A node is named like east-n0.")
}

// Heal ends every partition and all congestion. What SetLink has set stays.
func (l *Lab) Heal(ctx context.Context) error {
	return l.changeLink(ctx, func(c *link.Conditions) { c.Cuts, c.Garbled, c.Congested = nil, nil, nil })
}

// SetLink changes what Options.RTT and Options.Bandwidth set.
func (l *Lab) SetLink(ctx context.Context, rtt time.Duration, bandwidth int64) error {
	return l.changeLink(ctx, func(c *link.Conditions) { c.Paths = paths(rtt, bandwidth) })
}

// MoveWitness puts the witness site on the line between the regions, at a round trip from west, until the next SetLink.
func (l *Lab) MoveWitness(ctx context.Context, fromWest time.Duration) error {
	if fromWest < 0 || fromWest > l.RTT() {
		return problem.New(problem.BadConfig, "cannot put the witness %v from west", fromWest).
			WithHint("Give a round trip of at most the %v between the regions.", l.RTT())
	}
	rtt := map[string]time.Duration{topology.West: fromWest, topology.East: l.RTT() - fromWest}
	return l.changeLink(ctx, func(c *link.Conditions) {
		for i, p := range c.Paths {
			if p.From == topology.Witness || p.To == topology.Witness {
				c.Paths[i].Delay = (rtt[p.From] + rtt[p.To]) / 2
			}
		}
	})
}

// ServeLink is the body of the link's process.
func (l *Lab) ServeLink(ctx context.Context, log *slog.Logger) error {
	reload := make(chan os.Signal, 1)
	signal.Notify(reload, syscall.SIGHUP)
	routes, err := l.routes()
	if err != nil {
		return err
	}
	network := link.New(link.Conditions{}, log)
	go network.Serve(ctx, routes)
	for {
		var conditions link.Conditions
		text, err := os.ReadFile(l.path("run", wantedConditions))
		if err == nil {
			err = json.Unmarshal(text, &conditions)
		}
		if err != nil {
			return err
		}
		network.Set(conditions)
		log.Info("conditions", "cuts", conditions.Cuts, "paths", conditions.Paths, "congested", conditions.Congested)
		if err := replaceFile(l.path("run", appliedConditions), text); err != nil {
			return err
		}
		select {
		case <-reload:
		case <-ctx.Done():
			return nil
		}
	}
}

func placeOf(p topology.Process) link.Place {
	if p.Node == "" {
		return link.Place{Site: p.Site}
	}
	return link.Place{Site: p.Site, Node: p.Place()}
}

func (l *Lab) routes() ([]link.Route, error) {
	var routes []link.Route
	add := func(p topology.Process, port, target int, from func(*net.TCPConn) (link.Place, bool)) error {
		listener, err := net.Listen("tcp4", p.Address(port))
		routes = append(routes, link.Route{Listener: listener, Target: p.Address(target), To: placeOf(p), From: from})
		return err
	}
	amongAgents, amongMembers := map[string]*link.Search{}, link.NewSearch()
	for _, p := range l.Topology.Processes {
		for site, port := range p.LinkPorts {
			if amongAgents[site] == nil {
				amongAgents[site] = link.NewSearch()
			}
			// The port tells the site. Which node is calling matters only for its own partitions; usually it is the twin.
			agents := l.Topology.Where(func(q topology.Process) bool { return q.Kind == topology.Agent && q.Site == site })
			if twin := slices.IndexFunc(agents, func(q topology.Process) bool { return q.Node == p.Node }); twin > 0 {
				agents = slices.Concat(agents[twin:], agents[:twin])
			}
			err := add(p, port, p.Port, func(conn *net.TCPConn) (link.Place, bool) {
				if place, found := l.caller(conn, amongAgents[site], agents); found {
					return place, true
				}
				return link.Place{Site: site}, true
			})
			if err != nil {
				return nil, err
			}
		}
		if p.LinkPeerPort != 0 {
			members := l.local(topology.Etcd)
			if err := add(p, p.LinkPeerPort, p.PeerPort, func(conn *net.TCPConn) (link.Place, bool) { return l.caller(conn, amongMembers, members) }); err != nil {
				return nil, err
			}
		}
	}
	return routes, nil
}

// caller finds which of the candidates made a connection.
func (l *Lab) caller(conn *net.TCPConn, search *link.Search, candidates []topology.Process) (link.Place, bool) {
	socket, err := link.FarEnd(conn)
	if err != nil {
		return link.Place{}, false
	}
	return search.Holder(socket, func(yield func(link.Place, int) bool) {
		for _, p := range candidates {
			if id, ok := l.table.Lookup(p.ID()); ok && !yield(placeOf(p), id.Pid) {
				return
			}
		}
	})
}
