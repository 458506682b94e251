package transport

import (
	"context"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestRevocationEndsAnOpenStream(t *testing.T) {
	for name, shutOut := range map[string]func(*site) error{
		"the caller's": func(s *site) error { return s.authority().Revoke("west-a") },
		"the server's": func(s *site) error { return s.authority().Revoke("east-a") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			pgtest.Must(t, err)
			s := &site{T: t, address: listener.Addr().String()}
			s.cfg = newConfig(t, "payments", s.address)
			endless := grpc.StreamDesc{StreamName: "Ship", ServerStreams: true, Handler: func(_ any, stream grpc.ServerStream) error {
				err := stream.SendMsg(&emptypb.Empty{})
				<-stream.Context().Done()
				return err
			}}
			server := s.as(s.cfg, "east-a").NewServer()
			server.RegisterService(&grpc.ServiceDesc{ServiceName: "tidemark.v1.Feed", Streams: []grpc.StreamDesc{endless}}, nil)
			go server.Serve(listener)
			defer server.Stop()

			conn, err := s.as(s.cfg, "west-a").Shared(s.address)
			pgtest.Must(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), pgtest.Patience)
			defer cancel()
			stream, err := conn.NewStream(ctx, &endless, "/tidemark.v1.Feed/Ship", grpc.WaitForReady(true))
			pgtest.Must(t, err)
			pgtest.Must(t, stream.RecvMsg(&emptypb.Empty{}))
			pgtest.Must(t, shutOut(s))
			ended := make(chan error, 1)
			go func() { ended <- stream.RecvMsg(&emptypb.Empty{}) }()
			select {
			case <-ended:
			case <-time.After(pgtest.Patience / 2):
				t.Error("the stream is still open")
			}
		})
	}
}

func TestAHolderWhoseKeyWasReplacedGetsInAgainWithNoRestart(t *testing.T) {
	s := newSite(t)
	conn, err := s.as(s.cfg, "operator").Shared(s.address)
	pgtest.Must(t, err)
	pgtest.Must(t, s.invoke(conn, "Status"))
	pgtest.Must(t, s.authority().Revoke("operator"))
	pgtest.Must(t, s.authority().Issue(identity.Applicant{Role: identity.Operator, Name: "operator"}, time.Hour))
	s.awaitReread()
	pgtest.Eventually(t, "it is let in", func() bool { return s.invoke(conn, "Status") == nil })
}
