package doctor

import (
	"cmp"
	"context"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
)

const (
	surveyPatience = time.Minute
	// askPatience is longer than that of "tidemark status", because a doctor is asked for once and may take its time.
	askPatience = 3 * time.Second
)

// facts is all that was learned about a deployment.
type facts struct {
	servers map[fleet.ServerName]*serverFacts
	// fleet is what etcd, the agents and the coordinators said. It is nil if the caller has no certificate.
	fleet *status.Survey
	// unguarded says that etcd has answered, and is not that of "tidemark witness".
	unguarded bool
}

type serverFacts struct {
	err error

	Version       int               `json:"version"`
	Database      string            `json:"database"`
	User          string            `json:"user"`
	Superuser     bool              `json:"superuser"`
	Replica       bool              `json:"replica"`
	Local         bool              `json:"local"`
	Locale        database.Locale   `json:"locale"`
	Available     bool              `json:"available"`
	Created       bool              `json:"created"`
	Settings      map[string]string `json:"settings"`
	OtherSlots    int               `json:"other_slots"`
	Bytes         int64             `json:"bytes"`
	Tables        int               `json:"tables"`
	Unlogged      []string          `json:"unlogged"`
	Excluded      []string          `json:"excluded"`
	Tablespaces   []string          `json:"tablespaces"`
	Publications  []string          `json:"publications"`
	Subscriptions []string          `json:"subscriptions"`
	Transactions  []string          `json:"transactions"` // columns that hold 32-bit transaction ids
	Unrefreshed   []string          `json:"-"`
	Keyless       []string          `json:"keyless"`
	Unreadable    []string          `json:"unreadable"`   // columns whose type has no input function
	Asynchronous  []string          `json:"asynchronous"` // where synchronous_commit is set below on
	Views         []string          `json:"views"`
	Prepared      []string          `json:"prepared"`
	Databases     []string          `json:"databases"`
	Extensions    []string          `json:"extensions"`
	Installable   []string          `json:"installable"`
	// Patroni says that it runs the server. Rewinders are the roles that it could give to pg_rewind.
	Patroni   bool       `json:"patroni"`
	Rewinders []rewinder `json:"rewinders"`

	schemas   []string
	obstacles []database.Obstacle
	// identity is nil for a server that is enrolled as the node that the configuration takes it for.
	identity error
	// scope is what the server was told when it was enrolled, and goes by. It is nil before that.
	scope *scope
	// missing names some of what this build needs and the server's extension lacks.
	missing []string
	formats database.Formats
	// unloadable is why an installed library would keep the server from starting.
	unloadable string
	// writeStall and markStall are what the extension says of its workers. They are empty if all is well.
	writeStall, markStall string
	shortfalls            []database.Shortfall
	// shortGaps are those of a standby's leader. gapsErr says why there may be more.
	shortGaps []history.ShortGap
	gapsErr   error
	// The server's clock is ahead of ours by skew, give or take doubt.
	skew, doubt time.Duration
}

type scope struct {
	Shards   string   `json:"shard_pattern"`
	Excluded []string `json:"excluded_schemas"`
	Armed    bool     `json:"armed"`
}

type rewinder struct {
	Name      string `json:"name"` // quoted
	Superuser bool   `json:"superuser"`
	// Announces is tidemark.announce_fence, as the role's sessions begin with it.
	Announces bool `json:"announces"`
}

