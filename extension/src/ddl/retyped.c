/*
 * retyped.c
 *		Lets a transaction store values of a type that it has changed.
 *
 * A batch can be rolled back, and an index keeps the entries of a transaction
 * that was.  It goes on comparing them, by the type as it was before.  An entry
 * with an enum label or a field that no longer exists then fails every
 * comparison, and one that was placed while a field was missing is out of order.
 * So before a batch stores such a value, the indexes that could take it in are
 * rebuilt into new files, which a rollback discards.
 *
 * A client's transaction on the primary is treated in the same way.  The twin
 * never sees what was rolled back, so after a handoff it would accept rows that
 * the former primary's spoiled index cannot take.
 *
 * That also makes it safe to use a new enum label in the transaction that added
 * it, which PostgreSQL forbids for this very reason.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/index.h"
#include "catalog/pg_enum.h"
#include "catalog/pg_inherits.h"
#include "common/string.h"
#include "mb/pg_wchar.h"
#include "miscadmin.h"
#include "nodes/nodeFuncs.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/typcache.h"

#include "apply/apply.h"
#include "ddl/ddl.h"
#include "image/image.h"
#include "tables/tables.h"

/* The enum labels that this transaction added, in UTF-8. */
static List *new_labels;

/* The OIDs of the row types to which it added a field, or from which it dropped one. */
static List *reshaped_types;

/* Those that have lost a field since tm_hide_past_of_narrowed_types was last called. */
static List *narrowed_types;

/* A column that may be getting another type, and the fields that its values had. */
typedef struct FormerFields
{
	Oid			relid;
	AttrNumber	column;
	char	   *fields;
} FormerFields;

/* Those that were noted since that call. */
static List *former_fields;

/* On the primary: the numbers of the index files that were made since a row type last changed. */
static List *fresh_files;

static bool
may_hold_new_label(const char *delta, int length)
{
	ListCell   *cell;

	foreach(cell, new_labels)
	{
		const char *label = lfirst(cell);

		/* An array or a composite value would escape these, and a value that UTF-8 cannot carry keeps its encoding. */
		if (strpbrk(label, "\"\\") != NULL || (GetDatabaseEncoding() != PG_UTF8 && !pg_is_ascii(label)) ||
			memmem(delta, length, label, strlen(label)) != NULL)
			return true;
	}
	return false;
}

static bool
holds_changed_type(Oid type, bool may_be_new_label)
{
	ListCell   *cell;

	foreach(cell, tm_types_within(type))
		if (list_member_oid(reshaped_types, lfirst_oid(cell)) || (may_be_new_label && type_is_enum(lfirst_oid(cell))))
			return true;
	return false;
}

/*
 * Could the delta leave an entry in this index that a rollback would spoil?  The
 * index's own descriptor does not tell, since it may name only "anyrange".
 */
static bool
is_at_risk(Relation rel, Relation index, bool delta_has_label)
{
	bool		holds = false;
	ListCell   *cell;

	for (int i = 0; i < IndexRelationGetNumberOfAttributes(index); i++)
	{
		AttrNumber	column = index->rd_index->indkey.values[i];

		if (column > 0)
			holds |= holds_changed_type(TupleDescAttr(RelationGetDescr(rel), column - 1)->atttypid, delta_has_label);
	}

	/* An expression can give a label that is nowhere in the row.  The dummies have its type, and call nothing. */
	foreach(cell, RelationGetDummyIndexExpressions(index))
		holds |= holds_changed_type(exprType(lfirst(cell)), new_labels != NIL);
	return holds;
}

static void
before_delta(int64 table_id, const char *delta, int length)
{
	Relation	rel = tm_open_table(table_id, RowExclusiveLock);
	bool		has_label = may_hold_new_label(delta, length);
	ListCell   *cell;

	foreach(cell, RelationGetIndexList(rel))
	{
		Relation	index = index_open(lfirst_oid(cell), AccessShareLock);
		bool		is_new = index->rd_createSubid != InvalidSubTransactionId ||
			index->rd_firstRelfilelocatorSubid != InvalidSubTransactionId;
		bool		rebuilds = !is_new && is_at_risk(rel, index, has_label);

		index_close(index, AccessShareLock);
		if (!rebuilds)
			continue;
		XactReadOnly = true;	/* for the index's expressions */
		tm_rebuild_index(lfirst_oid(cell), true, rel->rd_rel->relpersistence);
		XactReadOnly = false;
		CommandCounterIncrement();
	}
	table_close(rel, NoLock);
}

