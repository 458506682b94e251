package extension_test

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// A decision is written after the fence's first check. So a lock on its table holds a commit between the two checks.
const (
	commitHold = `SET tidemark.internal = on; BEGIN; LOCK tidemark.decisions IN SHARE MODE`
	commitHeld = `EXISTS (SELECT FROM pg_stat_activity WHERE usename = 'app' AND wait_event = 'relation')`
)

func commitExpectLog(t *testing.T, s *pgtest.Server, text string) {
	t.Helper()
	pgtest.Eventually(t, "the server logs: "+text, func() bool {
		log, _ := os.ReadFile(s.LogPath())
		return strings.Contains(string(log), text)
	})
}

func TestLeaseRunsOutByTimeWhileACommitIsPaused(t *testing.T) {
	s, admin, app := commitPrimary(t)
	holder := s.Connect("postgres")
	commitExpect(t, holder, commitHold, "")
	answer := make(chan string, 1)
	// On a slow machine a short lease ends before the commit begins, which is refused and proves nothing.
	for lease, held := 1000, false; !held; lease *= 2 {
		commitExpect(t, admin, `SELECT tidemark.void_lease(false)`, "", fmt.Sprintf(commitGrant, 1, lease), "t")
		go func() {
			answer <- commitAsk(t, app, `INSERT INTO t VALUES (1); `+commitDecide("tidemark:n0:a"))
		}()
		pgtest.Eventually(t, "the commit is held or refused", func() bool {
			held = commitAsk(t, admin, `SELECT `+commitHeld) == "t"
			return held || len(answer) > 0
		})
		if !held && <-answer != "25006" {
			t.Fatal("the commit was neither held nor refused")
		}
	}
	pid := int(app.PgConn().PID())
	pgtest.Must(t, syscall.Kill(pid, syscall.SIGSTOP))
	commitExpect(t, holder, `ROLLBACK`, "")
	commitAwait(t, admin, `lease_ms = 0 FROM tidemark.state()`)
	pgtest.Must(t, syscall.Kill(pid, syscall.SIGCONT))
	if got := <-answer; got != "cut off" {
		t.Errorf("the client got %q", got)
	}
	commitExpectLog(t, s, "The lease ran out before the commit was durable.")
	commitAwait(t, admin, `count(*) = 1 FROM t`)
}

func TestACommitInFlightOutlivesRemovalOnlyUnderALease(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ first, want string }{
		"leased": {`SELECT`, "1"},
		"fenced": {`SELECT tidemark.void_lease(false)`, "cut off"},
	} {
		t.Run(name, func(t *testing.T) {
			s, admin, app := commitPrimary(t)
			holder := s.Connect("postgres")
			commitExpect(t, holder, commitHold, "")
			answer := make(chan string, 1)
			go func() {
				answer <- commitAsk(t, app, `INSERT INTO t VALUES (1); `+commitDecide("tidemark:n0:a")+`; SELECT 1`)
			}()
			commitAwait(t, admin, commitHeld)
			s.Exec(c.first)
			s.Exec(`SET tidemark.internal = on; DELETE FROM tidemark.node`)
			commitExpect(t, holder, `ROLLBACK`, "")
			if got := <-answer; got != c.want {
				t.Errorf("the client got %q", got)
			}
		})
	}
}

func TestPipelineEndsAtACommitThatIsNotSafe(t *testing.T) {
	for name, first := range map[string][]string{
		"explicit":  {`BEGIN`, `INSERT INTO t VALUES (1)`, commitDecide("tidemark:n0:a"), `COMMIT`},
		"implicit":  {`INSERT INTO t VALUES (1)`, commitDecide("tidemark:n0:a")},
		"procedure": {`DO $$ BEGIN INSERT INTO t VALUES (1); PERFORM FROM (` + commitDecide("tidemark:n0:a") + `) decided; COMMIT; INSERT INTO t VALUES (3); END $$`},
	} {
		t.Run(name, func(t *testing.T) {
			s, admin, app := commitPrimary(t)
			holder := s.Connect("postgres")
			commitExpect(t, holder, commitHold, "")
			pipeline := app.PgConn().StartPipeline(t.Context())
			for _, statements := range [][]string{{`INSERT INTO t VALUES (0)`}, first, {`INSERT INTO t VALUES (2)`}} {
				for _, sql := range statements {
					pipeline.SendQueryParams(sql, nil, nil, nil, nil)
				}
				pipeline.SendPipelineSync()
			}
			pgtest.Must(t, pipeline.Flush())
			commitAwait(t, admin, commitHeld)
			commitExpect(t, admin, `SELECT tidemark.void_lease(false)`, "")
			commitExpect(t, holder, `ROLLBACK`, "")

			var replies []string
			var err error
			for err == nil && len(replies) < len(first)+5 {
				var result any
				if result, err = pipeline.GetResults(); err == nil {
					replies = append(replies, commitReply(result))
				}
			}
			if got := strings.Join(replies, " "); got != "INSERT ready" || database.ServerError(err).Code != "" {
				t.Errorf("the client got %q, and then %v", got, err)
			}
			commitAwait(t, admin, `NOT EXISTS (SELECT FROM pg_stat_activity WHERE usename = 'app')`)
			commitExpect(t, admin, `SELECT string_agg(a::text, ' ' ORDER BY a) FROM t`, "0 1")
		})
	}
}

func commitReply(result any) string {
	if reader, ok := result.(*pgconn.ResultReader); ok {
		tag, _ := reader.Close()
		word, _, _ := strings.Cut(tag.String(), " ")
		return word
	}
	return "ready"
}

func TestEachCommitOfAPipelineHasItsOwnTimestamp(t *testing.T) {
	_, _, app := commitPrimary(t)
	var statements pgx.Batch
	var last int64
	for range 50 {
		statements.Queue(`BEGIN`)
		statements.Queue(`INSERT INTO t VALUES (1)`)
		statements.Queue(`COMMIT`)
		statements.Queue(`SELECT tidemark.last_commit_ts()`).QueryRow(func(row pgx.Row) error {
			previous := last
			if err := row.Scan(&last); err != nil || last <= previous {
				return fmt.Errorf("%d follows %d: %v", last, previous, err)
			}
			return nil
		})
	}
	pgtest.Must(t, app.SendBatch(t.Context(), &statements).Close())
}
