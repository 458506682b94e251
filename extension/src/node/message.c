/*
 * message.c
 *		Writes Tidemark's own entries into the WAL.
 *
 * They are logical messages, so that any server can replay them and the decoder
 * puts them in order.  But any role may log a logical message, and no secret
 * could tell ours apart: a role with REPLICATION reads every file.  So ours have
 * what SQL cannot give a message, which is no database.  PostgreSQL passes over
 * such a message for every output plugin, and decode/decoders.c claims it for ours.
 */
#include "postgres.h"

#include "access/xact.h"
#include "access/xloginsert.h"
#include "miscadmin.h"
#include "replication/message.h"

#include "node/node.h"

/* The prefix names the database instead. */
void
tm_format_message_prefix(char prefix[TM_PREFIX_SIZE])
{
	Assert(OidIsValid(MyDatabaseId));
	snprintf(prefix, TM_PREFIX_SIZE, "tidemark:%u", MyDatabaseId);
}

XLogRecPtr
tm_write_message(char *content, int size, bool transactional)
{
	char		prefix[TM_PREFIX_SIZE];
	xl_logical_message header = {.dbId = InvalidOid,.transactional = transactional,.message_size = size};

	Assert(size > 0 && transactional == (content[0] != TM_MESSAGE_MARK));
	tm_format_message_prefix(prefix);
	header.prefix_size = strlen(prefix) + 1;

	/* The decoder files it under the transaction's id. */
	if (transactional)
		(void) GetCurrentTransactionId();
	XLogBeginInsert();
	XLogRegisterData((char *) &header, SizeOfLogicalMessage);
	XLogRegisterData(prefix, header.prefix_size);
	XLogRegisterData(content, size);
	return XLogInsert(RM_LOGICALMSG_ID, XLOG_LOGICAL_MESSAGE);
}