/*
 * PostgreSQL lets a type lose the field in which alone two unique values differ.
 * The standby could not store both rows again, so the rebuild checks them.  An
 * index that calls an application's function may hold conflicts of its own.
 */
static void
rebuild_on_primary(Relation rel, Oid index, bool runs_code)
{
	MemoryContext memory = CurrentMemoryContext;
	char	   *name = get_rel_name(index);

	PG_TRY();
	{
		tm_rebuild_index(index, runs_code, rel->rd_rel->relpersistence);
	}
	PG_CATCH();
	{
		if (geterrcode() != ERRCODE_UNIQUE_VIOLATION && geterrcode() != ERRCODE_EXCLUSION_VIOLATION)
			PG_RE_THROW();
		MemoryContextSwitchTo(memory);
		FlushErrorState();
		tm_refuse(psprintf("a change to a type that makes entries of index \"%s\" conflict", name),
				  "The rows differed only in a field that is gone, and the standby could not store them all.",
				  "Change or delete such rows first, or drop the index.");
	}
	PG_END_TRY();
}

/*
 * A client can roll back to a savepoint, so it is not enough that an index's
 * file is new in this transaction.  It must be newer than the type's shape.  An
 * invalid index is left alone, since a rebuild would make it valid.
 *
 * A rebuild runs the index's functions as the table's owner, in a session that
 * can bend them.  So another role cannot have such an index rebuilt, and may not
 * write to its table.
 */
static void
renew_files(Relation rel, bool writes)
{
	ListCell   *cell;

	foreach(cell, RelationGetIndexList(rel))
	{
		Relation	index = index_open(lfirst_oid(cell), AccessShareLock);
		bool		rebuilds = index->rd_index->indisvalid && !list_member_oid(fresh_files, index->rd_rel->relfilenode) &&
			is_at_risk(rel, index, false);
		bool		in_use = index->rd_refcnt > 1;
		bool		runs_code;
		bool		may_rebuild;
		MemoryContext caller;

		index_close(index, AccessShareLock);
		if (!rebuilds)
			continue;
		runs_code = list_member_oid(tm_indexes_with_code(rel, tm_layout(rel)), lfirst_oid(cell));
		may_rebuild = tm_owns_relation(RelationGetRelid(rel)) || !runs_code;
		if (!may_rebuild && !writes)
			continue;
		if (!may_rebuild || in_use)
			tm_refuse(psprintf("a change to a type in index \"%s\" together with this use of its table", get_rel_name(lfirst_oid(cell))),
					  "The index must be rebuilt first, or a rollback would spoil it. But a running query uses it, or it calls functions for another role.",
					  "Change the type in a transaction of its own.");
		rebuild_on_primary(rel, lfirst_oid(cell), runs_code);
		CommandCounterIncrement();
		index = index_open(lfirst_oid(cell), AccessShareLock);
		caller = MemoryContextSwitchTo(TopTransactionContext);
		fresh_files = lappend_oid(fresh_files, index->rd_rel->relfilenode);
		MemoryContextSwitchTo(caller);
		index_close(index, AccessShareLock);
	}
}

/* Has this transaction changed a row type? */
bool
tm_has_new_shapes(void)
{
	return reshaped_types != NIL;
}

/* On the primary, call this before a query stores rows in a table or in its heirs. */
void
tm_protect_indexes(Oid relid)
{
	ListCell   *cell;

	foreach(cell, find_all_inheritors(relid, NoLock, NULL))
	{
		Relation	rel = tm_table_id(lfirst_oid(cell)) != 0 ? try_table_open(lfirst_oid(cell), AccessShareLock) : NULL;

		if (rel == NULL)
			continue;
		if (rel->rd_rel->relkind == RELKIND_RELATION)
			renew_files(rel, true);
		table_close(rel, AccessShareLock);
	}
}

/*
 * Call this for a table whose rows a schema change has just logged again, and
 * which it has locked.  By the time of a write its indexes may be in use, as in
 * a loop over its rows.  That leaves to tm_protect_indexes only the tables that
 * have the type in an index's expression alone.
 */
void
tm_protect_indexes_early(Oid relid)
{
	Relation	rel;

	if (reshaped_types == NIL)
		return;
	rel = table_open(relid, AccessShareLock);
	renew_files(rel, false);
	table_close(rel, AccessShareLock);
}

static void
forget_changes(void *arg)
{
	fresh_files = NIL;
	new_labels = NIL;
	reshaped_types = NIL;
	narrowed_types = NIL;
	former_fields = NIL;
	tm_before_delta = NULL;
}

