/*
 * major.c
 *		The time in which twins may run different major versions of PostgreSQL.
 *
 * The standby repeats a schema change by its text, which can mean something else
 * in another version.  So an upgrade begins with a schema change of its own:
 *
 *		ALTER DATABASE ... SET tidemark.major_upgrade = on
 *
 * From there on the primary takes only statements that mean the same in every
 * version.  A standby's disk that has the setting has applied all the others, so
 * only such a disk may be upgraded, and only such a standby takes a statement
 * from another version.  The database's row counts, and no session's value.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "catalog/namespace.h"
#include "catalog/pg_db_role_setting.h"
#include "commands/dbcommands.h"
#include "commands/trigger.h"
#include "executor/executor.h"
#include "executor/spi.h"
#include "miscadmin.h"
#include "parser/parse_type.h"
#include "parser/scanner.h"
#include "tcop/utility.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/partcache.h"
#include "utils/rel.h"

#include "ddl/ddl.h"
#include "node/node.h"

#define SETTING "tidemark.major_upgrade"
#define WORD_CHARACTERS "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_"

static ExecutorStart_hook_type next_executor_start;

bool
tm_major_upgrade_is_on(void)
{
	Relation	table = table_open(DbRoleSettingRelationId, AccessShareLock);
	ScanKeyData keys[2];
	SysScanDesc scan;
	HeapTuple	row;
	Datum	   *settings = NULL;
	int			count = 0;
	bool		isnull = true;
	Datum		array = 0;
	bool		on = false;

	ScanKeyInit(&keys[0], Anum_pg_db_role_setting_setdatabase, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(get_database_oid(tm_database, false)));
	ScanKeyInit(&keys[1], Anum_pg_db_role_setting_setrole, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(InvalidOid));
	scan = systable_beginscan(table, DbRoleSettingDatidRolidIndexId, true, NULL, lengthof(keys), keys);
	if ((row = systable_getnext(scan)) != NULL)
		array = heap_getattr(row, Anum_pg_db_role_setting_setconfig, RelationGetDescr(table), &isnull);
	if (!isnull)
		deconstruct_array(DatumGetArrayTypeP(array), TEXTOID, -1, false, TYPALIGN_INT, &settings, NULL, &count);
	for (int i = 0; i < count; i++)
	{
		char	   *setting = TextDatumGetCString(settings[i]);

		if (strncmp(setting, SETTING "=", sizeof(SETTING)) == 0)
			(void) parse_bool(setting + sizeof(SETTING), &on);
	}
	systable_endscan(scan);
	table_close(table, AccessShareLock);
	return on;
}

/* From 16 on SYSTEM_USER is reserved, and a number may have underscores or another base. */
static bool
has_common_tokens(const char *sql)
{
	core_yy_extra_type state;
	core_yyscan_t scanner = scanner_init(sql, &state, &ScanKeywords, ScanKeywordTokens);
	core_YYSTYPE value;
	YYLTYPE		location;
	bool		common = true;

	state.escape_string_warning = false;
	while (common && core_yylex(&value, &location, scanner) != 0)
	{
		const char *token = sql + location;
		size_t		length = strspn(token, WORD_CHARACTERS);

		if (isdigit((unsigned char) token[token[0] == '.']))
			common = strspn(token + strspn(token, "0123456789."), WORD_CHARACTERS) == 0;
		else
			common = length != strlen("system_user") || pg_strncasecmp(token, "system_user", length) != 0;
	}
	scanner_finish(scanner);
	return common;
}

/* The same goes for a number in quotes, and from 17 on an interval may be infinite. */
static bool
are_plain_bounds(List *bounds, bool takes_any_text)
{
	ListCell   *cell;

	foreach(cell, bounds)
	{
		A_Const    *bound = lfirst(cell);
		const char *text;

		if (IsA(bound, ColumnRef))	/* MINVALUE or MAXVALUE */
			continue;
		if (!IsA(bound, A_Const))
			return false;
		if (bound->isnull || !IsA(&bound->val, String) || takes_any_text)
			continue;
		text = strVal(&bound->val);
		if (text[strspn(text, "0123456789+-.:/ TZ")] != '\0' && (strpbrk(text, "0123456789") != NULL || strcasestr(text, "inf") != NULL))
			return false;
	}
	return true;
}