const surveySQL = `
WITH replicated AS (
    SELECT c.* FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
    WHERE n.nspname !~ '^pg_' AND n.nspname <> ALL ($1::text[] || '{information_schema,tidemark}')
      AND NOT EXISTS (SELECT FROM pg_depend d WHERE (d.classid, d.objid, d.deptype) = ('pg_class'::regclass, c.oid, 'e'))
)
SELECT json_build_object(
    'version', current_setting('server_version_num')::int,
    'database', current_database(),
    'user', current_user,
    'superuser', current_setting('is_superuser')::boolean,
    'replica', pg_is_in_recovery(),
    'local', coalesce(inet_server_addr() << '127.0.0.0/8' OR inet_server_addr() = '::1', true),
    'locale', ` + database.LocaleSQL + `,
    'available', EXISTS (SELECT FROM pg_available_extensions WHERE name = 'tidemark'),
    'created', EXISTS (SELECT FROM pg_extension WHERE extname = 'tidemark'),
    'settings', (SELECT json_object_agg(name, setting) FROM pg_settings),
    'other_slots', (SELECT count(*) FROM pg_replication_slots WHERE slot_name !~ '^tidemark'),
    'bytes', pg_database_size(current_database()),
    'tables', (SELECT count(*) FROM replicated WHERE relkind = 'r'),
    'unlogged', ARRAY(SELECT oid::regclass::text FROM replicated WHERE relkind = 'r' AND relpersistence = 'u' ORDER BY 1),
    'keyless', ARRAY(SELECT oid::regclass::text FROM replicated c WHERE relkind = 'r' AND relpersistence = 'p'
                     AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisunique) ORDER BY 1),
    'unreadable', ARRAY(SELECT format('%s.%I', c.oid::regclass, attname) FROM replicated c JOIN pg_attribute ON attrelid = c.oid
                        WHERE relkind = 'r' AND atttypid = ANY ('{pg_node_tree,pg_ndistinct,pg_dependencies,pg_mcv_list,gtsvector}'::regtype[]) ORDER BY 1),
    'transactions', ARRAY(SELECT format('%s.%I', c.oid::regclass, attname) FROM replicated c JOIN pg_attribute ON attrelid = c.oid
                          WHERE relkind = 'r' AND attnum > 0 AND atttypid = 'xid'::regtype ORDER BY 1),
    'asynchronous', ARRAY(SELECT DISTINCT place FROM (
                              SELECT coalesce('role ' || nullif(setrole, 0)::regrole::text, 'the database'), split_part(line, '=', 2)
                              FROM pg_db_role_setting, unnest(setconfig) line
                              WHERE starts_with(line, 'synchronous_commit=') AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
                              UNION ALL SELECT 'the server', setting FROM pg_file_settings WHERE lower(name) = 'synchronous_commit' AND applied
                          ) given (place, value) WHERE lower(value) NOT IN ('on', 'true', 'yes', '1', 'remote_apply') ORDER BY 1),
    'views', ARRAY(SELECT oid::regclass::text FROM replicated WHERE relkind = 'm' ORDER BY 1),
    'excluded', ARRAY(SELECT nspname FROM pg_namespace WHERE nspname = ANY ($1::text[]) ORDER BY 1),
    'tablespaces', ARRAY(SELECT spcname FROM pg_tablespace WHERE spcname !~ '^pg_' ORDER BY 1),
    'publications', ARRAY(SELECT pubname FROM pg_publication ORDER BY 1),
    'subscriptions', ARRAY(SELECT subname FROM pg_subscription JOIN pg_database d ON d.oid = subdbid WHERE datname = current_database() ORDER BY 1),
    'prepared', ARRAY(SELECT gid FROM pg_prepared_xacts WHERE gid NOT LIKE 'tidemark%' ORDER BY 1),
    'databases', ARRAY(SELECT datname FROM pg_database WHERE NOT datistemplate AND datname NOT IN ('postgres', current_database()) ORDER BY 1),
    'extensions', ARRAY(SELECT extname FROM pg_extension WHERE extname <> 'tidemark' ORDER BY 1),
    'installable', ARRAY(SELECT name FROM pg_available_extensions),
    'patroni', EXISTS (SELECT FROM pg_stat_activity WHERE application_name ~ '^Patroni'),
    'rewinders', ARRAY(
        SELECT json_build_object('name', quote_ident(rolname), 'superuser', rolsuper, 'announces', coalesce((
            SELECT split_part(setting, '=', 2) FROM pg_db_role_setting, unnest(setconfig) setting
            WHERE setrole IN (0, r.oid) AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
              AND setting ^@ 'tidemark.announce_fence=' ORDER BY setrole DESC, setdatabase DESC LIMIT 1),
            (SELECT setting FROM pg_settings WHERE name = 'tidemark.announce_fence' AND source = 'configuration file'), 'on')::boolean)
        FROM pg_roles r WHERE rolcanlogin AND has_function_privilege(r.oid, 'pg_read_binary_file(text)', 'EXECUTE') ORDER BY rolname))`

