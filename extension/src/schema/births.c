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
 * afterwards.  Where it has not worked, the table's rows are sent after all.
 *
 * The standby must not evaluate the default, which may be txid_current().  It
 * adds the column with the birth value as its default, so that any constraint or
 * index of the same statement sees that value, and then stores the real default.
 */
#include "postgres.h"

#include "access/table.h"
#include "access/tableam.h"
#include "access/tupdesc_details.h"
#include "access/xact.h"
#include "catalog/heap.h"
#include "catalog/namespace.h"
#include "catalog/pg_attrdef.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "nodes/makefuncs.h"
#include "nodes/nodeFuncs.h"
#include "optimizer/optimizer.h"
#include "parser/parse_type.h"
#include "rewrite/rewriteHandler.h"
#include "storage/bufmgr.h"
#include "utils/builtins.h"
#include "utils/json.h"
#include "utils/lsyscache.h"
#include "utils/snapmgr.h"
#include "utils/typcache.h"

#include "rows/registry.h"
#include "rows/scan.h"
#include "schema/schema.h"
#include "tidemark.h"

PG_FUNCTION_INFO_V1(tidemark_birth_value);

/* The standby looks this far for a row whose new columns it can check. */
#define SAMPLE_PAGES 32

/* A table as it was before a statement that adds columns to it. */
typedef struct Widened
{
	Oid			relid;
	int			natts;
	Oid			file;
} Widened;

typedef struct Birth
{
	Oid			relid;
	AttrNumber	attnum;
	TmBytes		text;
} Birth;

/* The default that a replayed statement had for a column, or NULL if that comes from its domain. */
typedef struct RealDefault
{
	const char *column;
	Node	   *expression;
} RealDefault;

static Constraint *
constraint_of(ColumnDef *column, ConstrType type)
{
	ListCell   *cell;

	foreach(cell, column->constraints)
		if (lfirst_node(Constraint, cell)->contype == type)
			return lfirst(cell);
	return NULL;
}

static List *
added_columns(Node *tree)
{
	List	   *columns = NIL;
	ListCell   *cell;

	if (IsA(tree, AlterTableStmt))
		foreach(cell, ((AlterTableStmt *) tree)->cmds)
			if (lfirst_node(AlterTableCmd, cell)->subtype == AT_AddColumn)
				columns = lappend(columns, lfirst_node(AlterTableCmd, cell)->def);
	return columns;
}

static FuncCandidateList
functions_named(List *name)
{
	return FuncnameGetCandidates(name, -1, NIL, false, false, false, true);
}

/* Does a raw expression name a volatile function, or hold a constant that is too long? */
static bool
rules_out_birth(Node *node, void *context)
{
	if (node == NULL)
		return false;
	if (IsA(node, A_Const) && !((A_Const *) node)->isnull && IsA(&((A_Const *) node)->val, String))
		return strlen(strVal(&((A_Const *) node)->val)) > TM_MAX_BIRTH_BYTES;
	if (IsA(node, FuncCall))
		for (FuncCandidateList f = functions_named(((FuncCall *) node)->funcname); f != NULL; f = f->next)
			if (OidIsValid(f->oid) && func_volatile(f->oid) == PROVOLATILE_VOLATILE)
				return true;
	return raw_expression_tree_walker(node, rules_out_birth, context);
}

/* Is PostgreSQL likely to add this column without rewriting the table?  A name that is no type is a kind of serial. */
bool
tm_may_have_birth(ColumnDef *column)
{
	Oid			type = LookupTypeNameOid(NULL, column->typeName, true);
	Constraint *given = constraint_of(column, CONSTR_DEFAULT);

	if (!OidIsValid(type) || DomainHasConstraints(type) ||
		constraint_of(column, CONSTR_IDENTITY) != NULL || constraint_of(column, CONSTR_GENERATED) != NULL)
		return false;
	return given != NULL ? !rules_out_birth(given->raw_expr, NULL) : !contain_volatile_functions(get_typdefault(type));
}

/* Notes a tracked table before a statement gives its rows a value in a new column.  The caller has locked it. */
void
tm_expect_births(TmStatement *statement, Oid relid)
{
	Relation	rel = table_open(relid, NoLock);
	Widened    *table = palloc(sizeof(Widened));

	*table = (Widened) {relid, RelationGetNumberOfAttributes(rel), rel->rd_rel->relfilenode};
	statement->widened = lappend(statement->widened, table);
	table_close(rel, NoLock);
}

