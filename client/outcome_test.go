package client_test

import (
	"context"
	"errors"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const grantLease = `SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 600000, 20000)`

func startPrimary(t *testing.T, node, schema string) *pgtest.Server {
	s := pgtest.Start(t)
	s.Exec(schema)
	s.Exec(`SELECT tidemark.enrol('d', 'east', $1, 'primary', 1, 'shard_*', '{}')`, node)
	s.Exec(grantLease)
	return s
}

func ask[T any](t *testing.T, conn *pgx.Conn, sql string, args ...any) (answer T) {
	t.Helper()
	pgtest.Must(t, conn.QueryRow(t.Context(), sql, args...).Scan(&answer))
	return answer
}

// Each fault strikes while the home is inside its COMMIT. The client may roll the other node back only if it knows.
func TestOutcomeOfACommitThatIsInterrupted(t *testing.T) {
	t.Parallel()
	const held = ` FROM pg_stat_activity WHERE wait_event = 'relation'`
	for name, c := range map[string]struct {
		fault     string
		want      client.Outcome
		committed bool
	}{
		"the lease ends":         {`SELECT tidemark.void_lease(false)`, client.Unknown, true},
		"the session is ended":   {`SELECT pg_terminate_backend(pid, 120000)` + held, client.Unknown, false},
		"the server crashes":     {"crash", client.Unknown, false},
		"the caller gives up":    {"cancel", client.Unknown, true},
		"the commit is rejected": {`SELECT pg_cancel_backend(pid)` + held, client.Refused, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			other := startPrimary(t, "a", `CREATE SCHEMA shard_a; CREATE TABLE shard_a.t (a int)`)
			home := startPrimary(t, "b", `CREATE SCHEMA shard_b; CREATE TABLE shard_b.t (a int)`)
			fleet, err := client.New(client.Config{Servers: []client.Server{
				{Node: "a", Conninfo: other.Conninfo("postgres")}, {Node: "b", Name: "home", Conninfo: home.Conninfo("postgres")},
			}})
			pgtest.Must(t, err)
			defer fleet.Close()
			// The decision is written after the fence's first check, so this holds the commit between the two.
			holder, admin := home.Connect("postgres"), home.Connect("postgres")
			_, err = holder.Exec(t.Context(), `SET tidemark.internal = on; BEGIN; LOCK tidemark.decisions IN SHARE MODE`)
			pgtest.Must(t, err)

			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var receipt client.Receipt
			done := make(chan error, 1)
			go func() {
				var err error
				receipt, err = fleet.Commit(ctx, insert("shard_b", 1), insert("shard_a", 1)) // the first is the home
				done <- err
			}()
			pgtest.Eventually(t, "the commit is held", func() bool { return ask[bool](t, admin, `SELECT count(*) > 0`+held) })
			switch c.fault {
			case "crash":
				home.Crash()
				home.Boot()
				admin = home.Connect("postgres")
			case "cancel":
				cancel()
			default:
				home.Exec(c.fault)
			}
			if c.fault != "cancel" && c.committed {
				holder.Close(t.Context())
			}
			err = <-done
			holder.Close(t.Context())
			if is := map[client.Outcome]error{client.Unknown: client.ErrUnknown, client.Refused: client.ErrRefused}[c.want]; receipt.Outcome != c.want ||
				!errors.Is(err, is) || receipt.Server != "home" || receipt.Timestamp != 0 {
				t.Fatalf("got %+v: %v", receipt, err)
			}

			prepared := ask[[]string](t, other.Connect("postgres"), `SELECT ARRAY(SELECT gid FROM pg_prepared_xacts)`)
			if want := map[client.Outcome]int{client.Unknown: 1}[c.want]; len(prepared) != want {
				t.Fatalf("the other node has %q prepared", prepared)
			}
			home.Exec(grantLease)
			decided := c.want == client.Unknown && ask[bool](t, admin, `SELECT tidemark.resolve($1) IS NOT NULL`, prepared[0])
			// pgx cancels a statement that its caller gave up on, and that races with the commit.
			if decided != c.committed && c.fault != "cancel" {
				t.Errorf("the home committed: %v", decided)
			}
			if rows := ask[int](t, admin, `SELECT count(*) FROM shard_b.t`); rows > 1 || decided != (rows == 1) {
				t.Errorf("the home committed: %v, and has %d rows", decided, rows)
			}
		})
	}
}

// A prepared transaction holds back every sync point, so it must not exist while any part waits for a lock.
func TestNothingIsPreparedWhileAPartWaitsForALock(t *testing.T) {
	t.Parallel()
	first := startPrimary(t, "a", `CREATE SCHEMA shard_a; CREATE TABLE shard_a.t (a int)`)
	second := startPrimary(t, "b", `CREATE SCHEMA shard_b; CREATE TABLE shard_b.t (a int)`)
	fleet, err := client.New(client.Config{Servers: []client.Server{
		{Node: "a", Conninfo: first.Conninfo("postgres")}, {Node: "b", Conninfo: second.Conninfo("postgres")},
	}})
	pgtest.Must(t, err)
	defer fleet.Close()
	holder, admin := second.Connect("postgres"), second.Connect("postgres")
	_, err = holder.Exec(t.Context(), `BEGIN; LOCK shard_b.t`)
	pgtest.Must(t, err)
	done := make(chan error, 1)
	go func() {
		_, err := fleet.Commit(t.Context(), insert("shard_a", 1), insert("shard_b", 1))
		done <- err
	}()
	pgtest.Eventually(t, "the second part waits", func() bool {
		return ask[bool](t, admin, `SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'relation'`)
	})
	if n := ask[int](t, first.Connect("postgres"), `SELECT count(*) FROM pg_prepared_xacts`); n != 0 {
		t.Errorf("%d transactions are prepared", n)
	}
	holder.Close(t.Context())
	pgtest.Must(t, <-done)
}
