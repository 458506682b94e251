/*
 * logged_setval.c
 *		Leaves a record in the log for each sequence that a transaction has set.
 *
 * Logical decoding shows nothing of sequences, so the twin gets their positions
 * as samples.  But a setval() is a write that a failover can lose, and a rejoin
 * lists what was lost from the log.  So just before the transaction ends, it logs
 * the last position that it has given each sequence.  A rollback to a savepoint
 * does not undo a setval(), and so does not take that back either.
 */
#include "postgres.h"

#include "access/xact.h"
#include "libpq/pqformat.h"
#include "storage/lmgr.h"
#include "utils/hsearch.h"
#include "utils/memutils.h"
#include "utils/rel.h"

#include "node/node.h"
#include "tables/tables.h"

typedef struct SetPosition
{
	int64		id;
	int64		value;
	bool		called;
} SetPosition;

static HTAB *positions;			/* in TopTransactionContext */
static bool has_unnamed;

static void
remember(int64 id, int64 value, bool called)
{
	if (positions == NULL)
		positions = hash_create("tidemark setval", 16,
								&(HASHCTL) {.keysize = sizeof(int64),.entrysize = sizeof(SetPosition),.hcxt = TopTransactionContext},
								HASH_ELEM | HASH_BLOBS | HASH_CONTEXT);
	*(SetPosition *) hash_search(positions, &id, HASH_ENTER, NULL) = (SetPosition) {id, value, called};
}

/* After a call of setval() on the primary. */
void
tm_note_setval(Oid sequence, int64 value, bool called)
{
	TmIdentity *identity = tm_identity_of(sequence);

	if (identity != NULL && identity->is_sequence)
		remember(identity->id, value, called);
}

/* Before a statement that may call setval() on a sequence that we are not told.  See setval.c. */
void
tm_note_unnamed_setval(void)
{
	has_unnamed = true;
}

/* setval() keeps this lock until the transaction ends.  So does nextval(), which makes the list longer than it need be. */
static void
remember_locked(void)
{
	ListCell   *cell;

	foreach(cell, tm_identities(true))
	{
		TmIdentity *identity = lfirst(cell);
		Relation	sequence = RelationIdGetRelation(identity->relid);
		int64		value;
		bool		called;

		if (sequence == NULL)
			continue;
		if (CheckRelationLockedByMe(sequence, RowExclusiveLock, false) && tm_present_position(identity->relid, &value, &called))
			remember(identity->id, value, called);
		RelationClose(sequence);
	}
}

static void
log_positions(void)
{
	HASH_SEQ_STATUS scan;
	SetPosition *position;
	StringInfoData message;

	initStringInfo(&message);
	hash_seq_init(&scan, positions);
	while ((position = hash_seq_search(&scan)) != NULL)
	{
		resetStringInfo(&message);
		pq_sendbyte(&message, TM_MESSAGE_SETVAL);
		pq_sendint64(&message, position->id);
		pq_sendint64(&message, position->value);
		pq_sendbyte(&message, position->called);
		(void) tm_write_message(message.data, message.len, true);
	}
}

void
tm_setval_on_transaction(XactEvent event)
{
	/* The library of 0.4.0, which a replica may still have, cannot decode the message. */
	if ((positions != NULL || has_unnamed) && (event == XACT_EVENT_PRE_COMMIT || event == XACT_EVENT_PRE_PREPARE) && tm_catalog_updated())
	{
		if (has_unnamed)
			remember_locked();
		if (positions != NULL)
			log_positions();
	}
	positions = NULL;
	has_unnamed = false;
}
