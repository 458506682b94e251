/*
 * dblink.c
 *		Refuses a write that dblink would commit on another node, apart from its caller's transaction.
 *
 * A function debits an account here, and credits one on another node with dblink_exec().
 * The credit commits at once, with a timestamp of its own, so a sync point or a failover
 * could keep it without the debit.  It is too late to refuse that when the caller commits,
 * as foreign.c does: the credit would then stay alone for good.  Nor may we wait to see
 * whether the caller writes, since the debit may come second.
 *
 * Only the other server knows whose it is, and whether a statement writes.  So a caller that
 * could write here says so, in a comment after each statement that it sends.  Another node of
 * the same deployment then refuses to commit a write.  A comment costs no round trip, passes a
 * pooler, and means nothing to any other server.
 *
 * That leaves dblink its reads, its writes to other servers, and PREPARE TRANSACTION.  It may
 * also write to the caller's own node, which nobody does but to have a separate commit.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "access/transam.h"
#include "access/xact.h"
#include "catalog/pg_language.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "common/hashfn.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "tcop/tcopprot.h"
#include "utils/builtins.h"
#include "utils/syscache.h"

#include "admit/admit.h"
#include "commit/commit.h"
#include "gate/gate.h"
#include "node/node.h"

/* The hashes of the deployment's name and of the node's follow.  The names themselves could end a comment. */
#define COMMENT_HEAD	"\n/* tidemark: the caller may write "
#define COMMENT_FORMAT	COMMENT_HEAD "%08x %08x */"
#define DEPLOYMENT_END	(sizeof(COMMENT_HEAD "00000000") - 1)
#define COMMENT_LENGTH	(sizeof(COMMENT_HEAD "00000000 00000000 */") - 1)

/* One of dblink's functions that send a statement.  That is their last argument of type text. */
typedef struct Sender
{
	int			sql;			/* -1 for any other function */
	bool		is_exec;		/* it returns no rows, so it is called for its effect */
} Sender;

static needs_fmgr_hook_type next_needs_fmgr;
static fmgr_hook_type next_fmgr;

/* The call that is about to be made. */
static PGFunction real_function;
static Sender next_sender;

/* On the other node.  dblink_close() commits with a statement of its own, which has no comment. */
static bool cursor_had_comment;

static const char *
own_comment(void)
{
	uint32		deployment;
	uint32		node;

	LWLockAcquire(tm_shared->lock, LW_SHARED);
	deployment = hash_bytes((const unsigned char *) tm_shared->deployment, strlen(tm_shared->deployment));
	node = hash_bytes((const unsigned char *) tm_shared->name, strlen(tm_shared->name));
	LWLockRelease(tm_shared->lock);
	return psprintf(COMMENT_FORMAT, deployment, node);
}

/* Does this transaction run for one on another node of the deployment, which could write there? */
bool
tm_dblink_caller_may_write(void)
{
	size_t		length = debug_query_string != NULL ? strlen(debug_query_string) : 0;
	const char *tail = length >= COMMENT_LENGTH ? debug_query_string + length - COMMENT_LENGTH : "";
	const char *own;

	if (strncmp(tail, COMMENT_HEAD, strlen(COMMENT_HEAD)) != 0 || !tm_is_enrolled())
		return cursor_had_comment;
	own = own_comment();
	return cursor_had_comment || (strncmp(tail, own, DEPLOYMENT_END) == 0 && strcmp(tail, own) != 0);
}

void
tm_dblink_note_cursor(void)
{
	cursor_had_comment = tm_dblink_caller_may_write();
}

void
tm_dblink_refuse(void)
{
	ereport(ERROR,
			(errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
			 errmsg("cannot commit a write that dblink has sent from a transaction on another node of this deployment"),
			 errdetail("It would commit apart from that transaction, so a sync point or a failover could keep one without the other."),
			 errhint("Commit across nodes as docs/applications.md describes. "
					 "If the caller writes nothing itself, begin it with READ ONLY, and with tidemark.max_loss off.")));
}

void
tm_dblink_on_transaction(XactEvent event)
{
	if (event != XACT_EVENT_PRE_COMMIT)
		cursor_had_comment = false;
	else if (TransactionIdIsValid(GetTopTransactionIdIfAny()) && tm_dblink_caller_may_write() && tm_has_written_here())
		tm_dblink_refuse();
}

