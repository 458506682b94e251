package restore

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/wire"
)

// An application's view or function may name any of Tidemark's own tables and functions, and later versions lack some of those.
// An archive from before must still restore. So each such object that it names gets an empty stand-in while the schema is built.

// tablesOf3 are those of version 3.0 that are gone, as they were declared.
var tablesOf3 = []string{"hand_dumps (u bigint, covers xid8[], sealed bytea)"}

// formerTables and formerFunctions are the same for version 1.0.
var (
	formerTables = []string{
		"announcements (gid text, speakers text[], expires bigint)",
		"committed_parts (gid text, expires bigint)",
		"doubtful_options (id oid, object text)",
		"doubtful_passwords (role oid, password text, name name)",
		"dropped_passwords (u bigint, step int, role name, password text, current boolean)",
		"former_options (u bigint, step int, object text, options text[])",
		"former_role_names (name name, role oid)",
		"former_server_names (name name, server oid)",
		"kept_options (object text, options text[], description text)",
		"kept_passwords (role name, password text, current boolean)",
	}
	formerFunctions = []string{
		"forget_present_options (u bigint, step int) RETURNS void",
		"keep_dropped_password (u bigint, step int, role text) RETURNS void",
		"keep_former_options (u bigint, step int) RETURNS void",
		"last_passing (owner oid, query text, used numeric, step numeric, steps numeric) RETURNS numeric",
		"open_options (options text[]) RETURNS text[]",
		"option_holders () RETURNS TABLE (id oid, object text, options text[], description text, took_name boolean)",
		"part_announced (xid bigint, decided boolean) RETURNS void",
		"peer_announce (gid text, speakers text[]) RETURNS boolean",
		"present_options () RETURNS TABLE (object text, options text[])",
		"rewind_kept_passwords (u bigint) RETURNS void",
		"rivals (gid text) RETURNS TABLE (after bigint, login oid)",
		"roles_dropped_by (note bytea) RETURNS SETOF text",
		"unannounced_parts () RETURNS TABLE (xid bigint, gid text, owner oid)",
	}
)

// standIn is two statements of PL/pgSQL.
type standIn struct{ create, drop string }

func (n *node) standIns() (all []standIn) {
	all = n.tableStandIns(tablesOf3)
	if n.KeepsSecrets() { // as everything does that version 2.0 or a later one has written
		return all
	}
	all = append(all, n.tableStandIns(formerTables)...)
	for _, function := range formerFunctions {
		if name := strings.Fields(function)[0]; n.mayName(name) {
			const body = ` LANGUAGE plpgsql AS $f$BEGIN RAISE 'this function was part of Tidemark 1.0, and is gone'; END$f$`
			all = append(all, standIn{"CREATE FUNCTION tidemark." + function + body, "DROP FUNCTION tidemark." + name})
		}
	}
	// This table now has other columns. A view keeps to its table when that is renamed.
	if n.mayName("decisions") && !n.forAgent {
		all = append(all, standIn{`
			ALTER TABLE tidemark.decisions RENAME TO present_decisions;
			CREATE TABLE tidemark.decisions (gid text, ts bigint, after bigint, deciders text[], expires bigint, made_at bigint, made_in bigint)`, `
			BEGIN
				DROP TABLE tidemark.decisions;
			EXCEPTION WHEN dependent_objects_still_exist THEN
				DROP TABLE IF EXISTS tidemark.former_decisions;
				ALTER TABLE tidemark.decisions RENAME TO former_decisions;
			END;
			ALTER TABLE tidemark.present_decisions RENAME TO decisions`})
	}
	return all
}

// tableStandIns is harmless on a server that still has such a table, since one of the extension's can be neither created nor dropped.
func (n *node) tableStandIns(tables []string) (all []standIn) {
	for _, table := range tables {
		if name := strings.Fields(table)[0]; n.mayName(name) {
			all = append(all, standIn{"CREATE TABLE tidemark." + table, "DROP TABLE tidemark." + name})
		}
	}
	return all
}

// mayName reports whether a statement has a name in it, and that of Tidemark's schema, if only in its search path.
func (n *node) mayName(name string) bool {
	both := regexp.MustCompile(fmt.Sprintf(`(?is)tidemark.*%s|%[1]s.*tidemark`, name))
	return slices.ContainsFunc(n.SchemaChanges, both.Match) ||
		slices.ContainsFunc(n.Manifest.Schema.Steps, func(s *wire.CopyStep) bool { return both.MatchString(s.Sql) })
}

// withStandIns runs build. A stand-in stays if the finished schema depends on it, and an interrupted restore may have left it.
func (n *node) withStandIns(ctx context.Context, build func(context.Context) error) error {
	standIns := n.standIns()
	if len(standIns) == 0 {
		return build(ctx)
	}
	before, after := n.term.Statements(), n.term.Statements()
	for _, s := range standIns {
		before.Queue(`DO $$BEGIN ` + s.create + `; EXCEPTION WHEN duplicate_table OR duplicate_function THEN END$$`)
		after.Queue(`DO $$BEGIN ` + s.drop + `; EXCEPTION WHEN dependent_objects_still_exist THEN END$$`)
	}
	if err := n.conn.SendBatch(ctx, before).Close(); err != nil {
		return err
	}
	if err := build(ctx); err != nil {
		return err
	}
	return n.conn.SendBatch(ctx, after).Close()
}
