/*
 * code.c
 *		The application's code that storing a row can call.
 *
 * Apply runs no trigger, constraint or default.  What is left are the functions
 * in a table's indexes, and the checks of domains that lie inside other types.
 * This finds them without calling any, and chooses their role and settings.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "access/transam.h"
#include "catalog/partition.h"
#include "catalog/pg_index.h"
#include "catalog/pg_language.h"
#include "catalog/pg_partitioned_table.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "miscadmin.h"
#include "nodes/nodeFuncs.h"
#include "storage/proc.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/syscache.h"
#include "utils/typcache.h"

#include "gate/gate.h"
#include "image/image.h"

/* It is cached with the layout. */
typedef struct TmCode
{
	List	   *indexes;		/* the OIDs of those that call any */
	bool		in_index;		/* for the one that is being read */
	List	   *functions;		/* those in SQL or a procedural language that an index calls */

	/* No invalidation tells of a change to these, so they hold for one transaction. */
	LocalTransactionId chosen_in;
	MemoryContext choice_memory;
	Oid			role;
	List	   *settings;
} TmCode;

/* See tm_lend_path. */
static const char *lent_path;

/* The type itself, and every type of which its values are made, at any depth. */
List *
tm_types_within(Oid type)
{
	List	   *types = list_make1_oid(type);

	for (int i = 0; i < list_length(types); i++)
	{
		Oid			holder = list_nth_oid(types, i);
		char		kind = get_typtype(holder);

		if (kind == TYPTYPE_DOMAIN)
			types = list_append_unique_oid(types, getBaseType(holder));
		else if (kind == TYPTYPE_RANGE)
			types = list_append_unique_oid(types, get_range_subtype(holder));
		else if (kind == TYPTYPE_MULTIRANGE)
			types = list_append_unique_oid(types, get_multirange_range(holder));
		else if (kind == TYPTYPE_COMPOSITE)
		{
			TupleDesc	fields = lookup_rowtype_tupdesc(holder, -1);

			for (int j = 0; j < fields->natts; j++)
				if (!TupleDescAttr(fields, j)->attisdropped)
					types = list_append_unique_oid(types, TupleDescAttr(fields, j)->atttypid);
			ReleaseTupleDesc(fields);
		}
		else if (type_is_array(holder))
			types = list_append_unique_oid(types, get_element_type(holder));
	}
	return types;
}

/* The owner of a function that is not written in C, or else InvalidOid. */
static Oid
author_of(Oid function)
{
	HeapTuple	tuple = function >= FirstNormalObjectId ? SearchSysCache1(PROCOID, ObjectIdGetDatum(function)) : NULL;
	Oid			author = InvalidOid;

	if (tuple != NULL)
	{
		Form_pg_proc form = (Form_pg_proc) GETSTRUCT(tuple);

		if (form->prolang != INTERNALlanguageId && form->prolang != ClanguageId)
			author = form->proowner;
		ReleaseSysCache(tuple);
	}
	return author;
}

static bool
note_function(Oid function, void *arg)
{
	TmCode	   *code = arg;

	if (OidIsValid(author_of(function)))
	{
		code->in_index = true;
		code->functions = list_append_unique_oid(code->functions, function);
	}
	return false;
}

static bool
note_functions(Node *node, TmCode *code)
{
	if (node == NULL)
		return false;
	code->in_index |= IsA(node, CoerceToDomain);
	(void) check_functions_in_node(node, note_function, code);
	return expression_tree_walker(node, note_functions, code);
}

/* The relation cache's copies of the expressions are simplified, which calls functions.  So this reads the catalog. */
static void
note_index(TmCode *code, Oid index)
{
	static const AttrNumber columns[] = {Anum_pg_index_indexprs, Anum_pg_index_indpred};
	HeapTuple	tuple = SearchSysCache1(INDEXRELID, ObjectIdGetDatum(index));

	if (tuple == NULL)
		return;
	code->in_index = false;
	for (int i = 0; i < lengthof(columns); i++)
	{
		bool		isnull;
		Datum		stored = SysCacheGetAttr(INDEXRELID, tuple, columns[i], &isnull);

		if (!isnull)
			(void) note_functions(stringToNode(TextDatumGetCString(stored)), code);
	}
	if (code->in_index)
		code->indexes = lappend_oid(code->indexes, index);
	ReleaseSysCache(tuple);
}

static TmCode *
find_code(Relation rel, MemoryContext memory)
{
	MemoryContext caller = MemoryContextSwitchTo(memory);
	TmCode	   *code = palloc0(sizeof(TmCode));
	ListCell   *cell;

	foreach(cell, RelationGetIndexList(rel))
		note_index(code, lfirst_oid(cell));
	MemoryContextSwitchTo(caller);
	return code;
}

static TmCode *
code_of(Relation rel, TmLayout *layout)
{
	if (layout == NULL)
		return find_code(rel, CurrentMemoryContext);
	if (layout->code == NULL)
		layout->code = find_code(rel, GetMemoryChunkContext(layout));
	return layout->code;
}

