package witness

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAStrangerCannotKeepAConnectionToAMembersPages(t *testing.T) {
	t.Parallel()
	cfg := newConfig(t)
	cfg.Etcd = cfg.Etcd[:1]
	address := fmt.Sprint("127.0.0.1:", pgtest.FreePort(t))
	cfg.Etcd[0].HTTP = address
	var member sync.WaitGroup
	t.Cleanup(member.Wait)
	member.Go(func() { _ = Run(t.Context(), cfg, cfg.Etcd[0], false, slog.New(slog.DiscardHandler)) })
	for _, page := range []string{"/health", "/metrics"} {
		pgtest.Eventually(t, "the member serves "+page, func() bool {
			reply, err := http.Get("http://" + address + page)
			return err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusOK
		})
	}

	conn, err := net.Dial("tcp", address)
	pgtest.Must(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, "GET /metrics HTTP/1.1\r\n")
	pgtest.Must(t, errors.Join(err, conn.SetReadDeadline(time.Now().Add(pgtest.Patience))))
	if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the member waits for good for the rest of a request")
	}
}

func TestOneHostGetsOnlySoManyConnectionsToRaft(t *testing.T) {
	var d door
	for range maxPeerConnectionsPerHost {
		d.enter("stranger")
	}
	if d.enter("stranger") || !d.enter("member") {
		t.Errorf("the hosts have %v", d.byHost)
	}
	d.leave("stranger")
	if !d.enter("stranger") {
		t.Error("a connection that has ended still counts")
	}
}

// Each request is most of a caller's allowance, so the second would have to wait for longer than its deadline.
func TestAllThatGoesThroughRaftIsCharged(t *testing.T) {
	large := []*pb.Compare{{Key: []byte(strings.Repeat("k", storedBurst-100))}}
	for name, c := range map[string]struct {
		op      *pb.RequestOp
		charged bool
	}{
		"a read":               {&pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{}}}, false},
		"an empty transaction": {&pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{}}}, true},
		"a small write":        {&pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{}}}, true},
	} {
		paid := costs{}
		var err error
		for range 2 {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			_, err = paid.pay(ctx, identity.Identity{Role: identity.Viewer}, &pb.TxnRequest{Compare: large, Success: []*pb.RequestOp{c.op}})
			cancel()
		}
		if (err != nil) != c.charged {
			t.Errorf("beside a large comparison, %s gave: %v", name, err)
		}
	}
}
