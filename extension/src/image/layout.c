/*
 * layout.c
 *		The cache of how each table's columns map to an image.
 *
 * An entry goes when its relation is invalidated.  That can happen while the
 * layout is in use, so its memory is kept until the transaction ends.
 */
#include "postgres.h"

#include "access/relation.h"
#include "access/table.h"
#include "access/transam.h"
#include "catalog/namespace.h"
#include "catalog/pg_type.h"
#include "miscadmin.h"
#include "utils/array.h"
#include "utils/hsearch.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/typcache.h"

#include "gate/gate.h"
#include "image/image.h"
#include "tables/tables.h"

/* How many times longer than its stored form a value's text can be. */
#define PLAIN_GROWTH	32
#define ENUM_GROWTH		64		/* four bytes stand for a label */
#define HOLDER_GROWTH	128		/* a null element takes one bit */
#define NUMBER_GROWTH	16384	/* ten bytes hold 1e131071 */

typedef struct LayoutEntry
{
	Oid			relid;
	TmLayout   *layout;			/* NULL for a relation that is not tracked */
} LayoutEntry;

/* Only a hint: the layout has the last word. */
typedef struct RelidEntry
{
	int64		id;
	Oid			relid;
} RelidEntry;

static HTAB *layouts;
static HTAB *relids;
static uint64 invalidations;

static void
evict(LayoutEntry *entry)
{
	if (entry->layout != NULL)
	{
		MemoryContext memory = GetMemoryChunkContext(entry->layout);

		hash_search(relids, &entry->layout->id, HASH_REMOVE, NULL);
		if (TopTransactionContext != NULL)
			MemoryContextSetParent(memory, TopTransactionContext);
		else
			MemoryContextDelete(memory);
	}
	hash_search(layouts, &entry->relid, HASH_REMOVE, NULL);
}

static void
invalidate(Datum arg, Oid relid)
{
	HASH_SEQ_STATUS all;
	LayoutEntry *entry;

	invalidations++;
	if (OidIsValid(relid))
	{
		if ((entry = hash_search(layouts, &relid, HASH_FIND, NULL)) != NULL)
			evict(entry);
		return;
	}
	hash_seq_init(&all, layouts);
	while ((entry = hash_seq_search(&all)) != NULL)
		evict(entry);
}

static void
create_cache(void)
{
	HASHCTL		by_relid = {.keysize = sizeof(Oid),.entrysize = sizeof(LayoutEntry)};
	HASHCTL		by_id = {.keysize = sizeof(int64),.entrysize = sizeof(RelidEntry)};

	relids = hash_create("tidemark relations", 256, &by_id, HASH_ELEM | HASH_BLOBS);
	layouts = hash_create("tidemark layouts", 256, &by_relid, HASH_ELEM | HASH_BLOBS);
	CacheRegisterRelcacheCallback(invalidate, (Datum) 0);
}

static int
compare_ids(const void *a, const void *b)
{
	return ((const TmColumn *) a)->id - ((const TmColumn *) b)->id;
}

/*
 * Might a value of this type fail to read back from its text?  A domain's check
 * may refuse it, a name may be ambiguous, and some types have no input at all.
 * A composite value may have been kept in a variable while its type was altered.
 * An extension's types are trusted, as pg_dump trusts them, except for seg
 * and those that could look up a row.
 */
static bool
is_doubtful(Oid type)
{
	static const Oid reliable[] = {
		BITOID, BOOLOID, BOXOID, BPCHAROID, BYTEAOID, CASHOID, CHAROID, CIDOID, CIDROID, DATEOID, FLOAT4OID, FLOAT8OID,
		INETOID, INT2OID, INT4OID, INT8OID, INTERVALOID, JSONBOID, JSONOID, LSEGOID, MACADDR8OID, MACADDROID, NAMEOID, NUMERICOID,
		OIDOID, PATHOID, PG_LSNOID, POINTOID, POLYGONOID, TEXTOID, TIDOID, TIMEOID, TIMESTAMPOID, TIMESTAMPTZOID,
		TSVECTOROID, UUIDOID, VARBITOID, VARCHAROID, XID8OID, XIDOID,
	};
	char		kind = get_typtype(type);

	if (kind != TYPTYPE_BASE || type >= FirstNormalObjectId)
		return kind == TYPTYPE_DOMAIN || kind == TYPTYPE_COMPOSITE || tm_is_seg(type) || (kind == TYPTYPE_BASE && tm_input_may_query(type));
	for (int i = 0; i < lengthof(reliable); i++)
		if (type == reliable[i])
			return false;
	return !type_is_array(type) || type == INT2VECTOROID || type == OIDVECTOROID;
}

