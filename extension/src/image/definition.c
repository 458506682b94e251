/*
 * definition.c
 *		An identity as JSON, and binding a local relation to one.
 *
 * Columns are matched by name, because the standby's schema came from a dump
 * and its attnums may differ from the primary's.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/relation.h"
#include "catalog/namespace.h"
#include "catalog/pg_type.h"
#include "funcapi.h"
#include "nodes/makefuncs.h"
#include "utils/builtins.h"
#include "utils/json.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"

#include "image/image.h"
#include "tables/tables.h"

PG_FUNCTION_INFO_V1(tidemark_definition);
PG_FUNCTION_INFO_V1(tidemark_definitions);
PG_FUNCTION_INFO_V1(tidemark_bind);

/* Do values of this column that compare equal always have the same text? */
static bool
has_one_spelling(Form_pg_attribute attribute)
{
	Oid			type = getBaseType(attribute->atttypid);

	switch (type)
	{
		case BOOLOID:
		case BYTEAOID:
		case DATEOID:
		case INT2OID:
		case INT4OID:
		case INT8OID:
		case OIDOID:
		case TIMESTAMPOID:
		case TIMESTAMPTZOID:
		case UUIDOID:
			return true;
		case TEXTOID:
		case VARCHAROID:
			return get_collation_isdeterministic(attribute->attcollation);
		default:
			return type_is_enum(type);
	}
}

static void
put_key(StringInfo json, Relation rel, TmIdentity *identity)
{
	bool		has_key = false;
	bool		splittable = true;
	ListCell   *cell;

	appendStringInfoString(json, ", \"key\": [");
	foreach(cell, RelationGetIndexList(rel))
	{
		Relation	index = index_open(lfirst_oid(cell), AccessShareLock);
		Form_pg_index form = index->rd_index;

		if (form->indisprimary)
		{
			has_key = true;
			splittable &= form->indimmediate;
			for (int i = 0; i < form->indnkeyatts; i++)
			{
				int			column = form->indkey.values[i] - 1;

				appendStringInfo(json, "%s%d", i > 0 ? ", " : "",
								 column < identity->natts ? identity->column_ids[column] : 0);
				splittable &= has_one_spelling(TupleDescAttr(RelationGetDescr(rel), column));
			}
		}
		else if (form->indisunique || form->indisexclusion)
			splittable = false;
		index_close(index, AccessShareLock);
	}
	appendStringInfo(json, "], \"splittable\": %s", has_key && splittable ? "true" : "false");
}

static char *
to_hex(TmBytes bytes)
{
	char	   *digits = palloc0(2 * bytes.length + 1);

	hex_encode(bytes.data, bytes.length, digits);
	return digits;
}

static void
put_columns(StringInfo json, Relation rel)
{
	TmLayout   *layout = tm_require_layout(rel);

	appendStringInfoString(json, ", \"columns\": [");
	for (int i = 0; i < layout->ncolumns; i++)
	{
		Form_pg_attribute attribute = TupleDescAttr(RelationGetDescr(rel), layout->columns[i].index);

		appendStringInfo(json, "%s{\"id\": %d, \"name\": ", i > 0 ? ", " : "", layout->columns[i].id);
		escape_json(json, NameStr(attribute->attname));
		appendStringInfoString(json, ", \"type\": ");
		escape_json(json, format_type_with_typemod(attribute->atttypid, attribute->atttypmod));
		if (layout->columns[i].birth.data != NULL)
			appendStringInfo(json, ", \"birth\": \"%s\"", to_hex(layout->columns[i].birth));
		appendStringInfoChar(json, '}');
	}
	appendStringInfoChar(json, ']');
}

static void
put_column_list(StringInfo json, const char *name, List *ids)
{
	if (ids == NIL)
		return;
	appendStringInfo(json, ", \"%s\": [", name);
	for (int i = 0; i < list_length(ids); i++)
		appendStringInfo(json, "%s%d", i > 0 ? ", " : "", list_nth_int(ids, i));
	appendStringInfoChar(json, ']');
}

static void
put_parents(StringInfo json, Relation rel)
{
	List	   *parents = tm_ancestors(RelationGetRelid(rel));
	ListCell   *cell;

	if (parents == NIL)
		return;
	appendStringInfoString(json, ", \"parents\": [");
	foreach(cell, parents)
	{
		Oid			parent = lfirst_oid(cell);

		if (foreach_current_index(cell) > 0)
			appendStringInfoString(json, ", ");
		escape_json(json, quote_qualified_identifier(get_namespace_name(get_rel_namespace(parent)),
													 get_rel_name(parent)));
	}
	appendStringInfoChar(json, ']');
}

