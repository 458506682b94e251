package rig

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/topology"
)

// rewindPatience is how long a deposed successor has to follow the usurper before it is made anew. Too short costs only time.
const rewindPatience = 30 * time.Second

// outlast waits until a leader that has woken, with its Patroni and its agent, is a replica. It must never take writes.
// Under EtcdV3 it may depose its successor instead. This then does what docs/operating/patroni.md tells an operator to.
// promoted is the timeline that the successor began.
func (p *Patroni) outlast(ctx context.Context, old, next topology.Process, promoted int64) error {
	l := p.lab
	remedy := usurpation{patroni: p, usurper: old, rightful: next, promoted: promoted}
	holdsKey := func(server topology.Process) error {
		return p.expectMember(ctx, next, func(m member) bool { return m.Name == server.Name && m.Role == "leader" })
	}
	return until(ctx, old.Name+" is a replica", func() error {
		if l.expect(ctx, old, "SELECT writable FROM tidemark.state()") == nil {
			return hopeless{fmt.Errorf("%s takes writes, though %s was promoted after it", old.Name, next.Name)}
		}
		if p.store == EtcdV3 && holdsKey(old) == nil {
			if err := remedy.step(ctx); err != nil {
				return err
			}
		}
		// The key comes last: a Patroni can take it back while it is demoting its own server.
		return errors.Join(l.expect(ctx, old, "SELECT pg_is_in_recovery()"), l.expect(ctx, next, "SELECT NOT pg_is_in_recovery()"), holdsKey(next))
	})
}

// usurpation is an operator's progress in giving a node of two servers back to its rightful leader.
type usurpation struct {
	patroni           *Patroni
	usurper, rightful topology.Process
	promoted          int64
	noticed           time.Time
	followed          bool      // the rightful leader has streamed from the usurper
	remade            time.Time // when Patroni agreed to "reinit"
}

// step does what can be done now. It returns nil once the rightful leader has the key again.
func (u *usurpation) step(ctx context.Context) error {
	p, l := u.patroni, u.patroni.lab
	if u.noticed.IsZero() {
		u.noticed = time.Now()
		p.Usurpations++
	}
	// A server that started before the reinit still has the old disk. The sender is asked whether it streams, because a WAL
	// receiver says so even of a leader that it is about to reject, and a failover then could cut a rewind short.
	follows := errors.Join(l.expect(ctx, u.rightful, "SELECT pg_postmaster_start_time() > $1", u.remade),
		l.expect(ctx, u.usurper, `SELECT EXISTS (SELECT FROM pg_stat_replication
			WHERE application_name = $1 AND state = 'streaming' AND replay_lsn IS NOT NULL)`, u.rightful.Name))
	u.followed = u.followed || follows == nil
	timeline, err := l.timeline(ctx, u.usurper)
	if err != nil {
		return err
	}
	// Two timelines of one number pass for one, with Patroni and with the WAL receiver, so streaming then proves nothing.
	if u.remade.IsZero() && (timeline >= u.promoted || !u.followed && time.Since(u.noticed) > rewindPatience) {
		if _, err := p.call(ctx, u.rightful, http.MethodPost, "/reinitialize", `{"force": true}`); err != nil {
			return err
		}
		u.remade = time.Now()
		p.Reinits++
		return errNotYet
	}
	if follows != nil {
		return fmt.Errorf("%s does not follow it: %w", u.rightful.Name, follows)
	}
	if err := l.expect(ctx, u.rightful, "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $1)", logicalSlot); err != nil {
		return fmt.Errorf("%s lacks the slot: %w", u.rightful.Name, err)
	}
	if err := l.expect(ctx, u.rightful, "SELECT tidemark.missing_wal() = '{}'"); err != nil {
		return fmt.Errorf("the agent of %s has not fetched the slot's WAL: %w", u.rightful.Name, err)
	}
	// Not a switchover: that needs a synchronous replica, which a usurper cannot name while Patroni's /sync key is another's.
	return p.handOver(ctx, "/failover", u.usurper, u.rightful)
}

// timeline fails on a replica.
func (l *Lab) timeline(ctx context.Context, server topology.Process) (timeline int64, err error) {
	err = l.connected(ctx, server, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, `SELECT ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::bigint`).Scan(&timeline)
	})
	return timeline, err
}
