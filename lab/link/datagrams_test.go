package link

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestEachSenderOfDatagramsGetsItsOwnAnswersARoundTripLater(t *testing.T) {
	const delay = 20 * time.Millisecond
	listen := func() *net.UDPConn {
		socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		pgtest.Must(t, err)
		t.Cleanup(func() { socket.Close() })
		pgtest.Must(t, socket.SetDeadline(time.Now().Add(pgtest.Patience)))
		return socket
	}
	echo, relay, senders := listen(), listen(), []*net.UDPConn{listen(), listen()}
	go RelayDatagrams(t.Context(), relay, echo.LocalAddr().(*net.UDPAddr).AddrPort(), delay)
	began, buffer := time.Now(), make([]byte, 100)
	for i, sender := range senders {
		_, err := sender.WriteTo(fmt.Append(nil, i), relay.LocalAddr())
		pgtest.Must(t, err)
	}
	for range senders {
		size, from, err := echo.ReadFrom(buffer)
		pgtest.Must(t, err)
		_, err = echo.WriteTo(buffer[:size], from)
		pgtest.Must(t, err)
	}
	for i, sender := range senders {
		size, err := sender.Read(buffer)
		pgtest.Must(t, err)
		if got, took := string(buffer[:size]), time.Since(began); got != fmt.Sprint(i) || took < 2*delay {
			t.Errorf("sender %d got %q after %v", i, got, took)
		}
	}
}
