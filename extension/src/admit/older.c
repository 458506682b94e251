/*
 * older.c
 *		Refuses a value whose text a twin of an older major version cannot read.
 *
 * Between versions 15 and 18 three built-in types have gained values, all in 17.
 */
#include "postgres.h"

#include "catalog/pg_collation.h"
#include "catalog/pg_type.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"

#include "admit/admit.h"
#include "ddl/ddl.h"
#include "image/image.h"

#define GAINED_IN 17

static const struct
{
	Oid			type;
	const char *pattern;
	const char *what;
}			gains[] = {
	{INTERVALOID, "infinity", "infinite intervals"},
	{ACLITEMOID, "=[a-zA-Z*]*m[*]?/", "the privilege MAINTAIN"},
	{JSONPATHOID, "[.](bigint|boolean|date|decimal|integer|number|string|time|time_tz|timestamp|timestamp_tz)[(]", "that method of a JSON path"},
};

static bool
twin_lacks_gains(void)
{
	return PG_MAJORVERSION_NUM >= GAINED_IN && tm_twin_version() < GAINED_IN;
}

/* Can a value of this type hold anything that the twin cannot read? */
bool
tm_may_be_too_new(Oid type)
{
	for (int i = 0; twin_lacks_gains() && i < lengthof(gains); i++)
		if (list_member_oid(tm_types_within(type), gains[i].type))
			return true;
	return false;
}

/* The caller takes arrays and composite values apart. */
void
tm_check_not_too_new(Oid type, Datum value)
{
	Oid			output;
	bool		is_varlena;

	for (int i = 0; twin_lacks_gains() && i < lengthof(gains); i++)
		if (type == gains[i].type || ((type_is_range(type) || type_is_multirange(type)) && list_member_oid(tm_types_within(type), gains[i].type)))
		{
			getTypeOutputInfo(type, &output, &is_varlena);
			if (DatumGetBool(DirectFunctionCall2Coll(textregexeq, C_COLLATION_OID, CStringGetTextDatum(OidOutputFunctionCall(output, value)),
													 CStringGetTextDatum(gains[i].pattern))))
				tm_refuse_for_twin(gains[i].what);
		}
}
