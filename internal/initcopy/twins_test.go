package initcopy_test

import (
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/role/enrol"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/migrate"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

var errCut = errors.New("the link is cut")

// twins is a primary and a standby with no agents, so that a test can stop a copy where it likes.
type twins struct {
	t                testing.TB
	primary, standby *pgtest.Server
	config           *config.Config
	service          *initcopy.Service
	link             *grpc.ClientConn
	admin            *pgx.Conn    // on the standby, past the fence
	callsLeft        atomic.Int64 // the primary refuses once it has taken this many
	progress         initcopy.Progress
	onProgress       func(initcopy.Progress) // if set
}

// startTwins runs the SQL on the primary before it is enrolled.
func startTwins(t testing.TB, sql ...string) *twins {
	w := newTwins(t)
	for _, sql := range sql {
		w.primary.Exec(sql)
	}
	w.enrol()
	return w
}

func newTwins(t testing.TB) *twins {
	return &twins{t: t, primary: pgtest.Start(t), standby: pgtest.Start(t)}
}

func (w *twins) enrol() {
	t := w.t
	w.config = &config.Config{Deployment: "test", StateDir: t.TempDir(), Shards: "shard_*", ExcludeSchemas: []string{"Local"}, Agent: config.Agent{CopyWorkers: 1, ReaderPatience: 2 * time.Second}}
	w.config.TLS.Disabled = true
	for _, side := range []config.Server{w.server("east", w.primary), w.server("west", w.standby)} {
		w.admin = w.connect(side)
		pgtest.Must(t, enrol.Server(t.Context(), w.admin, w.config, side, fleet.Role{Reign: 1, Primary: "east", Standby: "west"}))
	}
	w.service = initcopy.NewService(w.config, w.server("east", w.primary), func(*wire.Twin) error {
		if w.callsLeft.Add(-1) < 0 {
			return errCut
		}
		return nil
	})
	t.Cleanup(w.service.Close)
	network, err := transport.New(w.config, "")
	pgtest.Must(t, err)
	server := network.NewServer()
	w.service.Register(server)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	pgtest.Must(t, err)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	w.link, err = network.Dial(listener.Addr().String())
	pgtest.Must(t, err)
	t.Cleanup(func() { w.link.Close() })
	// A handshake that runs out of time on a starved machine would fail the first call.
	pgtest.Eventually(t, "the link is made", func() bool {
		w.link.Connect()
		return w.link.GetState() == connectivity.Ready
	})
}

func (w *twins) server(cluster fleet.ClusterName, s *pgtest.Server) config.Server {
	return config.Server{Name: fleet.ServerName(cluster), Cluster: cluster, Node: "n0", Conninfo: s.Conninfo(pgserver.Superuser)}
}

func (w *twins) connect(server config.Server) *pgx.Conn {
	conn, err := database.Connect(w.t.Context(), server, "test")
	pgtest.Must(w.t, err)
	w.t.Cleanup(func() { database.Close(conn) })
	return conn
}

func (w *twins) takeTerm() (*pgx.Conn, history.Term) {
	conn := w.connect(w.server("west", w.standby))
	_, err := conn.Exec(w.t.Context(), `SET application_name = 'tidemark seal'`) // as an agent's session calls it
	pgtest.Must(w.t, err)
	term, err := history.TakeTerm(w.t.Context(), conn)
	pgtest.Must(w.t, err)
	return conn, term
}

// run makes one attempt, in which the primary takes only so many calls.
func (w *twins) run(calls int64) error {
	w.callsLeft.Store(calls)
	conn, term := w.takeTerm()
	return initcopy.Run(w.t.Context(), initcopy.Env{
		Config: w.config, Server: w.server("west", w.standby), Conn: conn, Term: term, Twin: w.link, TwinID: &wire.Twin{Reign: 1},
		Log: slog.New(slog.NewTextHandler(w.t.Output(), nil)),
		Progress: func(p initcopy.Progress) {
			w.progress = p
			if w.onProgress != nil {
				w.onProgress(p)
			}
		},
	})
}

func (w *twins) finish() {
	w.t.Helper()
	w.finishNaming()
}

// finishNaming takes the objects in which the copy should find that it differs from the primary.
func (w *twins) finishNaming(differing ...string) {
	w.t.Helper()
	pgtest.Must(w.t, w.run(1<<30))
	got := w.ask(`SELECT coalesce(string_agg(m ->> 'object', ', '), '') FROM tidemark.scans, jsonb_array_elements(mismatches) m`)
	if want := strings.Join(differing, ", "); got != want {
		w.t.Errorf("the copy names %q as different, and not %q", got, want)
	}
}

// interrupt lets the copy open its snapshot and store so many pieces.
func (w *twins) interrupt(pieces int64) {
	w.t.Helper()
	if err := w.run(1 + pieces); err == nil || !strings.Contains(err.Error(), errCut.Error()) {
		w.t.Fatalf("the copy should have been cut short, and gave %v", err)
	}
}

func (w *twins) ask(sql string) (answer string) {
	w.t.Helper()
	pgtest.Must(w.t, w.admin.QueryRow(w.t.Context(), `SELECT (`+sql+`)::text`).Scan(&answer))
	return answer
}

// mustBeEqual compares the twins with PostgreSQL's own tools, and the standby's books with its rows.
func (w *twins) mustBeEqual() {
	w.t.Helper()
	ctx := w.t.Context()
	var sides [2][]string
	for i, s := range []*pgtest.Server{w.primary, w.standby} {
		// No stream follows these copies, so an ordinary session may not read them.
		conn := s.Connect(pgserver.Superuser)
		_, err := conn.Exec(ctx, `SET tidemark.internal = on`)
		pgtest.Must(w.t, err)
		lines, err := migrate.Describe(ctx, conn, "", "Local", `"Local"`)
		pgtest.Must(w.t, err)
		roles, err := s.Install.Command("pg_dumpall", "--roles-only", "-d", s.Conninfo(pgserver.Superuser)).Output()
		pgtest.Must(w.t, err)
		sides[i] = lines
		for line := range strings.Lines(string(roles)) {
			if line[0] != '\\' {
				sides[i] = append(sides[i], line)
			}
		}
	}
	if difference := migrate.Difference(sides[0], sides[1]); difference != "" {
		w.t.Fatal(difference)
	}
	w.mustHaveTheSameCatalog()
	batch, _, err := history.Newest(ctx, w.admin, 0)
	pgtest.Must(w.t, err)
	books, err := history.Load(ctx, w.admin, batch)
	pgtest.Must(w.t, err)
	for id, d := range books.Definitions {
		if !d.IsTable() {
			continue
		}
		var delta []byte
		stored := checksum.NewTable(d.Binding)
		rows, _ := w.admin.Query(ctx, `SELECT tidemark.images($1)`, int64(id))
		_, err := pgx.ForEachRow(rows, []any{&delta}, func() error { return stored.Apply(delta) })
		if pgtest.Must(w.t, err); stored.Digest() != books.Sum(id).Digest() {
			w.t.Fatalf("the books do not have the checksum of %v", d)
		}
	}
}
