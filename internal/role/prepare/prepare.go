// Package prepare gives a running PostgreSQL server the roles and settings that "tidemark init" needs, so that one restart is enough.
//
// Everything that can be refused is checked before the first change. A second run changes nothing.
package prepare

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// Options say how to reach the server, and what the configuration does not say.
type Options struct {
	// Conninfo is that of a superuser who exists already. The database and the port default to those of the server's own conninfo.
	Conninfo  string
	Passwords map[string]string
	// WALLimit is for max_slot_wal_keep_size, if that has no limit.
	WALLimit string
	DryRun   bool
}

// Result is what was done, or would be, and what is left to do.
type Result struct {
	Settings []Change `json:"settings"`
	Roles    []string `json:"roles"`
	Restart  bool     `json:"restart"`
	// PageChecksums is false if they are off, which no setting mends.
	PageChecksums bool     `json:"page_checksums"`
	Database      string   `json:"database"`
	Access        []string `json:"pg_hba"`
}

const factsSQL = `
WITH next AS (SELECT DISTINCT ON (lower(name)) lower(name) AS name, setting FROM pg_file_settings ORDER BY lower(name), seqno DESC)
SELECT json_build_object(
    'settings', (SELECT json_object_agg(name, json_build_object(
                     'now', s.setting, 'fixed', s.source = 'command line',
                     'next', CASE WHEN s.source = 'command line' THEN s.setting
                                  ELSE coalesce(next.setting, CASE s.source WHEN 'configuration file' THEN s.boot_val ELSE s.reset_val END) END))
                 FROM pg_settings s FULL JOIN next USING (name)),
    'otherslots', (SELECT count(*) FROM pg_replication_slots WHERE slot_name <> $1),
    'tables', (SELECT count(*) FROM pg_class WHERE relkind = 'r' AND relnamespace <> 'pg_catalog'::regnamespace),
    'replica', pg_is_in_recovery(), 'roles', ARRAY(SELECT rolname FROM pg_roles))`

var size = regexp.MustCompile(`^[1-9][0-9]{0,5} ?[MG]B$|^[1-9][0-9]{0,2} ?TB$`)

// Server prepares one server.
func Server(ctx context.Context, cfg *config.Config, server config.Server, o Options) (r Result, err error) {
	if !size.MatchString(o.WALLimit) {
		return r, problem.New(problem.BadConfig, "cannot use %q as the limit on WAL", o.WALLimit).WithHint("Give --wal-limit a size such as 500MB or 10GB.")
	}
	login, err := database.Settings(server, "prepare")
	if err != nil {
		return r, err
	}
	conn, err := connect(ctx, login, o.Conninfo)
	if err != nil {
		return r, err
	}
	defer database.Close(conn)
	var f facts
	if err := conn.QueryRow(ctx, factsSQL, database.SlotName).Scan(&f); err != nil {
		return r, err
	}
	r = Result{Database: login.Database, Access: accessLines(cfg, server, login), PageChecksums: f.Settings["data_checksums"].Now == "on", Roles: []string{}}
	r.Settings = append([]Change{}, plan(f, cfg.Agent, login.Database, o.WALLimit, len(cfg.Cluster(server.Cluster).Node(server.Node).Servers) > 1)...)
	missing, err := missingRoles(f, login.User, o.Passwords)
	if err = cmp.Or(err, refuse(ctx, conn, server, f, r)); err != nil {
		return r, err
	}
	r.Roles = append(r.Roles, missing...)
	r.Restart = !f.loaded() || needsRestart(f, r.Settings)
	if o.DryRun {
		return r, nil
	}
	if len(missing) > 0 {
		if err := createRoles(ctx, conn, missing, login.User, o.Passwords); err != nil {
			return r, fmt.Errorf("could not create the roles: %w", err)
		}
	}
	return r, apply(ctx, conn, f, r.Settings)
}

