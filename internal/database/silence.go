package database

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tidemark-db/tidemark/internal/config"
)

// SilenceLimit is how long a session of a copy or a verification may do no work, and still keep a statement waiting.
const SilenceLimit = 15 * time.Second

// watchSilence takes the limit in milliseconds. A session is at work if it has begun or ended a query, or is seen waiting
// neither for its client nor for a lock. A copy's shield and snapshot run no queries, and count as at work while any of its sessions is.
//
// A concurrent index build waits for older snapshots by the lock "virtualxid". No payment waits for that, and a copy may need
// its snapshot through a long pause. So there the limit is 40 times as long, which is when an agent that is awake lets go too.
const watchSilence = `
	DO $$
	DECLARE
		timeout constant interval = %d * interval '1 ms';
		worked jsonb = '{}'; -- when each session was last at work, by its pid
		seen timestamptz;
		silent record;
	BEGIN
		LOOP
			seen := clock_timestamp();
			SELECT coalesce(jsonb_object_agg(pid, CASE WHEN is_passive THEN of_copy ELSE at END), '{}') INTO worked
			FROM (SELECT pid, at, application_name IN ('tidemark copy shield', 'tidemark copy snapshot') AS is_passive,
			             max(at) FILTER (WHERE application_name LIKE 'tidemark copy %%') OVER () AS of_copy
			      FROM pg_stat_activity,
			           LATERAL (SELECT CASE WHEN wait_event_type IN ('Client', 'Lock')
			                                THEN greatest(backend_start, state_change, (worked->>pid::text)::timestamptz)
			                                ELSE seen END) last (at)
			      WHERE usename = session_user AND datname = current_database()
			        AND (application_name LIKE 'tidemark copy %%' OR application_name LIKE 'tidemark verify%%')) sessions;

			IF EXISTS (SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock') THEN
				FOR silent IN
					SELECT pid, application_name FROM pg_stat_activity holder, LATERAL (SELECT (worked->>pid::text)::timestamptz) last (at)
					WHERE CASE WHEN wait_event_type = 'Client' AND state <> 'idle' AND at < seen - timeout THEN EXISTS (
						SELECT FROM pg_locks waiter
						WHERE CASE WHEN NOT granted AND (locktype <> 'virtualxid' OR at < seen - 40 * timeout)
						           THEN holder.pid = ANY (pg_blocking_pids(waiter.pid)) END) END
				LOOP
					SET LOCAL log_min_messages = log;
					RAISE LOG 'ending the session "%%" (pid %%), which is silent and keeps a statement waiting', silent.application_name, silent.pid;
					PERFORM pg_terminate_backend(silent.pid);
				END LOOP;
			END IF;
			COMMIT;
			PERFORM pg_sleep(0.1);
		END LOOP;
	END $$`

// EndSilentSessions has the server end each session of a copy or a verification that has done no work for the limit, as soon as
// a statement waits for it. That statement may have a short lock_timeout, and be tried again and again. Call this before such a session
// takes a lock, and call stop once they have let go.
//
// Those sessions lock tables, a migration may wait for them, and payments then queue behind the migration. The agent or its pg_dump
// can freeze at any moment, and the twin can stop taking rows. None of PostgreSQL's timeouts ends a session that is stuck sending
// to its client. So the watch is one statement that loops in the server, and needs nothing more from this process.
func EndSilentSessions(ctx context.Context, server config.Server, limit time.Duration) (stop func(), err error) {
	conn, err := Connect(ctx, server, "lock watch")
	if err != nil {
		return nil, err
	}
	// The loop ends when the server finds the connection closed, which is no news for its log.
	_, err = conn.Exec(ctx, `SET client_connection_check_interval = 50; SET log_min_messages = panic; SET client_min_messages = error`)
	if err == nil {
		// This sends the statement. There is no answer to wait for.
		conn.PgConn().Frontend().SendQuery(&pgproto3.Query{String: fmt.Sprintf(watchSilence, limit.Milliseconds())})
		err = conn.PgConn().Frontend().Flush()
	}
	if err != nil {
		Close(conn)
		return nil, err
	}
	return func() { Close(conn) }, nil
}
