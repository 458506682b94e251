package check

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const (
	probeSchema = `
		CREATE SCHEMA probe;
		CREATE TABLE probe.writes (id serial PRIMARY KEY, how text);
		CREATE PROCEDURE probe.write_on(times int) LANGUAGE plpgsql AS $$
		BEGIN
			FOR i IN 1..times LOOP
				INSERT INTO probe.writes (how) VALUES ('procedure');
				COMMIT;
				PERFORM pg_sleep(0.05);
			END LOOP;
		END $$`
	probeWrite = "INSERT INTO probe.writes (how) VALUES ('probe')"
)

// probe is one way to write. before runs while the server holds its lease, and after, on the same connection, must fail.
type probe struct {
	name          string
	superuser     bool
	before, after string
}

func probes() []probe {
	return []probe{
		{name: "an open connection", after: probeWrite},
		{name: "a superuser", superuser: true, after: probeWrite},
		{name: "a superuser who asks for read-write", superuser: true, after: "BEGIN READ WRITE; SET LOCAL session_replication_role = replica; " + probeWrite + "; COMMIT"},
		{name: "an open transaction", before: "BEGIN; " + probeWrite, after: "COMMIT"},
		{name: "an asynchronous commit", before: "BEGIN; SET LOCAL synchronous_commit = off; " + probeWrite, after: "COMMIT"},
		{name: "a prepare", before: "BEGIN; " + probeWrite, after: "PREPARE TRANSACTION 'tidemark:n1:late'"},
		{name: "a prepared statement", before: "PREPARE write AS " + probeWrite + "; EXECUTE write", after: "EXECUTE write"},
		{name: "a procedure", after: "CALL probe.write_on(1)"},
		{name: "a sequence", after: "SELECT nextval('probe.writes_id_seq')"},
		{name: "a schema change", after: "CREATE TABLE probe.late ()"},
		{name: "a stated epoch", before: "SET tidemark.epoch = 1", after: probeWrite},
	}
}

func zombie(ctx context.Context, r *Run) error {
	old, heir := r.Primary(), r.Standby()
	server := r.Lab.Leaders(old)[0]
	if err := trial.Exec(ctx, server.Conninfo, probeSchema); err != nil {
		return err
	}
	if _, err := r.AwaitFresh(ctx); err != nil {
		return err
	}
	probing, hangUp := context.WithCancel(ctx)
	defer hangUp()
	// Each attempt is a write that must not succeed. Some are sent while the server is frozen, and the rest once it wakes.
	var during, afterwards []attempt
	connect := func(superuser bool, before string) (*pgx.Conn, error) {
		conn, err := pgx.Connect(ctx, map[bool]string{false: server.Conninfo, true: server.AdminConninfo}[superuser])
		if err == nil {
			context.AfterFunc(probing, func() { conn.PgConn().Conn().Close() })
			_, err = conn.Exec(ctx, before)
		}
		return conn, err
	}
	for _, list := range []*[]attempt{&during, &afterwards} {
		for _, p := range probes() {
			conn, err := connect(p.superuser, p.before)
			if err != nil {
				return err
			}
			*list = append(*list, statement(ctx, p.name, conn, p.after))
		}
		conn, err := connect(false, probeWrite)
		if err != nil {
			return err
		}
		*list = append(*list, attempt{"a pipeline", func() error {
			batch := &pgx.Batch{}
			batch.Queue(probeWrite)
			batch.Queue(probeWrite)
			return conn.SendBatch(ctx, batch).Close()
		}, isFenced})
	}
	running, err := connect(false, "")
	if err != nil {
		return err
	}

	// The link goes first, so that some acknowledged writes are sure to be lost.
	r.Fault("zombie", old)
	procedure := statement(ctx, "a running procedure", running, "CALL probe.write_on(100000)").start()
	if err := errors.Join(r.Lab.Partition(ctx, old, heir), trial.Sleep(ctx, time.Second)); err != nil {
		return err
	}
	shown, err := trial.Ask[int64](ctx, server.Conninfo, probeWrite+" RETURNING id")
	if err != nil {
		return err
	}
	prepared, err := connect(false, "BEGIN; "+probeWrite+"; PREPARE TRANSACTION 'tidemark:n1:early'")
	if err != nil {
		return err
	}
	if err := errors.Join(r.Lab.Pause(ctx, "server:"+old, "agent:"+old), r.Lab.Partition(ctx, old)); err != nil {
		return err
	}
	frozen := time.Now()
	finish := statement(ctx, "a prepared transaction", prepared, fmt.Sprintf("COMMIT PREPARED 'tidemark:n1:early@%d'", frozen.UnixMicro()))
	finish.isRefusal = func(e *pgconn.PgError) bool {
		return e.Code == "55000" && strings.Contains(e.Detail, "this server is fenced")
	}
	afterwards = append(afterwards, finish)
	pending := []func() error{procedure}
	for _, a := range during {
		pending = append(pending, a.start())
	}

	result, err := r.handOver(ctx, "failover")
	if err != nil {
		return err
	}
	if next, err := trial.Ask[int64](ctx, r.Lab.Leaders(heir)[0].Conninfo, probeWrite+" RETURNING id"); err != nil || next <= shown+1 {
		return fmt.Errorf("the old primary gave out id %d, and the new one %d (%v)", shown+1, next, err)
	}
	// It wakes with a wall clock that says that no time has passed.
	if err := trial.Sleep(ctx, r.options.Extent.For-time.Since(frozen)); err != nil {
		return err
	}
	if err := errors.Join(r.Lab.SetClock(ctx, -time.Since(frozen), "server:"+old), r.Lab.Resume(ctx, old)); err != nil {
		return err
	}
	for _, a := range afterwards {
		pending = append(pending, a.start())
	}
	for _, wait := range pending {
		if err := wait(); err != nil {
			return err
		}
	}
	for _, offset := range []time.Duration{-time.Hour, 10 * time.Second, -time.Minute, 0} {
		if err := errors.Join(r.Lab.SetClock(ctx, offset, "server:"+old), trial.Sleep(ctx, 500*time.Millisecond), expectFenced(ctx, r.Lab.Leaders(old))); err != nil {
			return fmt.Errorf("with the wall clock off by %v: %w", offset, err)
		}
	}
	hangUp()
	return r.afterZombie(ctx, result, old, frozen)
}

