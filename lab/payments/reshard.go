package payments

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// Resharder splits and moves shards under load, as an operator's script would: with an application's role and plain SQL.
// It is a conninfo for the leader of each node of the primary, by the node's name.
//
// The rows are copied into a schema that is no shard, while transfers go on. Then one transaction on both nodes stops the
// shard's writers, copies what has changed, and gives the schema its name. So at any timestamp an account has one owner.
// After any failure, even of unknown outcome, the same call can be made again.
type Resharder map[string]string

// Owners gives the node of each shard. It fails while a move is half committed.
func (r Resharder) Owners(ctx context.Context) (map[string]string, error) {
	owners := map[string]string{}
	for node, conninfo := range r {
		conn, err := pgx.Connect(ctx, conninfo)
		if err != nil {
			return nil, err
		}
		rows, _ := conn.Query(ctx, `SELECT name FROM tidemark.shards WHERE to_regclass(quote_ident(name) || '.bounds') IS NOT NULL`)
		shards, err := pgx.CollectRows(rows, pgx.RowTo[string])
		if conn.Close(ctx); err != nil {
			return nil, err
		}
		for _, shard := range shards {
			if owners[shard] != "" {
				return nil, fmt.Errorf("%s is on both %s and %s just now", shard, owners[shard], node)
			}
			owners[shard] = node
		}
	}
	return owners, nil
}

// NextShard is a name that none of these shards has.
func NextShard(owners map[string]string) string {
	for number := len(owners); ; number++ {
		if owners[ShardName(number)] == "" {
			return ShardName(number)
		}
	}
}

// Move takes a shard to another node.
func (r Resharder) Move(ctx context.Context, shard, node string) error {
	return r.Split(ctx, shard, shard, node)
}

// Split makes the upper half of a shard's accounts a new shard on a node, which may be its own.
func (r Resharder) Split(ctx context.Context, shard, newShard, node string) error {
	owners, err := r.Owners(ctx)
	switch {
	case err != nil:
		return err
	case r[node] == "":
		return fmt.Errorf("cannot find node %q among %v", node, slices.Sorted(maps.Keys(r)))
	case owners[shard] == "":
		return fmt.Errorf("could not find %s on any node", shard)
	}
	m := &relocation{shard: shard, newShard: newShard, staging: "arriving_" + newShard, remains: "departed_" + shard, home: node}
	if owners[newShard] != node {
		if err := m.run(ctx, r[owners[shard]], r[node]); err != nil {
			return err
		}
	}
	// The source of an earlier attempt that did commit is no longer known.
	for _, conninfo := range r {
		conn, err := pgx.Connect(ctx, conninfo)
		if err != nil {
			return err
		}
		var remains bool
		if err = conn.QueryRow(ctx, `SELECT to_regnamespace($1) IS NOT NULL`, m.remains).Scan(&remains); remains {
			_, err = conn.Exec(ctx, "DROP SCHEMA "+m.remains+" CASCADE")
		}
		if conn.Close(ctx); err != nil {
			return err
		}
	}
	return nil
}

// relocation is one attempt.
type relocation struct {
	shard, newShard  string
	staging, remains string
	home             string
	source, target   *pgx.Conn // the same, within a node
	first, end       int64     // the accounts that go
	entries          []int64   // the ledger rows that are copied
	documents        []int64   // likewise
}

// lockPatience breaks a deadlock with transfers that span nodes, which no server can see.
const lockPatience = " lock_timeout=700ms"

func (m *relocation) run(ctx context.Context, source, target string) (err error) {
	if m.source, err = pgx.Connect(ctx, source+lockPatience); err != nil {
		return err
	}
	defer m.source.Close(ctx)
	if m.target = m.source; source != target {
		if m.target, err = pgx.Connect(ctx, target+lockPatience); err != nil {
			return err
		}
		defer m.target.Close(ctx)
	}
	if err := m.source.QueryRow(ctx, "SELECT first_account, end_account FROM "+m.shard+".bounds").Scan(&m.first, &m.end); err != nil {
		return err
	}
	if m.newShard != m.shard {
		if m.end-m.first < 2 {
			return fmt.Errorf("cannot split %s: it has one account", m.shard)
		}
		m.first = (m.first + m.end) / 2
	}
	if _, err := m.target.Exec(ctx, "DROP SCHEMA IF EXISTS "+m.staging+" CASCADE;"+Tables(m.staging)+Indexes(m.staging)); err != nil {
		return err
	}
	if err := m.copyRows(ctx); err != nil {
		return err
	}
	return m.flip(ctx)
}

// copyRows brings the staging schema up to date. Ledger rows never change, and only an account's balance does.
func (m *relocation) copyRows(ctx context.Context) error {
	var ids, balances []int64
	var holders []string
	if err := m.source.QueryRow(ctx, "SELECT array_agg(id), array_agg(balance), array_agg(holder) FROM "+m.shard+".accounts WHERE id >= $1",
		m.first).Scan(&ids, &balances, &holders); err != nil {
		return err
	}
	if _, err := m.target.Exec(ctx, "INSERT INTO "+m.staging+`.accounts AS a SELECT * FROM unnest($1::bigint[], $2::bigint[], $3::text[])
		ON CONFLICT (id) DO UPDATE SET balance = excluded.balance WHERE a.balance <> excluded.balance`, ids, balances, holders); err != nil {
		return err
	}
	rows, _ := m.source.Query(ctx, "SELECT id, account, counterparty, amount, created_at, memo FROM "+m.shard+`.ledger
		WHERE account >= $1 AND NOT EXISTS (SELECT FROM unnest($2::bigint[]) copied WHERE copied = id)`, m.first, m.entries)
	entries, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) ([]any, error) { return row.Values() })
	if err != nil {
		return err
	}
	for _, entry := range entries {
		m.entries = append(m.entries, entry[0].(int64))
	}
	_, err = m.target.CopyFrom(ctx, pgx.Identifier{m.staging, "ledger"},
		[]string{"id", "account", "counterparty", "amount", "created_at", "memo"}, pgx.CopyFromRows(entries))
	if err != nil {
		return err
	}
	return m.copyDocuments(ctx)
}