/* NULL if the relation is gone or not tracked.  Needs the fixed settings. */
static Jsonb *
describe(Oid relid)
{
	Relation	rel = try_relation_open(relid, AccessShareLock);
	TmIdentity *identity = rel ? tm_identity_of(relid) : NULL;
	StringInfoData json;

	if (identity == NULL)
	{
		if (rel != NULL)
			relation_close(rel, AccessShareLock);
		return NULL;
	}
	initStringInfo(&json);
	appendStringInfo(&json, "{\"id\": \"" INT64_FORMAT "\", \"kind\": \"%s\", \"schema\": ",
					 identity->id, identity->is_sequence ? "sequence" : "table");
	escape_json(&json, get_namespace_name(RelationGetNamespace(rel)));
	appendStringInfoString(&json, ", \"name\": ");
	escape_json(&json, RelationGetRelationName(rel));
	if (!identity->is_sequence)
	{
		put_columns(&json, rel);
		appendStringInfo(&json, ", \"last_column_id\": %d", identity->last_column_id);
		put_key(&json, rel, identity);
		put_column_list(&json, "binding", identity->binding);
		put_column_list(&json, "ever_bound", identity->ever_bound);
		put_parents(&json, rel);
	}
	appendStringInfoChar(&json, '}');
	relation_close(rel, AccessShareLock);
	return DatumGetJsonbP(DirectFunctionCall1(jsonb_in, CStringGetDatum(json.data)));
}

Jsonb *
tm_definition(Oid relid)
{
	int			level = tm_fix_settings();
	Jsonb	   *definition = describe(relid);

	if (definition == NULL)
		elog(ERROR, "relation %u is not tracked", relid);
	tm_restore_settings(level);
	return definition;
}

Datum
tidemark_definition(PG_FUNCTION_ARGS)
{
	int			level = tm_fix_settings();
	Jsonb	   *definition = describe(tm_table_relid(PG_GETARG_INT64(0)));

	tm_restore_settings(level);
	if (definition == NULL)
		PG_RETURN_NULL();
	PG_RETURN_JSONB_P(definition);
}

Datum
tidemark_definitions(PG_FUNCTION_ARGS)
{
	ReturnSetInfo *result = (ReturnSetInfo *) fcinfo->resultinfo;
	int			level = tm_fix_settings();
	ListCell   *cell;

	InitMaterializedSRF(fcinfo, MAT_SRF_USE_EXPECTED_DESC);
	foreach(cell, tm_identities(false))
	{
		Datum		value = PointerGetDatum(describe(((TmIdentity *) lfirst(cell))->relid));
		bool		isnull = false;

		if (DatumGetPointer(value) != NULL)
			tuplestore_putvalues(result->setResult, result->setDesc, &value, &isnull);
	}
	tm_restore_settings(level);
	return (Datum) 0;
}

static void
invalid_member(const char *name)
{
	ereport(ERROR,
			(errcode(ERRCODE_INVALID_PARAMETER_VALUE),
			 errmsg("definition has no valid \"%s\"", name)));
}

/* A member of an object, which must have the given type if it is there. */
static JsonbValue *
member(JsonbContainer *object, const char *name, enum jbvType type, bool required)
{
	JsonbValue *value = NULL;

	if (JsonContainerIsObject(object))
		value = getKeyJsonValueFromContainer(object, name, strlen(name), NULL);
	if (!required && (value == NULL || value->type == jbvNull))
		return NULL;
	if (value == NULL || value->type != type)
		invalid_member(name);
	return value;
}

static char *
string_member(JsonbContainer *object, const char *name)
{
	JsonbValue *value = member(object, name, jbvString, true);

	return pnstrdup(value->val.string.val, value->val.string.len);
}

static int32
integer_of(JsonbValue *value)
{
	return DatumGetInt32(DirectFunctionCall1(numeric_int4, NumericGetDatum(value->val.numeric)));
}

static int32
integer_member(JsonbContainer *object, const char *name, bool required)
{
	JsonbValue *value = member(object, name, jbvNumeric, required);

	return value == NULL ? 0 : integer_of(value);
}

static List *
column_list_member(JsonbContainer *object, const char *name)
{
	JsonbValue *array = member(object, name, jbvBinary, false);
	JsonbValue *id;
	List	   *ids = NIL;

	while (array != NULL && (id = getIthJsonbValueFromContainer(array->val.binary.data, list_length(ids))) != NULL)
	{
		if (id->type != jbvNumeric)
			invalid_member(name);
		ids = lappend_int(ids, integer_of(id));
	}
	return ids;
}

static void
mismatch(Relation rel, const char *detail)
{
	ereport(ERROR,
			(errcode(ERRCODE_TM_DIVERGED),
			 errmsg("\"%s\" does not match its definition on the primary", RelationGetRelationName(rel)),
			 errdetail_internal("%s", detail),
			 errtable(rel)));
}

