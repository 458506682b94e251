package agent

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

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
