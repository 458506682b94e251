package partner

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// overlapped is a leader with a partner, whose commits wait for any one of its replicas.
type overlapped struct {
	t      *testing.T
	leader *pgtest.Server
	admin  *pgx.Conn
	notes  *notebook
	secret int64

	service *Service
	port    int
}

var overlappedSettings = []string{"tidemark.stall_timeout = 2min", "tidemark.order_delay = 0", "wal_sender_timeout = 0", "wal_keep_size = 128MB"}

func startOverlapped(t *testing.T) overlapped {
	t.Parallel()
	return attendLeader(t, pgtest.Start(t, overlappedSettings...))
}

func attendLeader(t *testing.T, leader *pgtest.Server) overlapped {
	leader.Exec(`CREATE TABLE t (a int)`)
	leader.Exec(`SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'shard_*', '{}')`)
	s := NewService(&config.Config{StateDir: t.TempDir()}, "partner", "", slog.Default())
	t.Cleanup(s.Close)
	port := pgtest.FreePort(t)
	s.Listen(fmt.Sprint("127.0.0.1:", port))
	a, err := s.prolong(config.Server{Name: "n0", Conninfo: leader.Conninfo("postgres")}, time.Hour)
	pgtest.Must(t, err)
	leader.Exec(`SELECT tidemark.grant_lease(token, 1, 600000, 20000)
		FROM tidemark.begin_lease() token, tidemark.listen(token, 'partner', $1, $2, 600000, '127.0.0.1', $3, $4)`, a.secret, clock(), port, a.key)
	o := overlapped{t, leader, leader.Connect("postgres"), a.notes, a.secret, s, port}
	// The clock's ceiling is not raised while the replicas are paused, and a commit that met it would not begin.
	leader.Exec(`SET tidemark.internal = on; UPDATE tidemark.clock_ceiling SET ceiling = tidemark.clock() + 3600000000`)
	pgtest.Eventually(t, "the ceiling is far ahead", func() bool { return o.number(`SELECT ceiling - clock FROM tidemark.state()`) > 600e6 })
	pgtest.Must(t, <-o.commit()) // the partner takes datagrams only of a life that it has heard by its connection
	return o
}

func (o overlapped) number(sql string, args ...any) (n int64) {
	o.t.Helper()
	pgtest.Must(o.t, o.admin.QueryRow(o.t.Context(), sql, args...).Scan(&n))
	return n
}

func (o overlapped) addReplica(name string, settings ...string) *pgtest.Server {
	r := pgtest.New(o.t)
	pgtest.Must(o.t, r.Install.MakeDir(r.Dir))
	pgtest.Must(o.t, r.Install.Run("pg_basebackup", "-D", r.Dir, "-d", o.leader.Conninfo("postgres")+" application_name="+name, "-R", "--checkpoint=fast", "--no-sync"))
	pgtest.Must(o.t, r.Configure(settings...))
	r.Boot()
	o.leader.Exec(`ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (a, b)'`)
	o.leader.Exec(`SELECT pg_reload_conf()`)
	pgtest.Eventually(o.t, name+" is synchronous", func() bool {
		return o.number(`SELECT count(*) FROM pg_stat_replication WHERE application_name = $1 AND state = 'streaming' AND sync_state = 'quorum' AND replay_lsn > '0/0'`, name) == 1
	})
	pgtest.Must(o.t, <-o.commit())
	return r
}

// pause stops a replica's WAL receiver, and leaves its connection open.
func (o overlapped) pause(replica *pgtest.Server) (signal func(syscall.Signal)) {
	var pid int
	pgtest.Must(o.t, replica.Connect("postgres").QueryRow(o.t.Context(), `SELECT pid FROM pg_stat_wal_receiver`).Scan(&pid))
	receiver, err := os.FindProcess(pid)
	pgtest.Must(o.t, err)
	pgtest.Must(o.t, receiver.Signal(syscall.SIGSTOP))
	o.t.Cleanup(func() { _ = receiver.Signal(syscall.SIGCONT) })
	return func(s syscall.Signal) { pgtest.Must(o.t, receiver.Signal(s)) }
}

func (o overlapped) commit() chan error {
	reply, app := make(chan error, 1), o.leader.Connect("postgres")
	go func() {
		_, err := app.Exec(context.Background(), `INSERT INTO t VALUES (1)`)
		reply <- err
	}()
	return reply
}

const waitsForReplica = `SELECT count(*) FROM pg_stat_activity WHERE query ^@ 'INSERT' AND wait_event = 'SyncRep'`

