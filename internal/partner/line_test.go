package partner

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestCommitsAreHeardByDatagramsOrElseByTheConnectionAndOnlyDuringTheLease(t *testing.T) {
	ctx, server := t.Context(), pgtest.Start(t, "tidemark.stall_timeout = 2min", "tidemark.order_delay = 0")
	server.Exec(`CREATE TABLE t (a int)`)
	server.Exec(`SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'shard_*', '{}')`)
	// A datagram is enough only if the disk takes less than the 10 ms for which a commit waits.
	folder, err := os.MkdirTemp(pgtest.Scratch(), "partner")
	pgtest.Must(t, err)
	defer os.RemoveAll(folder)
	s := NewService(&config.Config{StateDir: folder}, "partner", "", slog.Default())
	defer s.Close()
	port := pgtest.FreePort(t)
	s.Listen(fmt.Sprint("127.0.0.1:", port))
	a, err := s.prolong(config.Server{Name: "n0", Conninfo: server.Conninfo("postgres")}, time.Hour)
	pgtest.Must(t, err)
	admin, app := server.Connect("postgres"), server.Connect("postgres")
	grant := func(port int, began int64) {
		var token int64
		pgtest.Must(t, admin.QueryRow(ctx, `SELECT token FROM tidemark.begin_lease() token, tidemark.listen(token, 'partner', $1, $2, 600000, '127.0.0.1', $3, $4)`,
			a.secret, began, port, a.key).Scan(&token))
		server.Exec(`SELECT tidemark.grant_lease($1, 1, 600000, 20000)`, token)
	}
	questions := func() string {
		var note []byte
		pgtest.Must(t, admin.QueryRow(ctx, `SELECT tidemark.peer_hear($1, 0, $2) FROM set_config('tidemark.internal', 'on', true)`, a.secret, clock()).Scan(&note))
		return string(note[:8])
	}
	onDisk := func() page {
		a.notes.writing.Lock()
		defer a.notes.writing.Unlock()
		text, _ := os.ReadFile(a.notes.path)
		stored, _ := decodeFile(text)
		return stored
	}
	commitsByDatagram := func() bool {
		before := questions()
		var position int64
		pgtest.Must(t, app.QueryRow(ctx, `INSERT INTO t VALUES (1) RETURNING pg_current_wal_insert_lsn() - '0/0'`).Scan(&position))
		last := onDisk()
		n, signed := last.Note, false
		pgtest.Must(t, admin.QueryRow(ctx, `SELECT tidemark.note_is_signed($1, $2, $3, $4)`, n.Reign, n.Life, n.Through, n.Signature).Scan(&signed))
		if !signed || n.Through <= position {
			t.Fatalf("a commit after %d was acknowledged, and the partner has %+v", position, n)
		}
		return questions() == before
	}
	grant(port, clock())
	pgtest.Eventually(t, "a datagram is enough", commitsByDatagram)
	grant(pgtest.FreePort(t), clock())
	if commitsByDatagram() {
		t.Fatal("a datagram that nobody received was enough")
	}
	grant(port, clock())
	pgtest.Eventually(t, "the line is up again", commitsByDatagram)

	// Neither way is a commit answered while the partner's disk hangs.
	a.notes.writing.Lock()
	held, asked := make(chan error, 1), questions()
	go func() {
		_, err := app.Exec(ctx, `INSERT INTO t VALUES (3)`)
		held <- err
	}()
	pgtest.Eventually(t, "the commit asks the other way too", func() bool { return len(held) > 0 || questions() != asked })
	time.Sleep(300 * time.Millisecond)
	if len(held) > 0 {
		t.Error("a commit was acknowledged before its note was on the partner's disk")
	}
	a.notes.writing.Unlock()
	pgtest.Must(t, <-held)

	// More notes are lost than the next one repeats, so the server must recognise the partner's last.
	for range 2 * repeatedNonces {
		server.Exec(`SELECT tidemark.number_renewal()`)
	}
	pgtest.Eventually(t, "datagrams are enough again", commitsByDatagram)

	// commit_delay has one flush serve them all.
	group := []*pgx.Conn{app}
	for range 15 {
		group = append(group, server.Connect("postgres"))
	}
	replied := make(chan error, len(group))
	commitTogether := func() {
		for _, conn := range group {
			go func() {
				var position int64
				err := conn.QueryRow(context.Background(), `
					INSERT INTO t SELECT 2 FROM set_config('commit_siblings', '0', false) a, set_config('commit_delay', '100000', false) b
					RETURNING pg_current_wal_insert_lsn() - '0/0'`).Scan(&position)
				if last := onDisk(); err == nil && last.Note.Through <= position {
					t.Errorf("a commit after %d was acknowledged, and the partner has %+v", position, last)
				}
				replied <- err
			}()
		}
	}
	pgtest.Eventually(t, "commits that are flushed together share a datagram", func() bool {
		asked := questions()
		before := a.notes.newest()
		commitTogether()
		for range group {
			pgtest.Must(t, <-replied)
		}
		after := a.notes.newest()
		return int(after.Edition-before.Edition) < len(group) && questions() == asked
	})

	grant(port, clock()-time.Hour.Microseconds())
	commitTogether()
	pgtest.Eventually(t, "the partner says that the lease has ended", func() (unheard bool) {
		pgtest.Must(t, admin.QueryRow(ctx, `SELECT unheard FROM tidemark.hearing()`).Scan(&unheard))
		return unheard
	})
	server.Exec(`SELECT tidemark.void_lease(false)`)
	for range group {
		if <-replied == nil {
			t.Error("a commit was acknowledged after the lease had ended by the partner's clock")
		}
	}
}

