/*
 * decision.c
 *		The home of a transaction across nodes.
 *
 * The home's commit and a resolver's refusal each insert the gid into
 * tidemark.decisions.  It is the primary key, so only one of them can.  The
 * commit's row holds its timestamp, and so is written at the last moment.
 *
 * Any role can read a gid in pg_prepared_xacts, so we refuse a decision by one
 * that may not speak for the parts (see announce.c).  We may not have been told of
 * them all.  So the row also names the login that decided, and its current role.
 * On their word a resolver commits only a transaction that one of them could have
 * committed by hand.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "catalog/indexing.h"
#include "catalog/pg_type.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"

#include "commit/commit.h"
#include "node/node.h"

/* The columns of tidemark.decisions, from 0. */
enum
{
	DECISIONS_GID, DECISIONS_TS, DECISIONS_AFTER, DECISIONS_DECIDERS, DECISIONS_EXPIRES,
	DECISIONS_MADE_AT, DECISIONS_MADE_IN, DECISIONS_NATTS
};

/* The attribute numbers of tidemark.announcements. */
#define ANNOUNCEMENTS_GID		1
#define ANNOUNCEMENTS_SPEAKERS	2

static struct
{
	char		gid[GIDSIZE];	/* empty if there is none */
	int64		after;			/* the highest that the client has passed */
	Oid			table;
	SubTransactionId made_in;
}			decision;

static void
check_own_gid(const char *gid)
{
	int			length = tm_gid_home_length(gid);

	if (length == 0 || !tm_node_is_named(gid + strlen(TM_GID_PREFIX), length))
		ereport(ERROR,
				(errcode(ERRCODE_INVALID_PARAMETER_VALUE),
				 errmsg("this node is not the home of \"%s\"", gid),
				 errhint("The identifier is \"tidemark:<home node>:<anything unique, without @>\".")));
}

PG_FUNCTION_INFO_V1(tm_require_home);
Datum
tm_require_home(PG_FUNCTION_ARGS)
{
	tm_node_require();
	check_own_gid(text_to_cstring(PG_GETARG_TEXT_PP(0)));
	PG_RETURN_VOID();
}

/* Makes this transaction the home of "gid". */
void
tm_decision_make(const char *gid, int64 after, int64 epoch, bool has_epoch)
{
	check_own_gid(gid);
	if (tm_decision_pending() && strcmp(decision.gid, gid) != 0)
		ereport(ERROR,
				(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
				 errmsg("this transaction already decides \"%s\"", decision.gid),
				 errhint("Use one identifier on all the nodes of a transaction.")));
	tm_note_write();
	PreventCommandIfReadOnly("tidemark.decide()");
	tm_clock_observe(after);
	(void) GetTopTransactionId();

	/*
	 * A refusal stays in the cluster that made it, so a later primary must not
	 * decide.  Now that we have an xid, a handoff would end this transaction.
	 */
	if (has_epoch && epoch != tm_get(&tm_shared->epoch))
		ereport(ERROR,
				(errcode(ERRCODE_READ_ONLY_SQL_TRANSACTION),
				 errmsg("cannot decide a transaction of epoch " INT64_FORMAT " in epoch " INT64_FORMAT,
						epoch, tm_get(&tm_shared->epoch)),
				 errhint("Roll it back on every node, and run it again.")));

	if (!tm_decision_pending())
	{
		decision.table = tm_own_table("decisions");
		decision.made_in = GetCurrentSubTransactionId();
		decision.after = after;
		strlcpy(decision.gid, gid, GIDSIZE);
	}
	decision.after = Max(decision.after, after);
}

/* Not strict: a NULL that did nothing would let the home commit alone. */
PG_FUNCTION_INFO_V1(tm_decide);
Datum
tm_decide(PG_FUNCTION_ARGS)
{
	tm_node_require();
	if (PG_ARGISNULL(0) || PG_ARGISNULL(1))
		ereport(ERROR,
				(errcode(ERRCODE_NULL_VALUE_NOT_ALLOWED),
				 errmsg("tidemark.decide() needs an identifier and a timestamp")));
	tm_decision_make(text_to_cstring(PG_GETARG_TEXT_PP(0)), PG_GETARG_INT64(1),
					 PG_ARGISNULL(2) ? 0 : PG_GETARG_INT64(2), !PG_ARGISNULL(2));
	PG_RETURN_VOID();
}

bool
tm_decision_pending(void)
{
	return decision.gid[0] != '\0';
}

static bool
is_decider(const char *name)
{
	return strcmp(name, GetUserNameFromId(GetAuthenticatedUserId(), false)) == 0 ||
		strcmp(name, GetUserNameFromId(GetUserId(), false)) == 0;
}

static bool
has_decider(Datum names)
{
	Datum	   *elements;
	bool	   *nulls;
	int			count;

	deconstruct_array(DatumGetArrayTypeP(names), TEXTOID, -1, false, TYPALIGN_INT, &elements, &nulls, &count);
	for (int i = 0; i < count; i++)
		if (!nulls[i] && is_decider(TextDatumGetCString(elements[i])))
			return true;
	return false;
}

