/*
 * geography.c
 *		Reads PostGIS's geography without looking up its reference system.
 *
 * PostGIS accepts a geography, or a type such as geography(point, 900001), only
 * while that number is in the table spatial_ref_sys.  But the row can be deleted
 * afterwards, and a copy or a restore makes its tables before it has any rows.
 * Refusing the deletion would not do, since each session remembers the systems
 * that it has seen, and goes on accepting them.
 *
 * PostGIS never looks up WGS 84.  So where Tidemark reads what the primary has
 * accepted, those two input functions are given the number of WGS 84, and their
 * result then gets the real one.  Both stored forms are fixed by pg_upgrade.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "access/transam.h"
#include "access/xact.h"
#include "catalog/pg_language.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "fmgr.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/syscache.h"

#include "gate/gate.h"
#include "image/image.h"
#include "node/node.h"

#define WGS_84			4326
#define MAX_SRID		999999

/* The hexadecimal text has 01 for little-endian, four bytes for the kind, and four for the number if the kind has this bit. */
#define HEADER_BYTES	9
#define KIND_HAS_SRID	0x20

/* Where a type modifier keeps the number. */
#define TYPMOD_SRID_MASK	0x1FFFFF00
#define TYPMOD_SRID_SHIFT	8

static needs_fmgr_hook_type next_needs_fmgr;
static fmgr_hook_type next_fmgr;

/* The code of the function that one of ours is about to stand in for. */
static PGFunction real_function;

/* Calls it with another first argument.  The third, if it has one, is a column's modifier, which would ask for the real number. */
static Datum
call_with(FunctionCallInfo fcinfo, Datum argument)
{
	fcinfo->flinfo->fn_addr = real_function;
	return FunctionCall3(fcinfo->flinfo, argument, ObjectIdGetDatum(InvalidOid), Int32GetDatum(-1));
}

static Datum
call_unchanged(FunctionCallInfo fcinfo)
{
	fcinfo->flinfo->fn_addr = real_function;
	return FunctionCallInvoke(fcinfo);
}

/* Gives a text's own number, and the text with that of WGS 84 in its place.  Gives 0 if it has none. */
static int32
take_srid(const char *text, char **in_wgs_84)
{
	uint8		header[HEADER_BYTES];
	int32		srid;

	if (pg_strncasecmp(text, "SRID=", 5) == 0 && strchr(text, ';') != NULL)
	{
		*in_wgs_84 = psprintf("SRID=%d%s", WGS_84, strchr(text, ';'));
		return atoi(text + 5);
	}
	if (strncmp(text, "01", 2) != 0 || strnlen(text, 2 * HEADER_BYTES) < 2 * HEADER_BYTES)
		return 0;
	hex_decode(text, 2 * HEADER_BYTES, (char *) header);
	if (!(header[4] & KIND_HAS_SRID) || header[8] != 0)
		return 0;
	srid = header[5] | header[6] << 8 | header[7] << 16;
	if (srid != WGS_84)
		*in_wgs_84 = psprintf("%.10s%02X%02X0000%s", text, WGS_84 & 0xFF, WGS_84 >> 8, text + 2 * HEADER_BYTES);
	return srid;
}

/* A stored geography begins with the number, in three big-endian bytes. */
static Datum
read_value(FunctionCallInfo fcinfo)
{
	char	   *in_wgs_84 = NULL;
	int32		srid = take_srid(PG_GETARG_CSTRING(0), &in_wgs_84);
	Datum		value;

	if (srid <= 0 || srid > MAX_SRID || srid == WGS_84)
		return call_unchanged(fcinfo);
	value = call_with(fcinfo, CStringGetDatum(in_wgs_84));
	for (int i = 0; i < 3; i++)
		VARDATA(DatumGetPointer(value))[i] = (char) (srid >> 8 * (2 - i));
	return value;
}

static Datum
read_modifier(FunctionCallInfo fcinfo)
{
	Datum	   *words;
	int			count;
	int32		srid;
	int32		modifier;

	deconstruct_array(PG_GETARG_ARRAYTYPE_P(0), CSTRINGOID, -2, false, TYPALIGN_CHAR, &words, NULL, &count);
	srid = count == 2 ? atoi(DatumGetCString(words[1])) : 0;
	if (srid <= 0 || srid > MAX_SRID)
		return call_unchanged(fcinfo);
	words[1] = CStringGetDatum(CppAsString2(WGS_84));
	modifier = DatumGetInt32(call_with(fcinfo, PointerGetDatum(construct_array(words, count, CSTRINGOID, -2, false, TYPALIGN_CHAR))));
	PG_RETURN_INT32((modifier & ~TYPMOD_SRID_MASK) | srid << TYPMOD_SRID_SHIFT);
}

/* Our function that stands in for this one, or NULL.  Only a superuser can make a function in C. */
static PGFunction
stand_in_for(Oid function)
{
	HeapTuple	tuple = function >= FirstNormalObjectId && IsTransactionState() ? SearchSysCache1(PROCOID, ObjectIdGetDatum(function)) : NULL;
	Form_pg_proc form;
	PGFunction	stand_in = NULL;

	if (tuple == NULL)
		return NULL;
	form = (Form_pg_proc) GETSTRUCT(tuple);
	if (form->prolang == ClanguageId && form->pronargs > 0)
	{
		if (namestrcmp(&form->proname, "geography_in") == 0 && form->proargtypes.values[0] == CSTRINGOID)
			stand_in = read_value;
		else if (namestrcmp(&form->proname, "geography_typmod_in") == 0 && form->proargtypes.values[0] == CSTRINGARRAYOID)
			stand_in = read_modifier;
	}
	ReleaseSysCache(tuple);
	return stand_in;
}

static bool
needs_hook(Oid function)
{
	return stand_in_for(function) != NULL || (next_needs_fmgr != NULL && next_needs_fmgr(function));
}

/* A read at D takes values from history outside the gate. */
static void
on_function(FmgrHookEventType event, FmgrInfo *function, Datum *private)
{
	PGFunction	stand_in;

	if (next_fmgr != NULL)
		next_fmgr(event, function, private);
	if (event != FHET_START)
		return;
	stand_in = stand_in_for(function->fn_oid);
	if (stand_in != NULL && function->fn_addr != stand_in && (tm_in_gate() || (tm_is_enrolled() && !tm_is_primary())))
	{
		real_function = function->fn_addr;
		function->fn_addr = stand_in;
	}
}

void
tm_geography_init(void)
{
	next_needs_fmgr = needs_fmgr_hook;
	needs_fmgr_hook = needs_hook;
	next_fmgr = fmgr_hook;
	fmgr_hook = on_function;
}
