// Package overflow keeps in the archive the part of a primary's log that its slot has no room for.
//
// A slot moves only with the sync points. While one node is copied, for hours, there are none, and every node's slot would reach
// max_slot_wal_keep_size. So a primary's agent decodes the oldest part of the log into the archive, span by span, and moves the slot past it.
// The twin's stream and a rejoin's report read those spans first, and then the slot. The standby knows nothing of this.
//
// The invariant: the slot passes a commit only once the twin needs it no more, or once a span that holds it is in the archive and
// recorded in tidemark.overflow. A span is removed only once the twin needs it no more, or no longer leads to the slot.
// The record is in the server's own WAL, after the commits that it names. So a replica or an older disk never has one of another log.
//
// See journal/the-slots-overflow.md.
package overflow

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/primary/decode"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// These divide max_slot_wal_keep_size.
const (
	// shareBegin is how much unconfirmed WAL begins an overflow. The rest of the limit is time for the archive to take it.
	shareBegin = 4
	// shareLag is how far the twin's stream may be behind, and keep the slot. To end it costs the large transactions that it is sending.
	shareLag = 3
	// shareSpan is the WAL of one span, up to largestSpan. A slot frees its WAL one confirmation late, so it holds about two spans.
	shareSpan   = 16
	largestSpan = 1 << 30
)

const (
	idleEvery = time.Second
	busyEvery = 200 * time.Millisecond
	// longestKept bounds the overflow. A twin that is further behind loses its slot, and is copied again.
	longestKept = 7 * 24 * time.Hour
)

// Keeper looks after one server's overflow, and says who may use its slot. It lasts as long as its agent.
type Keeper struct {
	config *config.Config
	server config.Server

	released atomic.Uint64 // the twin needs no commit before this LSN
	sweptAt  time.Time     // only Sweep uses it

	mu     sync.Mutex
	holder *holder // nil unless this process has the slot open
}

// holder is whoever has the slot open: the twin's stream, or the Keeper while it moves the slot itself.
type holder struct {
	*decode.Stream
	from      fleet.LSN
	confirmed fleet.LSN
}

// confirm is called with the lock held. Before 15.14, PostgreSQL would let a lower position move the slot back.
func (h *holder) confirm(lsn fleet.LSN) error {
	if lsn <= h.confirmed {
		return nil
	}
	h.confirmed = lsn
	return h.Confirm(lsn)
}

// NewKeeper gives one that stores nothing until Run.
func NewKeeper(cfg *config.Config, server config.Server) *Keeper {
	return &Keeper{config: cfg, server: server, sweptAt: time.Now()}
}

// take opens the slot at a position, and ends whoever had it. It is called with the lock held.
func (k *Keeper) take(ctx context.Context, q database.Querier, log database.Log, from fleet.LSN, options ...decode.Option) (*holder, error) {
	if k.holder != nil {
		k.holder.Close()
		k.holder = nil
	}
	if _, err := q.Exec(ctx, `SELECT tidemark.wake_backend(active_pid) FROM pg_replication_slots WHERE slot_name = $1`, database.SlotName); err != nil {
		return nil, err
	}
	if err := database.FreeSlot(ctx, q); err != nil {
		return nil, err
	}
	stream, err := decode.Open(ctx, k.server, from, options...)
	if err != nil {
		return nil, err
	}
	k.holder = &holder{Stream: stream, from: from, confirmed: log.Slot}
	return k.holder, nil
}

// letGo closes a holder, and reports whether it still had the slot.
func (k *Keeper) letGo(h *holder) (had bool) {
	h.Close()
	k.mu.Lock()
	defer k.mu.Unlock()
	if had = k.holder == h; had {
		k.holder = nil
	}
	return had
}

// Run keeps the slot of a primary's leader within its limit, until ctx ends or something fails. The deployment must have format 4.
func (k *Keeper) Run(ctx context.Context, logger *slog.Logger) error {
	conn, err := database.Connect(ctx, k.server, "overflow")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	k.released.Store(0) // it may be of another disk's log
	for {
		now, err := measure(ctx, conn)
		if err != nil {
			return err
		}
		if now.overflowed() {
			if err := k.tidy(ctx, conn, logger); err != nil {
				return err
			}
		}
		stored, err := k.relieve(ctx, conn, logger, now)
		if err != nil {
			return err
		}
		if !stored {
			if err := supervise.Pause(ctx, now.patience()); err != nil {
				return err
			}
		}
	}
}

// pressure is how much WAL the slot holds.
type pressure struct {
	limit int64 // max_slot_wal_keep_size, or negative
	// The WAL ends at end. The slot is confirmed up to confirmed, and decoding begins at restart. Both are end if there is no slot.
	end, confirmed, restart fleet.LSN
	// pin is where the node's own commits begin, if it has been promoted. Those before applied the twin's rows.
	pin fleet.LSN
	// stored is where the last span ends, or 0.
	stored fleet.LSN
}

func (p pressure) overflowed() bool { return p.stored != 0 }

