package database_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// impostor asks each caller for its password in clear and turns it away, until the listener is closed. It gives the users
// who called, each with the password that they sent.
func impostor(listener net.Listener) (heard []string) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return heard
		}
		client := pgproto3.NewBackend(conn, conn)
		first, _ := client.ReceiveStartupMessage()
		if startup, ok := first.(*pgproto3.StartupMessage); ok {
			login := startup.Parameters["user"] + ":"
			client.Send(&pgproto3.AuthenticationCleartextPassword{})
			_ = client.Flush()
			answer, _ := client.Receive()
			if password, ok := answer.(*pgproto3.PasswordMessage); ok {
				login += password.Password
			}
			heard = append(heard, login)
			client.Send(&pgproto3.ErrorResponse{Severity: "FATAL", Code: "28P01", Message: "password authentication failed"})
			_ = client.Flush()
		}
		conn.Close()
	}
}

func TestAServerThatTurnsANarrowRoleAwayIsNotToldTheSuperusersPassword(t *testing.T) {
	for passwords, want := range map[string][]string{
		"*:*:*:tidemark:secret\n*:*:*:tidemark_peer:shared\n": {"tidemark_peer:shared"},
		"*:*:*:tidemark:secret\n":                             {"tidemark_peer:", "tidemark:"},
		"*:*:*:*:secret\n":                                    {"tidemark_peer:"},
	} {
		file := filepath.Join(t.TempDir(), "pgpass")
		pgtest.Must(t, os.WriteFile(file, []byte(passwords), 0o600))
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		pgtest.Must(t, err)
		heard := make(chan []string)
		go func() { heard <- impostor(listener) }()

		server := config.Server{Name: "stolen", Conninfo: fmt.Sprintf("postgresql://tidemark@%s/payments?sslmode=disable&connect_timeout=120&passfile=%s", listener.Addr(), file)}
		if _, err := database.Connect(t.Context(), server.As(database.PeerLogin), "test"); err == nil {
			t.Fatal("the impostor let somebody in")
		}
		listener.Close()
		if got := <-heard; !slices.Equal(got, want) {
			t.Errorf("with the password file %q, the impostor heard %q", passwords, got)
		}
	}
}
