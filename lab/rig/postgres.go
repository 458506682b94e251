package rig

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/topology"
)

// connectPatience keeps a paused server, whose kernel still accepts, from holding a caller for ever.
const connectPatience = 10 * time.Second

func (l *Lab) dataDir(server topology.Process) string {
	if l.setup.EastDir != "" && server.Site == topology.East {
		return filepath.Join(l.setup.EastDir, server.Name)
	}
	return filepath.Join(l.setup.ServersDir, server.Name)
}

func (l *Lab) admin(server topology.Process) string {
	return l.Topology.Conninfo(server, pgserver.Superuser, "")
}

// provision makes and starts this host's servers: first the leaders, then their replicas.
func (l *Lab) provision(ctx context.Context, o Options) error {
	servers := l.local(topology.Server)
	if len(servers) == 0 {
		return nil
	}
	o.say(fmt.Sprintf("starting %d PostgreSQL servers", len(servers)))
	if err := l.makeTemplate(l.firstVersion(), !o.NoPageChecksums); err != nil {
		return err
	}
	if o.FakeClocks {
		for _, server := range l.Topology.Where(func(p topology.Process) bool { return p.Kind == topology.Server && p.Host == l.setup.Host }) {
			if err := l.writeClock(server, func([]atomic.Int64) {}); err != nil {
				return err
			}
		}
	}
	return l.makeServers(ctx, servers)
}

func (l *Lab) makeServers(ctx context.Context, servers []topology.Process) error {
	leaders := slices.DeleteFunc(slices.Clone(servers), func(p topology.Process) bool { return !l.leads(p) })
	if err := inParallel(ctx, leaders, l.installLeader); err != nil {
		return err
	}
	return inParallel(ctx, slices.DeleteFunc(servers, l.leads), l.makeReplica)
}

func (l *Lab) makeTemplate(v version, pageChecksums bool) error {
	template := pgserver.Server{Install: v.Install, Dir: v.template()}
	var more []string
	access := "host all all 127.0.0.1/32 trust\nhost replication all 127.0.0.1/32 trust\n"
	if l.Topology.Password != "" {
		file := filepath.Join(l.setup.ServersDir, "password")
		if err := l.postgres.WriteFile(file, []byte(l.Topology.Password)); err != nil {
			return err
		}
		more = []string{"--pwfile", file}
		access = "host all all all scram-sha-256\nhost replication all all scram-sha-256\n"
	}
	if err := template.Init(more...); err != nil {
		return err
	}
	return errors.Join(template.SetPageChecksums(pageChecksums), template.Configure("include 'lab.conf'"), l.postgres.WriteFile(filepath.Join(template.Dir, "pg_hba.conf"), []byte(access)))
}

// makeLeader starts a server that has never held data. altered are lines that ALTER SYSTEM would have written.
func (l *Lab) makeLeader(ctx context.Context, server topology.Process, altered ...string) error {
	fresh := pgserver.Server{Install: l.postgres, Dir: l.dataDir(server)}
	if err := fresh.CloneFrom(l.versionAt(server.Place()).template()); err != nil {
		return err
	}
	if err := fresh.AlterSystem(altered...); err != nil {
		return err
	}
	if err := l.startServer(ctx, server); err != nil {
		return err
	}
	// There is no replica yet to wait for. An empty password is none.
	return l.exec(ctx, server, fmt.Sprintf(`SET synchronous_commit = local; SET client_min_messages = error; SET tidemark.internal = on;
		CREATE ROLE %[1]s LOGIN PASSWORD '%[2]s';
		CREATE ROLE tidemark_peer LOGIN PASSWORD '%[2]s';
		CREATE ROLE tidemark_lease LOGIN PASSWORD '%[2]s';
		ALTER ROLE tidemark_peer SET pgaudit.log = none;
		ALTER ROLE tidemark_lease SET pgaudit.log = none;
		GRANT CREATE ON DATABASE postgres TO %[1]s;
		GRANT CREATE ON SCHEMA public TO %[1]s`, AppRole, strings.ReplaceAll(l.Topology.Password, "'", "''")))
}

// configure writes the lab's settings for a server. postgresql.auto.conf is read later, so ALTER SYSTEM still wins.
func (l *Lab) configure(server topology.Process, upstream *topology.Process) error {
	lines := slices.Concat(l.ownSettings(server, upstream), l.settingsFor(l.versionAt(server.Place())), []string{""})
	return l.postgres.WriteFile(filepath.Join(l.dataDir(server), "lab.conf"), []byte(strings.Join(lines, "\n")))
}

func (l *Lab) connect(ctx context.Context, server topology.Process) (*pgx.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectPatience)
	defer cancel()
	return pgx.Connect(ctx, l.admin(server)+" application_name=tidemark-lab default_query_exec_mode=simple_protocol")
}

func (l *Lab) connected(ctx context.Context, server topology.Process, use func(*pgx.Conn) error) error {
	conn, err := l.connect(ctx, server)
	if err == nil {
		defer conn.Close(ctx)
		err = use(conn)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", server.Name, err)
	}
	return nil
}

func (l *Lab) exec(ctx context.Context, server topology.Process, sql string, args ...any) error {
	return l.connected(ctx, server, func(conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, sql, args...)
		return err
	})
}

// expect fails unless a query gives true.
func (l *Lab) expect(ctx context.Context, server topology.Process, sql string, args ...any) error {
	return l.connected(ctx, server, func(conn *pgx.Conn) error {
		var holds *bool
		if err := conn.QueryRow(ctx, sql, args...).Scan(&holds); err != nil || holds != nil && *holds {
			return err
		}
		return errNotYet
	})
}
