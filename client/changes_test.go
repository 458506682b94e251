package client_test

import (
	"bytes"
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// startNodes gives a client of one server for each name. The first has the table shard_x.t.
func startNodes(t *testing.T, names ...string) (c *client.Client, servers []*pgtest.Server) {
	t.Parallel()
	config := client.Config{Patience: pgtest.Patience, Connections: 1}
	for _, node := range names {
		s := pgtest.Start(t, "tidemark.stall_timeout = 2min")
		s.Exec(`SELECT tidemark.enrol('d', 'east', $1, 'primary', 1, 'shard_*', '{}')`, node)
		s.Exec(`SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 600000, 20000)`)
		config.Servers = append(config.Servers, client.Server{Node: node, Conninfo: s.Conninfo("postgres")})
		servers = append(servers, s)
	}
	servers[0].Exec("CREATE SCHEMA shard_x; CREATE TABLE shard_x.t (a int, reference text)")
	c, err := client.New(config)
	pgtest.Must(t, err)
	t.Cleanup(c.Close)
	return c, servers
}

func TestAShardIsFoundThoughItsFormerNodeTakesNoWrites(t *testing.T) {
	c, servers := startNodes(t, "a", "b")
	_, err := c.Commit(t.Context(), insert("shard_x", 1))
	pgtest.Must(t, err)
	servers[0].Exec("DROP SCHEMA shard_x CASCADE")
	servers[1].Exec("CREATE SCHEMA shard_x; CREATE TABLE shard_x.t (a int)")
	servers[0].Exec(`SELECT tidemark.drain(1)`)
	if got, err := c.Commit(t.Context(), insert("shard_x", 2)); err != nil || got.Node != "b" {
		t.Fatalf("want a commit on b, got %+v: %v", got, err)
	}
}

func TestAStatementIsPreparedAnewAfterItsColumnChangesType(t *testing.T) {
	c, servers := startNodes(t, "a")
	pay := func() error {
		batch := &pgx.Batch{}
		batch.Queue("INSERT INTO shard_x.t (reference) VALUES ($1)", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11")
		_, err := c.Commit(t.Context(), client.Part{Shard: "shard_x", Batch: batch})
		return err
	}
	pgtest.Must(t, pay())
	servers[0].Exec("ALTER TABLE shard_x.t ALTER reference TYPE uuid USING reference::uuid")
	pgtest.Must(t, pay())
	servers[0].Exec(`CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE datatype_mismatch; END';
		CREATE TRIGGER fail BEFORE INSERT ON shard_x.t EXECUTE FUNCTION fail()`)
	if err := pay(); database.ServerError(err).Code != "42804" {
		t.Errorf("a statement that fails however it is prepared gave %v", err)
	}
}

// The server takes the former type without complaint, so no error shows that the statement is outdated.
type (
	account struct{ digits string }
	cents   int64
	code    struct{ digits string }
	postal  struct{ digits string }
)

func (a account) Value() (driver.Value, error) { return a.digits, nil }
func (c cents) Value() (driver.Value, error)   { return float64(c) / 100, nil }

func (p postal) String() string { return p.digits }

func (c code) TextValue() (pgtype.Text, error) {
	return pgtype.Text{String: c.digits, Valid: true}, nil
}

func TestAWidenedColumnGetsTheWholeValue(t *testing.T) {
	c, servers := startNodes(t, "a")
	noon := time.Date(2027, 1, 9, 12, 0, 0, 0, time.UTC)
	const uuid = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"
	servers[0].Exec("CREATE DOMAIN shard_x.rough AS real")
	for i, column := range []struct {
		narrow, wide string
		small, large any
		want         string
	}{
		{"real", "numeric(14, 2)", 1.0, 1234567.89, "1234567.89"},
		{"real[]", "numeric[]", []float64{1}, []float64{1234567.89}, "{1234567.89}"},
		{"date", "timestamp", noon, noon, "2027-01-09 12:00:00"},
		{"int", "bigint", 1, 3_000_000_000, "3000000000"},
		{"bigint", "numeric", 1.0, 1.5, "1.5"},
		{"int", "text", "1", "00501", "00501"},
		{"numeric", "text", "1", "00501", "00501"},
		{"int", "text", "1", sql.NullString{String: "00501", Valid: true}, "00501"},
		{"int", "text", "1", account{"00501"}, "00501"},
		{"int", "text", "1", code{"00501"}, "00501"},
		{"int", "text", "1", postal{"00501"}, "00501"},
		{"bytea", "text", []byte("a"), []byte("plain"), "plain"},
		{"int", "numeric", 1, cents(1275), "12.75"},
		{"int[]", "numeric[]", []int{1}, []any{1.5}, "{1.5}"},
		{"uuid", "text", uuid, strings.ToUpper(uuid), strings.ToUpper(uuid)},
		{"boolean", "text", "true", "yes", "yes"},
		{"jsonb", "json", []byte("1"), []byte(`{"b":1,"a":2}`), `{"b":1,"a":2}`},
		{"shard_x.rough", "numeric", 1.0, 1234567.89, "1234567.89"},
	} {
		store := func(value any) (stored string) {
			batch := &pgx.Batch{}
			batch.Queue(fmt.Sprintf("INSERT INTO shard_x.t (c%d) VALUES ($1) RETURNING c%[1]d::text", i), value).
				QueryRow(func(row pgx.Row) error { return row.Scan(&stored) })
			if _, err := c.Commit(t.Context(), client.Part{Shard: "shard_x", Batch: batch}); err != nil {
				t.Error(err)
			}
			return stored
		}
		servers[0].Exec(fmt.Sprintf("ALTER TABLE shard_x.t ADD c%d %s", i, column.narrow))
		store(column.small)
		servers[0].Exec(fmt.Sprintf("ALTER TABLE shard_x.t ALTER c%d TYPE %s", i, column.wide))
		if got := store(column.large); got != column.want {
			t.Errorf("after a change from %s to %s, %s was stored as %q", column.narrow, column.wide, column.want, got)
		}
	}
}

func part(shard, sql string, args ...any) client.Part {
	batch := &pgx.Batch{}
	batch.Queue(sql, args...)
	return client.Part{Shard: shard, Batch: batch}
}

func TestNoWayToWidenAColumnLeavesItsStatementsOutdated(t *testing.T) {
	c, servers := startNodes(t, "a", "b")
	servers[1].Exec("CREATE SCHEMA shard_y; CREATE TABLE shard_y.t (a int)")
	admin := servers[0].Connect("postgres")
	commit := func(parts ...client.Part) {
		t.Helper()
		_, err := c.Commit(t.Context(), parts...)
		pgtest.Must(t, err)
	}
	const widen = "ALTER TABLE shard_x.payments ALTER amount TYPE numeric"
	pay := func(amount float64) client.Part {
		return part("shard_x", "INSERT INTO shard_x.payments VALUES ($1)", amount)
	}
	large, other := pay(1234567.89), insert("shard_y", 1)
	for name, widenAndPay := range map[string]func(){
		"on the home":                  func() { servers[0].Exec(widen); commit(large, other) },
		"on a node that prepares":      func() { servers[0].Exec(widen); commit(other, large) },
		"in the payment's transaction": func() { commit(part("shard_x", widen), large) },
		"by renaming schemas": func() {
			servers[0].Exec(`CREATE SCHEMA next; CREATE TABLE next.payments (amount numeric); BEGIN; ALTER SCHEMA shard_x RENAME TO former; ALTER SCHEMA next RENAME TO shard_x; COMMIT`)
			commit(large)
		},
	} {
		servers[0].Exec("DROP TABLE IF EXISTS shard_x.payments; CREATE TABLE shard_x.payments (amount real)")
		commit(pay(1))
		widenAndPay()
		if got := ask[string](t, admin, "SELECT string_agg(amount::text, ' ') FROM shard_x.payments WHERE amount > 1"); got != "1234567.89" {
			t.Errorf("after a change %s, the table has %s", name, got)
		}
	}
}

func TestShardsThatShareAStatementsTextKeepTheirOwnTypes(t *testing.T) {
	c, servers := startNodes(t, "a")
	servers[0].Exec("CREATE TABLE shard_x.payments (amount real); CREATE SCHEMA shard_y; CREATE TABLE shard_y.payments (amount numeric)")
	for _, shard := range []string{"shard_x", "shard_y"} {
		_, err := c.Commit(t.Context(), part(shard, "SET LOCAL search_path = "+shard), part(shard, "INSERT INTO payments VALUES ($1)", 1234567.89))
		pgtest.Must(t, err)
	}
	if got := ask[string](t, servers[0].Connect("postgres"), "SELECT amount::text FROM shard_y.payments"); got != "1234567.89" {
		t.Errorf("1234567.89 was stored as %s", got)
	}
}

// payingConn counts the writes to a connection, from the first that has an INSERT. The package writes once for each round trip.
type payingConn struct {
	net.Conn
	pays   bool
	writes *atomic.Int64
}

func (c *payingConn) Write(data []byte) (int, error) {
	if c.pays = c.pays || bytes.Contains(data, []byte("INSERT")); c.pays {
		c.writes.Add(1)
	}
	return c.Conn.Write(data)
}

func TestACommitTakesOneRoundTripWhateverItsTypes(t *testing.T) {
	c, servers := startNodes(t, "a")
	var writes atomic.Int64
	c.WrapConnections(func(conn net.Conn) net.Conn { return &payingConn{Conn: conn, writes: &writes} })
	servers[0].Exec("CREATE TABLE shard_x.payments (day date, amount numeric, id uuid)")
	payment := part("shard_x", "INSERT INTO shard_x.payments VALUES ($1, $2, $3)", time.Now(), cents(1275), account{"a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"})
	pay := func() (trips int64) {
		writes.Store(0)
		_, err := c.Commit(t.Context(), payment)
		pgtest.Must(t, err)
		return writes.Load()
	}
	pay()
	for _, change := range []string{"SELECT", "ALTER TABLE shard_x.payments ADD note text"} {
		servers[0].Exec(change)
		pay()
		// The pool pings a connection that has been idle for a second, as it may be on a busy machine.
		pgtest.Eventually(t, "a commit takes one round trip", func() bool {
			servers[0].Exec("CREATE TEMP TABLE scratch () ON COMMIT DROP; ANALYZE shard_x.payments")
			return pay() == 1
		})
	}
}

func TestTransactGivesAWidenedColumnTheWholeValue(t *testing.T) {
	c, servers := startNodes(t, "a")
	const insert = "INSERT INTO shard_x.t (amount) VALUES ($1)"
	store := func(amount float64) (stored string) {
		ctx := t.Context()
		_, err := c.Transact(ctx, []string{"shard_x"}, pgx.TxOptions{}, func(tx client.Tx) error {
			q, batch := tx.On("shard_x"), &pgx.Batch{}
			batch.Queue(insert+" RETURNING a", amount)
			_, err := q.Exec(ctx, insert, amount)
			_, copyErr := q.CopyFrom(ctx, pgx.Identifier{"shard_x", "t"}, []string{"amount"}, pgx.CopyFromRows([][]any{{amount}}))
			return errors.Join(err, copyErr, q.QueryRow(ctx, insert+" RETURNING 1", amount).Scan(new(int)), q.SendBatch(ctx, batch).Close(),
				q.QueryRow(ctx, "WITH gone AS (DELETE FROM shard_x.t RETURNING amount) SELECT string_agg(amount::text, ' ') FROM gone").Scan(&stored))
		})
		pgtest.Must(t, err)
		return stored
	}
	servers[0].Exec("ALTER TABLE shard_x.t ADD amount real")
	store(1)
	servers[0].Exec("ALTER TABLE shard_x.t ALTER amount TYPE numeric(14, 2)")
	if got := store(1234567.89); got != "1234567.89 1234567.89 1234567.89 1234567.89" {
		t.Errorf("1234567.89 was stored as %s", got)
	}
}

func TestALockTimeoutBoundsAStatementThatIsPreparedAnew(t *testing.T) {
	c, servers := startNodes(t, "a")
	servers[0].Exec("ALTER TABLE shard_x.t ADD day date")
	pay := func(timeout string) (client.Receipt, error) {
		ctx, cancel := context.WithTimeout(t.Context(), pgtest.Patience)
		defer cancel()
		batch := &pgx.Batch{}
		batch.Queue("SELECT set_config('lock_timeout', $1, true)", timeout)
		batch.Queue("INSERT INTO shard_x.t (day) VALUES ($1)", time.Now())
		return c.Commit(ctx, client.Part{Shard: "shard_x", Batch: batch})
	}
	for range 2 {
		_, err := pay("0")
		pgtest.Must(t, err)
	}
	holder, err := pgx.Connect(t.Context(), servers[0].Conninfo("postgres"))
	pgtest.Must(t, err)
	defer holder.Close(t.Context())
	_, err = holder.Exec(t.Context(), "BEGIN; LOCK shard_x.t")
	pgtest.Must(t, err)
	if got, err := pay("200ms"); got.Outcome != client.Refused || database.ServerError(err).Code != "55P03" {
		t.Fatalf("want a refusal for the lock, got %+v: %v", got, err)
	}
}

func TestTransactFollowsAShardWhoseTypeItHasBound(t *testing.T) {
	c, servers := startNodes(t, "a", "b")
	const create = "CREATE TYPE shard_x.state AS ENUM ('paid'); CREATE TABLE shard_x.payments (state shard_x.state)"
	pay := func() (client.Receipt, error) {
		return c.Transact(t.Context(), []string{"shard_x"}, pgx.TxOptions{}, func(tx client.Tx) error {
			_, err := tx.On("shard_x").Exec(t.Context(), "INSERT INTO shard_x.payments VALUES ($1)", "paid")
			return err
		})
	}
	servers[0].Exec(create)
	_, err := pay()
	pgtest.Must(t, err)
	servers[0].Exec("DROP SCHEMA shard_x CASCADE")
	servers[1].Exec("CREATE SCHEMA shard_x; " + create)
	if got, err := pay(); err != nil || got.Node != "b" {
		t.Fatalf("want a commit on b, got %+v: %v", got, err)
	}
}
