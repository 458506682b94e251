package archiver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A published commit that the archive lacks is on the standby node's disk, and in the primary's log, which the slot keeps until the
// commit has another copy. A log cannot be kept through a long outage of the archive. So a segment that the archive has not taken in
// time is *deposited* with the twin's agent instead, which keeps it in its outbox and delivers it. The slot may then move on.
//
// Nothing is deposited while the archive keeps up. See journal/two-copies.md.

const (
	// depositPatience is how long the archive may take over a segment that is due.
	depositPatience = 2 * time.Second
	// lookTimeout is what a silent server of the twin costs a question.
	lookTimeout = 3 * time.Second
	pieceBytes  = 256 << 10
)

// Awaited is the code for a node that holds sync points back, because going on would leave some with only one copy, or with none.
const Awaited problem.Code = "awaits_archive"

// Copies says how far a node's published history exists on another machine.
type Copies struct {
	// Through is the U up to which the archive or the twin's outbox has it.
	Through fleet.Timestamp
	// Crowded says that the twin can take little more, and that the archive has yet to relieve it.
	Crowded bool
	// Trouble is the last failure of the archive, and of a deposit, if those are known.
	Trouble error
}

// Copies is cheap.
func (a *Archiver) Copies() Copies {
	a.mu.Lock()
	defer a.mu.Unlock()
	p := a.progress
	through := max(p.cursor, p.deposited)
	return Copies{Through: through, Crowded: p.crowded && p.cursor < p.deposited || through < p.refused, Trouble: errors.Join(p.segmentErr, p.depositErr)}
}

// Hurry makes the next segment due at once. It is for a node whose twin has kept much of its log since the last.
func (a *Archiver) Hurry() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.hurriedAt = time.Now()
}

func (a *Archiver) hurried() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return time.Since(a.hurriedAt) < 2*pollEvery
}

// keepSecondCopy deposits whatever the archive is late for, until ctx ends. A promoted node does so too, for the reign before.
func (a *Archiver) keepSecondCopy(ctx context.Context, role fleet.Role) {
	var awaited fleet.Timestamp // the oldest sync point that has been seen without a second copy
	var since time.Time
	_ = supervise.Every(ctx, pollEvery, func(ctx context.Context) error {
		p, copies := a.Progress(), a.Copies()
		if awaited <= copies.Through {
			awaited, since = p.Newest.U, time.Now()
		}
		patience := depositPatience
		if !a.hurried() {
			patience += a.config.Archive.Every
		}
		if late := awaited > copies.Through && time.Since(since) > patience; !late && !copies.Crowded {
			return nil
		}
		err := a.deposit(ctx, role, copies.Through)
		if a.update(func(p *Progress) { p.depositErr = err }); err == nil && !copies.Crowded {
			awaited = 0
			return nil
		}
		if err != nil {
			a.log.Debug("could not deposit segments with the twin", "error", err)
		}
		return supervise.Pause(ctx, depositPatience)
	})
}

// deposit sends the twin all the published history from a U on. That is 0 if this agent has never seen the archive.
func (a *Archiver) deposit(ctx context.Context, role fleet.Role, from fleet.Timestamp) error {
	standby := role.SideOf(a.server.Cluster) == fleet.Standby
	if from == 0 && !standby {
		return nil // nothing says which part of the last reign the archive lacks
	}
	_, leader, err := a.twinServers(ctx, role)
	if err != nil {
		return err
	}
	twin, state, err := a.look(ctx, leader, from == 0)
	if err != nil {
		return err
	}
	a.update(func(p *Progress) { p.crowded = state.Crowded })
	conn, err := database.Connect(ctx, a.server, "archive")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	if from == 0 {
		if from, err = passedBy(ctx, conn, role, fleet.LSN(state.Slot)); err != nil {
			return err
		}
	}

	dir := filepath.Join(a.config.StateDir, string(a.server.Name), "deposit")
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	staging := archive.NewOutbox(dir, a.config.Deployment)
	staging.Keys = a.Keys
	s := &shift{Archiver: a, role: role, archive: staging.Archive, conn: conn, scratch: dir}
	last, err := LastStop(ctx, conn)
	if err != nil {
		return err
	}
	at, err := firstStop(ctx, conn, from)
	for err == nil && at.Number != 0 && at.Number < last.Number {
		var segment archive.Segment
		if segment, err = s.writeSegment(ctx, at); err == nil && segment.To.Number != 0 {
			err = a.hand(ctx, twin, staging, segment)
		}
		if err == nil {
			// Past a break in the history, if there is no segment. The archive may have caught up meanwhile.
			at, err = firstStop(ctx, conn, max(segment.To.U, at.U+1, a.Copies().Through))
		}
	}
	if err == nil {
		// No segment is left to write, even if a new copy has taken the history of one that was refused.
		a.update(func(p *Progress) { p.deposited, p.refused = max(p.deposited, last.U), 0 })
	}
	return err
}