// copyDocuments does the same for a shard that has documents, of which only the status changes. Both halves of a split get all.
func (m *relocation) copyDocuments(ctx context.Context) error {
	var present bool
	if err := m.source.QueryRow(ctx, `SELECT to_regclass($1) IS NOT NULL`, m.shard+".documents").Scan(&present); err != nil || !present {
		return err
	}
	var ids, statuses []int64
	var bodies []string
	if err := m.source.QueryRow(ctx, `SELECT array_agg(id), array_agg(status), array_agg(CASE WHEN id = ANY ($1) THEN '{}' ELSE body::text END)
		FROM `+m.shard+".documents", m.documents).Scan(&ids, &statuses, &bodies); err != nil {
		return err
	}
	if m.documents == nil {
		if _, err := m.target.Exec(ctx, fmt.Sprintf(documentsTable, m.staging)); err != nil {
			return err
		}
	}
	m.documents = ids
	_, err := m.target.Exec(ctx, "INSERT INTO "+m.staging+`.documents AS d SELECT id, status, body::jsonb FROM unnest($1::bigint[], $2::bigint[], $3::text[]) u (id, status, body)
		ON CONFLICT (id) DO UPDATE SET status = excluded.status WHERE d.status <> excluded.status`, ids, statuses, bodies)
	return err
}

// stopWriters begins the source's transaction. Renaming a schema locks all its tables, and transfers take these two in
// either order. So it gives way at once to a transfer that is between them, and tries again.
func (m *relocation) stopWriters(ctx context.Context) error {
	const attempts, lockNotAvailable = 200, "55P03"
	locks := "LOCK %[1]s.ledger IN EXCLUSIVE MODE; SET LOCAL lock_timeout = '30ms'; LOCK %[1]s.accounts IN EXCLUSIVE MODE; RESET lock_timeout"
	if m.newShard != m.shard {
		locks = "LOCK %s.accounts IN EXCLUSIVE MODE"
	}
	for attempt := 1; ; attempt++ {
		_, err := m.source.Exec(ctx, "BEGIN;"+fmt.Sprintf(locks, m.shard))
		if failure, ok := errors.AsType[*pgconn.PgError](err); !ok || failure.Code != lockNotAvailable || attempt == attempts {
			return err
		}
		if _, err := m.source.Exec(ctx, "ROLLBACK; SELECT pg_sleep(0.02)"); err != nil {
			return err
		}
	}
}

func (m *relocation) flip(ctx context.Context) error {
	if err := m.stopWriters(ctx); err != nil {
		return err
	}
	if m.target != m.source {
		if _, err := m.target.Exec(ctx, "BEGIN"); err != nil {
			return err
		}
	}
	if err := m.copyRows(ctx); err != nil {
		return err
	}
	leave := fmt.Sprintf("ALTER SCHEMA %s RENAME TO %s", m.shard, m.remains)
	if m.newShard != m.shard {
		leave = fmt.Sprintf(`DELETE FROM %[1]s.accounts WHERE id >= %[2]d; DELETE FROM %[1]s.ledger WHERE account >= %[2]d;
			UPDATE %[1]s.bounds SET end_account = %[2]d`, m.shard, m.first)
	}
	if _, err := m.source.Exec(ctx, leave); err != nil {
		return err
	}
	if _, err := m.target.Exec(ctx, fmt.Sprintf("INSERT INTO %[1]s.bounds VALUES (%[3]d, %[4]d); ALTER SCHEMA %[1]s RENAME TO %[2]s",
		m.staging, m.newShard, m.first, m.end)); err != nil {
		return err
	}
	if m.target == m.source {
		_, err := m.source.Exec(ctx, "COMMIT")
		return err
	}
	return m.commitAcrossNodes(ctx)
}

// commitAcrossNodes leaves a failure after the first step to Tidemark's resolver.
func (m *relocation) commitAcrossNodes(ctx context.Context) error {
	gid := "tidemark:" + m.home + ":" + rand.Text()
	var ticket string
	var timestamp int64
	if _, err := m.source.Exec(ctx, "PREPARE TRANSACTION '"+gid+"'"); err != nil {
		return err
	}
	if err := m.source.QueryRow(ctx, "SELECT tidemark.ticket()").Scan(&ticket); err != nil {
		return err
	}
	if _, err := m.target.Exec(ctx, fmt.Sprintf("SELECT tidemark.decide('%s', '%s'); COMMIT", gid, ticket)); err != nil {
		return err
	}
	if err := m.target.QueryRow(ctx, "SELECT tidemark.last_commit_ts()").Scan(&timestamp); err != nil {
		return err
	}
	if _, err := m.source.Exec(ctx, fmt.Sprintf("COMMIT PREPARED '%s@%d'", gid, timestamp)); err != nil {
		return errors.Join(errors.New("the move is committed, but not yet on its source"), err)
	}
	return nil
}