static bool
is_plain_partition(CreateStmt *create)
{
	PartitionBoundSpec *bound = create->partbound;
	Relation	parent;
	PartitionKey key;
	bool		any_text = true;
	bool		differs = false;

	if (bound == NULL || bound->strategy == PARTITION_STRATEGY_HASH || create->tableElts != NIL || create->partspec != NULL || create->options != NIL ||
		create->accessMethod != NULL)
		return false;
	parent = table_openrv(linitial(create->inhRelations), AccessShareLock);
	key = RelationGetPartitionKey(parent);
	for (int i = 0; i < key->partnatts; i++)
		any_text &= key->parttypid[i] == TEXTOID || key->parttypid[i] == VARCHAROID || key->parttypid[i] == BPCHAROID || key->parttypid[i] == UUIDOID ||
			type_is_enum(key->parttypid[i]);
	/* A partition shares its parent's identity columns only from 17 on. */
	for (int i = 0; i < RelationGetDescr(parent)->natts; i++)
		differs |= TupleDescAttr(RelationGetDescr(parent), i)->attidentity != '\0';
	/* A foreign key that refers to the parent gets a constraint for each partition, and pg_upgrade names those anew. */
	for (int i = 0; parent->trigdesc != NULL && i < parent->trigdesc->numtriggers; i++)
		differs |= RI_FKey_trigger_type(parent->trigdesc->triggers[i].tgfoid) == RI_TRIGGER_PK;
	table_close(parent, AccessShareLock);
	return !differs && are_plain_bounds(bound->listdatums, any_text) && are_plain_bounds(bound->lowerdatums, any_text) &&
		are_plain_bounds(bound->upperdatums, any_text);
}

static bool
is_plain_index(IndexStmt *index)
{
	ListCell   *cell;

	foreach(cell, list_concat_copy(index->indexParams, index->indexIncludingParams))
	{
		IndexElem  *column = lfirst(cell);

		if (column->expr != NULL || column->collation != NIL || column->opclass != NIL)
			return false;
	}
	return strcmp(index->accessMethod, "btree") == 0 && index->whereClause == NULL && index->options == NIL;
}

/* A serial column has a default and a constraint.  The catalogs' row types differ, and from 16 on so do the keywords for JSON. */
static bool
is_plain_type(TypeName *name)
{
	const char *last = strVal(llast(name->names));
	Oid			type;

	if (strstr(last, "serial") != NULL || strncmp(last, "json_", strlen("json_")) == 0 || strcmp(last, "merge_action") == 0)
		return false;
	type = LookupTypeNameOid(NULL, name, true);
	if (OidIsValid(get_element_type(type)))
		type = get_element_type(type);
	return type >= FirstNormalObjectId || (OidIsValid(type) && !type_is_rowtype(type));
}

/* Without a default or a constraint. */
static bool
adds_plain_columns(AlterTableStmt *alter)
{
	ListCell   *cell;

	foreach(cell, alter->cmds)
	{
		AlterTableCmd *command = lfirst(cell);
		ColumnDef  *column = (ColumnDef *) command->def;

		if (command->subtype != AT_AddColumn || column->constraints != NIL || column->collClause != NULL || column->compression != NULL ||
			tm_names_storage(column) || !is_plain_type(column->typeName))
			return false;
	}
	return alter->objtype == OBJECT_TABLE;
}

/* Any version repeats this statement, so that a RESET that came too early can be taken back. */
bool
tm_sets_major_upgrade(Node *tree)
{
	const char *name = IsA(tree, AlterDatabaseSetStmt) ? ((AlterDatabaseSetStmt *) tree)->setstmt->name : NULL;

	return name != NULL && strcmp(name, SETTING) == 0;
}

