/*
 * block.c
 *		What a receipt must know of a transaction block from its BEGIN on.
 *
 * A receipt says whether the server takes writes, so that a client can tell the
 * primary's rows from stale ones.  A server can become the primary while a block
 * is open, and what was read before that is stale all the same.
 *
 * A client that runs other people's statements must also know that those do not
 * end its block, or it would repeat work that has committed.  So it can guard the
 * block, by the way it spells BEGIN.  Only a statement that asks for a receipt, or
 * a ROLLBACK that is spelt likewise, then ends it.  Parameters would not do for
 * this, since PostgreSQL takes none in a transaction that has failed.
 */
#include "postgres.h"

#include "access/xlog.h"

#include "commit/commit.h"
#include "node/node.h"

#define GUARDED_BEGIN		"BEGIN /* guarded */"
#define GUARDED_ROLLBACK	"ROLLBACK /* guarded */"

/* It outlasts an error, as the block does. */
static struct
{
	bool		is_open;
	bool		is_guarded;
	bool		began_fenced;
	int64		reign;
}			block;

static bool
begins_with(const char *text, const char *words)
{
	return strncmp(text, words, strlen(words)) == 0;
}

static bool
ends_block(const TransactionStmt *statement)
{
	return statement->kind == TRANS_STMT_COMMIT || statement->kind == TRANS_STMT_ROLLBACK || statement->kind == TRANS_STMT_PREPARE;
}

/* Might it have read rows that were not the primary's?  A write shows that it has not, since a fenced statement makes its transaction read-only. */
bool
tm_block_may_be_stale(void)
{
	return block.is_open && !tm_writes().fenced && (block.began_fenced || (block.reign != 0 && block.reign != tm_get(&tm_shared->reign)));
}

/* Before each statement that controls a transaction, once it is known whether that asks for a receipt. */
void
tm_block_before(const TransactionStmt *statement, const char *text)
{
	if (!block.is_guarded || !ends_block(statement) || tm_receipt_is_wanted())
		return;
	if (statement->kind != TRANS_STMT_ROLLBACK || !begins_with(text, GUARDED_ROLLBACK))
		ereport(ERROR,
				(errcode(ERRCODE_INVALID_TRANSACTION_TERMINATION),
				 errmsg("cannot end this transaction: only the client library that began it may"),
				 errhint("Nothing was committed. Take BEGIN, COMMIT and ROLLBACK out of the statements, or use a savepoint.")));
	if (tm_block_may_be_stale())
		tm_receipt_give_stale();
}

/* After such a statement has succeeded. */
void
tm_block_after(const TransactionStmt *statement, const char *text)
{
	if (ends_block(statement))
		memset(&block, 0, sizeof(block));
	if (block.is_open || (statement->kind != TRANS_STMT_BEGIN && statement->kind != TRANS_STMT_START && !statement->chain))
		return;
	block.is_open = true;
	block.is_guarded = begins_with(text, GUARDED_BEGIN);
	if (tm_shared != NULL)
	{
		block.reign = tm_get(&tm_shared->reign);
		block.began_fenced = RecoveryInProgress() || tm_open_epoch() < 0;
	}
}
