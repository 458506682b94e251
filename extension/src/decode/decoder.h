/*
 * decoder.h
 *		What the two halves of the output plugin share: plugin.c and pieces.c.
 */
#ifndef TIDEMARK_DECODER_H
#define TIDEMARK_DECODER_H

#include "access/htup_details.h"

#include "decode/decode.h"

#define RECORD_BEGIN	'B'
#define RECORD_ROW		'R'
#define RECORD_SCHEMA	'S'
#define RECORD_SETVAL	'Q'
#define RECORD_MARK		'M'
#define RECORD_VERDICT	'V'
#define RECORD_COMMIT	'C'
#define RECORD_ABORT	'A'
#define RECORD_HOME		'H'

/* The state of pieces.c. */
typedef struct Pieces
{
	int64		after;			/* the mark from which they are wanted, or -1 */
	XLogRecPtr	wanted_from;	/* where that mark was found */
	XLogRecPtr	change_at;		/* within a block, where the present change lies */
	TransactionId subxid;		/* that made the changes since the last B, if known */
	int			whole_length;	/* of the records, up to the last finished change */
	List	   *untracked;		/* OIDs of the tables that this block leaves out, in the block's memory */
} Pieces;

typedef struct Decoder
{
	bool		omit;			/* the large values that an update left alone */
	bool		eager;			/* send at each commit too */
	XLogRecPtr	unproven_from;	/* until nothing after it can be skipped */
	int			settings_level; /* to restore at the end, or 0 */
	StringInfoData records;		/* not sent yet */
	bool		began;			/* records has this transaction's B */
	uint32		changes;
	MemoryContext per_change;
	List	   *held;			/* HeldTable */
	MemoryContext held_memory;
	Pieces		pieces;
	Datum		values[2][MaxTupleAttributeNumber];
	bool		nulls[2][MaxTupleAttributeNumber];
} Decoder;

/* plugin.c */
extern void tm_send_records(LogicalDecodingContext *ctx);
extern void tm_put_transaction(StringInfo out, char type, int64 timestamp, XLogRecPtr lsn, TransactionId xid);
extern void tm_put_commit(LogicalDecodingContext *ctx, ReorderBufferTXN *txn, char type);
extern void tm_wait_until_durable(LogicalDecodingContext *ctx, XLogRecPtr lsn);

/* pieces.c */
extern void tm_add_piece_callbacks(OutputPluginCallbacks *callbacks);
extern void tm_start_pieces_at_mark(LogicalDecodingContext *ctx, int64 mark);

#endif							/* TIDEMARK_DECODER_H */