// commitUnconfirmed returns once a commit waits for the replicas, with a position at or after its end.
func (o overlapped) commitUnconfirmed() (reply chan error, flushed int64) {
	reply = o.commit()
	pgtest.Eventually(o.t, "the commit waits for a replica", func() bool { return o.number(waitsForReplica) == 1 })
	return reply, o.number(`SELECT pg_current_wal_flush_lsn() - '0/0'`)
}

// hangAfterAhead lets the partner answer about a position that no replica has confirmed, and about nothing later until the result is called.
func (o overlapped) hangAfterAhead(position int64) (resume func()) {
	pgtest.Eventually(o.t, "the partner has synced the flush", func() bool {
		o.notes.writing.Lock()
		stored, _ := newNotebook(o.notes.path).read()
		if stored.Ahead.Position() < position {
			o.notes.writing.Unlock()
			return false
		}
		if stored.Note.Through >= position {
			o.t.Errorf("the partner takes %d for confirmed, and no replica has %d", stored.Note.Through, position)
		}
		return true
	})
	return o.notes.writing.Unlock
}

func (o overlapped) expectHeld(reply chan error, why string) {
	o.t.Helper()
	pgtest.Eventually(o.t, "a replica has confirmed the commit", func() bool { return o.number(waitsForReplica) == 0 })
	time.Sleep(300 * time.Millisecond)
	if len(reply) > 0 {
		o.t.Error("a commit was acknowledged on the word of a note " + why)
	}
}

func TestABackendThatIsStoppedWhileItReadsAnswersKeepsThemFromNobody(t *testing.T) {
	o := startOverlapped(t)
	app := o.leader.Connect("postgres")
	byDatagram := func() bool {
		const asked = `SELECT ('x' || encode(substr(tidemark.peer_hear($1, 0, $2), 1, 8), 'hex'))::bit(64)::bigint FROM set_config('tidemark.internal', 'on', true)`
		before := o.number(asked, o.secret, clock())
		_, err := app.Exec(t.Context(), `INSERT INTO t VALUES (2)`)
		pgtest.Must(t, err)
		return o.number(asked, o.secret, clock()) == before
	}
	pgtest.Eventually(t, "a datagram is enough", byDatagram)
	o.notes.writing.Lock()
	reply := o.commit()
	const waiting = `SELECT coalesce(max(pid), 0) FROM pg_stat_activity WHERE query ^@ 'INSERT' AND state = 'active' AND wait_event ~ '^(Extension|Tidemark(?!Pace))' AND now() > query_start + '50 ms'`
	var pid int64
	pgtest.Eventually(t, "the commit waits for the partner", func() bool { pid = o.number(waiting); return pid != 0 })
	pgtest.Must(t, syscall.Kill(int(pid), syscall.SIGSTOP))
	resume := sync.OnceFunc(func() { _ = syscall.Kill(int(pid), syscall.SIGCONT) })
	defer resume()
	o.notes.writing.Unlock()
	pgtest.Eventually(t, "a datagram is enough for the others", byDatagram)
	resume()
	pgtest.Must(t, <-reply)
}

const neverReverted = "tidemark.memory_snapshots = never"

func TestACommitNeedsNoFurtherAnswerOnceEveryReplicaInTheNoteHasIt(t *testing.T) {
	o := startOverlapped(t)
	a := o.addReplica("a", neverReverted)
	signalA := o.pause(a)
	reply, flushed := o.commitUnconfirmed()
	resume := o.hangAfterAhead(flushed)
	time.Sleep(300 * time.Millisecond)
	if len(reply) > 0 {
		t.Error("a commit was acknowledged that no replica had")
	}
	signalA(syscall.SIGCONT)
	pgtest.Eventually(t, "the commit is acknowledged while the partner's disk hangs", func() bool { return len(reply) > 0 })
	resume()
	pgtest.Must(t, <-reply)
	pgtest.Eventually(t, "a last note leaves no doubt", func() bool {
		last := o.notes.newest()
		return last.Ahead.Position() == 0 && last.Note.Through >= flushed
	})

	b := o.addReplica("b", neverReverted)
	signalB := o.pause(b)
	for _, leaves := range []bool{false, true} {
		signalA = o.pause(a)
		reply, flushed = o.commitUnconfirmed()
		resume = o.hangAfterAhead(flushed)
		if leaves {
			o.leader.Exec(`SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_replication WHERE application_name = 'b'`)
		}
		signalA(syscall.SIGCONT)
		o.expectHeld(reply, fmt.Sprint("that names a replica which lacks it; that one has left: ", leaves))
		resume()
		pgtest.Must(t, <-reply)
	}
	signalB(syscall.SIGCONT)
}

