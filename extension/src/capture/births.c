/*
 * births.c
 *		Lets ADD COLUMN with a default log no rows.
 *
 * PostgreSQL evaluates a default that is not volatile once, and lets it stand
 * for the column in every row that exists.  Its text becomes the column's birth
 * value.  An image has no entry for a column that equals its birth value, so no
 * image changes.  The value is kept with the table's identity, because a rewrite
 * on either side clears pg_attribute.attmissingval.
 *
 * The parse tree only suggests that this will work, and the catalog decides
 * afterwards.  If it has not worked, the old rows can no longer be logged.  So it
 * is tried only on tables whose generation could then be ended.
 *
 * The standby must not evaluate the default, which may be txid_current().  It is
 * sent the value as a literal: see tm_postpone_defaults.
 */
#include "postgres.h"

#include "access/heapam.h"
#include "access/table.h"
#include "access/tupdesc_details.h"
#include "access/xact.h"
#include "catalog/namespace.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_proc.h"
#include "commands/extension.h"
#include "nodes/nodeFuncs.h"
#include "optimizer/optimizer.h"
#include "parser/parse_type.h"
#include "utils/builtins.h"
#include "utils/guc.h"
#include "utils/json.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"
#include "utils/typcache.h"

#include "capture/capture.h"
#include "image/image.h"
#include "tables/tables.h"

/*
 * A table's identity must fit into one page, since the decoder cannot read values out of
 * line.  A birth value stays for good, so together they leave room for the ids of all the
 * 1,600 columns that the table may get later, and for its binding and its parents.
 */
#define MAX_BIRTH_BYTES 900

/* A table as it was before a statement that adds columns to it. */
typedef struct Widened
{
	Oid			relid;
	Oid			file;
} Widened;

typedef struct Birth
{
	Oid			relid;
	AttrNumber	attnum;
	TmBytes		text;
	char	   *literal;		/* NULL if the rows have NULL */
} Birth;

static List *
added_columns(AlterTableStmt *alter)
{
	List	   *columns = NIL;
	ListCell   *cell;

	foreach(cell, alter->cmds)
		if (lfirst_node(AlterTableCmd, cell)->subtype == AT_AddColumn)
			columns = lappend(columns, lfirst_node(AlterTableCmd, cell)->def);
	return columns;
}

static bool
names_volatile_function(Node *node, void *context)
{
	if (node == NULL)
		return false;
	if (IsA(node, FuncCall))
		for (FuncCandidateList f = FuncnameGetCandidates(((FuncCall *) node)->funcname, -1, NIL, false, false, false, true); f != NULL; f = f->next)
			if (OidIsValid(f->oid) && func_volatile(f->oid) == PROVOLATILE_VOLATILE)
				return true;
	return raw_expression_tree_walker(node, names_volatile_function, context);
}

/* A name that is no type is a kind of serial. */
static bool
needs_rewrite(ColumnDef *column)
{
	Oid			type = LookupTypeNameOid(NULL, column->typeName, true);
	ListCell   *cell;

	if (!OidIsValid(type) || DomainHasConstraints(type))
		return true;
	foreach(cell, column->constraints)
	{
		Constraint *constraint = lfirst(cell);

		if (constraint->contype == CONSTR_IDENTITY || constraint->contype == CONSTR_GENERATED)
			return true;
		if (constraint->contype == CONSTR_DEFAULT)
			return names_volatile_function(constraint->raw_expr, NULL);
	}
	return contain_volatile_functions(get_typdefault(type));
}

/* Is every column that the statement adds new to the whole family, and likely to need no rewrite? */
bool
tm_may_give_births(AlterTableStmt *alter, Oid relid)
{
	List	   *family = find_all_inheritors(relid, AccessExclusiveLock, NULL);
	List	   *names = NIL;
	ListCell   *cell;
	ListCell   *member;

	foreach(cell, added_columns(alter))
	{
		ColumnDef  *column = lfirst(cell);

		if (needs_rewrite(column) || list_member(names, makeString(column->colname)))
			return false;
		names = lappend(names, makeString(column->colname));
		foreach(member, family)
			if (get_attnum(lfirst_oid(member), column->colname) != InvalidAttrNumber)
				return false;
	}
	return alter->objtype == OBJECT_TABLE && !creating_extension;
}

