/*
 * access.h
 *		How apply gets at a table's rows.
 */
#ifndef TIDEMARK_ACCESS_H
#define TIDEMARK_ACCESS_H

#include "access/skey.h"

#include "image/image.h"

/* What a table's indexes mean for apply.  It is cached with the layout. */
typedef struct TmAccess
{
	Oid			index;			/* finds old rows, if valid */
	bool		unique;
	bool		exact;			/* it finds every row, and never two */
	int			nkeys;
	int		   *key_columns;	/* positions in the layout */
	ScanKey		keys;
	bool	   *guarded;		/* by position: in a unique or exclusion index */
} TmAccess;

typedef struct TmPair
{
	TmBytes		old;
	TmBytes		new;
	uint64		place;			/* roughly where its key is in the index */
} TmPair;

extern TmAccess *tm_access(Relation rel, TmLayout *layout);
extern TmPair *tm_pairs_in_key_order(TmLayout *layout, TmBytes delta, bool inverse, int *count);

#endif							/* TIDEMARK_ACCESS_H */