static void
bind_column(TmIdentity *identity, Relation rel, JsonbContainer *column)
{
	char	   *name = string_member(column, "name");
	char	   *type = string_member(column, "type");
	int32		id = integer_member(column, "id", true);
	AttrNumber	attnum = get_attnum(RelationGetRelid(rel), name);
	Form_pg_attribute attribute;
	char	   *local_type;

	if (attnum <= 0)
		mismatch(rel, psprintf("Column \"%s\" is missing here.", name));
	attribute = TupleDescAttr(RelationGetDescr(rel), attnum - 1);
	local_type = format_type_with_typemod(attribute->atttypid, attribute->atttypmod);
	if (strcmp(type, local_type) != 0)
		mismatch(rel, psprintf("Column \"%s\" is %s here, and %s there.", name, local_type, type));
	for (int i = 0; i < identity->natts; i++)
		if (id <= 0 || identity->column_ids[i] == id)
			mismatch(rel, psprintf("Column \"%s\" has no id of its own.", name));
	identity->column_ids[attnum - 1] = id;
	if (member(column, "birth", jbvString, false) != NULL)
		identity->births[attnum - 1] = DatumGetByteaP(DirectFunctionCall2(binary_decode, CStringGetTextDatum(string_member(column, "birth")),
																		  CStringGetTextDatum("hex")));
	identity->last_column_id = Max(identity->last_column_id, id);
}

static void
bind_columns(TmIdentity *identity, Relation rel, JsonbContainer *definition)
{
	JsonbValue *columns = member(definition, "columns", jbvBinary, false);
	JsonbValue *column;

	identity->natts = RelationGetNumberOfAttributes(rel);
	identity->column_ids = palloc0(sizeof(int32) * identity->natts);
	identity->births = palloc0(sizeof(bytea *) * identity->natts);
	identity->binding = column_list_member(definition, "binding");
	identity->ever_bound = column_list_member(definition, "ever_bound");
	identity->last_column_id = Max(identity->last_column_id,
								   integer_member(definition, "last_column_id", false));
	for (int i = 0; columns && (column = getIthJsonbValueFromContainer(columns->val.binary.data, i)); i++)
	{
		if (column->type != jbvBinary)
			mismatch(rel, "A column is not an object.");
		bind_column(identity, rel, column->val.binary.data);
	}
	for (int i = 0; i < identity->natts; i++)
	{
		Form_pg_attribute attribute = TupleDescAttr(RelationGetDescr(rel), i);

		if (!attribute->attisdropped && identity->column_ids[i] == 0)
			mismatch(rel, psprintf("Column \"%s\" exists only here.", NameStr(attribute->attname)));
	}
}

Oid
tm_bind(Jsonb *definition, int64 u)
{
	JsonbContainer *root = &definition->root;
	int			level = tm_fix_settings();
	int64		id = pg_strtoint64(string_member(root, "id"));
	bool		is_sequence = strcmp(string_member(root, "kind"), "sequence") == 0;
	RangeVar   *name = makeRangeVar(string_member(root, "schema"), string_member(root, "name"), -1);
	Relation	rel = relation_openrv(name, ShareRowExclusiveLock);
	Oid			relid = RelationGetRelid(rel);
	int64		former_id = tm_table_id(relid);
	List	   *parents = tm_ancestors(relid);
	TmIdentity *identity;

	if (id <= 0 || !tm_in_scope(relid) || is_sequence != (rel->rd_rel->relkind == RELKIND_SEQUENCE))
		mismatch(rel, "It is of another kind here, or is not replicated.");
	if (former_id != 0 && former_id != id)
		tm_forget(former_id, u);

	identity = tm_identity_by_id(id);
	if (identity != NULL && identity->relid != relid)
	{
		tm_forget(id, u);
		identity = NULL;
	}
	if (identity == NULL)
	{
		identity = palloc0(sizeof(TmIdentity));
		identity->id = id;
		identity->relid = relid;
		identity->is_sequence = is_sequence;
		identity->since = u;
	}
	else if (identity->since != u)
		tm_note_regrouping(list_concat(list_difference_oid(parents, identity->parents),
									   list_difference_oid(identity->parents, parents)), u);
	identity->parents = parents;
	if (!is_sequence)
		bind_columns(identity, rel, root);
	relation_close(rel, NoLock);

	tm_identity_store(identity);
	if (!is_sequence)
		tm_log_old_rows(relid);
	tm_restore_settings(level);
	return relid;
}

Datum
tidemark_bind(PG_FUNCTION_ARGS)
{
	tm_bind(PG_GETARG_JSONB_P(0), 0);
	PG_RETURN_VOID();
}
