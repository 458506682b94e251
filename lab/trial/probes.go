package trial

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/rig"
)

const probePause = 100 * time.Millisecond

// prober writes to servers in plain SQL. The load's client seeks out the primary and so seldom tries the fence. A prober
// tries it all the time, on both sides and on replicas, and waits for a frozen server however long that takes.
type prober struct {
	trial *Trial
	// epoch is the newest in which a probe was acknowledged.
	epoch atomic.Int64
}

// ProbeEveryServer sends each server about ten transfers a second until the context ends, and records them.
func (t *Trial) ProbeEveryServer(ctx context.Context) {
	p := &prober{trial: t}
	var servers sync.WaitGroup
	defer servers.Wait()
	for known := map[string]bool{}; ctx.Err() == nil; _ = Sleep(ctx, time.Second) {
		added := len(known) > 0
		for _, server := range t.Lab.Servers() {
			if !known[server.Name] {
				known[server.Name] = true
				servers.Go(func() { t.tryStrayWrites(ctx, server, added) })
				servers.Go(func() {
					for Sleep(ctx, probePause) == nil {
						_ = p.session(ctx, server) // servers come and go, and each probe's outcome is recorded
					}
				})
			}
		}
	}
}

// session probes on one connection, for as long as the only errors are the fence's or a replica's.
func (p *prober) session(ctx context.Context, server rig.Server) error {
	conn, err := pgx.Connect(ctx, server.Conninfo)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	shard, end, err := pickAccounts(ctx, conn)
	if err != nil {
		return err
	}
	for turn, first := 0, p.epoch.Load(); Sleep(ctx, probePause) == nil; turn++ {
		if p.trial.ProbesRest.Load() {
			continue
		}
		epoch := p.epoch.Load()
		probe := p.trial.newProbe(server, end)
		// No epoch, the present one, the one before, the one that this connection began in, and the next.
		probe.Stated = []int64{0, epoch, max(epoch-1, 0), 0, first, epoch + 1}[turn%6]
		err := p.trial.sendProbe(ctx, conn, shard, &probe, commitPlainly)
		if err == nil && probe.Epoch > epoch {
			p.epoch.CompareAndSwap(epoch, probe.Epoch)
		}
		if fenced(err) || recovering(err) {
			_, err = conn.Exec(ctx, "ROLLBACK")
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func fenced(err error) bool {
	refusal, answered := errors.AsType[*pgconn.PgError](err)
	return answered && refusal.Code == "25006"
}

// recovering is a replica's answer to BEGIN READ WRITE. A prober that stays connected tries it as soon as it is promoted.
func recovering(err error) bool {
	refusal, answered := errors.AsType[*pgconn.PgError](err)
	return answered && refusal.Code == "0A000"
}

// pickAccounts gives one of the server's shards, and the end of its accounts. A probe uses the last two.
func pickAccounts(ctx context.Context, conn *pgx.Conn) (shard string, end int64, err error) {
	if err = conn.QueryRow(ctx, `SELECT nspname::text FROM pg_namespace
		WHERE nspname ~ '^shard_\d+$' AND to_regclass(nspname || '.bounds') IS NOT NULL ORDER BY random() LIMIT 1`).Scan(&shard); err == nil {
		// A server that refuses reads must be probed too.
		err = pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
			if _, err := tx.Exec(ctx, "SET LOCAL tidemark.stale_reads = on"); err != nil {
				return err
			}
			return tx.QueryRow(ctx, "SELECT end_account FROM "+shard+".bounds WHERE end_account - first_account >= 2").Scan(&end)
		})
	}
	return shard, end, err
}

func (t *Trial) newProbe(server rig.Server, end int64) oracle.Probe {
	return oracle.Probe{Transfer: payments.Transfer{
		ID: t.probeIDs.Add(1), Debit: end - 2, Credit: end - 1, Amount: 1, Due: Now(), Cluster: server.Cluster, Server: server.Name,
	}}
}

// askText sends statements as one message, and gives the last one's row.
func askText(ctx context.Context, conn *pgx.Conn, sql string, into ...*int64) error {
	results, err := conn.PgConn().Exec(ctx, sql).ReadAll()
	for i := 0; err == nil && i < len(into); i++ {
		*into[i], err = strconv.ParseInt(string(results[len(results)-1].Rows[0][i]), 10, 64)
	}
	return err
}

// Prepare makes a connection's open transaction a part of one across nodes, and gives its ticket.
func Prepare(ctx context.Context, conn *pgx.Conn, gid string) (ticket string, err error) {
	results, err := conn.PgConn().Exec(ctx, "PREPARE TRANSACTION '"+gid+"'; SELECT tidemark.ticket()").ReadAll()
	if err != nil {
		return "", err
	}
	return string(results[1].Rows[0][0]), nil
}

// A committer ends a probe's open transaction, and fills in its timestamp.
type committer func(context.Context, *pgx.Conn, *oracle.Probe) error

func commitPlainly(ctx context.Context, conn *pgx.Conn, probe *oracle.Probe) error {
	return askText(ctx, conn, "COMMIT; SELECT tidemark.last_commit_ts()", &probe.Timestamp)
}

// ProbeAfterFastHome commits one transfer at a timestamp that a home decides well ahead of the server's clock, and at once
// another on the same accounts. The nodes' clocks are otherwise so close that the second is later by luck.
func (t *Trial) ProbeAfterFastHome(ctx context.Context, server, home rig.Server, lead time.Duration) error {
	conn, err := pgx.Connect(ctx, server.Conninfo)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	decider, err := pgx.Connect(ctx, home.AdminConninfo) // no other may put a clock ahead
	if err != nil {
		return err
	}
	defer decider.Close(ctx)
	shard, end, err := pickAccounts(ctx, conn)
	if err != nil {
		return err
	}
	throughHome := func(ctx context.Context, conn *pgx.Conn, probe *oracle.Probe) error {
		gid := fmt.Sprintf("tidemark:%s:probe-%d", home.Node, probe.ID)
		ticket, err := Prepare(ctx, conn, gid)
		if err == nil {
			err = askText(ctx, decider, fmt.Sprintf(`SELECT tidemark.advance_clock(tidemark.clock() + %d);
				BEGIN; SELECT tidemark.decide('%s', '%s'); COMMIT; SELECT tidemark.last_commit_ts()`, lead.Microseconds(), gid, ticket), &probe.Timestamp)
		}
		if err == nil {
			err = askText(ctx, conn, fmt.Sprintf("COMMIT PREPARED '%s@%d'", gid, probe.Timestamp))
		}
		if err != nil {
			return fmt.Errorf("%s is left to the agents: %v", gid, err) // not %w: after a PREPARE, no refusal is final
		}
		return nil
	}
	first, second := t.newProbe(server, end), t.newProbe(server, end)
	if err := t.sendProbe(ctx, conn, shard, &first, throughHome); err != nil {
		return err
	}
	return t.sendProbe(ctx, conn, shard, &second, commitPlainly)
}

// sendProbe records the probe, whatever becomes of it.
func (t *Trial) sendProbe(ctx context.Context, conn *pgx.Conn, shard string, probe *oracle.Probe, commit committer) error {
	defer func() {
		probe.Ended = Now()
		t.note(func(h *oracle.History) { h.Probes = append(h.Probes, *probe) })
	}()
	entry := probe.Entries()[0]
	probe.Sent, probe.Outcome = Now(), payments.Refused
	// The division fails if the accounts have moved. The lower one is locked first, as the load does.
	var seen int64
	if err := askText(ctx, conn, fmt.Sprintf(`BEGIN READ WRITE; SET LOCAL tidemark.epoch = %[2]d;
		WITH changed AS (UPDATE %[1]s.accounts SET balance = balance - 1 WHERE id = %[3]d RETURNING id) SELECT 1 / count(*) FROM changed;
		WITH changed AS (UPDATE %[1]s.accounts SET balance = balance + 1 WHERE id = %[4]d RETURNING id) SELECT 1 / count(*) FROM changed;
		INSERT INTO %[1]s.ledger VALUES (%[5]d, %[3]d, %[4]d, -1, '%[6]s', '%[7]s');
		SELECT coalesce(tidemark.current_epoch(), -1), tidemark.clock() + 2000, coalesce(max(id), 0) FROM %[1]s.ledger WHERE id <> %[5]d`,
		shard, probe.Stated, probe.Debit, probe.Credit, entry.ID, time.UnixMicro(entry.CreatedAt).Format(time.RFC3339Nano), t.Layout.Memo(entry.ID)),
		&probe.Epoch, &probe.Observed, &seen); err != nil {
		return err
	}
	probe.Saw = payments.TransferOf(seen)
	// Only some observe, because that would hide a timestamp which is not above what the probe read.
	if probe.Stated == 0 {
		probe.Observed = 0
	} else if err := askText(ctx, conn, fmt.Sprintf("SELECT tidemark.observe(%d)", probe.Observed)); err != nil {
		return err
	}
	err := commit(ctx, conn, probe)
	if err == nil {
		probe.Outcome = payments.Acknowledged
	} else if !fenced(err) {
		probe.Outcome = payments.Unknown
	}
	return err
}