func measure(ctx context.Context, q database.Querier) (p pressure, err error) {
	err = q.QueryRow(ctx, `
		SELECT pg_size_bytes(current_setting('max_slot_wal_keep_size')), (wal - '0/0')::bigint,
		       (coalesce(confirmed_flush_lsn, wal) - '0/0')::bigint, (coalesce(restart_lsn, wal) - '0/0')::bigint,
		       coalesce((SELECT pin - '0/0' FROM tidemark.reigns JOIN tidemark.node USING (reign)), 0)::bigint,
		       coalesce((SELECT max(to_lsn) - '0/0' FROM tidemark.overflow), 0)::bigint
		FROM pg_current_wal_flush_lsn() wal LEFT JOIN pg_replication_slots ON slot_name = $1 AND wal_status <> 'lost'`, database.SlotName).
		Scan(&p.limit, &p.end, &p.confirmed, &p.restart, &p.pin, &p.stored)
	return p, err
}

func (p pressure) spanBytes() int64 { return min(p.limit/shareSpan, largestSpan) }

// isDue reports whether the log from a position on is enough for another span.
func (p pressure) isDue(from fleet.LSN) bool {
	due := p.limit / shareBegin
	if p.overflowed() {
		due = p.spanBytes()
	}
	return p.limit > 0 && int64(p.end)-int64(from) > due
}

func (p pressure) patience() time.Duration {
	if p.limit > 0 && (p.overflowed() || int64(p.end)-int64(p.confirmed) > p.limit/shareSpan) {
		return busyEvery
	}
	return idleEvery
}

// relieve stores one span if that is due, and moves the slot past all that are stored.
func (k *Keeper) relieve(ctx context.Context, conn *pgx.Conn, logger *slog.Logger, now pressure) (stored bool, err error) {
	if now.stored <= now.confirmed && !now.isDue(now.confirmed) || k.config.Archive.URL == "" {
		return false, nil
	}
	log, err := database.ReadLog(ctx, conn)
	if err != nil || log.Slot == 0 {
		return false, err
	}
	if stored = now.isDue(log.End()); stored {
		if len(log.Overflow) == 0 {
			logger.Warn("no sync point lets the slot move, so its log goes to the archive", "wal_bytes", int64(now.end-log.Slot))
		}
		span, err := k.addSpan(ctx, conn, log, now)
		if err != nil {
			return false, err
		}
		log.Overflow = append(log.Overflow, span)
	}
	if log.Slot >= log.End() {
		return stored, nil
	}
	return stored, k.moveSlot(ctx, conn, log, now)
}

// addSpan stores and records the span that follows the log's overflow.
func (k *Keeper) addSpan(ctx context.Context, conn *pgx.Conn, log database.Log, now pressure) (span database.Span, err error) {
	if len(log.Overflow) > 0 && time.Since(log.Overflow[0].Through.Time()) > longestKept {
		return span, problem.New(problem.Refused, "cannot keep more of the log in the archive: the twin is over %d days behind", longestKept/(24*time.Hour)).
			WithHint("Mend what holds sync points back. At max_slot_wal_keep_size the twin has to be copied again.")
	}
	store, err := archive.Open(k.config)
	if err != nil {
		return span, err
	}
	// Each span decodes again from restart, which an open transaction may hold far back. A span as long as that keeps the work linear.
	from := max(log.End(), now.pin)
	until := min(now.end, from+fleet.LSN(max(now.spanBytes(), int64(from)-int64(now.restart))))
	source, err := decode.OpenCopyAt(ctx, k.server, from)
	if err != nil {
		return span, err
	}
	defer source.Close()
	if span, err = write(ctx, store, k.server, source, until); err != nil {
		return span, err
	}
	span.From = log.End()
	// This commit waits for the synchronous replica, whose copy of the slot will follow this one.
	_, err = conn.Exec(ctx, `INSERT INTO tidemark.overflow VALUES (pg_lsn($1::bigint), pg_lsn($2::bigint), $3, $4, $5, $6)`,
		int64(span.From), int64(span.To), int64(span.Through), span.Name, span.Parts, span.Key)
	return span, err
}

// moveSlot confirms the slot to the end of the overflow.
//
// A slot frees WAL only as far as its WAL sender has read. So a stream that is far behind, as when the twin's spool is full,
// has to give the slot up. The twin's next stream reads the archive.
func (k *Keeper) moveSlot(ctx context.Context, q database.Querier, log database.Log, now pressure) error {
	own, err := k.confirmOverflow(ctx, q, log, now)
	if own == nil {
		return err
	}
	if err == nil {
		_, _, err = own.Next() // the sender has then read all that is confirmed
	}
	if had := k.letGo(own); !had {
		return nil // the twin has come for the slot
	}
	return err
}

// confirmOverflow gives a holder if it had to open the slot itself.
func (k *Keeper) confirmOverflow(ctx context.Context, q database.Querier, log database.Log, now pressure) (*holder, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.holder != nil {
		var read fleet.LSN
		if err := q.QueryRow(ctx, `
			SELECT coalesce(max(sent_lsn) - '0/0', 0)::bigint FROM pg_replication_slots JOIN pg_stat_replication ON pid = active_pid WHERE slot_name = $1`,
			database.SlotName).Scan(&read); err != nil {
			return nil, err
		}
		if read = max(read, k.holder.from); read >= log.Overflow[len(log.Overflow)-1].From || int64(now.end)-int64(read) < now.limit/shareLag {
			return nil, k.holder.confirm(log.End())
		}
	}
	// The twin's stream may have confirmed more since the log was read.
	log, err := database.ReadLog(ctx, q)
	if err != nil || log.Slot >= log.End() {
		return nil, err
	}
	own, err := k.take(ctx, q, log, log.End())
	if err != nil {
		return nil, err
	}
	return own, own.confirm(log.End())
}
