package database

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// A server's fence is the row in tidemark.node. Four settings keep it closed where that row cannot:
//
//   - tidemark.require_enrolment, which is on by default, refuses writes on a server that has lost the row. Whoever installs the
//     library turns it off with ALTER SYSTEM, so that installing stops no writes. That is the waiver, and it ends at a reboot.
//   - tidemark.require_replica refuses writes that no synchronous replica would confirm.
//   - The database's session_preload_libraries refuses writes on a server that has started without the library.
//   - wal_consistency_checking keeps a server from starting without the library, if background workers could then write.

// settingTimeout bounds the wait for a reload to take effect.
const settingTimeout = 30 * time.Second

// alterSystem sets one of the server's switches, and has every session read it.
func alterSystem(ctx context.Context, conn *pgx.Conn, name string, on bool) error {
	value := "off"
	if on {
		value = "on"
	}
	if _, err := conn.Exec(ctx, fmt.Sprintf(`ALTER SYSTEM SET %s = %s`, name, value)); err != nil {
		return fmt.Errorf("could not turn %s %s: %w", name, value, err)
	}
	_, err := conn.Exec(ctx, `SELECT pg_reload_conf()`)
	return err
}

// settle is alterSystem for a switch that is not as wanted yet. It leaves alone one that the command line overrides.
func settle(ctx context.Context, conn *pgx.Conn, name string, on bool) error {
	var differs bool
	err := conn.QueryRow(ctx, `
		SELECT CASE WHEN current_setting($1, true)::boolean = $2 THEN false
		            ELSE EXISTS (SELECT FROM pg_settings WHERE name = $1 AND source <> 'command line') END`, name, on).Scan(&differs)
	if err != nil || !differs {
		return err
	}
	return alterSystem(ctx, conn, name, on)
}

// RequireReplica tells a server whether its node has other servers.
func RequireReplica(ctx context.Context, conn *pgx.Conn, has bool) error {
	return settle(ctx, conn, "tidemark.require_replica", has)
}

// SynchronousSQL gives the rows of pg_stat_replication whose word makes a commit durable. On a node with replicas, neither a subscriber
// nor an archiver of the log is among them, whatever synchronous_standby_names says: see extension/src/node/durable.c.
const SynchronousSQL = `(
	SELECT r.* FROM pg_stat_replication r JOIN pg_stat_activity a USING (pid)
	WHERE CASE WHEN current_setting('tidemark.require_replica', true)::boolean
	           THEN r.sync_priority > 0 AND r.replay_lsn IS NOT NULL AND a.datid IS NULL
	           ELSE r.sync_state IN ('sync', 'quorum') END) synchronous`

const removingSQL = `EXISTS (SELECT FROM pg_stat_activity JOIN pg_roles r ON r.oid = usesysid WHERE application_name = 'tidemark remove' AND rolsuper)`

// EndWaiver makes a server refuse writes unless it is enrolled and holds a lease. It does nothing while "tidemark remove" is
// connected, which sets the waiver before it releases the server.
func EndWaiver(ctx context.Context, conn *pgx.Conn) error {
	var removing bool
	err := conn.QueryRow(ctx, `SELECT `+removingSQL).Scan(&removing)
	if err != nil || removing {
		return err
	}
	return settle(ctx, conn, "tidemark.require_enrolment", true)
}

// Waived reports whether a server would take writes without an enrolment.
func Waived(ctx context.Context, q Querier) (waived bool, err error) {
	err = q.QueryRow(ctx, `SELECT current_setting('tidemark.require_enrolment', true)::boolean IS FALSE`).Scan(&waived)
	return waived, err
}