static void
watch_deltas(void)
{
	MemoryContextCallback *at_end;

	if (tm_before_delta != NULL)
		return;
	at_end = MemoryContextAllocZero(TopTransactionContext, sizeof(MemoryContextCallback));
	at_end->func = forget_changes;
	MemoryContextRegisterResetCallback(TopTransactionContext, at_end);
	tm_before_delta = before_delta;
}

/* Call this after a label was added or renamed.  A renamed one may be new. */
void
tm_allow_new_label(AlterEnumStmt *alter)
{
	const char *label = alter->newVal;
	MemoryContext caller;

	if (alter->oldVal != NULL && new_labels == NIL)
		return;
	watch_deltas();
	caller = MemoryContextSwitchTo(TopTransactionContext);
	new_labels = lappend(new_labels, pstrdup(pg_server_to_any(label, strlen(label), PG_UTF8)));
	MemoryContextSwitchTo(caller);
	AtEOXact_Enum();
}

/* Call this when a composite type, a table or a view gains or loses a column. */
void
tm_allow_new_shape(Oid relid)
{
	Oid			type = get_rel_type_id(relid);
	MemoryContext caller;

	watch_deltas();
	caller = MemoryContextSwitchTo(TopTransactionContext);
	reshaped_types = list_append_unique_oid(reshaped_types, type);
	fresh_files = NIL;
	MemoryContextSwitchTo(caller);
}

/* Call this when it loses a column, or a column loses its name. */
void
tm_note_lost_field(Oid relid)
{
	Oid			type = get_rel_type_id(relid);
	MemoryContext caller;

	watch_deltas();
	caller = MemoryContextSwitchTo(TopTransactionContext);
	narrowed_types = list_append_unique_oid(narrowed_types, type);
	MemoryContextSwitchTo(caller);
}

/* The names of the fields within a type's values, in their order and nesting.  Empty if it has none. */
static char *
fields_within(Oid type)
{
	StringInfoData names;
	TupleDesc	fields;

	type = getBaseType(type);
	if (type_is_array(type))
		return fields_within(get_element_type(type));
	if (type_is_multirange(type))
		return fields_within(get_multirange_range(type));
	if (type_is_range(type))
		return fields_within(get_range_subtype(type));
	if (get_typtype(type) != TYPTYPE_COMPOSITE)
		return "";
	fields = lookup_rowtype_tupdesc_copy(type, -1);
	initStringInfo(&names);
	for (int i = 0; i < fields->natts; i++)
		if (!TupleDescAttr(fields, i)->attisdropped)
			appendStringInfo(&names, "%s(%s)", quote_identifier(NameStr(TupleDescAttr(fields, i)->attname)),
							 fields_within(TupleDescAttr(fields, i)->atttypid));
	return names.data;
}

/* Call this from the hook for an altered column.  The caches still have its former type. */
void
tm_note_retyped_column(Oid relid, AttrNumber column)
{
	Oid			type = get_atttype(relid, column);
	MemoryContext caller;
	FormerFields *former;

	if (!OidIsValid(type))
		return;
	watch_deltas();
	caller = MemoryContextSwitchTo(TopTransactionContext);
	former = palloc(sizeof(FormerFields));
	*former = (FormerFields) {relid, column, fields_within(type)};
	former_fields = lappend(former_fields, former);
	MemoryContextSwitchTo(caller);
}

/*
 * The text of a composite value gives its fields by position.  Once one has been
 * dropped and another added, a value from history would fit the type again, in
 * the wrong places.  The same goes for a name that passes to another field.  So
 * tidemark.at is told to refuse the time before batch u for each table that
 * stores a type which has just lost a field, or a field's name, and for each one
 * with a column whose new type has other fields than the old.
 */
void
tm_hide_past_of_narrowed_types(int64 u)
{
	ListCell   *type;
	ListCell   *table;
	ListCell   *cell;

	foreach(cell, former_fields)
	{
		FormerFields *former = lfirst(cell);
		Oid			present = get_atttype(former->relid, former->column);
		char	   *fields = OidIsValid(present) ? fields_within(present) : "";

		if (*fields != '\0' && strcmp(fields, former->fields) != 0)
			tm_note_regrouping(lcons_oid(former->relid, tm_ancestors(former->relid)), u);
	}
	former_fields = NIL;
	foreach(type, narrowed_types)
		foreach(table, tm_query_oids("SELECT tidemark.tables_using(ARRAY[$1])", lfirst_oid(type)))
			tm_note_regrouping(lcons_oid(lfirst_oid(table), tm_ancestors(lfirst_oid(table))), u);
	narrowed_types = NIL;
}