static bool
has_a_row(Relation rel)
{
	Snapshot	snapshot = RegisterSnapshot(GetLatestSnapshot());
	TmScan	   *scan = tm_scan_begin(rel, snapshot);
	bool		found = tm_scan_next(scan);

	tm_scan_end(scan);
	UnregisterSnapshot(snapshot);
	return found;
}

/* The room that a table's birth values would take in its identity with one more. */
static int
bytes_with(TmChange *change, Oid relid, TmBytes text)
{
	int			bytes = tm_identity_of(relid)->births.length + text.length + TM_ENTRY_OVERHEAD;
	ListCell   *cell;

	foreach(cell, change->births)
		if (((Birth *) lfirst(cell))->relid == relid)
			bytes += ((Birth *) lfirst(cell))->text.length + TM_ENTRY_OVERHEAD;
	return bytes;
}

typedef enum Finding
{
	NOTHING_TO_FIND,			/* the table had that column already, or has no rows */
	FOUND,
	MUST_SEND_ROWS
} Finding;

/* Reads what the table's rows hold in a new column.  Needs the fixed settings. */
static Finding
find_birth(TmChange *change, Widened *table, Relation rel, Birth *birth)
{
	TupleDesc	desc = RelationGetDescr(rel);
	Form_pg_attribute attribute;
	TmColumn	column = {0};

	if (birth->attnum == InvalidAttrNumber)
		return MUST_SEND_ROWS;	/* an event trigger has removed it */
	if (birth->attnum <= table->natts || RelationGetNumberOfBlocks(rel) == 0)
		return NOTHING_TO_FIND;
	attribute = TupleDescAttr(desc, birth->attnum - 1);
	if (!attribute->atthasmissing)
		return rel->rd_rel->relfilenode == table->file ? FOUND : MUST_SEND_ROWS;

	/* That the standby can read such a value back is checked with the table's first rows, by tm_admit_table. */
	tm_describe_column(&column, attribute, CurrentMemoryContext);
	if (column.doubtful && !has_a_row(rel))
		return NOTHING_TO_FIND;
	birth->text = tm_text_of(&column, desc->constr->missing[birth->attnum - 1].am_value);
	if (birth->text.length > TM_MAX_BIRTH_BYTES || !tm_births_fit(bytes_with(change, table->relid, birth->text), desc->natts))
		return MUST_SEND_ROWS;
	return FOUND;
}

static bool
is_same_value(TmBytes a, TmBytes b)
{
	return a.data == NULL || b.data == NULL ? a.data == b.data : tm_bytes_equal(a, b);
}

/* Could an event trigger have given the name of one of the statement's new columns to another column? */
static bool
names_may_have_moved(TmChange *change, TmStatement *statement)
{
	bool		is_later = false;
	ListCell   *cell;

	foreach(cell, change->statements)
	{
		Node	   *tree = ((TmStatement *) lfirst(cell))->tree;

		if (is_later && tree != NULL &&
			((IsA(tree, RenameStmt) && ((RenameStmt *) tree)->renameType == OBJECT_COLUMN) || tm_has_subcommand(tree, AT_DropColumn)))
			return true;
		is_later |= lfirst(cell) == statement;
	}
	return false;
}

/*
 * Finds one column's birth value in each table.  The standby gives them all the
 * same, so a table that has another must have its rows sent.  Returns NULL if no
 * table has any.
 */
static Birth *
find_births_of(TmChange *change, TmStatement *statement, const char *name)
{
	Birth	   *first = NULL;
	ListCell   *cell;

	foreach(cell, statement->widened)
	{
		Widened    *table = lfirst(cell);
		Birth	   *birth = palloc0(sizeof(Birth));
		Relation	rel;
		Finding		finding;

		if (!tm_keeps_stored_rows(change, table->relid))
			continue;
		*birth = (Birth) {table->relid, get_attnum(table->relid, name)};
		rel = table_open(table->relid, NoLock);
		finding = names_may_have_moved(change, statement) ? MUST_SEND_ROWS : find_birth(change, table, rel, birth);
		table_close(rel, NoLock);
		if (finding == MUST_SEND_ROWS || (finding == FOUND && first != NULL && !is_same_value(first->text, birth->text)))
			tm_end_generation(change, table->relid, TM_ROWS_SENT);
		else if (finding == FOUND)
		{
			first = first ? first : birth;
			if (birth->text.data != NULL)
				change->births = lappend(change->births, birth);
		}
	}
	return first;
}

