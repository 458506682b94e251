/*
 * probe.c
 *		Asks an application's CHECK constraint whether it would take a value.
 *
 * A failover moves sequences ahead, and must stop short of a value that a
 * constraint refuses (see sql/25_sequence_limits.sql).  A constraint can call
 * anything, so it runs inside the gate, as its owner.
 */
#include "postgres.h"

#include "catalog/pg_type_d.h"
#include "executor/spi.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "utils/builtins.h"

#include "gate/gate.h"

/* Does this query, with the value as $1, give a row?  Its errors are the caller's to catch. */
PG_FUNCTION_INFO_V1(tm_probe);
Datum
tm_probe(PG_FUNCTION_ARGS)
{
	char	   *query = text_to_cstring(PG_GETARG_TEXT_PP(1));
	Oid			type = NUMERICOID;
	Datum		value = PG_GETARG_DATUM(2);
	int			gate = tm_gate_enter(PG_GETARG_OID(0));
	bool		found;
	Oid			user;
	int			security;

	/* A policy that shows the owner no row would hide a limit, and have the whole table read in search of one. */
	GetUserIdAndSecContext(&user, &security);
	SetUserIdAndSecContext(user, security | SECURITY_NOFORCE_RLS);

	SPI_connect();
	found = SPI_execute_with_args(query, 1, &type, &value, NULL, true, 1) == SPI_OK_SELECT && SPI_processed > 0;
	SPI_finish();
	tm_gate_leave(gate);
	PG_RETURN_BOOL(found);
}
