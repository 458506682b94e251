/*
 * multiset.h
 *		Counting equal images.
 *
 * Rows are told apart by their images, because types may have no equality
 * (json) or too generous a one (1.0 = 1.00).
 */
#ifndef TIDEMARK_MULTISET_H
#define TIDEMARK_MULTISET_H

#include "image/image.h"

typedef struct TmCounted
{
	TmBytes		image;
	int64		count;
	uint32		hash;
	char		status;
} TmCounted;

#define SH_PREFIX tm_multiset
#define SH_ELEMENT_TYPE TmCounted
#define SH_KEY_TYPE TmBytes
#define SH_SCOPE extern
#define SH_DECLARE
#include "lib/simplehash.h"

/* Adds to an image's count.  The set holds a copy while that is not zero. */
extern void tm_multiset_add(tm_multiset_hash *set, TmBytes image, int64 count);

#endif							/* TIDEMARK_MULTISET_H */
