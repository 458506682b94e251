/*
 * pieces.c
 *		A long value as rows of bounded size.
 *
 * A client must hold a whole row of a result.  substring() could cut a stored
 * value too, but would decompress it again from its start for every piece.
 */
#include "postgres.h"

#include "fmgr.h"
#include "funcapi.h"

#include "image/image.h"

/* Only a value's last piece is shorter, even if that leaves it empty. */
#define PIECE_SIZE (4 * 1024 * 1024)

PG_FUNCTION_INFO_V1(tidemark_pieces);
Datum
tidemark_pieces(PG_FUNCTION_ARGS)
{
	FuncCallContext *calls;
	bytea	   *whole;
	bytea	   *piece;
	size_t		offset;
	size_t		size;

	if (SRF_IS_FIRSTCALL())
	{
		MemoryContext caller;

		calls = SRF_FIRSTCALL_INIT();
		caller = MemoryContextSwitchTo(calls->multi_call_memory_ctx);
		calls->user_fctx = PG_GETARG_BYTEA_PP(0);
		MemoryContextSwitchTo(caller);
	}
	calls = SRF_PERCALL_SETUP();
	whole = calls->user_fctx;
	offset = calls->call_cntr * PIECE_SIZE;
	if (offset > VARSIZE_ANY_EXHDR(whole))
		SRF_RETURN_DONE(calls);

	size = Min(VARSIZE_ANY_EXHDR(whole) - offset, PIECE_SIZE);
	piece = palloc(VARHDRSZ + size);
	SET_VARSIZE(piece, VARHDRSZ + size);
	memcpy(VARDATA(piece), VARDATA_ANY(whole) + offset, size);
	SRF_RETURN_NEXT(calls, PointerGetDatum(piece));
}