// passedBy gives a U up to which the twin's slot has passed the commits. It does that only once they have another copy.
func passedBy(ctx context.Context, conn *pgx.Conn, role fleet.Role, slot fleet.LSN) (u fleet.Timestamp, err error) {
	err = conn.QueryRow(ctx, `SELECT coalesce(max(u), $1) FROM tidemark.batches WHERE u > $1 AND resume_lsn < pg_lsn($2::bigint)`,
		int64(role.Base.U), int64(slot)).Scan(&u)
	return u, err
}

// hand moves one segment to the twin.
func (a *Archiver) hand(ctx context.Context, twin wire.DepositsClient, staging archive.Outbox, segment archive.Segment) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	object, err := staging.OpenSegment(segment)
	if err != nil {
		return err
	}
	defer object.Close()
	stream, err := twin.Put(ctx)
	if err != nil {
		return wire.FromStatus(err)
	}
	piece := &wire.SegmentPiece{From: segment.From.Number, FromU: int64(segment.From.U), To: segment.To.Number, ToU: int64(segment.To.U), Size: segment.Size}
	// A failed send shows its reason in the reply.
	for stream.Send(piece) == nil {
		data, err := io.ReadAll(io.LimitReader(object, pieceBytes))
		if err != nil {
			return err
		} else if len(data) == 0 {
			break
		}
		piece = &wire.SegmentPiece{Data: data}
	}
	state, err := stream.CloseAndRecv()
	if err != nil {
		if err = wire.FromStatus(err); problem.Has(err, archive.NoOutbox) {
			a.update(func(p *Progress) { p.refused = segment.To.U })
		}
		return err
	}
	a.update(func(p *Progress) { p.deposited, p.crowded = segment.To.U, state.Crowded })
	return staging.Drop(ctx, segment)
}

// undelivered gives the last sync point of the deposits that the twin's servers still hold, or 0. Only their leader has to answer.
func (a *Archiver) undelivered(ctx context.Context, role fleet.Role) (through uint64, err error) {
	servers, leader, err := a.twinServers(ctx, role)
	if err != nil {
		return 0, err
	}
	for _, server := range servers {
		_, state, err := a.look(ctx, server, false)
		if err != nil && server.Name == leader.Name {
			return 0, err
		}
		through = max(through, state.GetThrough())
	}
	return through, nil
}

func (a *Archiver) twinServers(ctx context.Context, role fleet.Role) (all []config.Server, leader config.Server, err error) {
	cluster := role.Primary
	if cluster == a.server.Cluster {
		cluster = role.Standby
	}
	cfg := a.config
	if fresh, err := cfg.Reload(); err == nil {
		cfg = fresh // the twin's leader may be a server that has just been added
	}
	named, err := a.ledger.Leader(ctx, cluster, a.server.Node)
	if err != nil {
		return nil, leader, err
	}
	if named.Server == "" {
		return nil, leader, problem.New(problem.Unreachable, "could not reach the twin of node %q: it has no leader", a.server.Node)
	}
	leader, err = cfg.Server(named.Server)
	return cfg.Cluster(cluster).Node(a.server.Node).Servers, leader, err
}

func (a *Archiver) look(ctx context.Context, server config.Server, slot bool) (wire.DepositsClient, *wire.OutboxState, error) {
	conn, err := a.Transport.Shared(server.Address)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	client := wire.NewDepositsClient(conn)
	state, err := client.Look(ctx, &wire.LookRequest{Slot: slot})
	if err != nil {
		return nil, nil, fmt.Errorf("could not ask %q for its outbox: %w", server.Name, wire.FromStatus(err))
	}
	return client, state, nil
}
