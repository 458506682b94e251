package handoff

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/promote"
	"github.com/tidemark-db/tidemark/internal/standby/second"
)

const (
	// reachTimeout bounds a node's answer about an earlier point, for which it looks through the history since.
	reachTimeout = time.Minute
	// listingTimeout bounds a listing of the archive.
	listingTimeout = 5 * checkTimeout
	// archiveTimeout bounds one node's way through the archive's indexes.
	archiveTimeout = 2 * time.Minute
	// mostCandidates bounds the search for a common point. Each step goes back to the newest that the worst node offers, so
	// only points that the archive passed over cost one each.
	mostCandidates = 500
	// recentMarkers is how many of etcd's are looked through. The nodes' tables have the others.
	recentMarkers = 2000
	// mostHeads bounds how often the nodes are asked again because a sync point was published while they answered.
	mostHeads = 10
)

// Source says from where a node would get a sync point.
type Source string

// The sources. Changes above the ledger's head come from the spools, in a failover's catching up.
const (
	FromTables  Source = "tables"
	FromArchive Source = "archive"
	// FromSpool: the node has been copied since that point. It reaches a later one, when the failover catches up.
	FromSpool Source = "spool"
	// Nowhere: the node answered, and cannot reach the point.
	Nowhere Source = "nowhere"
	// Unheard: its server does not answer, and the archive could not stand in for it.
	Unheard Source = "unheard"
)

// Way is how one node would reach a sync point.
type Way struct {
	Node   fleet.NodeName `json:"node"`
	Source Source         `json:"source"`
	// Why says what keeps its tables from the point.
	Why string `json:"why,omitempty"`
	// LacksPasswords says that it may open without some passwords, or with outdated ones, because that part of the archive has none.
	LacksPasswords bool `json:"lacks_passwords,omitempty"`
	// EarlierSecrets says that passwords which were changed or revoked after the sync point come back.
	EarlierSecrets bool `json:"earlier_secrets,omitempty"`
	// LacksKey names the agents that could not open its rows or secrets in the archive.
	LacksKey []fleet.ServerName `json:"lacks_key,omitempty"`

	silent  bool            // its server did not answer
	nearest fleet.Timestamp // the newest U, at or below the point, that it might reach
	own     bool            // its tables hold commits from its time as the primary, which no rejoin has undone
	floor   fleet.Timestamp // the lowest U that its tables can reach, if they have moved on beyond the head
	digest  fleet.Digest
	// unadmitted says that its only server out of recovery may not lead it. The archive cannot help with that.
	unadmitted bool
	// empty says that its server has lost its disk, and with it any history.
	empty bool
	// salvages says that its agent refills it as a standby, since it has neither tables nor the start of a copy.
	salvages bool
	// secondReach is how far its second spools lead on from the archive, or 0. refill is about how long it would take to get there.
	secondReach fleet.Timestamp
	refill      time.Duration
	// archived is the archive's last sync point for it, if seconds must lead on from there. unreadMarkers says why the later ones cannot all be made again.
	archived      uint64
	seconds       second.Sources
	unreadMarkers error
	// catalog is what the archive has of the node. It is nil if the archive was not asked, or did not answer.
	catalog *archive.Catalog
	// keysNeeded are those of its rows and secrets in the archive. archiveErr says why those could not be looked up.
	keysNeeded     []string
	leaderLacksKey bool
	keysUnknown    bool // the agent of its leader did not answer
	archiveErr     error
	// revoked says why a password that has been revoked may come back, if one may.
	revoked string
	// locksWanted is the max_locks_per_transaction that its refill needs, if its server has less.
	locksWanted int
}

// Ways has a Way for each node.
type Ways []Way

// With lists the nodes that have one source.
func (ws Ways) With(source Source) (nodes []fleet.NodeName) {
	for _, w := range ws {
		if w.Source == source {
			nodes = append(nodes, w.Node)
		}
	}
	return nodes
}

// explain names the nodes that have one source, and gives the reason of the first.
func (ws Ways) explain(source Source) string {
	first := ws[slices.IndexFunc(ws, func(w Way) bool { return w.Source == source })]
	return fmt.Sprintf("%s (%s)", NameNodes(ws.With(source)), first.Why)
}