func FuzzOnlyASignedNoteOfThePresentLifeIsKept(f *testing.F) {
	f.Add(int64(2), int64(9), uint16(0), uint8(0))
	f.Add(int64(2), int64(3), uint16(0), uint8(0))
	f.Add(int64(7), int64(9), uint16(0), uint8(0))
	for at := range uint16(fieldsSize + numberingSize + aheadSize + halfMAC) {
		f.Add(int64(2), int64(9), at, uint8(1))
	}
	f.Fuzz(func(t *testing.T, life, through int64, at uint16, damage uint8) {
		var board switchboard
		want := Note{Reign: 1, Life: 2, Through: 5}
		l := board.connect(newNotebook(""))
		l.notes.take(want, numbered(2, 1, 0), Serial{})
		question, _ := binary.Append(nil, binary.BigEndian, []int64{lineFormat, 0, 0, math.MaxInt64, 1, life, through, 0})
		copy(question[atLine:], l.key[:lineIDSize])
		question = append(append(question, numbered(2, 2, 0)...), make([]byte, aheadSize)...)
		mac := hmac.New(sha256.New, l.key)
		mac.Write(question)
		question = append(question, mac.Sum(nil)[:halfMAC]...)
		place := int(at) % len(question)
		question[place] ^= damage
		sound := damage == 0 && life == want.Life
		if sound {
			want.Through = max(want.Through, through)
		}
		answer, _ := board.answer(question)
		toPart, _ := board.answer(question[:place])
		if answered := answer != nil; answered != sound || l.notes.last.Note != want || toPart != nil {
			t.Errorf("answered: %v, and the note is %+v", answered, l.notes.last.Note)
		}
	})
}

func TestAQuestionWaitsForTheDiskUnlessThatHasAllThatItSays(t *testing.T) {
	var board switchboard
	l := board.connect(newNotebook(filepath.Join(t.TempDir(), "agent", "partner", "east-n0")))
	defer l.notes.close()
	l.notes.take(Note{Reign: 1, Life: 2, Through: 5}, numbered(2, 1, 0), Serial{})
	for i, c := range []struct {
		syncFirst      bool
		through, ahead int64
		waits          bool
	}{{false, 5, 0, true}, {true, 5, 0, false}, {false, 6, 0, true}, {false, 6, 0, true}, {true, 6, 9, true}, {true, 6, 0, true}, {true, 6, 0, false}} {
		if c.syncFirst {
			pgtest.Must(t, l.notes.sync())
		}
		number := int64(i + 2)
		question, _ := binary.Append(nil, binary.BigEndian, []int64{lineFormat, 0, 0, math.MaxInt64, 1, 2, c.through, 0})
		copy(question[atLine:], l.key[:lineIDSize])
		question, _ = binary.Append(append(question, numbered(2, number, 0)...), binary.BigEndian, [aheadSize / 8]int64{number, c.ahead})
		if answer, waitsOn := board.answer(append(question, l.sign(question)[:halfMAC]...)); answer == nil || (waitsOn != nil) != c.waits {
			t.Errorf("%+v has the answer %x, and waits: %v", c, answer, waitsOn != nil)
		}
	}
}
