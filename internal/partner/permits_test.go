package partner

import (
	"context"
	"errors"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const (
	neverFrozen = "tidemark.clock_freezes = never"
	mayBeFrozen = "tidemark.clock_freezes = possible"
	// The library that fakes a server's clocks shows the true time for any device.
	readsHostClock = "tidemark.host_clock_device = '/dev/null'"

	primarysPermit = 100 * time.Millisecond
)

// readRows gives -1 if the read is held up.
func readRows(t *testing.T, reader *pgx.Conn) (rows int) {
	t.Helper()
	_, err := reader.Exec(t.Context(), `SET statement_timeout = 300`)
	if err == nil {
		err = reader.QueryRow(t.Context(), `SELECT count(*) FROM t`).Scan(&rows)
	}
	if failure := new(pgconn.PgError); errors.As(err, &failure) && (failure.Code == "57014" || failure.Code == "25006") {
		return -1
	}
	pgtest.Must(t, err)
	return rows
}

func TestALeaderIsReadWithoutAQuestionOnlyByAClockThatRuns(t *testing.T) {
	for setting, hasPermits := range map[string]bool{neverFrozen: true, readsHostClock: true, mayBeFrozen: false} {
		t.Run(setting, func(t *testing.T) {
			t.Parallel()
			leader := pgtest.Start(t, append([]string{setting, "tidemark.memory_snapshots = possible"}, overlappedSettings...)...)
			setClocks := leader.FakeClocks()
			o, reader := attendLeader(t, leader), leader.Connect("postgres")
			unasked := func() bool {
				before := o.notes.newest().Ahead.number()
				return readRows(t, reader) == 1 && o.notes.newest().Ahead.number() == before
			}
			if hasPermits {
				pgtest.Eventually(t, "a read asks nobody", unasked)
			} else {
				pgtest.Eventually(t, "it is read", func() bool { return readRows(t, reader) == 1 })
			}
			o.service.mu.Lock()
			o.service.wards["n0"].dismiss()
			o.service.mu.Unlock()
			pgtest.Eventually(t, "the partner has gone", func() bool {
				return o.number(`SELECT count(*) FROM pg_stat_activity WHERE query LIKE '%peer_hear(%' AND pid <> pg_backend_pid()`) == 0
			})
			time.Sleep(primarysPermit) // as a successor does
			if setting != neverFrozen {
				setClocks(-time.Minute, -time.Minute, -time.Minute)
			}
			if rows := readRows(t, reader); rows != -1 {
				t.Errorf("a dismissed leader shows %d rows", rows)
			}
		})
	}
}

// givePermit asks until the leader gives one, and says when the request began.
func (o overlapped) givePermit(replica int64) (asked time.Time) {
	pgtest.Eventually(o.t, "the replica gets a permit", func() bool {
		asked = time.Now()
		return o.number(`SELECT coalesce(tidemark.give_permit($1, false), 0)`, replica) != 0
	})
	return asked
}

func incarnationOf(t *testing.T, server *pgtest.Server) (n int64) {
	pgtest.Must(t, server.Connect("postgres").QueryRow(t.Context(), `SELECT tidemark.incarnation()`).Scan(&n))
	return n
}

func TestNothingIsConfirmedWithoutAReplicaThatHoldsAPermit(t *testing.T) {
	o := startOverlapped(t)
	o.addReplica("a")
	b, app := o.addReplica("b"), o.leader.Connect("postgres")
	holder := incarnationOf(t, b)
	requireOutlasted := func(asked time.Time, sql string) {
		_, err := app.Exec(t.Context(), sql)
		pgtest.Must(t, err)
		if took := time.Since(asked); took < primarysPermit {
			t.Errorf("%s has returned %v after a permit was given", sql, took)
		}
	}
	if o.number(`SELECT coalesce(tidemark.give_permit($1, false), tidemark.give_permit($2, true), 0)`, holder+1, holder) != 0 {
		t.Error("a stranger, or a replica of the other side, has a permit")
	}
	asked := o.givePermit(holder)
	signal := o.pause(b)
	requireOutlasted(asked, `INSERT INTO t VALUES (2)`)
	if o.number(`SELECT coalesce(tidemark.give_permit($1, false), 0)`, holder) != 0 {
		t.Error("a replica that lags can go on holding up commits")
	}
	signal(syscall.SIGCONT)
	requireOutlasted(o.givePermit(holder), `SELECT tidemark.drain(1)`)
}

// answerReaders is the agent of a replica. It counts its answers, and gives no more once "stop" is set.
func (o overlapped) answerReaders(replica *pgtest.Server, clockOffset time.Duration, answers *atomic.Int64, stop *atomic.Bool) {
	own, leader, done := replica.Connect("postgres"), o.leader.Connect("postgres"), make(chan struct{})
	holder, line := incarnationOf(o.t, replica), o.service.clockLineOf("replica")
	go func() {
		defer close(done)
		_ = history.AnswerReaders(o.t.Context(), own, func(ctx context.Context) (history.Answer, error) {
			permit := history.Permit{Clock: clock() + clockOffset.Microseconds(), Line: netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(o.port)), LineKey: line.key}
			if stop.Load() {
				return history.Answer{Head: history.Unreachable}, nil
			}
			err := leader.QueryRow(ctx, `SELECT coalesce(tidemark.give_permit($1, false), 0)`, holder).Scan(&permit.LogEnd)
			if permit.LogEnd == 0 {
				return history.Answer{Head: history.Unreachable}, err
			}
			answers.Add(1)
			return history.Answer{LogEnd: permit.LogEnd, Permit: &permit}, nil
		})
	}()
	o.t.Cleanup(func() { <-done })
}

func TestAReplicaIsReadUnderAPermitWithAllThatWasAcknowledged(t *testing.T) {
	for name, c := range map[string]struct {
		setting     string
		clockOffset time.Duration
		hasPermits  bool
	}{
		"by its own clock":                  {neverFrozen, -time.Minute, true},
		"by its partner's":                  {mayBeFrozen, 0, true},
		"but not once it has ended by that": {mayBeFrozen, -time.Minute, false},
	} {
		t.Run(name, func(t *testing.T) {
			o := startOverlapped(t)
			o.leader.Exec(`SET tidemark.internal = on; UPDATE tidemark.pins SET follows_ledger = true`)
			replica := o.addReplica("a", c.setting)
			var answers atomic.Int64
			var stop atomic.Bool
			o.answerReaders(replica, c.clockOffset, &answers, &stop)
			reader, operator := replica.Connect("postgres"), replica.Connect("postgres")
			unasked := func() bool {
				before := answers.Load()
				return readRows(t, reader) == 2 && answers.Load() == before
			}
			if !c.hasPermits {
				pgtest.Eventually(t, "it is read", func() bool { return readRows(t, reader) == 2 })
				stop.Store(true)
				// An answer may be on its way, but it is for earlier questions.
				if rows := readRows(t, reader); rows != -1 {
					t.Errorf("it shows %d rows without its agent", rows)
				}
				return
			}
			pgtest.Eventually(t, "a read does not ask the agent", unasked)
			_, err := operator.Exec(t.Context(), `SELECT pg_wal_replay_pause()`)
			pgtest.Must(t, err)
			stop.Store(true)
			_, err = o.admin.Exec(t.Context(), `INSERT INTO t VALUES (3)`)
			pgtest.Must(t, err)
			if rows := readRows(t, reader); rows == 2 {
				t.Error("it lacks a commit that it has received")
			}
		})
	}
}
