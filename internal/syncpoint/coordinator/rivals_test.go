package coordinator

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestOnlyARefusalAfterAConnectionShowsAnExit(t *testing.T) {
	t.Parallel()
	address := fmt.Sprint("127.0.0.1:", pgtest.FreePort(t))
	brief, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
	defer cancel()
	if awaitExit(brief, address) {
		t.Fatal("an address that has never answered was taken for a process that has ended")
	}

	listener, err := net.Listen("tcp", address)
	pgtest.Must(t, err)
	ended := make(chan bool, 1)
	go func() {
		ended <- awaitExit(t.Context(), address)
		listener.Close()
	}()
	first, err := listener.Accept()
	pgtest.Must(t, err)
	first.Close()
	second, err := listener.Accept() // a closed connection alone is no exit
	pgtest.Must(t, err)
	listener.Close()
	second.Close()
	pgtest.Eventually(t, "the exit is seen", func() bool { return len(ended) == 1 })
}
