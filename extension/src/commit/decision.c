/*
 * decision.c
 *		The home of a transaction across nodes.
 *
 * The home's commit and a resolver's refusal each insert the gid into
 * tidemark.decisions.  It is the primary key, so only one of them can.  The
 * commit's row holds its timestamp, and so is written at the last moment.
 *
 * The row also names the parts whose tickets the client brought (ticket.c).  An
 * agent commits those, and rolls back any other with this gid: a rival's, or one
 * for which a stranger has decided.
 *
 * A row is dropped once a sync point has passed it.  Its tickets must not decide
 * again then, so tidemark.forgotten says how far rows have been dropped.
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
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"

#include "commit/commit.h"
#include "node/node.h"

/* The columns of tidemark.decisions, from 0. */
enum
{
	DECISIONS_GID, DECISIONS_TS, DECISIONS_EXPIRES, DECISIONS_PARTS, DECISIONS_NATTS
};

static struct
{
	char		gid[GIDSIZE];	/* empty if there is none */
	List	   *tickets;		/* of TmTicket, in the transaction's memory */
	Oid			table;
	Oid			forgotten;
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

static void
refuse_null(void)
{
	ereport(ERROR,
			(errcode(ERRCODE_NULL_VALUE_NOT_ALLOWED),
			 errmsg("tidemark.decide() needs an identifier, and a ticket for each of the other nodes")));
}

static TmTicket *
ticket_of_node(List *tickets, const char *node)
{
	ListCell   *cell;

	foreach(cell, tickets)
		if (strcmp(((TmTicket *) lfirst(cell))->node, node) == 0)
			return lfirst(cell);
	return NULL;
}

/*
 * Returns the tickets that the decision lacks so far.  A node has one part for an
 * identifier.  A second ticket from it is stale, or stands in for another node's.
 * Nodes that are not enrolled have no names to tell them by.
 */
static List *
read_new_tickets(const char *gid, ArrayType *texts)
{
	List	   *given = NIL;
	List	   *fresh = NIL;
	Datum	   *elements;
	int			count;

	if (ARR_NDIM(texts) == 0 || array_contains_nulls(texts))
		refuse_null();
	deconstruct_array(texts, TEXTOID, -1, false, TYPALIGN_INT, &elements, NULL, &count);
	for (int i = 0; i < count; i++)
	{
		TmTicket   *ticket = tm_ticket_read(gid, TextDatumGetCString(elements[i]));
		TmTicket   *earlier = ticket_of_node(decision.tickets, ticket->node);
		bool		repeated = earlier != NULL && earlier->part == ticket->part;

		CHECK_FOR_INTERRUPTS();
		ticket->added_in = GetCurrentSubTransactionId();
		if (ticket->node[0] != '\0' && (ticket_of_node(given, ticket->node) != NULL || (earlier != NULL && !repeated)))
			ereport(ERROR,
					(errcode(ERRCODE_INVALID_PARAMETER_VALUE),
					 errmsg("cannot decide \"%s\" with two tickets from node \"%s\"", gid, ticket->node),
					 errhint("Pass one ticket for each of the other nodes, from this attempt at the transaction.")));
		given = lappend(given, ticket);
		if (!repeated)
			fresh = lappend(fresh, ticket);
	}
	return fresh;
}

/*
 * A refusal stays in the cluster that made it, so a later primary must not
 * decide.  Our transaction has an xid, so a handoff from now on would end it.
 * There are no handoffs while "init" or "remove" has got to only some nodes.
 */
static void
check_epoch(const TmTicket *ticket)
{
	int64		epoch = tm_get(&tm_shared->epoch);

	if (ticket->epoch != 0 && tm_mode() == TM_ARMED && ticket->epoch != epoch)
		ereport(ERROR,
				(errcode(ERRCODE_READ_ONLY_SQL_TRANSACTION),
				 errmsg("cannot decide a transaction of epoch " INT64_FORMAT " in epoch " INT64_FORMAT, ticket->epoch, epoch),
				 errhint("Roll it back on every node, and run it again.")));
}

/* Makes this transaction the home of "gid".  A second call may add tickets. */
void
tm_decision_make(const char *gid, ArrayType *texts)
{
	MemoryContext context;
	List	   *tickets;
	ListCell   *cell;

	check_own_gid(gid);
	tm_require_joined();
	if (tm_decision_pending() && strcmp(decision.gid, gid) != 0)
		ereport(ERROR,
				(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
				 errmsg("this transaction already decides \"%s\"", decision.gid),
				 errhint("Use one identifier on all the nodes of a transaction.")));
	tm_note_write();
	PreventCommandIfReadOnly("tidemark.decide()");
	(void) GetTopTransactionId();

	context = MemoryContextSwitchTo(TopTransactionContext);
	tickets = read_new_tickets(gid, texts);
	foreach(cell, tickets)
	{
		check_epoch(lfirst(cell));
		tm_clock_observe(((TmTicket *) lfirst(cell))->floor);
		tm_max_loss_ask(((TmTicket *) lfirst(cell))->max_loss_ms);
	}
	if (!tm_decision_pending())
	{
		decision.table = tm_own_table("decisions");
		decision.forgotten = tm_own_table("forgotten");
		strlcpy(decision.gid, gid, GIDSIZE);
	}
	decision.tickets = list_concat(decision.tickets, tickets);
	MemoryContextSwitchTo(context);
}

/* Not strict: a NULL that did nothing would let the home commit alone. */
PG_FUNCTION_INFO_V1(tm_decide_parts);
Datum
tm_decide_parts(PG_FUNCTION_ARGS)
{
	tm_node_require();
	if (PG_ARGISNULL(0) || PG_ARGISNULL(1))
		refuse_null();
	tm_decision_make(text_to_cstring(PG_GETARG_TEXT_PP(0)), PG_GETARG_ARRAYTYPE_P(1));
	PG_RETURN_VOID();
}

/* The form with a clock exists only to say what to do. */
PG_FUNCTION_INFO_V1(tm_decide);
Datum
tm_decide(PG_FUNCTION_ARGS)
{
	tm_ticket_refuse_clock();
}

bool
tm_decision_pending(void)
{
	return decision.gid[0] != '\0';
}

/*
 * Was a part prepared before the newest decision that has been dropped?  No such
 * part is still prepared, since it would have held that sync point back.  We
 * read this after our insert, which has waited for whoever was dropping our gid.
 *
 * An agent may update the one row meanwhile.  A scan that judged each version as of
 * the moment when it came to it could then see neither, so this takes a snapshot.
 */
static bool
has_stale_ticket(Relation forgotten)
{
	Snapshot	snapshot = RegisterSnapshot(GetLatestSnapshot());
	SysScanDesc scan = systable_beginscan(forgotten, InvalidOid, false, snapshot, 0, NULL);
	HeapTuple	row;
	bool		stale = false;

	while (HeapTupleIsValid(row = systable_getnext(scan)))
	{
		bool		isnull;
		int64		through = DatumGetInt64(heap_getattr(row, 1, RelationGetDescr(forgotten), &isnull));
		ListCell   *cell;

		foreach(cell, decision.tickets)
			stale |= ((TmTicket *) lfirst(cell))->floor < through;
	}
	systable_endscan(scan);
	UnregisterSnapshot(snapshot);
	return stale;
}

static Datum
part_numbers(void)
{
	Datum	   *numbers = palloc(list_length(decision.tickets) * sizeof(Datum));
	ListCell   *cell;

	foreach(cell, decision.tickets)
		numbers[foreach_current_index(cell)] = Int64GetDatum(((TmTicket *) lfirst(cell))->part);
	return PointerGetDatum(construct_array(numbers, list_length(decision.tickets), INT8OID, sizeof(int64), FLOAT8PASSBYVAL, TYPALIGN_DOUBLE));
}

static void
refuse_decided(Relation table, const char *why)
{
	ereport(ERROR,
			(errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
			 errmsg("transaction \"%s\" has already been decided", decision.gid),
			 errdetail_internal("%s", why),
			 errhint("Roll back its prepared parts, and run the transaction again with a new identifier."),
			 errtable(table)));
}

/* Inserts directly: the application has no rights to the table, and a plan would cost more. */
void
tm_decision_write(int64 ts)
{
	MemoryContext context = CurrentMemoryContext;
	Datum		values[DECISIONS_NATTS];
	bool		nulls[DECISIONS_NATTS] = {0};
	int			lock_timeout = LockTimeout;
	Relation	volatile table = NULL;

	if (!tm_decision_pending())
		return;
	Assert(ts > 0 && TransactionIdIsValid(GetTopTransactionIdIfAny()));
	values[DECISIONS_GID] = CStringGetTextDatum(decision.gid);
	values[DECISIONS_TS] = Int64GetDatum(ts);
	values[DECISIONS_EXPIRES] = Int64GetDatum(ts);
	values[DECISIONS_PARTS] = part_numbers();
	PG_TRY();
	{
		Relation	forgotten;

		/* This commit is in flight, so every sync point waits with it. */
		LockTimeout = tm_stall_timeout_ms;
		forgotten = table_open(decision.forgotten, AccessShareLock);
		table = table_open(decision.table, RowExclusiveLock);
		/* The last statement's snapshot is gone, and a table that has TOAST must be written under one. */
		PushActiveSnapshot(GetTransactionSnapshot());
		CatalogTupleInsert(table, heap_form_tuple(RelationGetDescr(table), values, nulls));
		if (has_stale_ticket(forgotten))
			refuse_decided(table, "A ticket is so old that its part has been finished.");
		table_close(forgotten, NoLock);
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
					 errmsg("cannot write: another session holds a lock on tidemark.decisions or tidemark.forgotten"),
					 errhint("Nothing was written. Find that session in pg_locks, and end its transaction.")));
		refuse_decided(table, "It stayed prepared for so long that an agent rolled it back, or its identifier was used before.");
	}
	PG_END_TRY();
	table_close(table, NoLock);
}

void
tm_decision_forget(void)
{
	decision.gid[0] = '\0';
	decision.tickets = NIL;
}

/*
 * A call of decide() is rolled back with its savepoint, like the home's writes beside it.  The parts
 * whose tickets it added must then not commit.  Subtransaction ids only rise, so those from the aborted
 * one on are it and its children.
 */
static void
on_subtransaction_event(SubXactEvent event, SubTransactionId id, SubTransactionId parent, void *arg)
{
	if (event != SUBXACT_EVENT_ABORT_SUB)
		return;
	while (decision.tickets != NIL && ((TmTicket *) llast(decision.tickets))->added_in >= id)
		decision.tickets = list_delete_last(decision.tickets);
	if (decision.tickets == NIL)
		tm_decision_forget();
}

void
tm_decision_init(void)
{
	RegisterSubXactCallback(on_subtransaction_event, NULL);
}
