/*
 * receipt.c
 *		A commit that carries its own question and answer.
 *
 * A careful client tells the node its clock before each commit, and asks for
 * the timestamp after it.  As statements, those two cost a small transaction
 * more than all else that Tidemark does in its backend.
 *
 * The extended protocol lets any statement declare parameters, and PostgreSQL
 * ignores those of COMMIT and PREPARE TRANSACTION.  We take them as arguments:
 *
 *	(after bigint)								observe(after)
 *	(after bigint, gid text, tickets text[])	and decide(gid, VARIADIC tickets)
 *
 * One more bigint may follow either: the count of schema changes that the statements rest on.
 *
 * The answer is a notice, just before the statement's completion.  A PREPARE's
 * has the ticket as its detail.  Poolers pass both on as they are.  Like any
 * result, it holds only if the completion follows.
 */
#include "postgres.h"

#include <time.h>

#include "catalog/pg_type.h"
#include "fmgr.h"
#include "libpq/libpq.h"
#include "miscadmin.h"
#include "tcop/tcopprot.h"
#include "utils/builtins.h"
#include "utils/guc.h"
#include "utils/timestamp.h"
#include "utils/wait_event.h"

#include "commit/commit.h"
#include "node/node.h"

#define RECEIPT_FORMAT	1
#define RECEIPT_CODE	"TM000"

/* What was true just before the commit that asked for a receipt. */
static struct
{
	bool		wanted;
	int64		clock;
	int64		epoch;
}			receipt;

static int	receipt_format;

static bool
has(ParamListInfo arguments, int i, Oid type)
{
	return arguments->params[i].ptype == type && !arguments->params[i].isnull;
}

static void
take_arguments(TransactionStmtKind kind, ParamListInfo arguments)
{
	ParamExternData *values = arguments->params;
	bool		states_count = arguments->numParams % 2 == 0;
	int			others = arguments->numParams - states_count;
	bool		decides = others == 3 && kind == TRANS_STMT_COMMIT && has(arguments, 1, TEXTOID);

	if (decides && has(arguments, 2, INT8OID))
		tm_ticket_refuse_clock();
	if (!has(arguments, 0, INT8OID) || (decides ? !has(arguments, 2, TEXTARRAYOID) : others != 1) ||
		(states_count && !has(arguments, others, INT8OID)))
		ereport(ERROR,
				(errcode(ERRCODE_INVALID_PARAMETER_VALUE),
				 errmsg("cannot end a transaction with these parameters"),
				 errhint("Bind (after bigint), or for the home's COMMIT (after bigint, gid text, tickets text[]), and optionally schema_changes bigint. None may be NULL.")));
	if (states_count)
		tm_schema_count_require(DatumGetInt64(values[others].value));
	if (decides)
		tm_decision_make(TextDatumGetCString(values[1].value), DatumGetArrayTypeP(values[2].value));
	tm_clock_observe(DatumGetInt64(values[0].value));
}

/* Before each statement that controls a transaction.  All that can fail or wait is done here. */
void
tm_receipt_ask(TransactionStmtKind kind, ParamListInfo arguments)
{
	receipt.wanted = false;
	if (arguments == NULL || arguments->numParams == 0 || arguments->paramFetch != NULL ||
		(kind != TRANS_STMT_COMMIT && kind != TRANS_STMT_PREPARE))
		return;
	if (IsAbortedTransactionBlockState())
		ereport(ERROR,
				(errcode(ERRCODE_IN_FAILED_SQL_TRANSACTION),
				 errmsg("cannot end the transaction in this way: an earlier statement of it has failed"),
				 errhint("Roll it back.")));
	tm_node_require();
	take_arguments(kind, arguments);
	receipt.clock = tm_clock_visible();
	receipt.epoch = tm_block_may_be_stale() ? -1 : tm_open_epoch();
	receipt.wanted = true;
}

bool
tm_receipt_is_wanted(void)
{
	return receipt.wanted;
}

/*
 * After the transaction has ended.  "ts" is its timestamp and "floor" that of a
 * prepared one, or 0.  It still holds its locks, so we must not wait for the
 * client to read; nor can ereport() promise that, or pass client_min_messages.
 */
void
tm_receipt_give(bool succeeded, int64 ts, int64 floor)
{
	char		notice[128 + TM_TICKET_SIZE];
	int			length;
	int64		clock = Max(receipt.clock, Max(ts, floor));

	if (!receipt.wanted)
		return;
	receipt.wanted = false;
	if (!succeeded || whereToSendOutput != DestRemote)
		return;
	/* Each field is a letter, a text and a zero.  One more zero ends them. */
	length = snprintf(notice, sizeof(notice),
					  "SNOTICE%cVNOTICE%cC" RECEIPT_CODE "%cM" INT64_FORMAT " " INT64_FORMAT " " INT64_FORMAT "%c",
					  0, 0, 0, ts, clock, receipt.epoch, 0);
	if (floor != 0)
		length += snprintf(notice + length, sizeof(notice) - length, "D%s%c", tm_ticket_last(), 0);
	pq_putmessage_noblock('N', notice, length + 1);
}

/* For a ROLLBACK, whose client may act on what it has read. */
void
tm_receipt_give_stale(void)
{
	receipt.clock = 0;
	receipt.epoch = -1;
	receipt.wanted = true;
	tm_receipt_give(true, 0, 0);
}

/*
 * A server without this file would ignore the parameters, so a client must first see the setting.  It is reported at
 * login, which also tells an agent that the library is loaded.
 */
void
tm_receipt_init(void)
{
	DefineCustomIntVariable("tidemark.receipt_format",
							"The form of a commit's parameters and of its receipt.",
							NULL, &receipt_format, RECEIPT_FORMAT, RECEIPT_FORMAT, RECEIPT_FORMAT,
							PGC_INTERNAL, GUC_REPORT | GUC_NOT_IN_SAMPLE | GUC_DISALLOW_IN_FILE, NULL, NULL, NULL);
}

PG_FUNCTION_INFO_V1(tm_clock);
Datum
tm_clock(PG_FUNCTION_ARGS)
{
	tm_node_require();
	PG_RETURN_INT64(tm_clock_visible());
}