/* May this session's login or role speak for every part of the transaction that we know of? */
static bool
speaks_for_all_parts(void)
{
	const char *login = tm_gid_login(decision.gid);
	bool		speaks = login == NULL || is_decider(login);
	Relation	table = table_open(tm_own_table("announcements"), AccessShareLock);
	ScanKeyData key;
	SysScanDesc scan;
	HeapTuple	row;

	ScanKeyInit(&key, ANNOUNCEMENTS_GID, BTEqualStrategyNumber, F_TEXTEQ, CStringGetTextDatum(decision.gid));
	/* The transaction's own snapshot can be older than an announcement. */
	scan = systable_beginscan(table, tm_own_table("announcements_by_gid"), true, SnapshotSelf, 1, &key);
	while (speaks && HeapTupleIsValid(row = systable_getnext(scan)))
	{
		bool		isnull;

		speaks = has_decider(heap_getattr(row, ANNOUNCEMENTS_SPEAKERS, RelationGetDescr(table), &isnull));
	}
	systable_endscan(scan);
	table_close(table, AccessShareLock);
	return speaks;
}

/* Inserts directly: the application has no rights to the table, and a plan would cost more. */
void
tm_decision_write(int64 ts)
{
	MemoryContext context = CurrentMemoryContext;
	Datum		values[DECISIONS_NATTS];
	bool		nulls[DECISIONS_NATTS] = {0};
	Datum		deciders[2];
	int			lock_timeout = LockTimeout;
	Relation	volatile table = NULL;

	if (!tm_decision_pending())
		return;
	Assert(ts > 0 && TransactionIdIsValid(GetTopTransactionIdIfAny()));
	values[DECISIONS_GID] = CStringGetTextDatum(decision.gid);
	values[DECISIONS_TS] = Int64GetDatum(ts);
	values[DECISIONS_AFTER] = Int64GetDatum(decision.after);
	deciders[0] = CStringGetTextDatum(GetUserNameFromId(GetAuthenticatedUserId(), false));
	deciders[1] = CStringGetTextDatum(GetUserNameFromId(GetUserId(), false));
	values[DECISIONS_DECIDERS] = PointerGetDatum(construct_array(deciders, lengthof(deciders), TEXTOID, -1, false, TYPALIGN_INT));
	/* As with COMMIT PREPARED, a superuser may speak for anyone. */
	nulls[DECISIONS_DECIDERS] = superuser() || superuser_arg(GetAuthenticatedUserId());
	values[DECISIONS_EXPIRES] = Int64GetDatum(ts);
	values[DECISIONS_MADE_AT] = Int64GetDatum(tm_monotonic());
	values[DECISIONS_MADE_IN] = Int64GetDatum(tm_shared->incarnation);
	PG_TRY();
	{
		/* This commit is in flight, so every sync point waits with it. */
		LockTimeout = tm_stall_timeout_ms;
		table = table_open(decision.table, RowExclusiveLock);
		/* The last statement's snapshot is gone, and a table that has TOAST must be written under one. */
		PushActiveSnapshot(GetTransactionSnapshot());
		CatalogTupleInsert(table, heap_form_tuple(RelationGetDescr(table), values, nulls));
		if (!nulls[DECISIONS_DECIDERS] && !speaks_for_all_parts())
			ereport(ERROR,
					(errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
					 errmsg("permission denied to decide transaction \"%s\"", decision.gid),
					 errdetail("A part of it belongs to another login."),
					 errhint("Nothing was committed. Use a login of the same name on all nodes.")));
		PopActiveSnapshot();
		LockTimeout = lock_timeout;
	}
	PG_CATCH();
	{
		int			code = geterrcode();

		LockTimeout = lock_timeout;
		if (code != ERRCODE_UNIQUE_VIOLATION && code != ERRCODE_LOCK_NOT_AVAILABLE)
			PG_RE_THROW();
		MemoryContextSwitchTo(context);
		FlushErrorState();
		if (code == ERRCODE_LOCK_NOT_AVAILABLE)
			ereport(ERROR,
					(errcode(ERRCODE_READ_ONLY_SQL_TRANSACTION),
					 errmsg("cannot write: another session holds a lock on tidemark.decisions or tidemark.announcements"),
					 errhint("Nothing was written. Find that session in pg_locks, and end its transaction.")));
		tm_rivals_note(decision.gid, decision.after);
		ereport(ERROR,
				(errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
				 errmsg("transaction \"%s\" has already been decided", decision.gid),
				 errdetail("It stayed prepared for so long that an agent rolled it back, or its identifier was used before."),
				 errhint("Roll back its prepared parts, and run the transaction again with a new identifier."),
				 errtable(table)));
	}
	PG_END_TRY();
	table_close(table, NoLock);
}

void
tm_decision_forget(void)
{
	decision.gid[0] = '\0';
}

/* Subtransaction ids only rise, so those from the aborted one on are it and its children. */
static void
on_subtransaction_event(SubXactEvent event, SubTransactionId id, SubTransactionId parent, void *arg)
{
	if (event == SUBXACT_EVENT_ABORT_SUB && decision.made_in >= id)
		tm_decision_forget();
}

void
tm_decision_init(void)
{
	RegisterSubXactCallback(on_subtransaction_event, NULL);
}
