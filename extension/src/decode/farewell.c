/*
 * farewell.c
 *		Keeps a WAL sender of ours that has been terminated from waiting for its reader.
 *
 * A slot that has passed max_slot_wal_keep_size is given up by the checkpointer,
 * which terminates its WAL sender and waits for it to go.  The sender first writes
 * the error to its client, and nothing limits that wait.  An agent reads nothing
 * while its twin's spool is full, so no checkpoint would end again, and the
 * primary's disk would fill.  A reader that is behind therefore gets no last word.
 */
#include "postgres.h"

#include "libpq/libpq.h"
#include "replication/slot.h"
#include "replication/walsender.h"

#include "decode/decode.h"

static emit_log_hook_type next_emit_log;

static void
skip_farewell(ErrorData *error)
{
	if (error->elevel == FATAL && am_walsender && MyReplicationSlot != NULL &&
		strcmp(NameStr(MyReplicationSlot->data.plugin), "tidemark") == 0 && pq_is_send_pending())
		error->output_to_client = false;
	if (next_emit_log)
		next_emit_log(error);
}

void
tm_farewell_init(void)
{
	next_emit_log = emit_log_hook;
	emit_log_hook = skip_farewell;
}