/*
 * A statement that is a transaction by itself, and calls no function that could write, is a mere client of
 * the other node.  But only this session has tidemark.max_loss, and the other would not wait for that.
 */
static bool
may_write_here(void)
{
	TmWrites	writes = tm_writes();

	if (writes.fenced || tm_max_loss_is_set() || tm_dblink_caller_may_write())
		return true;
	return !tm_is_declared_read_only() && (IsTransactionBlock() || tm_in_procedure() || writes.possible);
}

/* dblink is a common way to PgBouncer's console, which takes no comment after a command.  None of these alone writes a table. */
static bool
is_console_command(const char *sql)
{
	static const char *const commands[] = {"SHOW", "SET", "RELOAD", "PAUSE", "RESUME", "SUSPEND", "DISABLE", "ENABLE", "RECONNECT", "KILL", "WAIT_CLOSE", "SHUTDOWN"};
	const char *space = " \t\r\n";
	const char *end = sql + strcspn(sql, ";");

	if (end[strspn(end, "; \t\r\n")] != '\0')
		return false;
	sql += strspn(sql, space);
	for (int i = 0; i < lengthof(commands); i++)
		if (pg_strncasecmp(sql, commands[i], strlen(commands[i])) == 0)
			return true;
	return false;
}

/* The executor sets a constant argument once for all its calls, so the statement is put back. */
static Datum
send_statement(FunctionCallInfo fcinfo)
{
	Sender		sender = next_sender;
	Datum		given = fcinfo->args[sender.sql].value;
	Datum		result;

	fcinfo->flinfo->fn_addr = real_function;
	tm_finding_note_foreign();
	tm_finding_before_result(); /* the statement may quote rows from here */
	if (!fcinfo->args[sender.sql].isnull && may_write_here())
	{
		char	   *sql = TextDatumGetCString(given);

		if (!is_console_command(sql))
			fcinfo->args[sender.sql].value = CStringGetTextDatum(psprintf("%s%s", sql, own_comment()));
	}
	PG_TRY();
	{
		result = FunctionCallInvoke(fcinfo);
	}
	PG_FINALLY();
	{
		fcinfo->args[sender.sql].value = given;
	}
	PG_END_TRY();
	if (sender.is_exec)
		tm_effects_note_for_transaction();
	return result;
}

/* It goes by the name in C, which no ALTER FUNCTION changes. */
static Sender
sender_of(Oid function)
{
	HeapTuple	row = function >= FirstNormalObjectId && IsTransactionState() ? SearchSysCache1(PROCOID, ObjectIdGetDatum(function)) : NULL;
	Sender		sender = {.sql = -1};
	Form_pg_proc form;

	if (row == NULL)
		return sender;
	form = (Form_pg_proc) GETSTRUCT(row);
	if (form->prolang == ClanguageId)
	{
		bool		isnull;
		char	   *name = TextDatumGetCString(SysCacheGetAttr(PROCOID, row, Anum_pg_proc_prosrc, &isnull));

		sender.is_exec = strcmp(name, "dblink_exec") == 0;
		if (sender.is_exec || strcmp(name, "dblink_record") == 0 || strcmp(name, "dblink_open") == 0 || strcmp(name, "dblink_send_query") == 0)
			for (int i = 0; i < form->pronargs; i++)
				if (form->proargtypes.values[i] == TEXTOID)
					sender.sql = i;
		pfree(name);
	}
	ReleaseSysCache(row);
	return sender;
}

static bool
needs_hook(Oid function)
{
	return sender_of(function).sql >= 0 || (next_needs_fmgr != NULL && next_needs_fmgr(function));
}

/* PostgreSQL does not show this hook the arguments.  So it puts send_statement() in the function's place, for this one call. */
static void
on_function(FmgrHookEventType event, FmgrInfo *function, Datum *private)
{
	if (next_fmgr != NULL)
		next_fmgr(event, function, private);
	if (event != FHET_START || tm_internal || tm_in_gate() || !tm_is_enrolled())
		return;
	next_sender = sender_of(function->fn_oid);
	if (next_sender.sql < 0)
		return;
	Assert(function->fn_addr != send_statement);
	real_function = function->fn_addr;
	function->fn_addr = send_statement;
}

void
tm_dblink_init(void)
{
	next_needs_fmgr = needs_fmgr_hook;
	needs_fmgr_hook = needs_hook;
	next_fmgr = fmgr_hook;
	fmgr_hook = on_function;
}