/*
 * Each array, range or composite value may double the quotes of what it holds.
 * A type that we do not know is taken to be no worse than a number.
 */
static double
growth_of(Oid type)
{
	double		inner = 0;

	check_stack_depth();
	type = getBaseType(type);
	if (type_is_enum(type))
		return ENUM_GROWTH;
	if (type_is_multirange(type))
		return growth_of(get_multirange_range(type));
	if (type_is_range(type))
		inner = growth_of(get_range_subtype(type));
	else if (type_is_array(type))
		inner = growth_of(get_element_type(type));
	else if (type_is_rowtype(type))
	{
		TupleDesc	fields = lookup_rowtype_tupdesc_copy(type, -1);

		for (int i = 0; i < fields->natts; i++)
		{
			double		field = TupleDescAttr(fields, i)->attisdropped ? 0 : growth_of(TupleDescAttr(fields, i)->atttypid);

			inner = Max(inner, field);
		}
		FreeTupleDesc(fields);
	}
	else
		return type == NUMERICOID || type == JSONBOID || type >= FirstNormalObjectId || is_doubtful(type) ? NUMBER_GROWTH : PLAIN_GROWTH;
	return Max(2 * inner, HOLDER_GROWTH);
}

/*
 * A domain is read as its base type.  The primary has accepted the value, and
 * a check that is NOT VALID or depends on the time could refuse it here.
 */
void
tm_describe_column(TmColumn *column, Form_pg_attribute attribute, MemoryContext memory)
{
	Oid			function;
	bool		is_varlena;
	ListCell   *cell;

	column->index = attribute->attnum - 1;
	column->typmod = attribute->atttypmod;
	column->type = getBaseTypeAndTypmod(attribute->atttypid, &column->typmod);
	column->typlen = attribute->attlen;
	column->byval = attribute->attbyval;
	column->lists_parts = tm_has_parts(column->type) && !tm_spells_out_in_place(column->type);
	column->growth = growth_of(column->type);
	getTypeInputInfo(column->type, &function, &column->ioparam);
	fmgr_info_cxt(function, &column->input, memory);
	getTypeOutputInfo(column->type, &function, &is_varlena);
	fmgr_info_cxt(function, &column->output, memory);
	foreach(cell, tm_types_within(column->type))
	{
		if (get_typtype(lfirst_oid(cell)) == TYPTYPE_DOMAIN)
			column->checked_in = attribute->attrelid;
		column->extremes |= tm_extremes_of(lfirst_oid(cell));
		column->doubtful |= is_doubtful(lfirst_oid(cell));
	}
}

/* The layout has a memory context of its own, below the current one. */
TmLayout *
tm_layout_under(Relation rel, TmIdentity *identity)
{
	TupleDesc	desc = RelationGetDescr(rel);
	MemoryContext memory;
	MemoryContext caller;
	TmLayout   *layout;

	memory = AllocSetContextCreate(CurrentMemoryContext, "tidemark layout", ALLOCSET_SMALL_SIZES);
	caller = MemoryContextSwitchTo(memory);
	layout = palloc0(sizeof(TmLayout));
	layout->id = identity->id;
	layout->has_binding = identity->binding != NIL;
	layout->columns = palloc0(sizeof(TmColumn) * desc->natts);
	for (int i = 0; i < desc->natts; i++)
	{
		if (TupleDescAttr(desc, i)->attisdropped)
			continue;
		if (i >= identity->natts || identity->column_ids[i] == 0)
		{
			layout->strays = lappend_int(layout->strays, i);
			continue;
		}
		layout->columns[layout->ncolumns].id = identity->column_ids[i];
		layout->columns[layout->ncolumns].in_binding = list_member_int(identity->binding, identity->column_ids[i]);
		if (identity->births[i] != NULL)
			layout->columns[layout->ncolumns].birth = tm_bytes_of(DatumGetByteaPCopy(PointerGetDatum(identity->births[i])));
		layout->columns[layout->ncolumns].not_null = tm_has_no_nulls(desc, i);
		tm_describe_column(&layout->columns[layout->ncolumns], TupleDescAttr(desc, i), memory);
		layout->needs_settings |= tm_type_needs_settings(layout->columns[layout->ncolumns++].type);
	}

	/* A number has under 148,000 digits, and a table at most 1,600 columns. */
	for (TmColumn *column = layout->columns; column < layout->columns + layout->ncolumns; column++)
		if (column->typlen == -1 && column->type != NUMERICOID)
			layout->most_growth = Max(layout->most_growth, column->growth);
	qsort(layout->columns, layout->ncolumns, sizeof(TmColumn), compare_ids);
	for (int i = 0; i < layout->ncolumns; i++)
		Assert(layout->columns[i].id > (i > 0 ? layout->columns[i - 1].id : 0) && layout->columns[i].id <= identity->last_column_id);
	MemoryContextSwitchTo(caller);
	return layout;
}