static bool
means_the_same_everywhere(Node *tree)
{
	switch (nodeTag(tree))
	{
		case T_CreateStmt:
			return is_plain_partition((CreateStmt *) tree);
		case T_IndexStmt:
			return is_plain_index((IndexStmt *) tree);
		case T_AlterTableStmt:
			return adds_plain_columns((AlterTableStmt *) tree);
		case T_DropStmt:
			return (((DropStmt *) tree)->removeType == OBJECT_TABLE || ((DropStmt *) tree)->removeType == OBJECT_INDEX) &&
				((DropStmt *) tree)->behavior == DROP_RESTRICT;
		case T_RefreshMatViewStmt:
			return true;
		default:
			return tm_sets_major_upgrade(tree);
	}
}

/* For a statement that the standby is to repeat. */
void
tm_check_across_versions(TmStatement *statement)
{
	if (tm_major_upgrade_is_on() && !(means_the_same_everywhere(statement->tree) && has_common_tokens(statement->sql)))
		tm_refuse(psprintf("this %s during an upgrade of PostgreSQL", CreateCommandName(statement->tree)),
				  "The standby may run another major version, in which it could mean something else.",
				  "Run it once tidemark.major_upgrade has been reset. Until then you can create partitions with plain bounds, "
				  "create B-tree indexes on columns, add columns with no default or constraint, and drop or truncate tables.");
}

static bool
finds(const char *query)
{
	bool		found;

	SPI_connect();
	found = SPI_execute(query, true, 1) == SPI_OK_SELECT && SPI_processed > 0;
	SPI_finish();
	return found;
}

static void
refuse_upgrade(const char *when, const char *hint)
{
	ereport(ERROR,
			(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
			 errmsg("cannot upgrade PostgreSQL %s", when),
			 errhint("Nothing was changed. %s", hint)));
}

/*
 * pg_upgrade drops the log and the slot.  A primary's twin would have to be copied
 * again if it lacked some of that, and a former primary could not list what it has lost.
 */
static void
require_upgradable(void)
{
	TupleDesc	columns;

	if (get_database_oid(tm_database, true) != MyDatabaseId || tm_read_singleton("node", &columns) == NULL)
		return;
	if (tm_read_singleton("major", &columns) == NULL)
		refuse_upgrade("before Tidemark's own upgrade has ended", "Start this server and its agent, and run \"tidemark upgrade\".");
	if (!tm_major_upgrade_is_on())
		refuse_upgrade("while Tidemark's primary takes every schema change",
					   psprintf("Run ALTER DATABASE %s SET " SETTING " = on on the primary, and wait until this server has it.", quote_identifier(tm_database)));
	if (finds("SELECT FROM tidemark.node JOIN tidemark.reigns USING (reign) WHERE side = 'standby' AND todo IS NOT NULL"))
		refuse_upgrade("on a server that has not rejoined Tidemark's standby", "Start it, and run \"tidemark rejoin\".");
	/* pg_upgrade forgets whether a dropped column was passed by value, and its values would be taken for pointers. */
	if (finds("SELECT FROM tidemark.node, tidemark.dropped_columns WHERE side = 'standby' AND state = 'h'"))
		refuse_upgrade("while the standby's history needs the values of a dropped column",
					   "Start it, resume the standby, and wait until retention.history has passed since that column was dropped.");
	if (finds("SELECT FROM tidemark.node WHERE side = 'primary' AND (NOT EXISTS (SELECT FROM tidemark.log_end) OR EXISTS (SELECT FROM tidemark.overflow))"))
		refuse_upgrade("on a server of Tidemark's primary whose last commits may be in no sync point",
					   "Start it, stop the applications, and shut it down cleanly once tidemark.all_is_published() is true there.");
}

static void
on_executor_start(QueryDesc *query, int flags)
{
	static bool checked;

	if (!checked)
	{
		checked = true;
		require_upgradable();
	}
	(next_executor_start ? next_executor_start : standard_ExecutorStart) (query, flags);
}

void
tm_major_init(void)
{
	static bool unused;

	DefineCustomBoolVariable("tidemark.major_upgrade", "Lets the twins run different major versions of PostgreSQL, and refuses most schema changes.",
							 "It counts only if it is set with ALTER DATABASE.", &unused, false, PGC_SUSET, GUC_DISALLOW_IN_FILE, NULL, NULL, NULL);
	if (IsBinaryUpgrade)
	{
		next_executor_start = ExecutorStart_hook;
		ExecutorStart_hook = on_executor_start;
	}
}