List *
tm_indexes_with_code(Relation rel, TmLayout *layout)
{
	return code_of(rel, layout)->indexes;
}

bool
tm_indexes_run_code(Relation rel, TmLayout *layout)
{
	return tm_indexes_with_code(rel, layout) != NIL;
}

/* A role that is no superuser and owns a domain inside a column's type, or else InvalidOid. */
static Oid
author_of_checks(Relation rel)
{
	for (int i = 0; i < RelationGetDescr(rel)->natts; i++)
	{
		Form_pg_attribute column = TupleDescAttr(RelationGetDescr(rel), i);
		ListCell   *cell;

		if (column->attisdropped || column->atttypid < FirstNormalObjectId)
			continue;
		foreach(cell, tm_types_within(getBaseType(column->atttypid)))
		{
			Form_pg_type type = (Form_pg_type) GETSTRUCT(SearchSysCacheCopy1(TYPEOID, ObjectIdGetDatum(lfirst_oid(cell))));

			if (type->typtype == TYPTYPE_DOMAIN && !superuser_arg(type->typowner))
				return type->typowner;
		}
	}
	return InvalidOid;
}

/* The table's owner, unless that would lend a superuser's rights to a function or a check that another role can replace. */
static Oid
choose_role(Relation rel, TmCode *code)
{
	ListCell   *cell;
	Oid			author;

	if (!superuser_arg(rel->rd_rel->relowner))
		return rel->rd_rel->relowner;
	foreach(cell, code->functions)
	{
		author = author_of(lfirst_oid(cell));
		if (OidIsValid(author) && !superuser_arg(author))
			return author;
	}
	author = author_of_checks(rel);
	return OidIsValid(author) ? author : rel->rd_rel->relowner;
}

/* As tm_enter_code_of, for the functions in the keys that lead to a partition, and in its own if it has one. */
int
tm_enter_keys_of(Relation partition)
{
	TmCode		code = {0};
	ListCell   *cell;
	Oid			role;
	int			gate;

	foreach(cell, lcons_oid(RelationGetRelid(partition), get_partition_ancestors(RelationGetRelid(partition))))
	{
		HeapTuple	key = SearchSysCacheCopy1(PARTRELID, ObjectIdGetDatum(lfirst_oid(cell)));
		bool		isnull = true;
		Datum		stored = key ? SysCacheGetAttr(PARTRELID, key, Anum_pg_partitioned_table_partexprs, &isnull) : 0;

		if (!isnull)
			(void) note_functions(stringToNode(TextDatumGetCString(stored)), &code);
	}
	role = choose_role(partition, &code);
	gate = tm_gate_enter(has_privs_of_role(GetUserId(), role) ? role : GetUserId());
	tm_gate_take_settings(tm_settings_of_role(role, RelationGetNamespace(partition)));
	return gate;
}

/* For a trial that runs as another role than the standby's, and so would not notice. */
void
tm_check_rights_to_code(Relation rel)
{
	TmCode	   *code = code_of(rel, tm_layout(rel));
	Oid			role = choose_role(rel, code);
	ListCell   *cell;

	foreach(cell, code->functions)
		if (tm_function_aclcheck(lfirst_oid(cell), role, ACL_EXECUTE) != ACLCHECK_OK)
			aclcheck_error(ACLCHECK_NO_PRIV, OBJECT_FUNCTION, get_func_name(lfirst_oid(cell)));
}

/*
 * The code never gets rights that the caller lacks.  An application's session
 * has a say in what runs, through its temporary objects and through the functions
 * that it has already had compiled.
 */
int
tm_enter_code_of(Relation rel)
{
	TmCode	   *code = code_of(rel, tm_layout(rel));
	int			gate;

	if (code->chosen_in != tm_local_xid(MyProc))
	{
		MemoryContext caller;

		if (code->choice_memory == NULL)
			code->choice_memory = AllocSetContextCreate(GetMemoryChunkContext(code), "tidemark code", ALLOCSET_SMALL_SIZES);
		MemoryContextReset(code->choice_memory);
		caller = MemoryContextSwitchTo(code->choice_memory);
		code->role = choose_role(rel, code);
		code->settings = tm_settings_of_role(code->role, RelationGetNamespace(rel));
		code->chosen_in = tm_local_xid(MyProc);
		MemoryContextSwitchTo(caller);
	}
	gate = tm_gate_enter(has_privs_of_role(GetUserId(), code->role) ? code->role : GetUserId());
	tm_gate_take_settings(code->settings);
	if (lent_path != NULL)
		(void) set_config_option("search_path", lent_path, PGC_USERSET, PGC_S_SESSION, GUC_ACTION_SAVE, true, 0, false);
	return gate;
}

/* Makes tm_enter_code_of use this search path in place of the owner's: see admit/paths.c.  Pass NULL afterwards, also after an error. */
void
tm_lend_path(const char *path)
{
	lent_path = path;
}
