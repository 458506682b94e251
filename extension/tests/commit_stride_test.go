package extension_test

import (
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// commitStarveMarker makes each of the marker's sleeps end late, until the test ends.
func commitStarveMarker(t *testing.T, admin *pgx.Conn) {
	pid, thaw := commitFreeze(t, admin, "marker", `wait_event = 'Extension'`)
	var starving sync.WaitGroup
	t.Cleanup(starving.Wait)
	starving.Go(func() {
		for t.Context().Err() == nil {
			_ = syscall.Kill(pid, syscall.SIGSTOP)
			time.Sleep(15 * time.Millisecond)
			thaw()
			time.Sleep(10 * time.Millisecond)
		}
	})
}

// commitAwaitMarks waits for a number of successive marks that are all near every eighth line of the grid, or all far from it.
// A marker that wakes late may have come a few lines further.
func commitAwaitMarks(t *testing.T, admin *pgx.Conn, count int, nearEighth bool) {
	t.Helper()
	var last int64
	left := count
	pgtest.Eventually(t, "the marks lie as expected", func() bool {
		mark, err := strconv.ParseInt(commitAsk(t, admin, `SELECT resolved FROM tidemark.state()`), 10, 64)
		pgtest.Must(t, err)
		if mark != last && (mark%160_000 < 60_000) == nearEighth {
			left--
		} else if mark != last {
			left = count
		}
		last = mark
		return left == 0
	})
}

func TestANodeSkipsLinesForAsLongAsItsTwinAsks(t *testing.T) {
	_, admin, _ := commitPrimary(t)
	commitExpect(t, admin, `SELECT tidemark.space_marks(9223372036854775807)`, "")
	commitAwaitMarks(t, admin, 10, true)
	commitExpect(t, admin, `SELECT tidemark.space_marks(-1)`, "")
	commitAwaitMarks(t, admin, 1, false)
}

func TestAStarvedNodeSkipsLinesUnlessItIsBusy(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	commitStarveMarker(t, admin)
	commitAwaitMarks(t, admin, 10, true)

	// A prepared part keeps the next line of the stride out of reach. The last line below it is marked all the same.
	app := s.Connect("app")
	for range 3 {
		before := commitAsk(t, admin, `SELECT tidemark.clock()`)
		commitExpect(t, app, `BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'tidemark:n1:a'`, "")
		commitAwait(t, admin, `resolved > `+before+` - 20000 FROM tidemark.state()`)
		commitExpect(t, admin, `ROLLBACK PREPARED 'tidemark:n1:a'`, "")
	}

	for _, work := range []string{
		`LOOP PERFORM pg_current_xact_id(); ROLLBACK; END LOOP`,
		`LOOP PERFORM pg_logical_emit_message(false, 'bulk', repeat('x', 1 << 20)), pg_sleep(0.01); END LOOP`,
	} {
		commitAwaitMarks(t, admin, 5, true)
		busy := s.Connect("postgres")
		pid := busy.PgConn().PID()
		var working sync.WaitGroup
		working.Go(func() { _, _ = busy.Exec(t.Context(), `DO $$ BEGIN `+work+`; END $$`) }) // it runs until it is ended
		commitAwaitMarks(t, admin, 2, false)
		s.Exec(`SELECT pg_terminate_backend($1)`, pid)
		working.Wait()
	}
}
