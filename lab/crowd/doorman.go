package crowd

import (
	"fmt"
	"net"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tidemark-db/tidemark/internal/config"
)

// doorman stands in for every server, and turns every login away. A coordinator then believes the stand-ins, which it would not
// do if their servers were merely down.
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
			if _, err := backend.ReceiveStartupMessage(); err == nil {
				backend.Send(&pgproto3.ErrorResponse{Severity: "FATAL", Code: "28000", Message: "a stand-in has no database"})
				_ = backend.Flush() // the caller may have given up
			}
		}()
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