// addUpTo reports whether the nodes' digests give a sync point's checksum. That proves that these are the nodes that it covered,
// and that the record is the published one. If a digest is not known it compares only their number: see requireNoneReplaced.
func (ws Ways) addUpTo(m fleet.Marker) bool {
	var parts []checksum.Part
	for _, w := range ws {
		if w.digest == (fleet.Digest{}) {
			return len(ws) == m.Nodes
		}
		parts = append(parts, checksum.Part{Name: string(w.Node), Digest: w.digest})
	}
	return checksum.RollUp(checksum.Fleet, parts) == m.Checksum
}

// scout finds out which sync points the nodes of one cluster can reach. It changes nothing.
type scout struct {
	Planner
	epoch   fleet.Epoch
	cluster fleet.ClusterName
	// standby says that the cluster is the standby, whose nodes should hold no commits of their own.
	standby bool
	head    fleet.Marker
	nodes   []*scouted
	// view lists the archive, once, and only if some node's tables fall short.
	view func() (*archive.View, error)
}

type scouted struct {
	node   config.Node
	role   fleet.Role
	leader fleet.ServerName
	conn   *pgx.Conn
}

// newScout is for the nodes that the ledger's head covers. The caller must close it.
func (p Planner) newScout(ctx context.Context, role fleet.Role, cluster fleet.ClusterName) (*scout, error) {
	admitted, err := p.Store.Overview(ctx)
	if err != nil {
		return nil, err
	}
	now, err := p.Store.Standing(ctx, role.Epoch)
	if err != nil {
		return nil, err
	}
	s := &scout{Planner: p, epoch: role.Epoch, cluster: cluster, standby: cluster == role.Standby, head: now.Head.Marker}
	uncovered := role.Uncovered(s.head, now.Head.Under)
	for _, name := range role.Nodes {
		if !slices.Contains(uncovered, name) {
			node := p.Config.Cluster(cluster).Node(name)
			node.Name = name // the configuration may not list it
			s.nodes = append(s.nodes, &scouted{node: node, role: role, leader: admitted.Leader(cluster, name)})
		}
	}
	s.view = sync.OnceValues(func() (*archive.View, error) {
		if p.Config.Archive.URL == "" {
			return nil, fmt.Errorf("there is none")
		}
		ctx, cancel := context.WithTimeout(ctx, listingTimeout)
		defer cancel()
		a, err := archive.Open(p.Config)
		if err != nil {
			return nil, err
		}
		return a.Recent(ctx)
	})
	return s, nil
}

func (s *scout) close() {
	for _, n := range s.nodes {
		if n.conn != nil {
			database.Close(n.conn)
		}
	}
}

// connect prefers the admitted leader, since a deposed one may still be up. A replica that has been promoted since will do too,
// if it would be admitted.
func (s *scout) connect(ctx context.Context, n *scouted) (err error) {
	if n.conn != nil && !n.conn.IsClosed() {
		return nil
	}
	try := func(node config.Node) { n.conn, err = s.connectAdmissible(ctx, n.role, node) }
	if len(n.node.Servers) == 0 {
		return fmt.Errorf("the configuration does not list it")
	}
	if server, unlisted := s.Config.Server(n.leader); unlisted == nil && len(n.node.Servers) > 1 {
		try(config.Node{Name: n.node.Name, Servers: []config.Server{server}})
		if err == nil {
			return nil
		}
	}
	try(n.node)
	return err
}

// ways asks every node how it would reach a sync point.
func (s *scout) ways(ctx context.Context, m fleet.Marker) Ways {
	return s.addArchive(ctx, s.askTables(ctx, m), m)
}

// waysToHead is ways for the ledger's head, which it brings up to date.
//
// The standby goes on publishing while it is asked. Once a later sync point holds a schema change, no node can go back to the
// head that it was asked about, and none needs to. So a node counts as lacking the head only if the head has not moved since.
func (s *scout) waysToHead(ctx context.Context) (Ways, error) {
	for range mostHeads {
		asked := s.head
		ways := s.askTables(ctx, asked)
		if len(ways.With(Nowhere)) == 0 {
			return s.addArchive(ctx, ways, asked), nil
		}
		now, err := s.Store.Standing(ctx, s.epoch)
		if err != nil {
			return nil, err
		}
		if now.Head.Nodes != asked.Nodes {
			return nil, outdated("the nodes that the sync points cover have changed")
		}
		s.head = now.Head.Marker
		for i, w := range ways {
			if w.floor != 0 && w.floor <= s.head.U {
				ways[i] = Way{Node: w.Node, Source: FromTables, nearest: s.head.U}
			}
		}
		if s.head.Number == asked.Number || len(ways.With(Nowhere)) == 0 {
			return s.addArchive(ctx, ways, asked), nil
		}
	}
	return nil, outdated("sync points are being published, although a node says that it holds none of them")
}

