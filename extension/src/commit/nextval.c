/*
 * nextval.c
 *		The fence around nextval() and setval().
 *
 * They take effect without a commit, and PostgreSQL has no hook in them.  We
 * hear only that a statement is about to use one.  The fence may close after
 * that, and the statement can undo the read-only mode that stands in for it.
 *
 * So the fence is checked again after the statement has run.  If it is still
 * open then, each value was drawn before the seal, and the new primary starts
 * above it.  Otherwise the statement fails, and its client has no value to use.
 *
 * Both functions lock their sequence until the transaction ends, whatever becomes
 * of a savepoint.  Those locks tell whether all of them were temporary.
 */
#include "postgres.h"

#include "catalog/pg_class.h"
#include "commands/sequence.h"
#include "executor/executor.h"
#include "miscadmin.h"

#include "commit/commit.h"
#include "gate/gate.h"
#include "node/node.h"

static bool used;				/* by this transaction, outside tidemark.internal */
static bool was_set;			/* likewise, and that was setval() */
static int64 used_in_reign;
static bool found_open;			/* by the last check since then */
static int64 cached_in_reign;	/* of this session's last statement */

/*
 * A session keeps the unused rest of a sequence's CACHE, even if the statement
 * that drew it failed at the fence.  The other side may have given out those
 * values since, so none is used in a later reign.
 */
void
tm_nextval_begin_statement(void)
{
	int64		reign = tm_get(&tm_shared->reign);

	if (reign == cached_in_reign || reign == 0)
		return;
	if (cached_in_reign != 0)
		ResetSequenceCaches();
	cached_in_reign = reign;
}

/* A statement of this transaction is about to call nextval() or setval(). */
void
tm_nextval_note(bool sets)
{
	if (tm_internal)
		return;
	/* A lost nextval() only leaves a gap.  A setval() must not run at all, whichever sequence it names. */
	if (sets)
	{
		tm_fence_check(TM_NEED_OPEN);
		tm_check_reign();
		was_set = true;
	}
	if (!used)
		used_in_reign = tm_get(&tm_shared->reign);
	used = true;
}

/*
 * A sequence that may not be temporary is about to be set.  No rollback undoes that, and an application
 * that is told "nothing was written" would keep its rows, and draw their ids again.
 */
void
tm_nextval_before_setval(void)
{
	if (tm_internal || tm_in_gate() || !tm_node_here())
		return;
	tm_max_loss_before_effect();
	tm_effects_note_for_transaction();
}

/*
 * Has the transaction drawn values under the fence, and in which reign?  On a fenced
 * server it can have drawn only from temporary sequences.
 */
bool
tm_nextval_was_drawn(int64 *reign)
{
	*reign = used_in_reign;
	return found_open;
}

void
tm_nextval_forget(void)
{
	used = false;
	was_set = false;
	found_open = false;
}

/*
 * Must this transaction commit as a write, whatever else it did?  An xid is no sign of that: a temporary
 * table takes one too, and an unlogged sequence takes none.  A value that was set is lost in a failover like a
 * row.  Those that were drawn are covered by the failover's gap, so they count only with tidemark.max_loss.
 */
bool
tm_nextval_has_written(void)
{
	return (was_set || (used && tm_max_loss_is_set() && TransactionIdIsValid(GetTopTransactionIdIfAny()))) && tm_holds_lasting(RELKIND_SEQUENCE);
}

/* After each statement, and before the commit. */
void
tm_nextval_check(void)
{
	if (!used || tm_internal)
		return;
	found_open = tm_fence_await_verdict(TM_NEED_OPEN, tm_stated_epoch) == TM_ALLOWED &&
		(tm_get(&tm_shared->reign) == used_in_reign || used_in_reign == 0 || tm_mode() == TM_UNENROLLED);
	if (found_open)
		return;
	/* A transaction that has written cannot commit either, which spares us the look at every lock. */
	if (tm_writes().fenced)
		tm_fence_check(TM_NEED_OPEN);
	if (tm_holds_lasting(RELKIND_SEQUENCE))
		ereport(ERROR,
				(errcode(ERRCODE_READ_ONLY_SQL_TRANSACTION),
				 errmsg("cannot use a sequence: this server is fenced, or was while the transaction ran"),
				 errdetail("The primary may give out the same values, and may never learn of a value that was set here."),
				 errhint("Use no value from this transaction. Retry on the primary; \"tidemark status\" shows which cluster that is.")));
}
