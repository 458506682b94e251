package agent

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAServerWhoseCommitsCannotReturnIsNotShownAsThePrimary(t *testing.T) {
	s := pgtest.Start(t, "tidemark.stall_timeout = 2s")
	s.Exec(`SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'shard_*', '{}')`)
	s.Exec(`SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 3600000, 20000)`)
	page := &health{server: config.Server{Name: "a", Conninfo: s.Conninfo(pgserver.Superuser)}}
	await := func(replicas string, code int, words string) {
		t.Helper()
		s.Exec(`ALTER SYSTEM SET synchronous_standby_names = '` + replicas + `'`)
		s.Exec(`SELECT pg_reload_conf()`)
		pgtest.Eventually(t, "the page says "+words, func() bool {
			reply := httptest.NewRecorder()
			page.ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/primary", nil))
			return reply.Code == code && strings.Contains(reply.Body.String(), words)
		})
	}
	await("", http.StatusOK, "writable")
	await("absent", http.StatusServiceUnavailable, "synchronous replica")
	await("", http.StatusOK, "writable")
}

func TestAServerWhoseLeaseIsInDoubtIsNotShownAsThePrimary(t *testing.T) {
	s := pgtest.Start(t, "tidemark.stall_timeout = 2min")
	s.Exec(`SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'shard_*', '{}')`)
	setClock := s.FakeWallClock()
	page := &health{server: config.Server{Name: "a", Conninfo: s.Conninfo(pgserver.Superuser)}}
	// A request can run out of time on a busy machine, so this waits for the answer.
	await := func(code int, words string) {
		t.Helper()
		pgtest.Eventually(t, "the page says "+words, func() bool {
			reply := httptest.NewRecorder()
			page.ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/primary", nil))
			return reply.Code == code && strings.Contains(reply.Body.String(), words)
		})
	}
	const grant = `SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 600000, 20000)`
	await(http.StatusOK, "writable in epoch 0") // Before its first lease, there is none to doubt.
	s.Exec(grant)
	setClock(time.Hour)
	await(http.StatusServiceUnavailable, "wall clock")
	s.Exec(grant)
	await(http.StatusOK, "writable in epoch 1")
}
