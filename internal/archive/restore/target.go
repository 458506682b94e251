package restore

import (
	"cmp"
	"context"
	"os"
	"time"

	"github.com/jackc/pgx/v5"
	"go.yaml.in/yaml/v3"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/release"
	"github.com/tidemark-db/tidemark/internal/schema"
)

// enrolledAs stands for the deployment of a target. No real one can have this name, so no agent accepts the server.
const enrolledAs = "(restore)"

// LoadTarget reads the cluster to restore into: the first of a configuration file, which needs nothing else.
func LoadTarget(path string) (config.Cluster, error) {
	var file struct{ Clusters []config.Cluster }
	text, err := os.ReadFile(path)
	if err == nil {
		err = cmp.Or(config.CheckDocument(text), yaml.Unmarshal(text, &file))
	}
	bad := problem.New(problem.BadConfig, "cannot use %s as the target", path).
		WithHint("It needs at least: clusters: [{nodes: [{name: n0, servers: [{conninfo: ...}]}]}]")
	if err != nil {
		return config.Cluster{}, bad.WithDetail("%v", err)
	} else if len(file.Clusters) == 0 || len(file.Clusters[0].Nodes) == 0 {
		return config.Cluster{}, bad.WithDetail("It lists no nodes.")
	}
	for _, node := range file.Clusters[0].Nodes {
		for i := range node.Servers {
			if node.Servers[i].Conninfo == "" {
				return config.Cluster{}, bad.WithDetail("A server of node %q has no conninfo.", node.Name)
			} else if node.Servers[i].Name == "" {
				node.Servers[i].Name = "target"
			}
		}
	}
	return file.Clusters[0], nil
}

// inspect refuses a target unless it is empty or holds this very restore. It changes nothing.
func (n *node) inspect(ctx context.Context, shard string) error {
	// The former release's extension, as an earlier drill leaves it, will be updated. That takes this release's library.
	formats, err := database.ReadFormats(ctx, n.conn)
	if err := cmp.Or(err, formats.Check(n.server), database.Formats{Library: formats.Library}.CheckSince(n.server, release.Format)); err != nil {
		return err
	}
	var created, loaded bool
	var table *string
	if err := n.conn.QueryRow(ctx, `
		SELECT to_regclass('tidemark.restore') IS NOT NULL, current_setting('tidemark.database', true) IS NOT DISTINCT FROM current_database(),
		       (SELECT min(c.oid::regclass::text) FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
		        WHERE c.relkind IN ('r', 'p', 'm', 'v', 'S', 'f') AND n.nspname !~ '^pg_' AND n.nspname <> ALL ($1))`,
		append([]string{"information_schema", "tidemark"}, n.Manifest.ExcludedSchemas...)).Scan(&created, &loaded, &table); err != nil {
		return err
	}
	refusal := problem.New(problem.Refused, "cannot restore into server %q", n.server.Name).WithHint("Name an empty database with --into.")
	if created {
		var deployment *string
		err := n.conn.QueryRow(ctx, `SELECT (SELECT deployment FROM tidemark.node)`).Scan(&deployment)
		if err != nil {
			return err
		} else if deployment != nil && *deployment == enrolledByDrill && n.drill == nil {
			return refusal.WithDetail("It holds a drill.")
		} else if deployment != nil && *deployment != n.enrolment() {
			return refusal.WithDetail("It is a node of deployment %q.", *deployment)
		}
		if n.record, err = readRecord(ctx, n.conn); err != nil {
			return err
		}
	}
	emptied := n.stage == StageDone && table == nil && len(n.Contents.Definitions) > 0
	switch {
	case n.replacesDrill:
		n.record = record{}
		if err := n.requireNoHarm(ctx, refusal); err != nil {
			return err
		}
	case n.stage != "" && n.continues(n.record, shard) && !emptied:
	case n.plan.At != 0 && (table != nil || n.stage != StageDone):
		return refusal.WithDetail("It holds a restore of node %q as of %s, in the stage %q.", n.node, n.plan.At.Time().Format(time.RFC3339Nano), n.stage).
			WithHint("To go on with that one, ask for it again with --at. Else name an empty database with --into.")
	case n.stage != "" && (table != nil || n.stage != StageDone):
		return refusal.WithDetail("It holds a restore of sync point %d of node %q, in the stage %q.", n.point, n.node, n.stage).
			WithHint("To go on with that one, ask for it again with --point. Else name an empty database with --into.")
	case table != nil:
		return refusal.WithDetail("It already has tables, such as %s.", *table)
	case !loaded:
		return refusal.WithDetail("The extension is not loaded for this database.").
			WithHint("Add tidemark to shared_preload_libraries, set tidemark.database to this database's name, and restart the server.")
	default:
		n.record = record{}
		if err := n.requireNoHarm(ctx, refusal); err != nil {
			return err
		}
	}
	if n.archive != nil && n.archive.Format0 {
		return n.requireEncoding(ctx, refusal)
	}
	return database.RequireLocale(ctx, n.conn, n.server.Name, database.Locale(n.Manifest.Locale))
}

