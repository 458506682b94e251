package database_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestOnlyAServerThatSendsNothingIsGivenUpEarly(t *testing.T) {
	t.Parallel()
	for _, sends := range []string{"", "N"} { // "N" declines TLS
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		pgtest.Must(t, err)
		defer listener.Close()
		go func() {
			if conn, err := listener.Accept(); err == nil {
				_, _ = conn.Write([]byte(sends))
				context.AfterFunc(t.Context(), func() { conn.Close() })
			}
		}()
		server := config.Server{Conninfo: "postgres://u@" + listener.Addr().String() + "/d?connect_timeout=3"}
		if _, err := database.ConnectUnlessMute(t.Context(), server, "test", 1500*time.Millisecond); errors.Is(err, context.Canceled) != (sends == "") {
			t.Errorf("a server that sends %q gave %v", sends, err)
		}
	}
}