func TestThePartnerIsAskedAfterTheReplicasIfOneOfThemCouldBeRevertedUnnoticed(t *testing.T) {
	o := startOverlapped(t)
	a, b := o.addReplica("a", neverReverted), o.addReplica("b", "tidemark.memory_snapshots = possible")
	signalA, _ := o.pause(a), o.pause(b)
	reply, flushed := o.commitUnconfirmed()
	time.Sleep(300 * time.Millisecond)
	if last := o.notes.newest(); last.Ahead.Position() >= flushed || last.Note.Through >= flushed {
		t.Errorf("no replica has %d, and the partner has heard of %+v", flushed, last)
	}
	signalA(syscall.SIGCONT)
	pgtest.Must(t, <-reply)
}

func TestAReplicaLosesItsLifeWhenItsHypervisorRestoresASnapshot(t *testing.T) {
	o := startOverlapped(t)
	device := filepath.Join(filepath.Dir(o.leader.Dir), "vmclock")
	setGeneration := func(generation uint64) {
		page := make([]byte, 4096)
		copy(page, "VCLK")
		binary.NativeEndian.PutUint64(page[24:], 1<<8)
		binary.NativeEndian.PutUint64(page[104:], generation)
		pgtest.Must(t, o.leader.Install.WriteFile(device, page))
	}
	setGeneration(7)
	a := o.addReplica("a", "tidemark.vmclock_device = '"+device+"'")
	signalA := o.pause(a)
	reply, flushed := o.commitUnconfirmed()
	o.hangAfterAhead(flushed)()
	last := o.notes.newest()
	signalA(syscall.SIGCONT)
	pgtest.Must(t, <-reply)

	a.Exec(`SELECT pg_promote()`)
	conn := a.Connect("postgres")
	_, err := conn.Exec(t.Context(), `SET tidemark.internal = on`)
	pgtest.Must(t, err)
	excluded := func(logEnd string) (is bool) {
		pgtest.Must(t, conn.QueryRow(t.Context(), `SELECT tidemark.ahead_excludes($1, $2, $3, coalesce(tidemark.promoted_life(`+logEnd+`), 0))`,
			last.Note.Reign, last.Note.Life, last.Ahead[:]).Scan(&is))
		return is
	}
	const whole, cutShort = `tidemark.log_end_at_start()`, `1`
	if excluded(whole) {
		t.Error("the note does not name the replica's life")
	}
	if !excluded(cutShort) {
		t.Error("a replica that has replayed less than it confirmed is taken for sound")
	}
	setGeneration(8)
	if !excluded(whole) {
		t.Error("a replica that was restored from a snapshot is taken for sound")
	}
	last.Ahead[8]++
	if excluded(whole) {
		t.Error("a position that the leader has not signed counts against the replica")
	}
}

func TestTheLatestAheadOfALifeIsKeptThoughItIsLower(t *testing.T) {
	ahead := func(number, position uint64) (a Ahead) {
		binary.BigEndian.PutUint64(a[:], number)
		binary.BigEndian.PutUint64(a[8:], position)
		return a
	}
	path, note := filepath.Join(t.TempDir(), "agent", "partner", "east-n0"), Note{Reign: 1, Life: 2}
	notes := newNotebook(path)
	defer func() { notes.close() }()
	expect := func(want Ahead, after string) {
		t.Helper()
		pgtest.Must(t, notes.sync())
		if stored, err := newNotebook(path).read(); stored.Ahead != want {
			t.Errorf("after %s the disk has %v, %v", after, stored.Ahead, err)
		}
	}
	notes.take(note, numbered(2, 1, 0), Serial{})
	notes.extend(note, numbered(2, 2, 0), ahead(2, 50))
	notes.extend(note, numbered(2, 3, 0), ahead(1, 90))
	expect(ahead(2, 50), "a late datagram")
	notes.close()
	notes = newNotebook(path)
	pgtest.Must(t, notes.sync())
	notes.take(note, numbered(2, 4, 0), Serial{})
	expect(ahead(2, 50), "a restart and a note by the connection")
	notes.take(Note{Reign: 1, Life: 3}, numbered(3, 1, 0), Serial{})
	expect(Ahead{}, "a note of the next life")
}