/* Does PostgreSQL work out this new column's default once, whether or not the table has rows? */
static bool
has_computed_default(ColumnDef *column)
{
	Constraint *given = constraint_of(column, CONSTR_DEFAULT);

	return tm_gives_value(column) && tm_may_have_birth(column) && (given == NULL || !IsA(given->raw_expr, A_Const));
}

/*
 * Once the statement has run: notes its birth values in the change, and as JSON for its record.
 * A computed default may fail on the standby or in a restore.  So if no row needs it, they add the
 * column with NULL.
 */
void
tm_find_births(TmChange *change, TmStatement *statement)
{
	StringInfoData json;
	int			level;
	ListCell   *cell;

	if (added_columns(statement->tree) == NIL || ((AlterTableStmt *) statement->tree)->objtype != OBJECT_TABLE)
		return;
	CommandCounterIncrement();
	level = tm_fix_settings();
	initStringInfo(&json);
	foreach(cell, added_columns(statement->tree))
	{
		ColumnDef  *column = lfirst(cell);
		Birth	   *birth = tm_gives_value(column) ? find_births_of(change, statement, column->colname) : NULL;

		if (birth == NULL && !has_computed_default(column))
			continue;
		appendStringInfoChar(&json, json.len == 0 ? '{' : ',');
		escape_json(&json, column->colname);
		appendStringInfo(&json, ":%s", birth && birth->text.data ? psprintf("\"%s\"", tm_to_base64(birth->text)) : "null");
	}
	tm_restore_settings(level);
	statement->births = json.len > 0 ? psprintf("%s}", json.data) : NULL;
}

/* Stores a table's new birth values in its identity, once its new columns have their ids. */
void
tm_settle_births(TmChange *change, Oid relid)
{
	ListCell   *cell;

	foreach(cell, change->births)
	{
		Birth	   *birth = lfirst(cell);

		if (birth->relid == relid && tm_keeps_stored_rows(change, relid))
		{
			TmIdentity *identity = tm_identity_of(relid);

			if (identity->column_ids[birth->attnum - 1] == 0)
				continue;		/* an event trigger has dropped it again */
			tm_add_birth(identity, identity->column_ids[birth->attnum - 1], birth->text);
			tm_identity_store(identity);
		}
	}
}

/* birth_value(NULL::type, base64) gives the value that has this text in an image. */
Datum
tidemark_birth_value(PG_FUNCTION_ARGS)
{
	FormData_pg_attribute attribute = {.atttypid = get_fn_expr_argtype(fcinfo->flinfo, 0),.atttypmod = -1};
	TmColumn	column = {0};
	Datum		value;
	int			level;

	if (PG_ARGISNULL(1))
		PG_RETURN_NULL();

	/* It skips the checks of a domain, so it is not for an application's queries. */
	if (!tm_is_replaying())
		ereport(ERROR,
				(errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
				 errmsg("tidemark.birth_value() can be called only by a statement that is replayed")));
	level = tm_fix_settings();
	tm_describe_column(&column, &attribute, CurrentMemoryContext);
	value = tm_parse_value(&column, tm_from_base64(text_to_cstring(PG_GETARG_TEXT_PP(1))));
	tm_restore_settings(level);
	return value;
}

static Node *
string_constant(char *string)
{
	A_Const    *constant = makeNode(A_Const);

	constant->isnull = string == NULL;
	constant->location = -1;
	if (string != NULL)
		constant->val.sval = *makeString(string);
	return (Node *) constant;
}

static List *
stand_in_name(void)
{
	return list_make2(makeString("tidemark"), makeString("birth_value"));
}

