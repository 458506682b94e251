package promote

import (
	"context"
	"log/slog"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAPromotionNamesThePreparedTransactionThatKeepsItsIdsDown(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	conn := server.Connect(pgserver.Superuser)
	env := lease.Env{Log: slog.Default()}
	server.Exec(`BEGIN; PREPARE TRANSACTION 'forgotten'`)
	if err := insistOnXidEpoch(t.Context(), env, conn, 7); !problem.Has(err, problem.Refused) {
		t.Fatalf("with a prepared transaction, got %v", err)
	}
	server.Exec(`ROLLBACK PREPARED 'forgotten'`)
	pgtest.Must(t, insistOnXidEpoch(t.Context(), env, conn, 7))
}

func TestAPromotionEndsReadersInABoundedNumberOfRounds(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	// This reader stands for those that come straight back: it keeps its snapshot, though it is told to end.
	server.Exec(`CREATE ROLE app LOGIN;
		CREATE FUNCTION public.pg_terminate_backend(int) RETURNS boolean RETURN false`)
	conn := server.Connect(pgserver.Superuser)
	_, err := conn.Exec(t.Context(), `SET search_path = public, pg_catalog`)
	pgtest.Must(t, err)
	reader := server.Connect(pgserver.Superuser)
	_, err = reader.Exec(t.Context(), `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT`)
	pgtest.Must(t, err)

	ctx, cancel := context.WithCancel(t.Context())
	env := lease.Env{Log: slog.New(slog.DiscardHandler)}
	var promotion sync.WaitGroup
	promotion.Go(func() {
		for ctx.Err() == nil {
			_ = insistOnXidEpoch(ctx, env, conn, 7)
		}
	})
	loginError := func() error {
		app, err := pgx.Connect(t.Context(), server.Conninfo("app"))
		if err == nil {
			database.Close(app)
		}
		return err
	}
	pgtest.Eventually(t, "an application is turned away", func() bool { return database.ServerError(loginError()).Code == "57P03" })
	cancel()
	promotion.Wait()

	conn = server.Connect(pgserver.Superuser)
	_, err = conn.Exec(t.Context(), `SET search_path = public, pg_catalog`)
	pgtest.Must(t, err)
	if err := insistOnXidEpoch(t.Context(), env, conn, 7); !problem.Has(err, problem.Refused) {
		t.Fatalf("with a reader that never goes, got %v", err)
	}
	database.Close(reader)
	pgtest.Must(t, insistOnXidEpoch(t.Context(), env, server.Connect(pgserver.Superuser), 7))
	pgtest.Must(t, loginError())
}