// Waive lets a server take writes without an enrolment, and returns once the fence goes by that. Unlike a waiver by hand, one that
// is given on a connection of ours outlasts a reboot.
func Waive(ctx context.Context, conn *pgx.Conn) error {
	if err := alterSystem(ctx, conn, "tidemark.require_enrolment", false); err != nil {
		return err
	}
	for giveUp := time.Now().Add(settingTimeout); time.Now().Before(giveUp); {
		var required bool
		err := conn.QueryRow(ctx, `SELECT tidemark.enrolment_required()`).Scan(&required)
		if code := ServerError(err).Code; code == "3F000" || code == "42883" { // the extension is gone
			err = conn.QueryRow(ctx, `SELECT current_setting('tidemark.require_enrolment')::boolean`).Scan(&required)
		}
		if err != nil {
			return err
		}
		if !required {
			return allowStartWithoutLibrary(ctx, conn)
		}
		if err := supervise.Pause(ctx, 10*time.Millisecond); err != nil {
			return err
		}
	}
	return problem.New(problem.Refused, "could not turn tidemark.require_enrolment off: something overrides ALTER SYSTEM").
		WithHint("Take it off the server's command line, restart the server, and run this again.")
}

// MakeOrdinary prepares the target of a restore for taking writes. A server on which somebody has asked for the enrolment keeps
// refusing them: it may be one of a deposed primary's.
func MakeOrdinary(ctx context.Context, conn *pgx.Conn) error {
	var unasked bool
	// A waiver that was given by hand would end at the next reboot.
	err := conn.QueryRow(ctx, `
		SELECT source = 'default' OR coalesce(sourcefile LIKE '%/postgresql.auto.conf', false) AND NOT tidemark.enrolment_required()
		FROM pg_settings WHERE name = 'tidemark.require_enrolment'`).Scan(&unasked)
	if err != nil || !unasked {
		return err
	}
	return Waive(ctx, conn)
}

// preloadStatements gives the statements that put the library into the database's session_preload_libraries ($1) or take it out,
// or NULL if that is so already. The database's list replaces that of ALTER ROLE ALL or the server's, so it starts as a copy of that.
// A role's own list replaces them all, so it gets the library too.
const preloadStatements = `
	WITH own AS (
		SELECT setrole, setdatabase, option_value AS list FROM pg_db_role_setting, pg_options_to_table(setconfig)
		WHERE option_name = 'session_preload_libraries'
		  AND (setdatabase = (SELECT oid FROM pg_database WHERE datname = current_database()) OR setdatabase = 0 AND setrole <> 0)
	), named AS (
		SELECT *, list ~ '(^|[ ,"/])tidemark([ ,"]|$)' AS named FROM own
	), due (owner, list) AS (
		SELECT format('DATABASE %I', current_database()), coalesce((SELECT list FROM own WHERE setrole = 0),
		       (SELECT option_value FROM pg_db_role_setting, pg_options_to_table(setconfig)
		        WHERE option_name = 'session_preload_libraries' AND setdatabase = 0 AND setrole = 0),
		       (SELECT setting FROM pg_settings WHERE name = 'session_preload_libraries' AND source = 'command line'),
		       (SELECT setting FROM pg_file_settings WHERE name = 'session_preload_libraries' ORDER BY seqno DESC LIMIT 1), '')
		WHERE EXISTS (SELECT FROM named WHERE setrole = 0 AND named) <> $1
		UNION ALL
		SELECT concat('ROLE ', setrole::regrole, CASE WHEN setdatabase <> 0 THEN format(' IN DATABASE %I', current_database()) END), list
		FROM named WHERE setrole <> 0 AND named <> $1
	)
	SELECT string_agg(format('ALTER %s %s', owner, coalesce('SET session_preload_libraries = ' || (
		SELECT string_agg(quote_literal(name), ', ')
		FROM unnest(ARRAY(SELECT name FROM string_to_table(list, ',') part, btrim(part, ' "') name WHERE name !~ '^$|(^|/)tidemark$')
		            || CASE WHEN $1 THEN '{tidemark}'::text[] END) name), 'RESET session_preload_libraries')), '; ')
	FROM due`

// PreloadInSessions says whether a leader's database refuses writes when its server runs without the library. Each twin does
// this for itself, so the statements are not replicated.
func PreloadInSessions(ctx context.Context, q Querier, preload bool) error {
	var statements *string
	if err := q.QueryRow(ctx, preloadStatements, preload).Scan(&statements); err != nil || statements == nil {
		return err
	}
	_, err := q.Exec(ctx, *statements)
	return err
}