static TmLayout *
build(Relation rel)
{
	TmIdentity *identity = rel->rd_rel->relkind == RELKIND_RELATION && tm_has_registry() ? tm_identity_of_rows(rel) : NULL;

	return identity != NULL ? tm_layout_under(rel, identity) : NULL;
}

TmLayout *
tm_layout(Relation rel)
{
	Oid			relid = RelationGetRelid(rel);
	LayoutEntry *entry;
	TmLayout   *layout;
	uint64		seen;

	if (layouts == NULL)
		create_cache();
	if ((entry = hash_search(layouts, &relid, HASH_FIND, NULL)) != NULL)
		return entry->layout;

	do
	{
		seen = invalidations;
		layout = build(rel);
	} while (seen != invalidations);

	entry = hash_search(layouts, &relid, HASH_ENTER, NULL);
	entry->layout = layout;
	if (layout != NULL)
	{
		MemoryContextSetParent(GetMemoryChunkContext(layout), CacheMemoryContext);
		((RelidEntry *) hash_search(relids, &layout->id, HASH_ENTER, NULL))->relid = relid;
	}
	return layout;
}

TmLayout *
tm_require_layout(Relation rel)
{
	TmLayout   *layout = tm_layout(rel);

	if (layout == NULL)
		ereport(ERROR,
				(errcode(ERRCODE_WRONG_OBJECT_TYPE),
				 errmsg("\"%s\" is not a replicated table", RelationGetRelationName(rel))));
	return layout;
}

TmForm *
tm_form_of(Relation rel)
{
	TmForm	   *form = palloc(sizeof(TmForm));

	*form = (TmForm) {CreateTupleDescCopyConstr(RelationGetDescr(rel)), tm_require_layout(rel)};
	return form;
}

/* The types in a table's values. */
Datum
tm_needs_of(TmLayout *layout)
{
	ArrayBuildState *needs = initArrayResult(OIDOID, CurrentMemoryContext, false);
	ListCell   *cell;

	for (int i = 0; i < layout->ncolumns; i++)
		foreach(cell, tm_types_within(layout->columns[i].type))
			accumArrayResult(needs, ObjectIdGetDatum(lfirst_oid(cell)), false, OIDOID, CurrentMemoryContext);
	return makeArrayResult(needs, CurrentMemoryContext);
}

/* Opens the relation if, once it is locked, it has this identity. */
static Relation
open_if_identical(Oid relid, int64 id, LOCKMODE lockmode)
{
	Relation	rel = OidIsValid(relid) ? try_relation_open(relid, lockmode) : NULL;
	TmLayout   *layout;

	if (rel != NULL && lockmode == AccessShareLock && RelationGetNamespace(rel) == tm_own_schema())
		(void) tm_lock_holders(ShareLock, true);
	layout = rel ? tm_layout(rel) : NULL;
	if (layout != NULL && layout->id == id)
		return rel;
	if (rel != NULL)
		relation_close(rel, lockmode);
	return NULL;
}

/* A reader also gets files that were set aside. */
Relation
tm_try_open_table(int64 id, LOCKMODE lockmode)
{
	RelidEntry *hint = relids ? hash_search(relids, &id, HASH_FIND, NULL) : NULL;
	Relation	rel = hint ? open_if_identical(hint->relid, id, lockmode) : NULL;

	if (rel == NULL)
		rel = open_if_identical(tm_table_relid(id), id, lockmode);
	if (rel == NULL && lockmode == AccessShareLock)
		rel = open_if_identical(tm_holder_of(id), id, lockmode);
	return rel;
}

Relation
tm_open_table(int64 id, LOCKMODE lockmode)
{
	Relation	rel = tm_try_open_table(id, lockmode);

	if (rel == NULL)
		ereport(ERROR,
				(errcode(ERRCODE_UNDEFINED_TABLE),
				 errmsg("no replicated table has the id " INT64_FORMAT, id)));
	return rel;
}
