package crowd

import (
	"fmt"
	"net"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tidemark-db/tidemark/internal/config"
)

// doorman stands in for every server. It tells a coordinator that the agent at the barrier is at work in it, and turns every
// other login away.
type doorman struct{ net.Listener }

func openDoorman() (doorman, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err == nil {
		go doorman{listener}.serve()
	}
	return doorman{listener}, err
}

func (d doorman) serve() {
	for {
		conn, err := d.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			backend := pgproto3.NewBackend(conn, conn)
			hello, _ := backend.ReceiveStartupMessage()
			if startup, ok := hello.(*pgproto3.StartupMessage); ok && startup.Parameters["application_name"] == "tidemark coordinator" {
				confirmPresence(backend)
				return
			}
			backend.Send(&pgproto3.ErrorResponse{Severity: "FATAL", Code: "28000", Message: "a stand-in has no database"})
			_ = backend.Flush() // the caller may have given up
		}()
	}
}

// confirmPresence answers the one statement of such a login, which takes a secret and gives two truths.
func confirmPresence(backend *pgproto3.Backend) {
	truth := pgproto3.FieldDescription{Name: []byte("yes"), DataTypeOID: pgtype.BoolOID, DataTypeSize: 1, Format: pgproto3.BinaryFormat}
	backend.Send(&pgproto3.AuthenticationOk{})
	backend.Send(&pgproto3.ParameterStatus{Name: "tidemark.receipt_format", Value: "1"}) // as a server with the library does
	backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
	for backend.Flush() == nil {
		message, _ := backend.Receive()
		switch message := message.(type) {
		case *pgproto3.Parse:
			backend.Send(&pgproto3.ParseComplete{})
		case *pgproto3.Describe:
			if message.ObjectType == 'S' {
				backend.Send(&pgproto3.ParameterDescription{ParameterOIDs: []uint32{pgtype.ByteaOID}})
			}
			backend.Send(&pgproto3.RowDescription{Fields: []pgproto3.FieldDescription{truth, truth}})
		case *pgproto3.Bind:
			backend.Send(&pgproto3.BindComplete{})
		case *pgproto3.Execute:
			backend.Send(&pgproto3.DataRow{Values: [][]byte{{1}, {1}}})
			backend.Send(&pgproto3.CommandComplete{CommandTag: []byte("SELECT 1")})
		case *pgproto3.Sync:
			backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
		default:
			return
		}
	}
}

// standIn gives every server the doorman's address.
func (d doorman) standIn(c *config.Config) {
	for _, cluster := range c.Clusters {
		for _, node := range cluster.Nodes {
			for i := range node.Servers {
				node.Servers[i].Conninfo = fmt.Sprintf("postgresql://tidemark@%s/postgres?sslmode=disable", d.Addr())
			}
		}
	}
}
