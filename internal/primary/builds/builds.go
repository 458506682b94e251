// Package builds tells a primary node's twin which indexes are being built concurrently, so that it can build spares meanwhile.
package builds

import (
	"github.com/jackc/pgx/v5"
	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/wire"
)

type service struct {
	wire.UnimplementedBuildsServer
	server config.Server
	admit  func(*wire.Twin) error
}

// Register adds the service for one server. admit fails unless that server is the primary's leader which the caller means.
func Register(to *grpc.Server, server config.Server, admit func(*wire.Twin) error) {
	wire.RegisterBuildsServer(to, service{server: server, admit: admit})
}

// Follow implements wire.BuildsServer.
func (s service) Follow(stream wire.Builds_FollowServer) error {
	var conn *pgx.Conn
	for {
		report, err := stream.Recv()
		if err != nil {
			return err
		}
		if err := s.admit(report.Twin); err != nil {
			return err
		}
		if conn == nil {
			if conn, err = database.Connect(stream.Context(), s.server, "builds"); err != nil {
				return err
			}
			defer database.Close(conn)
		}
		var list wire.BuildList
		var statements pgx.Batch
		statements.Queue(`SELECT * FROM tidemark.ask_for_builds(coalesce($1::bigint[], '{}'))`, report.Settled).Query(func(rows pgx.Rows) (err error) {
			list.Builds, err = pgx.CollectRows(rows, func(row pgx.CollectableRow) (*wire.Build, error) {
				b := &wire.Build{}
				return b, row.Scan(&b.Number, &b.Table, &b.Definition)
			})
			return err
		})
		statements.Queue(`SELECT tidemark.clock()`).QueryRow(func(row pgx.Row) error { return row.Scan(&list.Clock) })
		if err := conn.SendBatch(stream.Context(), &statements).Close(); err != nil {
			return err
		}
		if err := stream.Send(&list); err != nil {
			return err
		}
	}
}