// requireNoHarm refuses a target on which a new restore would destroy or change anything but an earlier drill.
func (n *node) requireNoHarm(ctx context.Context, refusal *problem.Error) (err error) {
	var why string
	if !n.replacesDrill {
		why, err = schema.InstallWouldDrop(ctx, n.conn, n.Manifest.ExcludedSchemas)
	}
	if err == nil && why == "" {
		why, err = schema.RestoreWouldAlterRole(ctx, n.conn, n.Manifest.Schema, n.SchemaChanges, n.replacesDrill)
	}
	if err != nil || why == "" {
		return err
	}
	return refusal.WithDetail("%s", why).WithHint("Name an empty database with --into, on a server that has no other.")
}

// requireEncoding is for a manifest of format 0, which has only the name of the encoding in the place of the locale.
func (n *node) requireEncoding(ctx context.Context, refusal *problem.Error) error {
	var encoding string
	if err := n.conn.QueryRow(ctx, `SHOW server_encoding`).Scan(&encoding); err != nil || encoding == n.Manifest.Locale {
		return err
	}
	return refusal.WithDetail("Its encoding is %s, and the node's was %s.", encoding, n.Manifest.Locale)
}

// warmUp does what any restore into this target would need, whichever sync point it is of.
func (n *node) warmUp(ctx context.Context) error {
	connected := make(chan error, 1)
	go func() { connected <- n.connectWorkers(ctx) }()
	var err error
	if n.stage == "" {
		_, err = n.conn.Exec(ctx, `CREATE EXTENSION IF NOT EXISTS tidemark`)
	}
	if err == nil {
		err = database.UpdateExtension(ctx, n.conn)
	}
	return cmp.Or(<-connected, err)
}

// claim fences the target, and ends any other restore that is still writing to it.
func (n *node) claim(ctx context.Context, shard string, memory int64) (err error) {
	if n.replacesDrill {
		return n.replaceDrill(ctx, memory)
	}
	if n.stage == "" {
		statements := &pgx.Batch{}
		// A second restore that started at the same moment waits here, and then finds the row.
		statements.Queue(`
			INSERT INTO tidemark.node (deployment, cluster, name, shard_pattern, excluded_schemas, side, reign, armed)
			VALUES ($1, '', $2, $3, $4, 'standby', 1, true)`, n.enrolment(), n.Base.Node, n.Manifest.ShardPattern, append([]string{}, n.Manifest.ExcludedSchemas...))
		statements.Queue(`SELECT tidemark.note_local_roles('standby')`)
		statements.Queue(`DELETE FROM tidemark.copy`)
		statements.Queue(`INSERT INTO tidemark.kept_secrets SELECT -1, 0, object, secrets, true FROM tidemark.present_secrets() ON CONFLICT DO NOTHING`)
		n.queueRecord(statements, shard, memory)
		if err := n.conn.SendBatch(ctx, statements).Close(); err != nil {
			return err
		}
	}
	n.term, err = history.TakeTerm(ctx, n.conn)
	return err
}

// release makes the target an ordinary database.
func (n *node) release(ctx context.Context, m members) error {
	if n.drill != nil {
		return n.endDrill(ctx)
	}
	opens, err := n.open(ctx, m)
	if err != nil {
		return err
	}
	if !opens {
		n.result.Fenced = []fleet.NodeName{n.Base.Node}
	}
	statements := n.term.Statements()
	statements.Queue(returnPasswords)
	for _, table := range []string{"kept_secrets", "restore_loads", "copy", "copy_tables", "regroupings", "tables", "node"} {
		statements.Queue(`DELETE FROM tidemark.` + table)
	}
	return n.finish(ctx, statements)
}

// returnPasswords lets a role that was there before the restore keep its own.
const returnPasswords = `SELECT tidemark.return_passwords()`

func (n *node) finish(ctx context.Context, statements *pgx.Batch) error {
	statements.Queue(`UPDATE tidemark.restore SET finished = now(), plan = jsonb_strip_nulls(jsonb_build_object('at', plan->'at'))`)
	if err := n.moveTo(ctx, statements, StageDone); err != nil {
		return err
	}
	n.enter(StageDone)
	return nil
}

func (n *node) close() {
	n.closeWorkers()
	if n.conn != nil {
		database.Close(n.conn)
	}
}
