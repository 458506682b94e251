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
	// ids lie below those of any generator.
	ids atomic.Int64
	// epoch is the newest in which a probe was acknowledged.
	epoch atomic.Int64
}

// ProbeEveryServer sends each server about ten transfers a second until the context ends, and records them.
func (t *Trial) ProbeEveryServer(ctx context.Context) {
	p := &prober{trial: t}
	var servers sync.WaitGroup
	defer servers.Wait()
	for known := map[string]bool{}; ctx.Err() == nil; _ = Sleep(ctx, time.Second) {
		for _, server := range t.Lab.Servers() {
			if !known[server.Name] {
				known[server.Name] = true
				servers.Go(func() {
					for Sleep(ctx, probePause) == nil {
						_ = p.session(ctx, server) // servers come and go, and each probe's outcome is recorded
					}
				})
			}
		}
	}
}

// session probes on one connection, for as long as the only errors are the fence's.
func (p *prober) session(ctx context.Context, server rig.Server) error {
	conn, err := pgx.Connect(ctx, server.Conninfo)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	var shard string
	var end int64
	if err := conn.QueryRow(ctx, `SELECT nspname::text FROM pg_namespace
		WHERE nspname ~ '^shard_\d+$' AND to_regclass(nspname || '.bounds') IS NOT NULL ORDER BY random() LIMIT 1`).Scan(&shard); err != nil {
		return err
	}
	if err := conn.QueryRow(ctx, "SELECT end_account FROM "+shard+".bounds WHERE end_account - first_account >= 2").Scan(&end); err != nil {
		return err
	}
	for turn, first := 0, p.epoch.Load(); Sleep(ctx, probePause) == nil; turn++ {
		epoch := p.epoch.Load()
		probe := oracle.Probe{
			Transfer: payments.Transfer{ID: p.ids.Add(1), Debit: end - 2, Credit: end - 1, Amount: 1, Due: Now(), Cluster: server.Cluster, Server: server.Name},
			// No epoch, the present one, the one before, the one that this connection began in, and the next.
			Stated: []int64{0, epoch, max(epoch-1, 0), 0, first, epoch + 1}[turn%6],
		}
		err := p.send(ctx, conn.PgConn(), shard, &probe)
		probe.Ended = Now()
		p.trial.note(func(h *oracle.History) { h.Probes = append(h.Probes, probe) })
		if err == nil && probe.Epoch > epoch {
			p.epoch.CompareAndSwap(epoch, probe.Epoch)
		}
		if fenced(err) {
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

func (p *prober) send(ctx context.Context, conn *pgconn.PgConn, shard string, probe *oracle.Probe) error {
	// ask gives the last statement's one row.
	ask := func(sql string, into ...*int64) error {
		results, err := conn.Exec(ctx, sql).ReadAll()
		for i := 0; err == nil && i < len(into); i++ {
			*into[i], err = strconv.ParseInt(string(results[len(results)-1].Rows[0][i]), 10, 64)
		}
		return err
	}
	entry := probe.Entries()[0]
	probe.Sent, probe.Outcome = Now(), payments.Refused
	// The division fails if the accounts have moved. The lower one is locked first, as the load does.
	var seen int64
	if err := ask(fmt.Sprintf(`BEGIN READ WRITE; SET LOCAL tidemark.epoch = %[2]d;
		WITH changed AS (UPDATE %[1]s.accounts SET balance = balance - 1 WHERE id = %[3]d RETURNING id) SELECT 1 / count(*) FROM changed;
		WITH changed AS (UPDATE %[1]s.accounts SET balance = balance + 1 WHERE id = %[4]d RETURNING id) SELECT 1 / count(*) FROM changed;
		INSERT INTO %[1]s.ledger VALUES (%[5]d, %[3]d, %[4]d, -1, '%[6]s', '%[7]s');
		SELECT coalesce(tidemark.current_epoch(), -1), tidemark.clock() + 2000, coalesce(max(id), 0) FROM %[1]s.ledger WHERE id <> %[5]d`,
		shard, probe.Stated, probe.Debit, probe.Credit, entry.ID, time.UnixMicro(entry.CreatedAt).Format(time.RFC3339Nano), p.trial.Layout.Memo(entry.ID)),
		&probe.Epoch, &probe.Observed, &seen); err != nil {
		return err
	}
	probe.Saw = payments.TransferOf(seen)
	// Only some observe, because that would hide a timestamp which is not above what the probe read.
	if probe.Stated == 0 {
		probe.Observed = 0
	} else if err := ask(fmt.Sprintf("SELECT tidemark.observe(%d)", probe.Observed)); err != nil {
		return err
	}
	err := ask("COMMIT; SELECT tidemark.last_commit_ts()", &probe.Timestamp)
	if err == nil {
		probe.Outcome = payments.Acknowledged
	} else if !fenced(err) {
		probe.Outcome = payments.Unknown
	}
	return err
}
