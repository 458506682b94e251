/*
 * scripts.c
 *		CREATE EXTENSION and ALTER EXTENSION ... UPDATE, whose scripts run on both sides.
 *
 * The standby runs the whole script as one statement.  A script is arbitrary
 * code, so three things need care: the rows that it writes, the temporary tables
 * that it uses, and what it reads from its session.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/multixact.h"
#include "access/table.h"
#include "access/tableam.h"
#include "access/xact.h"
#include "catalog/catalog.h"
#include "catalog/dependency.h"
#include "catalog/indexing.h"
#include "catalog/namespace.h"
#include "catalog/pg_authid.h"
#include "catalog/pg_class.h"
#include "catalog/pg_constraint.h"
#include "catalog/pg_extension.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_type.h"
#include "commands/cluster.h"
#include "commands/dbcommands.h"
#include "commands/extension.h"
#include "commands/tablecmds.h"
#include "common/base64.h"
#include "executor/tuptable.h"
#include "foreign/foreign.h"
#include "miscadmin.h"
#include "nodes/makefuncs.h"
#include "optimizer/optimizer.h"
#include "parser/parse_type.h"
#include "parser/parse_utilcmd.h"
#include "parser/parser.h"
#include "storage/bufmgr.h"
#include "storage/lmgr.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/guc.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "apply/apply.h"
#include "ddl/ddl.h"
#include "image/image.h"
#include "tables/tables.h"

#define MAX_SCRIPT_ROWS_BYTES (1024 * 1024)

typedef struct ScriptRows
{
	Oid			relid;
	int64		id;				/* that the table had */
	StringInfoData delta;
} ScriptRows;

/* The name of the extension whose script this statement runs, or NULL. */
const char *
tm_scripted_extension(Node *tree)
{
	if (IsA(tree, CreateExtensionStmt))
		return ((CreateExtensionStmt *) tree)->extname;
	return IsA(tree, AlterExtensionStmt) ? ((AlterExtensionStmt *) tree)->extname : NULL;
}

static RangeVar *
created_relation(Node *tree)
{
	if (IsA(tree, CreateStmt))
		return ((CreateStmt *) tree)->relation;
	if (IsA(tree, CreateTableAsStmt))
		return ((CreateTableAsStmt *) tree)->into->rel;
	if (IsA(tree, CreateSeqStmt))
		return ((CreateSeqStmt *) tree)->sequence;
	return IsA(tree, ViewStmt) ? ((ViewStmt *) tree)->view : NULL;
}

/*
 * On the standby a script runs in a transaction that is prepared, and PostgreSQL
 * cannot prepare one that has touched a temporary object.  So the script's
 * temporary tables are ordinary ones there, in the extension's schema.  The
 * primary has made sure that the script drops them again.
 */
void
tm_adapt_script_statement(Node *tree)
{
	RangeVar   *relation = created_relation(tree);

	if (relation != NULL && relation->relpersistence == RELPERSISTENCE_TEMP)
		relation->relpersistence = RELPERSISTENCE_PERMANENT;

	/* The primary has validated it, and one of the two tables may be empty here. */
	tm_trust_foreign_keys(tree);
	if (IsA(tree, CreateStmt))
		((CreateStmt *) tree)->oncommit = ONCOMMIT_NOOP;
	if (IsA(tree, CreateTableAsStmt))
		((CreateTableAsStmt *) tree)->into->onCommit = ONCOMMIT_NOOP;
}

static void
refuse_temporary_object(const char *what)
{
	tm_refuse(what, "The script runs on the standby too, in a transaction that cannot hold temporary objects.",
			  "Keep the extension in an excluded schema, and install it on both sides.");
}

/* On the primary: refuses what tm_adapt_script_statement could not make up for. */
void
tm_check_script_statement(Node *tree)
{
	const char *schema = created_relation(tree) ? created_relation(tree)->schemaname : NULL;

	if (IsA(tree, CreateFunctionStmt) && list_length(((CreateFunctionStmt *) tree)->funcname) == 2)
		schema = strVal(linitial(((CreateFunctionStmt *) tree)->funcname));
	if (schema != NULL && strcmp(schema, "pg_temp") == 0)
		refuse_temporary_object("an extension script that names the schema pg_temp");
}

/* For each relation that a script has created, and not dropped again. */
void
tm_check_script_relation(Oid relid)
{
	if (get_rel_persistence(relid) == RELPERSISTENCE_TEMP)
		refuse_temporary_object(psprintf("an extension script that leaves the temporary relation \"%s\" behind", get_rel_name(relid)));
}

/* Is the script that is running that of an extension in an excluded schema?  The standby does not run those. */
bool
tm_is_local_script(void)
{
	return creating_extension && tm_object_scope(ExtensionRelationId, CurrentExtensionObject) == TM_LOCAL;
}

static void
gather_delta(const char *delta, int length, void *rows)
{
	if (((StringInfo) rows)->len <= MAX_SCRIPT_ROWS_BYTES)
		appendBinaryStringInfo(rows, delta, Min(length, MAX_SCRIPT_ROWS_BYTES + 1));
}

/*
 * A table that a script writes to is logged as emptied before the script.  But a
 * script may also read it, as when it makes a trigger for each row of the
 * extension's configuration.  So the rows of a small table travel in the change
 * itself, and the standby lends them to the script.
 */