func survey(ctx context.Context, cfg *config.Config, t *transport.Transport) *facts {
	ctx, cancel := context.WithTimeout(ctx, surveyPatience)
	defer cancel()
	all := &facts{servers: map[fleet.ServerName]*serverFacts{}}
	var wg sync.WaitGroup
	for _, cluster := range cfg.Clusters {
		for _, server := range cluster.Servers() {
			f := &serverFacts{}
			all.servers[server.Name] = f
			wg.Go(func() { f.err = f.gather(ctx, cfg, server) })
		}
	}
	if t != nil {
		if s, err := store.Open(cfg, "", t); err == nil {
			defer s.Close()
			wg.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, askPatience)
				defer cancel()
				guarded, err := s.Guarded(ctx) // a silent etcd is a failure of its own
				all.unguarded = err == nil && !guarded
			})
			all.fleet = status.Take(ctx, status.Sources{Config: cfg, Store: s, Transport: t}, askPatience)
		}
	}
	wg.Wait()
	return all
}

func (f *serverFacts) gather(ctx context.Context, cfg *config.Config, server config.Server) error {
	settings, err := database.Settings(server, "doctor")
	if err != nil {
		return err
	}
	// Only a superuser may set this, and a role that is not one should hear so from the report.
	delete(settings.RuntimeParams, "tidemark.internal")
	settings.RuntimeParams["lock_timeout"] = "5s"
	conn, err := pgx.ConnectConfig(ctx, settings)
	if err != nil {
		return err
	}
	defer database.Close(conn)
	if err := conn.QueryRow(ctx, surveySQL, append([]string{}, cfg.ExcludeSchemas...)).Scan(f); err != nil {
		return err
	}
	if f.Superuser && f.Created {
		if f.missing, err = database.MissingObjects(ctx, conn); err != nil {
			return err
		}
		if f.formats, err = database.ReadFormats(ctx, conn); err != nil {
			return err
		}
	}
	if f.Superuser {
		if err := f.gatherLibrary(ctx, conn); err != nil {
			return cmp.Or(database.RequireFormats(ctx, conn, server), err) // the library runs nothing on a catalog that it does not know
		}
		if f.shortfalls, err = database.Shortfalls(ctx, conn, server, cfg.Cluster(server.Cluster).Node(server.Node)); err != nil {
			return err
		}
		if f.schemas, err = database.Schemas(ctx, conn); err != nil {
			return err
		}
		if f.obstacles, err = database.Obstacles(ctx, conn, cfg.ExcludeSchemas); err != nil {
			return err
		}
		f.identity = database.CheckIdentity(ctx, conn, cfg.Deployment, server)
	}
	if f.Superuser && f.identity == nil {
		if err := conn.QueryRow(ctx, unrefreshedSQL).Scan(&f.Unrefreshed); err != nil {
			return err
		}
		if err := conn.QueryRow(ctx, `SELECT row_to_json(s) FROM (SELECT shard_pattern, excluded_schemas, armed FROM tidemark.node) s`).Scan(&f.scope); err != nil {
			return err
		}
	}
	if err := f.readClock(ctx, conn); err != nil {
		return err
	}
	if f.scope != nil && !f.Replica && len(f.missing) == 0 {
		f.gatherGaps(ctx, conn)
	}
	return nil
}

// readClock keeps the quickest of a few readings, since that bounds the skew most tightly.
func (f *serverFacts) readClock(ctx context.Context, conn *pgx.Conn) error {
	for i := range 4 {
		var theirs time.Time
		before := time.Now()
		if err := conn.QueryRow(ctx, `SELECT clock_timestamp()`).Scan(&theirs); err != nil {
			return err
		}
		if doubt := time.Since(before) / 2; i == 0 || doubt < f.doubt {
			f.skew, f.doubt = theirs.Sub(before.Add(doubt)), doubt
		}
	}
	return nil
}

// gatherLibrary asks a library that is loaded about its workers. One that is not, it tries in this session alone: the library
// refuses to be loaded so late, but only after the system has found all the symbols that it needs.
func (f *serverFacts) gatherLibrary(ctx context.Context, conn *pgx.Conn) error {
	if _, loaded := f.Settings["tidemark.database"]; loaded && f.Created {
		return conn.QueryRow(ctx, `SELECT coalesce(tidemark.write_stall(), ''), coalesce(tidemark.mark_stall(), '')`).Scan(&f.writeStall, &f.markStall)
	} else if loaded {
		return nil
	}
	const mustBePreloaded = "55000"
	_, err := conn.Exec(ctx, `LOAD 'tidemark'`)
	if refusal := database.ServerError(err); refusal.Code == "" {
		return err
	} else if refusal.Code != mustBePreloaded && (f.Available || strings.Contains(refusal.Message, "symbol")) {
		f.unloadable = refusal.Message
	}
	return nil
}
