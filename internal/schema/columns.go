package schema

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
)

const storageNames = `WHEN 'p' THEN 'PLAIN' WHEN 'm' THEN 'MAIN' WHEN 'e' THEN 'EXTERNAL' WHEN 'x' THEN 'EXTENDED'`

// reorderedChildren finds each inheritance child whose columns are not in the order that INHERITS gives, which happens
// when its parent gains a column. For each it writes an empty table, a mould, with the child's columns in their real order.
// An inherited column must have the same storage and generation in the mould as in the parent.
const reorderedChildren = `
	WITH child_column AS (
		SELECT c.oid, format('%I.tidemark_mould', nspname) AS mould, a.attname, a.attnum,
		       format('%I %s', a.attname, format_type(a.atttypid, a.atttypmod)) AS plain,
		       ' COLLATE ' || nullif(a.attcollation, 0)::regcollation::text AS collated, p.attnum IS NULL AS own,
		       (SELECT concat(' GENERATED ALWAYS AS (', pg_get_expr(adbin, adrelid), ')', CASE attgenerated WHEN 's' THEN ' STORED' END)
		        FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
		        WHERE (adrelid, adnum) = (coalesce(p.attrelid, c.oid), coalesce(p.attnum, a.attnum)) AND attgenerated <> '') AS generation,
		       CASE p.attstorage ` + storageNames + ` END AS storage,
		       row_number() OVER (PARTITION BY c.oid ORDER BY p.inhseqno, p.attnum, a.attnum)
		           <> row_number() OVER (PARTITION BY c.oid ORDER BY a.attnum) AS moved
		FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
		JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped
		LEFT JOIN LATERAL (
			SELECT inhseqno, attnum, attstorage, attrelid
			FROM pg_inherits JOIN pg_attribute ON attrelid = inhparent AND attname = a.attname
			WHERE inhrelid = c.oid ORDER BY inhseqno LIMIT 1) p ON true
		WHERE relkind = 'r' AND NOT relispartition AND c.oid IN (SELECT inhrelid FROM pg_inherits))
	SELECT oid, oid::regclass::text, mould,
	       format('CREATE TABLE %s (%s);', mould, string_agg(concat(plain, generation, collated), ', ' ORDER BY attnum))
	           || coalesce(string_agg(format('ALTER TABLE %s ALTER %I SET STORAGE ', mould, attname) || storage || ';', '' ORDER BY attnum), ''),
	       coalesce(jsonb_agg(ARRAY[plain, generation]) FILTER (WHERE own AND generation IS NOT NULL), '[]')
	FROM child_column GROUP BY child_column.oid, mould HAVING bool_or(moved)`

// keepColumnOrder mends a known flaw of pg_dump, which would change what "SELECT *" and a bare INSERT mean on the standby.
// A table takes its order from its first parent, so the mould is made that for a moment.
func keepColumnOrder(ctx context.Context, q database.Querier, dump *script) error {
	table := address{class: pgClass}
	var child, mould, create string
	var generated [][2]string // the child's own generated columns: the name with the type, and the clause
	rows, _ := q.Query(ctx, reorderedChildren)
	_, err := pgx.ForEachRow(rows, []any{&table.oid, &child, &mould, &create, &generated}, func() error {
		if step := dump.of[table]; step != nil {
			// From 16 on a column is generated in both parent and child or in neither, and 15 lets only one of them say so.
			for _, column := range generated {
				plain, whole := column[0], column[0]+column[1]
				if at := clauseAt(step.Sql, "\n    "+whole); at >= 0 {
					step.Sql = step.Sql[:at] + strings.Replace(step.Sql[at:], whole, plain, 1)
				} else {
					create = strings.Replace(create, whole, plain, 1)
				}
			}
			const parents = "\nINHERITS ("
			if at := clauseAt(step.Sql, parents); at >= 0 {
				at += len(parents)
				step.Sql = fmt.Sprintf("%s\n%s%s, %s\nALTER TABLE %s NO INHERIT %[3]s; DROP TABLE %[3]s;", create, step.Sql[:at], mould, step.Sql[at:], child)
			}
		}
		return nil
	})
	return err
}

// keepDepartures mends another flaw of pg_dump. A child may drop a NOT NULL that it inherited, or go back to the default
// storage or compression. The dump says nothing of that, so the child would be like its parent again, and refuse its own rows.
// A dropped default is in the dump, but only after the child's own children have inherited it.
func keepDepartures(ctx context.Context, q database.Querier, dump *script) error {
	table := address{class: pgClass}
	var sql string
	rows, _ := q.Query(ctx, `
		SELECT DISTINCT c.oid, format('ALTER TABLE ONLY %I.%I ALTER %I %s;', nspname, relname, a.attname, action)
		FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid JOIN pg_namespace n ON n.oid = relnamespace
		JOIN pg_attribute p ON p.attrelid = inhparent AND p.attnum > 0 AND NOT p.attisdropped
		JOIN pg_attribute a ON a.attrelid = inhrelid AND a.attname = p.attname,
		LATERAL (VALUES
			(p.attnotnull AND NOT a.attnotnull, 'DROP NOT NULL'),
			(p.atthasdef AND p.attgenerated = '' AND NOT a.atthasdef AND a.attidentity = '', 'DROP DEFAULT'),
			(p.attstorage <> a.attstorage, 'SET STORAGE ' || CASE a.attstorage `+storageNames+` END),
			(p.attcompression <> '' AND a.attcompression = '', 'SET COMPRESSION default')) v (departs, action)
		WHERE relkind = 'r' AND NOT relispartition AND departs ORDER BY 1, 2`)
	_, err := pgx.ForEachRow(rows, []any{&table.oid, &sql}, func() error {
		if step := dump.of[table]; step != nil {
			step.Sql += "\n" + sql
		}
		return nil
	})
	return err
}

