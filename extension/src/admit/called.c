/*
 * called.c
 *		Has each row checked that an extension's function stores from C.
 *
 * Such a function needs neither a query nor a COPY statement, so its rows are found
 * in the WAL when it returns, as those of COPY are.  Only a volatile function may
 * write, so no other is watched.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "access/transam.h"
#include "access/xact.h"
#include "access/xlog.h"
#include "catalog/pg_language.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "fmgr.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "admit/admit.h"
#include "ddl/ddl.h"
#include "gate/gate.h"

static needs_fmgr_hook_type next_needs_hook;
static fmgr_hook_type next_hook;

/* The outermost call that is being watched, and the end of the WAL when it began. */
static FmgrInfo *watched;
static XLogRecPtr start;

/* Most commits call one of our functions, and tm_own_schema() reads a catalog.  A schema that was ours stays so while writes are captured. */
static bool
is_own_schema(Oid schema)
{
	static Oid	own;

	if (schema != own)
		own = tm_own_schema();
	return schema == own;
}

static bool
may_store_rows(Oid function)
{
	HeapTuple	tuple;
	Form_pg_proc form;
	bool		may;

	if (function < FirstNormalObjectId || !IsTransactionState() || !tm_is_captured() || RecoveryInProgress())
		return false;
	tuple = SearchSysCache1(PROCOID, ObjectIdGetDatum(function));
	if (tuple == NULL)
		return false;
	form = (Form_pg_proc) GETSTRUCT(tuple);
	may = form->prolang == ClanguageId && form->provolatile == PROVOLATILE_VOLATILE && !is_own_schema(form->pronamespace);

	/* PostgreSQL itself calls such a one, as to run a DO block.  What that stores, it stores by queries. */
	may &= form->pronargs != 1 || form->proargtypes.values[0] != INTERNALOID;
	ReleaseSysCache(tuple);
	return may;
}

static bool
needs_hook(Oid function)
{
	/* The others are asked in any case, since one of them takes note. */
	return (next_needs_hook != NULL && next_needs_hook(function)) || may_store_rows(function);
}

static void
around_call(FmgrHookEventType event, FmgrInfo *function, Datum *private)
{
	bool		returns = event == FHET_END && watched == function;

	if (event != FHET_START && watched == function)
		watched = NULL;
	if (next_hook != NULL)
		next_hook(event, function, private);
	if (event == FHET_START && watched == NULL && may_store_rows(function->fn_oid))
	{
		watched = function;
		start = GetXLogInsertRecPtr();
	}
	if (returns && XactLastRecEnd > start && TransactionIdIsValid(GetTopTransactionIdIfAny()) && !IsInParallelMode())
	{
		PushActiveSnapshot(GetTransactionSnapshot());
		tm_admit_logged(tm_tracked_tables(), start, XactLastRecEnd);
		PopActiveSnapshot();
	}
}

void
tm_called_init(void)
{
	next_needs_hook = needs_fmgr_hook;
	needs_fmgr_hook = needs_hook;
	next_hook = fmgr_hook;
	fmgr_hook = around_call;
}