// askTables asks every node at once.
func (s *scout) askTables(ctx context.Context, m fleet.Marker) Ways {
	ways := make(Ways, len(s.nodes))
	var asking sync.WaitGroup
	for i, n := range s.nodes {
		asking.Go(func() { ways[i] = s.byTables(ctx, n, m) })
	}
	asking.Wait()
	return ways
}

// addArchive looks in the archive for each node whose tables fall short.
func (s *scout) addArchive(ctx context.Context, ways Ways, m fleet.Marker) Ways {
	var asking sync.WaitGroup
	for i := range ways {
		if ways[i].Source != FromTables {
			asking.Go(func() { s.byArchive(ctx, s.nodes[i], &ways[i], m) })
		}
	}
	asking.Wait()
	return ways
}

func (s *scout) byTables(ctx context.Context, n *scouted, m fleet.Marker) Way {
	// A silent node is taken to hold the point, so that its silence never makes a search go further back.
	w := Way{Node: n.node.Name, Source: Unheard, Why: "its server does not answer", silent: true, nearest: m.U}
	if err := s.connect(ctx, n); notAdmitted(err) {
		w.Why = err.Error() + ". " + problem.From(err).Hint
		w.unadmitted = true
		return w
	} else if err != nil {
		return w
	}
	limit := checkTimeout
	if m.Number < s.head.Number {
		limit = reachTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	reach, err := history.ReachOf(ctx, n.conn, m.U)
	var floor fleet.Timestamp
	if err == nil && reach.U != m.U && m.Number == s.head.Number {
		floor, err = history.FloorAbove(ctx, n.conn, m.U)
	}
	own := false
	if err == nil && s.standby {
		own, err = promote.HoldsOwnCommits(ctx, n.conn)
	}
	if own {
		return Way{Node: w.Node, Source: Nowhere, Why: "it holds commits of its own, and has not rejoined", own: true}
	}
	empty := isEmptyServer(err)
	if empty {
		reach.Why = "its server is empty"
	} else if err != nil {
		return w
	}
	w = Way{Node: w.Node, Source: Nowhere, Why: reach.Why, nearest: reach.U, floor: floor, empty: empty}
	if reach.U == m.U {
		w.Source, w.digest = FromTables, reach.Digest
	} else if w.salvages = empty; !empty {
		w.salvages, _ = initcopy.IsDueForSalvage(ctx, n.conn) // a server that has just gone is not counted on
	}
	return w
}

func isEmptyServer(err error) bool {
	code := database.ServerError(err).Code
	return code == "3F000" || code == "42P01" // no such schema, no such table
}

func (s *scout) byArchive(ctx context.Context, n *scouted, w *Way, m fleet.Marker) {
	if w.unadmitted {
		return
	}
	view, err := s.view()
	if err == nil {
		listing, cancel := context.WithTimeout(ctx, listingTimeout)
		defer cancel()
		view, err = view.BackTo(listing, m.Number)
	}
	if err != nil {
		w.archiveErr = err
		w.Why += "; of the archive: " + err.Error()
		return
	}
	catalog := &archive.Catalog{Node: w.Node}
	if i := slices.IndexFunc(view.Catalogs, func(c *archive.Catalog) bool { return c.Node == w.Node }); i >= 0 {
		catalog = view.Catalogs[i]
	}
	w.catalog = catalog
	var newest archive.Point
	for _, run := range catalog.Restorable() {
		if run.Has(m.Number) {
			newest = archive.PointOf(m)
		} else if run.To.Number < m.Number {
			newest = run.To
		}
	}
	// A node that is silent may come back with any disk, and then need not be refilled in time.
	if !w.silent && !w.own && newest.Number != 0 {
		seconds := s.secondSpools(ctx, n, m)
		if reach := seconds.Reach(newest.U); reach >= max(m.U, newest.U+1) {
			w.secondReach, w.archived, w.seconds = reach, newest.Number, seconds
		}
		for _, source := range seconds {
			w.refill = max(w.refill, source.Refill)
		}
	}
	if newest.Number != m.Number && w.secondReach == 0 {
		w.nearest = max(w.nearest, newest.U)
		w.Why += "; the archive lacks that point for it"
		return
	}
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	archived := m
	if newest.Number != m.Number {
		if markers, _ := view.Markers(ctx, newest.Number, 1); len(markers) > 0 { // else the itinerary says what is missing
			archived = markers[0]
		}
	}
	it, err := view.Itinerary(ctx, catalog, archived)
	if err == nil {
		if w.Source, w.nearest = FromArchive, m.U; archived.Number == m.Number {
			w.digest = it.Contents.Digest()
		}
		w.LacksPasswords = !it.KeepsSecrets()
		w.keysNeeded = view.KeysToRefill(ctx, it)
		return
	}
	w.archiveErr = err
	if problem.Has(err, archive.Gap) {
		w.nearest = max(w.nearest, m.U-1)
	}
	w.Why += "; of the archive: " + err.Error()
}

// bySpools lets the nodes that have been copied since the ledger's head do without it, if the failover can catch up past it. That
// takes a secured watermark which counts their new copies, and no other node that has to be refilled.
func (s *scout) bySpools(ctx context.Context, ways Ways) (Ways, error) {
	secured, err := s.Store.Secured(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	caughtUp := slices.Clone(ways)
	for i, w := range ways {
		if w.Source == FromTables || w.silent {
			continue
		}
		whole, err := history.WholeFrom(ctx, s.nodes[i].conn)
		if err != nil || whole <= s.head.U || whole >= secured.Through {
			return ways, nil // an error is that of an empty server, or of one that has just gone
		}
		caughtUp[i] = Way{Node: w.Node, Source: FromSpool}
	}
	return caughtUp, nil
}

// newestCommon gives the newest sync point, from m back, that no node is known to lack. It is zero if there is none. The points
// that a node can reach have holes, so the worst node's newest is only the next to try.
func (s *scout) newestCommon(ctx context.Context, m fleet.Marker, ways Ways) (fleet.Marker, Ways, error) {
	for range mostCandidates {
		if len(ways.With(Nowhere)) == 0 {
			return m, ways, nil
		}
		bound := slices.MinFunc(ways, func(a, b Way) int { return cmp.Compare(a.nearest, b.nearest) }).nearest
		if bound == 0 {
			break
		}
		var err error
		if m, err = s.markerAt(ctx, bound); err != nil || m.Number == 0 {
			return fleet.Marker{}, nil, err
		}
		ways = s.ways(ctx, m)
	}
	return fleet.Marker{}, nil, ctx.Err()
}

// markerAt gives the newest sync point whose U is at or below u, or zero. It asks nothing of the other cluster. Each source
// may have gaps, so an answer counts only with the sync point after it.
func (s *scout) markerAt(ctx context.Context, u fleet.Timestamp) (fleet.Marker, error) {
	if u >= s.head.U {
		return s.head, nil
	}
	recent, err := s.Store.Markers(ctx, s.head.Number-min(s.head.Number, recentMarkers), recentMarkers+1)
	if err != nil {
		return fleet.Marker{}, err
	}
	if i := slices.IndexFunc(recent, func(m fleet.Marker) bool { return m.U > u }); i > 0 {
		return recent[i-1], nil
	}
	isNewest := func(m fleet.Marker) bool {
		next := s.firstFrom(ctx, m.Number+1)
		return m.Number != 0 && next.Follows(m) && next.U > u
	}
	for _, n := range s.nodes {
		if n.conn == nil {
			continue
		}
		if m, err := history.MarkerAt(ctx, n.conn, u); err == nil && isNewest(m) {
			return m, nil
		}
	}
	if view, err := s.view(); err == nil {
		if m, _, err := view.MarkerAt(ctx, u.Time()); err == nil && isNewest(m) {
			return m, nil
		}
	}
	return fleet.Marker{}, nil
}

// firstFrom gives the sync point with a number, or else the first after it that can be found, or zero.
func (s *scout) firstFrom(ctx context.Context, number uint64) (first fleet.Marker) {
	found := func(markers []fleet.Marker, _ error) bool {
		if len(markers) > 0 && (first.Number == 0 || markers[0].Number < first.Number) {
			first = markers[0]
		}
		return first.Number == number
	}
	if found(s.Store.Markers(ctx, number, 1)) {
		return first
	}
	for _, n := range s.nodes {
		if n.conn != nil && found(history.Markers(ctx, n.conn, number, 1)) {
			return first
		}
	}
	if view, err := s.view(); err == nil {
		found(view.Markers(ctx, number, 1))
	}
	return first
}