// quoteNotNulls mends a flaw in the pg_dump of 18.6. Where a child has made an inherited NOT NULL its own, it does not quote the constraint's name.
func quoteNotNulls(ctx context.Context, q database.Querier, dump *script) error {
	table := address{class: pgClass}
	var bare, quoted string
	rows, _ := q.Query(ctx, `
		SELECT conrelid, format('    CONSTRAINT %s NOT NULL %I', conname, attname), format('    CONSTRAINT %I NOT NULL %I', conname, attname)
		FROM pg_constraint JOIN pg_attribute ON (attrelid, attnum) = (conrelid, conkey[1])
		WHERE contype = 'n' AND conislocal AND NOT attislocal AND quote_ident(conname) <> conname`)
	_, err := pgx.ForEachRow(rows, []any{&table.oid, &bare, &quoted}, func() error {
		if step := dump.of[table]; step != nil {
			if at := clauseAt(step.Sql, bare); at >= 0 {
				step.Sql = step.Sql[:at] + quoted + step.Sql[at+len(bare):]
			}
		}
		return nil
	})
	return err
}

// keepAccessMethods names the access method in the step of each table that has an unusual one. pg_dump sets it between steps.
func keepAccessMethods(ctx context.Context, q database.Querier, dump *script) error {
	table := address{class: pgClass}
	var set string
	rows, _ := q.Query(ctx, `
		SELECT c.oid, format('SET default_table_access_method = %I;', amname)
		FROM pg_class c JOIN pg_am a ON a.oid = relam WHERE amtype = 't' AND amname <> 'heap'`)
	_, err := pgx.ForEachRow(rows, []any{&table.oid, &set}, func() error {
		if step := dump.of[table]; step != nil {
			step.Sql = set + "\n" + step.Sql
		}
		return nil
	})
	return err
}

// clauseAt is where a clause first stands in a statement outside any quotation, or -1.
func clauseAt(sql, clause string) int {
	for at := 0; at < len(sql) && tokenLength(sql[at:]) > 0; at += tokenLength(sql[at:]) {
		if strings.HasPrefix(sql[at:], clause) {
			return at
		}
	}
	return -1
}

// disagreeingParents finds each column that a table inherits from several parents which no longer agree on it. It writes
// statements that make a later parent's column like the first one's, and statements that put it back.
const disagreeingParents = `
	WITH inherited AS (
		SELECT inhrelid, inhparent, attname, attstorage, attcompression, attgenerated, pg_get_expr(adbin, adrelid) AS expression, d.oid AS default_oid,
		       first_value(attstorage) OVER parents AS first_storage, row_number() OVER parents AS place
		FROM pg_inherits JOIN pg_attribute ON attrelid = inhparent AND attnum > 0 AND NOT attisdropped
		LEFT JOIN pg_attrdef d ON adrelid = attrelid AND adnum = attnum
		WHERE inhrelid IN (SELECT inhrelid FROM pg_inherits WHERE inhseqno > 1)
		WINDOW parents AS (PARTITION BY inhrelid, attname ORDER BY inhseqno))
	SELECT inhrelid, CASE WHEN before = 'DROP DEFAULT' THEN default_oid ELSE 0 END,
	       alter_column || before || ';', alter_column || after || ';'
	FROM inherited JOIN pg_class p ON p.oid = inhparent JOIN pg_namespace pn ON pn.oid = p.relnamespace,
	format('ALTER TABLE ONLY %I.%I ALTER %I ', pn.nspname, p.relname, attname) alter_column,
	LATERAL (VALUES
		(expression IS NOT NULL AND attgenerated = '', 'DROP DEFAULT', 'SET DEFAULT ' || expression),
		(attstorage <> first_storage, 'SET STORAGE ' || CASE first_storage ` + storageNames + ` END, 'SET STORAGE ' || CASE attstorage ` + storageNames + ` END),
		(attcompression <> '', 'SET COMPRESSION default', 'SET COMPRESSION ' || CASE attcompression WHEN 'p' THEN 'pglz' ELSE 'lz4' END)
	) v (may_disagree, before, after)
	WHERE place > 1 AND may_disagree ORDER BY 1, 3`

// reconcileParents mends another flaw of pg_dump. INHERITS refuses parents that disagree on a column's default, storage or
// compression, although nothing keeps them from coming to disagree later. So they are made to agree while the child is
// created. Later statements of the dump, and keepDepartures, give the child's column what it really has.
func reconcileParents(ctx context.Context, q database.Querier, dump *script) error {
	table := address{class: pgClass}
	parentDefault := address{class: pgAttrdef}
	var before, after string
	rows, _ := q.Query(ctx, disagreeingParents)
	_, err := pgx.ForEachRow(rows, []any{&table.oid, &parentDefault.oid, &before, &after}, func() error {
		step := dump.of[table]
		// A default that is a step of its own is not there yet, and what it needs may not be either.
		setLater := slices.Index(dump.steps, dump.of[parentDefault]) > slices.Index(dump.steps, step)
		if step == nil || setLater {
			return nil
		}
		step.Sql = before + "\n" + step.Sql
		if parentDefault.oid == 0 {
			step.Sql += "\n" + after
		} else {
			dump.droppedDefaults = append(dump.droppedDefaults, droppedDefault{parentDefault, step, after})
		}
		return nil
	})
	return err
}