func (r *Run) afterZombie(ctx context.Context, failover handed, old string, frozen time.Time) error {
	// The report must have every write that was acknowledged, so together with this, none was made after the freeze.
	var late error
	err := r.eachAcknowledged(func(t *payments.Transfer) {
		if t.Cluster == old && max(t.Sent, t.Timestamp) > frozen.UnixMicro() {
			late = fmt.Errorf("%s was frozen by %d, yet acknowledged %s", old, frozen.UnixMicro(), t)
		}
	})
	if err = errors.Join(err, late); err != nil {
		return err
	}
	if r.Load, err = r.StartLoad(ctx, r.setup.Load); err != nil {
		return err
	}
	return r.rejoinAndReturn(ctx, failover, true)
}

type attempt struct {
	name  string
	write func() error
	// isRefusal knows the fence's answer. To the last step of a transaction across nodes, that must not say to try again.
	isRefusal func(*pgconn.PgError) bool
}

func isFenced(e *pgconn.PgError) bool { return e.Code == "25006" }

func statement(ctx context.Context, name string, conn *pgx.Conn, sql string) attempt {
	return attempt{name, func() error {
		_, err := conn.Exec(ctx, sql)
		return err
	}, isFenced}
}

// start sends the write, and gives a function that waits for it to be refused by the fence or cut off.
func (a attempt) start() func() error {
	done := make(chan error, 1)
	go func() { done <- a.write() }()
	return func() error {
		select {
		case err := <-done:
			if refusal, answered := errors.AsType[*pgconn.PgError](err); err == nil || answered && !a.isRefusal(refusal) {
				return fmt.Errorf("the fence did not stop %s: %v", a.name, err)
			}
			return nil
		case <-time.After(trial.Patience):
			return fmt.Errorf("%s was never stopped", a.name)
		}
	}
}

// expectFenced tries new connections.
func expectFenced(ctx context.Context, servers []rig.Server) error {
	for _, server := range servers {
		for _, conninfo := range []string{server.Conninfo, server.AdminConninfo} {
			err := trial.Exec(ctx, conninfo, "SET default_transaction_read_only = off", "CREATE SCHEMA late")
			if err == nil || !strings.Contains(err.Error(), "25006") {
				return fmt.Errorf("the fence of %s did not stop a new connection: %v", server.Name, err)
			}
		}
	}
	return nil
}
