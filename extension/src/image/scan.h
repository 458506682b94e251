/*
 * scan.h
 *		Reading a table as images, now or in the past, for the files of rows/.
 */
#ifndef TIDEMARK_SCAN_H
#define TIDEMARK_SCAN_H

#include "access/tableam.h"

#include "image/image.h"

/* Appends the next image to "image", or gives false at the end. */
typedef bool (*TmImageSource) (void *arg, StringInfo image);

/* The rows that a table itself holds in a snapshot. */
typedef struct TmScan
{
	TmLayout   *layout;
	TableScanDesc desc;
	TupleTableSlot *slot;
} TmScan;

extern TmScan *tm_scan_begin(Relation rel, Snapshot snapshot);
extern TmScan *tm_scan_pages(Relation rel, Snapshot snapshot, int64 first, int64 count);	/* copy/pages.c */
extern bool tm_scan_next(TmScan *scan);
extern void tm_scan_end(TmScan *scan);

/*
 * The body of a function that returns a table as deltas, one for each call.
 * "open" runs on the first, with the table locked, and begins the scan under a
 * snapshot that it has registered.
 */
typedef struct TmImageStream
{
	Relation	rel;
	TmScan	   *scan;
	TmImageSource next;
	void	   *arg;
} TmImageStream;

extern Datum tm_return_deltas(FunctionCallInfo fcinfo,
							  void (*open) (FunctionCallInfo, TmImageStream *));

#endif							/* TIDEMARK_SCAN_H */