/* On the standby: has a raw statement add its columns with their birth values.  Pass the result to tm_store_real_defaults. */
List *
tm_substitute_births(Node *tree, JsonbContainer *births)
{
	List	   *real_defaults = NIL;
	ListCell   *cell;

	foreach(cell, births ? added_columns(tree) : NIL)
	{
		ColumnDef  *column = lfirst(cell);
		JsonbValue *birth = getKeyJsonValueFromContainer(births, column->colname, strlen(column->colname), NULL);
		Constraint *given = constraint_of(column, CONSTR_DEFAULT);
		RealDefault *real = palloc(sizeof(RealDefault));
		TypeCast   *typed_null = makeNode(TypeCast);
		char	   *base64;

		if (birth == NULL)
			continue;
		if (given == NULL)
		{
			given = makeNode(Constraint);
			given->contype = CONSTR_DEFAULT;
			given->location = -1;
			column->constraints = lappend(column->constraints, given);
		}
		*real = (RealDefault) {column->colname, given->raw_expr};
		real_defaults = lappend(real_defaults, real);

		base64 = birth->type == jbvString ? pnstrdup(birth->val.string.val, birth->val.string.len) : NULL;
		typed_null->arg = string_constant(NULL);
		typed_null->typeName = copyObject(column->typeName);
		typed_null->location = -1;
		given->raw_expr = (Node *) makeFuncCall(stand_in_name(), list_make2(typed_null, string_constant(base64)), COERCE_EXPLICIT_CALL, -1);
	}
	return real_defaults;
}

static bool
calls_stand_in(Node *node, void *context)
{
	if (node != NULL && IsA(node, FuncExpr) && ((FuncExpr *) node)->funcid == functions_named(stand_in_name())->oid)
		return true;
	return expression_tree_walker(node, calls_stand_in, context);
}

/* The same statement may have gone on to set another default, which then stays. */
static void
store_real_default(Oid relid, AttrNumber attnum, Node *expression)
{
	Relation	rel = table_open(relid, AccessExclusiveLock);
	RawColumnDefault raw = {.attnum = attnum,.raw_default = copyObject(expression)};

	if (TupleDescAttr(RelationGetDescr(rel), attnum - 1)->atthasdef && calls_stand_in(build_column_default(rel, attnum), NULL))
	{
		RemoveAttrDefault(relid, attnum, DROP_RESTRICT, true, true);
		CommandCounterIncrement();
		if (expression != NULL)
			AddRelationNewConstraints(rel, list_make1(&raw), NIL, false, true, false, NULL);
		CommandCounterIncrement();
	}
	table_close(rel, NoLock);
}

/* Gives each column that the replayed statement has added, in any table, the default that it has on the primary. */
void
tm_store_real_defaults(TmStatement *replayed, List *real_defaults)
{
	ListCell   *added;
	ListCell   *cell;

	if (real_defaults != NIL)
		CommandCounterIncrement();
	foreach(cell, real_defaults)
	{
		RealDefault *real = lfirst(cell);

		foreach(added, replayed->altered)
		{
			ObjectAddress *column = lfirst(added);

			if (column->classId == RelationRelationId && column->objectSubId == get_attnum(column->objectId, real->column) &&
				column->objectSubId > 0)
				store_real_default(column->objectId, column->objectSubId, real->expression);
		}
	}
}

/*
 * On the standby: makes sure that a row has its birth value in each column whose id
 * is above "known".  An operator's replacement of the statement could give it another.
 */
void
tm_check_births(Oid relid, int32 known)
{
	Relation	rel = table_open(relid, AccessShareLock);
	Snapshot	snapshot = RegisterSnapshot(GetLatestSnapshot());
	TmScan	   *scan = rel->rd_tableam == GetHeapamTableAmRoutine() ? tm_scan_pages(rel, snapshot, 0, SAMPLE_PAGES) : tm_scan_begin(rel, snapshot);
	TmLayout   *layout = scan->layout;
	int			level = tm_fix_settings();

	if (tm_scan_next(scan))
	{
		TmRow		row = tm_row_of(scan->slot);

		for (TmColumn *column = layout->columns; column < layout->columns + layout->ncolumns; column++)
			if (column->id > known &&
				!is_same_value(column->birth, row.nulls[column->index] ? (TmBytes) {0} : tm_text_of(column, row.values[column->index])))
				ereport(ERROR,
						(errcode(ERRCODE_TM_DIVERGED),
						 errmsg("the rows of \"%s\" have another value in the new column \"%s\" than on the primary",
								RelationGetRelationName(rel), get_attname(relid, column->index + 1, false)),
						 errtable(rel)));
	}
	tm_restore_settings(level);
	tm_scan_end(scan);
	UnregisterSnapshot(snapshot);
	table_close(rel, NoLock);
}
