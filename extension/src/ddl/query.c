/*
 * query.c
 *		Calls the helpers that are written in SQL.
 *
 * They run in the middle of an application's statement, so they get the
 * superuser's rights, fixed settings, and a snapshot that shows the catalogs
 * as they are now, whatever the transaction's isolation level.  A parallel query
 * may take no snapshot, so there they get that of the query.
 */
#include "postgres.h"

#include "access/xact.h"
#include "catalog/pg_authid.h"
#include "catalog/pg_type.h"
#include "executor/spi.h"
#include "miscadmin.h"
#include "utils/builtins.h"
#include "utils/guc.h"
#include "utils/snapmgr.h"

#include "ddl/ddl.h"
#include "gate/gate.h"
#include "image/image.h"

#define MAX_ARGUMENTS 5

/* The hooks leave alone what happens while this is set. */
bool		tm_in_helper = false;

/* The first column of the first row, which must be of variable length.  0 for NULL. */
Datum
tm_query(const char *sql, bool read_only, int nargs, TmArgument *args)
{
	Oid			types[MAX_ARGUMENTS];
	Datum		values[MAX_ARGUMENTS];
	Datum		result = 0;
	bool		isnull;
	bool		was_in_helper = tm_in_helper;
	Oid			user;
	int			security;
	int			gate = tm_gate_suspend();

	(void) tm_fix_settings();
	if (nargs > MAX_ARGUMENTS)
		elog(ERROR, "too many arguments for \"%s\"", sql);
	for (int i = 0; i < nargs; i++)
	{
		types[i] = args[i].type;
		values[i] = args[i].value;
	}
	/* The estimates for recursive queries are large enough to start the compiler. */
	(void) set_config_option("jit", "off", PGC_USERSET, PGC_S_SESSION, GUC_ACTION_SAVE, true, 0, false);
	/* pgaudit would log these queries as if the application had sent them. */
	if (GetConfigOption("pgaudit.log", true, false) != NULL)
		(void) set_config_option("pgaudit.log", "none", PGC_SUSET, PGC_S_SESSION, GUC_ACTION_SAVE, true, 0, false);
	GetUserIdAndSecContext(&user, &security);
	SetUserIdAndSecContext(BOOTSTRAP_SUPERUSERID, security | SECURITY_LOCAL_USERID_CHANGE);
	SPI_connect();
	tm_in_helper = true;
	PG_TRY();
	{
		SPIPlanPtr	plan = SPI_prepare(sql, nargs, types);
		Snapshot	snapshot = IsInParallelMode() ? GetActiveSnapshot() : GetLatestSnapshot();

		if (SPI_execute_snapshot(plan, values, NULL, snapshot, InvalidSnapshot,
								 read_only, false, 0) != SPI_OK_SELECT || SPI_processed != 1)
			elog(ERROR, "could not run \"%s\"", sql);
	}
	PG_FINALLY();
	{
		tm_in_helper = was_in_helper;
	}
	PG_END_TRY();
	result = SPI_getbinval(SPI_tuptable->vals[0], SPI_tuptable->tupdesc, 1, &isnull);
	result = isnull ? 0 : SPI_datumTransfer(PointerGetDatum(PG_DETOAST_DATUM(result)), false, -1);
	SPI_finish();
	tm_gate_leave(gate);
	return result;
}

List *
tm_oids_of(Datum datum)
{
	ArrayType  *array = DatumGetArrayTypeP(datum);
	List	   *oids = NIL;

	for (int i = 0; i < ArrayGetNItems(ARR_NDIM(array), ARR_DIMS(array)); i++)
		oids = lappend_oid(oids, ((Oid *) ARR_DATA_PTR(array))[i]);
	return oids;
}

/* Runs a query that gives an array of OIDs. */
List *
tm_query_oids(const char *sql, Oid argument)
{
	TmArgument	args[] = {{OIDOID, ObjectIdGetDatum(argument)}};

	return tm_oids_of(tm_query(sql, true, 1, args));
}

/* Lets a later copy drop this role, if the primary no longer has it by then. */
void
tm_note_replicated_role(const char *name)
{
	TmArgument	args[] = {{TEXTOID, CStringGetTextDatum(name)}};

	(void) tm_query("SELECT NULL::text FROM tidemark.note_replicated_roles(ARRAY[$1])", false, 1, args);
}

/* The classes of a list of object addresses, or else their OIDs. */
TmArgument
tm_address_array(List *addresses, bool classes)
{
	Datum	   *oids = palloc(sizeof(Datum) * list_length(addresses));
	ListCell   *cell;

	foreach(cell, addresses)
	{
		ObjectAddress *address = lfirst(cell);

		oids[foreach_current_index(cell)] = ObjectIdGetDatum(classes ? address->classId : address->objectId);
	}
	return (TmArgument) {
		OIDARRAYOID,
			PointerGetDatum(construct_array(oids, list_length(addresses), OIDOID, sizeof(Oid), true, TYPALIGN_INT))
	};
}
