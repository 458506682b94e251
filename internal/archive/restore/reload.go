package restore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// Reload takes a part of a standby node back to a sync point, from the archive, and leaves the rest alone.
type Reload struct {
	node *node
	// Schemas are made anew. Tables get their rows anew: those that were asked for, and all in the schemas.
	Schemas map[string]bool
	Tables  map[change.TableID]bool

	// The archive has a dump, and the changes since. Each of those lies wholly inside the schemas or wholly outside.
	changes []change.SchemaChange
}

// PlanReload changes nothing. A table outside the schemas must still be defined as it was, but for its id.
func PlanReload(ctx context.Context, cfg *config.Config, server config.Server, point fleet.Marker, schemas map[string]bool, tables map[change.TableID]bool,
	log *slog.Logger) (*Reload, error) {
	a, it, err := Reach(ctx, cfg, server.Node, point)
	// The twin may not have archived the last moments of its time as the standby yet.
	for until := time.Now().Add(DefaultWait); err != nil; a, it, err = Reach(ctx, cfg, server.Node, point) {
		if problem.Has(err, archive.Unavailable) || time.Now().After(until) || supervise.Pause(ctx, time.Second) != nil {
			return nil, err
		}
	}
	r := &Reload{Schemas: maps.Clone(schemas), Tables: maps.Clone(tables)}
	jobs := cfg.Agent.CopyWorkers
	n := &node{Itinerary: it, archive: a, server: server, log: log, jobs: jobs, ahead: jobs, wanted: r.Tables, scratch: scratchOf(cfg, server)}
	n.plan = n.parallelPlan(refillMemory(cfg))
	n.stage = StageRows
	if r.node = n; len(schemas) == 0 {
		return r, nil
	}
	if err := n.openForAgent(cfg); err != nil {
		return nil, err
	}
	if err := r.widen(); err != nil {
		return nil, err
	}
	for id, d := range n.Contents.Definitions {
		if d.IsTable() && r.Schemas[d.Schema] {
			r.Tables[id] = true
		}
	}
	return r, nil
}

// widen adds the schemas that share a change with one of ours, since a change can only be replayed whole.
func (r *Reload) widen() error {
	for _, text := range r.node.SchemaChanges {
		s, err := change.ParseSchemaChange(text)
		if err != nil {
			return err
		} else if s.Schemas == nil {
			return fmt.Errorf("a statement since the last base snapshot may have reached any schema: %.100s", s.SQL)
		}
		r.changes = append(r.changes, s)
	}
	for known := 0; known < len(r.Schemas); {
		known = len(r.Schemas)
		for _, s := range r.changes {
			if r.replays(s) {
				for _, name := range s.Schemas {
					r.Schemas[name] = true
				}
			}
		}
	}
	if r.Schemas["public"] {
		return errors.New(`no dump creates the schema "public"`)
	}
	return r.requireSameMeaning()
}

func (r *Reload) replays(s change.SchemaChange) bool {
	return slices.ContainsFunc(s.Schemas, func(name string) bool { return r.Schemas[name] })
}

// Run cannot be resumed: after an error the node must be copied again. conn took the term. The caller proves the rows.
func (r *Reload) Run(ctx context.Context, conn *pgx.Conn, term history.Term) error {
	n := r.node
	n.conn, n.term = conn, term
	defer n.closeWorkers()
	for _, stage := range []func(context.Context) error{n.connectWorkers, r.tidy, r.remakeSchemas, r.emptyTables, r.fillTables, r.tidy} {
		if err := stage(ctx); err != nil {
			return err
		}
	}
	n.log.Info("restored a part of the node from the archive", "schemas", slices.Sorted(maps.Keys(r.Schemas)), "tables", len(r.Tables),
		"point", n.Point, "archive_bytes", n.result.ArchiveBytes)
	return nil
}

func (r *Reload) tidy(ctx context.Context) error {
	statements := r.node.term.Statements()
	statements.Queue(`SELECT tidemark.finish_interrupted_changes()`) // or an index whose build failed would be built
	statements.Queue(`DELETE FROM tidemark.restore_loads`)
	statements.Queue(`DELETE FROM tidemark.copy_steps`)
	schema.QueuePruneMadeTables(statements)
	return r.node.conn.SendBatch(ctx, statements).Close()
}

func (r *Reload) remakeSchemas(ctx context.Context) error {
	if len(r.Schemas) == 0 {
		return nil
	}
	n := r.node
	if err := n.seedEnv().Loader(n.workers...).Reinstall(ctx, n.Manifest.Schema, r.Schemas); err != nil {
		return err
	}
	changed, renamed := []string{}, []string{}
	for i, s := range r.changes {
		if r.replays(s) {
			if err := n.replay(ctx, n.conn, i); err != nil {
				return err
			}
		} else if !s.Truncates {
			if changed = append(changed, s.Schemas...); s.Renames {
				renamed = append(renamed, s.Schemas...)
			}
		}
	}
	var needed *string
	if err := n.conn.QueryRow(ctx, neededOutside, slices.Collect(maps.Keys(r.Schemas)), changed, renamed).Scan(&needed); err != nil || needed == nil {
		return err
	}
	return fmt.Errorf("they need %s, which may have changed since the last base snapshot", *needed)
}

// The other schemas were not taken back to the dump, so our statements met them in a later state. neededOutside names an object for
// which that may have mattered to the schemas $1: a relation in one of $2, which were changed, or anything in one of $3, where a name was.
// A default, a rule, a trigger or a policy has no schema, and counts as being in that of its relation.
const neededOutside = `
	WITH RECURSIVE ours (class, object) AS (
		SELECT tableoid, oid FROM pg_namespace WHERE nspname = ANY ($1)
		UNION
		SELECT classid, objid FROM ours JOIN pg_depend ON (refclassid, refobjid) = (class, object))
	SELECT min(o.identity)
	FROM (SELECT DISTINCT refclassid, refobjid FROM ours JOIN pg_depend ON (classid, objid) = (class, object)) needed,
	     pg_identify_object(refclassid, refobjid, 0) o JOIN pg_namespace n ON quote_ident(nspname) = o.schema
	WHERE nspname = ANY ($3) OR nspname = ANY ($2) AND (refclassid = 'pg_class'::regclass OR refobjid IN (SELECT reltype FROM pg_class))`

// emptyTables gives each table its former id too.
func (r *Reload) emptyTables(ctx context.Context) error {
	n := r.node
	for id := range r.Tables {
		statements := n.term.Statements()
		statements.Queue(`SELECT tidemark.bind($1::text::jsonb)`, string(n.Contents.Definitions[id].JSON))
		statements.Queue(`SELECT tidemark.clear_table(relid) FROM tidemark.tables WHERE id = $1`, int64(id))
		statements.Queue(switchOff+`id = $1 AND ($2 OR `+callsFunctions+`)`, int64(id), n.Contents.Tables[id].Rows >= lateIndexRows)
		if err := n.conn.SendBatch(ctx, statements).Close(); err != nil {
			return err
		}
	}
	return nil
}

func (r *Reload) fillTables(ctx context.Context) error {
	n := r.node
	scanner := startScanner(n.Contents, n.jobs)
	defer scanner.stop()
	if err := n.loadRows(ctx, scanner); err != nil {
		return err
	}
	if _, err := n.conn.Exec(ctx, `SELECT tidemark.recheck_misplaced()`); err != nil {
		return err
	}
	off, err := n.indexesOff(ctx)
	if err != nil {
		return err
	}
	return work(ctx, n, off, n.reindex)
}