void
tm_keep_rows_for_script(TmChange *change, Oid relid)
{
	MemoryContext caller = MemoryContextSwitchTo(change->memory);
	Relation	rel = table_open(relid, NoLock);
	ScriptRows *rows = palloc(sizeof(ScriptRows));

	rows->relid = relid;
	rows->id = tm_table_id(relid);
	initStringInfo(&rows->delta);
	tm_scan_deltas(rel, GetLatestSnapshot(), NULL, false, gather_delta, &rows->delta);
	if (rows->delta.len <= MAX_SCRIPT_ROWS_BYTES)
		change->script_rows = lappend(change->script_rows, rows);
	table_close(rel, NoLock);
	MemoryContextSwitchTo(caller);
}

/* Only those of tables that have lost their identity, since the standby discards nothing from the others. */
void
tm_put_script_rows(StringInfo json, TmChange *change)
{
	int			count = 0;
	ListCell   *cell;

	foreach(cell, change->script_rows)
	{
		ScriptRows *rows = lfirst(cell);
		int			room = pg_b64_enc_len(rows->delta.len);

		if (tm_table_id(rows->relid) != 0)
			continue;
		appendStringInfo(json, "%s{\"id\":\"" INT64_FORMAT "\",\"delta\":\"", count++ == 0 ? ",\"script_rows\":[" : ",", rows->id);
		enlargeStringInfo(json, room);
		json->len += pg_b64_encode((void *) rows->delta.data, rows->delta.len, json->data + json->len, room);
		appendStringInfoString(json, "\"}");
	}
	if (count > 0)
		appendStringInfoChar(json, ']');
}

/* On the standby, while the table still has that identity.  In a restore it may hold what an earlier script wrote. */
void
tm_load_script_rows(int64 id, const char *base64)
{
	int			room = pg_b64_dec_len(strlen(base64));
	char	   *delta = palloc(room);
	int			length = pg_b64_decode(base64, strlen(base64), (void *) delta, room);
	int			level;

	if (length < 0 || !OidIsValid(tm_table_relid(id)))
		ereport(ERROR, (errcode(ERRCODE_INVALID_PARAMETER_VALUE), errmsg("schema change has no valid \"script_rows\"")));
	tm_clear_table(tm_table_relid(id));
	level = tm_fix_settings();
	tm_apply_delta(id, (TmBytes) {delta, length}, TM_APPLY);
	tm_restore_settings(level);
}

/* The installed version of an extension, or NULL. */
char *
tm_extension_version(const char *name)
{
	Datum		version = tm_query("SELECT max(extversion) FROM pg_extension WHERE extname = $1", true, 1,
								   &(TmArgument) {TEXTOID, CStringGetTextDatum(name)});

	return version ? TextDatumGetCString(version) : NULL;
}

/* On the standby: makes an update start from the version that it started from on the primary, and so run the same scripts. */
void
tm_adopt_extension_version(const char *name, const char *version)
{
	TmArgument	args[] = {{TEXTOID, CStringGetTextDatum(name)}, {TEXTOID, CStringGetTextDatum(version)}};

	tm_query("WITH u AS (UPDATE pg_extension SET extversion = $2 WHERE extname = $1 AND extversion <> $2) SELECT NULL::text",
			 false, lengthof(args), args);
}

/*
 * Sets the search path that the session returns to at RESET, and gives the one
 * from before.  PostGIS's scripts read it from pg_settings, add a schema to it, and
 * store the result with ALTER DATABASE.  A rollback does not undo this.
 */
char *
tm_swap_default_search_path(const char *path)
{
	char	   *before = pstrdup(GetConfigOptionResetString("search_path"));

	SetConfigOption("search_path", path, PGC_USERSET, PGC_S_CLIENT);
	return before;
}

/* Deletes rows that did not come from the primary's log. */
void
tm_clear_table(Oid relid)
{
	Relation	rel = table_open(relid, ExclusiveLock);
	Snapshot	snapshot = RegisterSnapshot(GetLatestSnapshot());
	TableScanDesc scan = table_beginscan(rel, snapshot, 0, NULL);
	TupleTableSlot *slot = table_slot_create(rel, NULL);

	while (table_scan_getnextslot(scan, ForwardScanDirection, slot))
		simple_table_tuple_delete(rel, &slot->tts_tid, snapshot);
	ExecDropSingleTupleTableSlot(slot);
	table_endscan(scan);
	UnregisterSnapshot(snapshot);
	table_close(rel, NoLock);
	CommandCounterIncrement();
}

/* Has ALTER TABLE add its foreign keys as valid without reading any rows.  The primary enforces them. */
void
tm_trust_foreign_keys(Node *tree)
{
	ListCell   *cell;

	if (!IsA(tree, AlterTableStmt))
		return;
	foreach(cell, ((AlterTableStmt *) tree)->cmds)
	{
		Node	   *def = lfirst_node(AlterTableCmd, cell)->def;

		if (def != NULL && IsA(def, Constraint) && ((Constraint *) def)->contype == CONSTR_FOREIGN)
			((Constraint *) def)->skip_validation = true;
	}
}