/* Notes a tracked table before the statement.  False if it must be emptied instead. */
bool
tm_expect_births(TmStatement *statement, Oid relid)
{
	Relation	rel;
	Widened    *table;

	if (!tm_can_end_generation(relid))
		return false;
	rel = table_open(relid, NoLock);
	table = palloc(sizeof(Widened));
	*table = (Widened) {relid, rel->rd_rel->relfilenode};
	statement->widened = lappend(statement->widened, table);
	table_close(rel, NoLock);
	return true;
}

/* A literal that gives this very text under the session's settings, which the standby will have too.  NULL if there is none. */
static char *
literal_for(TmColumn *column, Datum value, TmBytes text)
{
	int			level = NewGUCNestLevel();
	char	   *literal;

	(void) set_config_option("DateStyle", "ISO", PGC_USERSET, PGC_S_SESSION, GUC_ACTION_SAVE, true, 0, false);
	(void) set_config_option("extra_float_digits", "3", PGC_USERSET, PGC_S_SESSION, GUC_ACTION_SAVE, true, 0, false);
	literal = OutputFunctionCall(&column->output, value);
	AtEOXact_GUC(false, level);
	value = InputFunctionCall(&column->input, literal, column->ioparam, column->typmod);
	return tm_bytes_equal(text, tm_text_of(column, value)) && tm_exact_utf8(literal) != NULL ? literal : NULL;
}

/* Reads what a table's rows hold in a new column.  False if they must be sent. */
static bool
find_birth(Widened *table, Relation rel, Birth *birth)
{
	TupleDesc	desc = RelationGetDescr(rel);
	TmColumn	column = {0};
	Datum		value;

	if (birth->attnum == InvalidAttrNumber || rel->rd_rel->relfilenode != table->file)
		return false;
	if (!TupleDescAttr(desc, birth->attnum - 1)->atthasmissing)
		return true;
	desc = CreateTupleDescCopyConstr(desc);
	value = desc->constr->missing[birth->attnum - 1].am_value;
	tm_describe_column(&column, TupleDescAttr(desc, birth->attnum - 1), CurrentMemoryContext);
	if (column.doubtful || !tm_has_lasting_text(column.type))
		return false;
	birth->text = tm_text_of(&column, value);
	if (birth->text.length > TM_LARGE_ABOVE || (column.extremes != 0 && tm_mentions_extreme(column.extremes, tm_server_string(birth->text))))
		return false;
	birth->literal = literal_for(&column, value, birth->text);
	return birth->literal != NULL;
}

/* Gives one for each added column, or NIL if the table's rows must be sent. */
static List *
find_births_of(Widened *table, AlterTableStmt *alter)
{
	Relation	rel = table_open(table->relid, NoLock);
	TmIdentity *identity = tm_identity_of(table->relid);
	int			bytes = 0;
	bool		found = true;
	List	   *births = NIL;
	ListCell   *cell;

	for (int i = 0; i < identity->natts; i++)
		bytes += identity->births[i] ? INTALIGN(VARSIZE(identity->births[i])) : 0;
	foreach(cell, added_columns(alter))
	{
		Birth	   *birth = palloc(sizeof(Birth));

		*birth = (Birth) {table->relid, get_attnum(table->relid, lfirst_node(ColumnDef, cell)->colname)};
		found = found && find_birth(table, rel, birth);
		bytes += birth->literal ? INTALIGN(VARHDRSZ + birth->text.length) : 0;
		births = lappend(births, birth);
	}
	table_close(rel, NoLock);
	return found && bytes <= MAX_BIRTH_BYTES ? births : NIL;
}

