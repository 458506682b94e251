package scan

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// shape is all that decides, beside a table's pages, where its rows are and what their images say.
type shape struct {
	ID             change.TableID
	Name           string
	Relation, File uint32
	// Columns has each one's type and birth value. Filled are those that gave the existing rows a value which images do not leave out.
	Columns    map[change.ColumnID]string
	Filled     []change.ColumnID
	LastColumn change.ColumnID
	// Types has the labels of the enums, and the fields of the composite types, that its values hold at any depth. It is sorted.
	Types []string
}

// allNames is for the types that print some object's name.
const allNames = `
	SELECT sum(hashtextextended(concat(oid, ' ', name, ' ', space), 0))::text FROM (
		SELECT oid, relname, relnamespace FROM pg_class UNION ALL SELECT oid, typname, typnamespace FROM pg_type
		UNION ALL SELECT oid, proname, pronamespace FROM pg_proc UNION ALL SELECT oid, oprname, oprnamespace FROM pg_operator
		UNION ALL SELECT oid, collname, collnamespace FROM pg_collation UNION ALL SELECT oid, cfgname, cfgnamespace FROM pg_ts_config
		UNION ALL SELECT oid, dictname, dictnamespace FROM pg_ts_dict UNION ALL SELECT oid, nspname, oid FROM pg_namespace
		UNION ALL SELECT oid, rolname, 0 FROM pg_roles) objects (oid, name, space)
	WHERE space NOT IN (SELECT oid FROM pg_namespace WHERE nspname ~ '^pg_(temp|toast)')`

const readShapes = `
	SELECT id, relid::text, c.oid, relfilenode, coalesce(columns, '{}'), coalesce(filled, '{}'), last_column_id, CASE WHEN has_rare_type THEN ARRAY(
		WITH RECURSIVE held (type) AS (
			SELECT unnest(types)
			UNION
			SELECT part FROM held, LATERAL (
				SELECT unnest(ARRAY[typelem, typbasetype] || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0))
				FROM pg_type WHERE oid = type
				UNION ALL SELECT rngsubtype FROM pg_range WHERE type IN (rngtypid, rngmultitypid)) parts (part) WHERE part <> 0)
		SELECT fact FROM held, LATERAL (
			SELECT concat(oid, ' ', enumlabel) FROM pg_enum WHERE enumtypid = type
			UNION ALL SELECT concat(oid, ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 ORDER BY attnum))
			FROM pg_type WHERE oid = type AND typrelid <> 0
			UNION ALL SELECT (` + allNames + `) WHERE $2 AND type < 16384 AND type::regtype::text ~ '^(reg|aclitem)') facts (fact)) END
	FROM (SELECT id, relid, column_ids, last_column_id, births FROM tidemark.tables
	      UNION ALL SELECT id, relid, column_ids, last_column_id, births FROM tidemark.set_aside_tables
	      WHERE id IN (SELECT table_id FROM tidemark.discarded_tables)) t
	JOIN pg_class c ON c.oid = relid, LATERAL (
		SELECT jsonb_object_agg(coalesce(column_ids[attnum], 0), concat(atttypid, ' ', births[attnum])),
		       array_agg(coalesce(column_ids[attnum], 0)) FILTER (WHERE atthasmissing AND births[attnum] IS NULL),
		       array_agg(atttypid), bool_or(atttypid >= 16384 OR $2)
		FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped) a (columns, filled, types, has_rare_type)
	WHERE id = ANY ($1)`

// readShapes leaves out the tables that do not exist. It takes no lock on any.
func (r *Reader) readShapes(ctx context.Context, conn *pgx.Conn, tables []int64) (map[change.TableID]shape, error) {
	rows, _ := conn.Query(ctx, readShapes, tables, r.options.WatchNames)
	found, err := pgx.CollectRows(rows, pgx.RowToStructByPos[shape])
	shapes := map[change.TableID]shape{}
	for _, s := range found {
		slices.Sort(s.Types)
		shapes[s.ID] = s
	}
	return shapes, err
}

// survives reports whether a table's rows are where they were, and have the same images, but for columns that can be dropped. It notes those.
func (r *Reader) survives(t *table, later shape) bool {
	if later.Relation != t.Relation || later.File != t.File {
		return false
	}
	for _, fact := range t.Types {
		if _, holds := slices.BinarySearch(later.Types, fact); !holds {
			return false
		}
	}
	for id := change.ColumnID(1); id <= later.LastColumn; id++ {
		before, had := t.Columns[id]
		switch after, has := later.Columns[id]; {
		case had && has && before != after, !had && slices.Contains(later.Filled, id):
			return false
		case !has && (had || id > t.LastColumn):
			if r.options.DropColumns == nil || r.final {
				return false
			}
			t.dropped[id] = true
		}
	}
	return true
}

// followShapes is for a new snapshot.
func (r *Reader) followShapes(ctx context.Context) error {
	shapes, err := r.readShapes(ctx, r.Conn, r.options.Tables)
	if err != nil {
		return err
	}
	for id, t := range r.tables {
		later, exists := shapes[id]
		switch {
		case t.step > 0 && !r.survives(t, later):
			return t.altered()
		case exists:
			t.shape = later
		default:
			delete(r.tables, id)
		}
	}
	return nil
}

// showsLaterDrop reports whether some pieces lack a column whose drop the snapshot does not see.
func (r *Reader) showsLaterDrop() bool {
	for _, t := range r.tables {
		for id := range t.dropped {
			if _, has := t.Columns[id]; has {
				return true
			}
		}
	}
	return false
}

func (t *table) altered() error {
	return problem.New(Interrupted, "could not finish a scan: %s was rewritten or altered while it was read", t.Name).WithHint(AfterMigration)
}