func connect(ctx context.Context, login *pgx.ConnConfig, conninfo string) (*pgx.Conn, error) {
	settings, err := pgx.ParseConfig(cmp.Or(conninfo, fmt.Sprint("port=", login.Port)))
	if err != nil {
		return nil, problem.New(problem.BadConfig, "cannot use --conninfo: %w", err)
	}
	settings.Database = login.Database
	settings.RuntimeParams["search_path"], settings.RuntimeParams["standard_conforming_strings"] = "pg_catalog", "on"
	conn, err := pgx.ConnectConfig(ctx, settings)
	const hint = `Run this on the server's machine, as in "sudo -u postgres tidemark prepare", or give --conninfo of a superuser. The database must exist.`
	if err != nil {
		return nil, problem.New(problem.Unreachable, "could not connect to the database %q: %w", login.Database, err).WithHint(hint)
	}
	if conn.PgConn().ParameterStatus("is_superuser") != "on" {
		database.Close(conn)
		return nil, problem.New(problem.Refused, "cannot prepare a server as %q, who is no superuser", settings.User).WithHint(hint)
	}
	return conn, nil
}

// refuse finds what would make the changes useless, or keep the server from starting.
func refuse(ctx context.Context, conn *pgx.Conn, server config.Server, f facts, r Result) error {
	if served := f.Settings["tidemark.database"].Now; f.loaded() && served != r.Database {
		return problem.New(problem.Refused, "cannot prepare %q for the database %q: its library serves %q", server.Name, r.Database, served).
			WithHint("A server replicates one database. Correct the conninfo, or tidemark.database.")
	}
	if fixed := slices.DeleteFunc(slices.Clone(r.Settings), func(c Change) bool { return !f.Settings[c.Name].Fixed }); len(fixed) > 0 {
		var lines []string
		for _, c := range fixed {
			lines = append(lines, c.String())
		}
		return problem.New(problem.Refused, "cannot prepare %q: its command line fixes settings that must change", server.Name).WithDetail("Nothing was changed.").
			WithHint("Give these to what starts the server, such as Patroni, restart it, and run this again: %s.", strings.Join(lines, "; "))
	}
	if f.loaded() {
		return nil
	}
	// The library refuses to be loaded by a session, but only once the system has linked it.
	if _, err := conn.Exec(ctx, `LOAD 'tidemark'`); err != nil && database.ServerError(err).Code != "55000" {
		return problem.New(problem.Refused, "cannot prepare %q: it would not start with the library: %w", server.Name, err).WithDetail("Nothing was changed.").
			WithHint("Install the extension's package for this version of PostgreSQL. It needs at least the minor release that it was built with.")
	}
	return nil
}

// needsRestart is true too for what an earlier run has changed, and no restart has brought in yet.
func needsRestart(f facts, changes []Change) bool {
	atStart := []string{"shared_preload_libraries", "wal_level", "max_connections", "superuser_reserved_connections", "max_locks_per_transaction"}
	for _, need := range database.Needs(0, 0) {
		atStart = append(atStart, need.Setting)
	}
	return slices.ContainsFunc(atStart, func(name string) bool {
		return f.Settings[name].Now != f.Settings[name].Next || slices.ContainsFunc(changes, func(c Change) bool { return c.Name == name })
	})
}

// apply goes backwards, so that the library comes last: a server that restarts halfway through is then not fenced, and has its connections.
func apply(ctx context.Context, conn *pgx.Conn, f facts, changes []Change) error {
	for _, c := range slices.Backward(changes) {
		var values []string
		for _, value := range c.Values {
			values = append(values, "'"+strings.ReplaceAll(value, "'", "''")+"'")
		}
		if strings.HasPrefix(c.Name, "tidemark.") && !f.loaded() { // ALTER SYSTEM takes only a setting that the session has heard of
			if _, err := conn.Exec(ctx, `SELECT set_config($1, $2, false)`, c.Name, c.Values[0]); err != nil {
				return err
			}
		}
		if _, err := conn.Exec(ctx, fmt.Sprintf(`ALTER SYSTEM SET %s = %s`, c.Name, strings.Join(values, ", "))); err != nil {
			return fmt.Errorf("could not set %s: %w", c.Name, err)
		}
	}
	_, err := conn.Exec(ctx, `SELECT pg_reload_conf()`)
	return err
}