static char *
as_json(List *births)
{
	StringInfo	json = makeStringInfo();
	ListCell   *cell;

	foreach(cell, births)
	{
		Birth	   *birth = lfirst(cell);

		appendStringInfoChar(json, json->len == 0 ? '{' : ',');
		escape_json(json, get_attname(birth->relid, birth->attnum, false));
		appendStringInfoString(json, birth->literal ? ":" : ":null");
		if (birth->literal != NULL)
			escape_json(json, birth->literal);
	}
	appendStringInfoChar(json, '}');
	return json->data;
}

/* Could an event trigger have given the name of one of the statement's new columns to another column? */
static bool
names_may_have_moved(TmChange *change, TmStatement *statement)
{
	ListCell   *cell;

	foreach(cell, change->statements)
	{
		Node	   *tree = ((TmStatement *) lfirst(cell))->tree;

		if (lfirst(cell) != statement && tree != NULL && (IsA(tree, RenameStmt) || IsA(tree, AlterTableStmt)))
			return true;
	}
	return false;
}

/* Call this once the statement has run.  The standby gives all its tables the same values, so all keep their rows or none does. */
void
tm_find_births(TmChange *change, TmStatement *statement)
{
	bool		works = !names_may_have_moved(change, statement);
	List	   *tables = NIL;
	List	   *all = NIL;
	char	   *json = NULL;
	ListCell   *cell;

	if (statement->widened != NIL)
		CommandCounterIncrement();
	foreach(cell, statement->widened)
	{
		Widened    *table = lfirst(cell);
		List	   *births;

		if (list_member_oid(change->emptied, table->relid))
			continue;
		births = find_births_of(table, (AlterTableStmt *) statement->tree);
		json = json ? json : as_json(births);
		works = works && births != NIL && strcmp(json, as_json(births)) == 0;
		tables = lappend_oid(tables, table->relid);
		all = list_concat(all, births);
	}

	/* A custom setting may be a secret, and a birth value shows in every proof. */
	if (works && statement->read_settings == NIL)
	{
		change->births = list_concat(change->births, all);
		statement->births = json;
		return;
	}
	change->emptied = list_concat(change->emptied, tables);
	foreach(cell, tables)
		tm_end_generation(change, lfirst_oid(cell));
}

/* Format 2 allowed more birth values than leave that room.  An identity that this transaction has not written is left alone. */
static void
require_identity_in_line(Oid relid)
{
	Relation	registry = tm_open_registry();
	HeapTupleData row = {.t_self = tm_identity_of(relid)->tid};
	Buffer		buffer;
	bool		outgrown;

	if (!heap_fetch(registry, SnapshotAny, &row, &buffer, false))
		elog(ERROR, "could not find the identity of relation %u", relid);
	outgrown = HeapTupleHasExternal(&row) && TransactionIdIsCurrentTransactionId(HeapTupleHeaderGetXmin(row.t_data));
	ReleaseBuffer(buffer);
	table_close(registry, AccessShareLock);
	if (outgrown)
		tm_refuse(psprintf("so many columns in \"%s\"", get_rel_name(relid)),
				  "The list of its columns must fit into one page, together with the defaults with which they were added.",
				  "Copy the rows into a new table.");
}

/* Stores a table's new birth values in its identity, once its new columns have their ids. */
void
tm_settle_births(TmChange *change, Oid relid)
{
	ListCell   *cell;

	foreach(cell, change->births)
	{
		Birth	   *birth = lfirst(cell);
		TmIdentity *identity = birth->relid == relid && birth->literal != NULL ? tm_identity_of(relid) : NULL;

		/* A later statement of the change may have dropped the column again, or changed its text. */
		if (identity != NULL && identity->column_ids[birth->attnum - 1] != 0 && !list_member_oid(change->emptied, relid))
		{
			identity->births[birth->attnum - 1] = cstring_to_text_with_len(birth->text.data, birth->text.length);
			tm_identity_store(identity);
		}
	}
	require_identity_in_line(relid);
}
