/*
 * unchanged.c
 *		Cheap proofs that pages hold what they held at an earlier look.
 *
 * PostgreSQL tells nobody that a sequence has moved, so all must be looked at for
 * every sync point: see sequence.c.  Invalidations cannot spare us the catalogs
 * either, because a commit is visible a moment before they arrive.  But every
 * change to a row moves its page's LSN first.
 */
#include "postgres.h"

#include "access/heapam.h"
#include "access/tableam.h"
#include "storage/buf_internals.h"
#include "utils/snapmgr.h"

#include "tables/tables.h"

TmPageMarks
tm_no_page_marks(Relation rel)
{
	BlockNumber pages = RelationGetNumberOfBlocks(rel);

	return (TmPageMarks) {rel->rd_locator.relNumber, pages, palloc0(sizeof(XLogRecPtr) * pages)};
}

/* Notes a page's LSN, unless that has been done or there is no such page. */
void
tm_mark_page(TmPageMarks *marks, Relation rel, BlockNumber page)
{
	Buffer		buffer;

	if (page >= marks->pages || marks->lsns[page] != InvalidXLogRecPtr)
		return;
	buffer = ReadBuffer(rel, page);
	LockBuffer(buffer, BUFFER_LOCK_SHARE);
	marks->lsns[page] = PageGetLSN(BufferGetPage(buffer));
	marks->sum += marks->lsns[page];
	UnlockReleaseBuffer(buffer);
}

TmPageMarks
tm_page_marks(Relation rel)
{
	TmPageMarks marks = tm_no_page_marks(rel);

	for (BlockNumber page = 0; page < marks.pages; page++)
		tm_mark_page(&marks, rel, page);
	return marks;
}

/* A commit changes what a page shows without touching the page.  Could one still do that here? */
bool
tm_has_open_changes(Relation rel)
{
	SnapshotData dirty;
	TableScanDesc scan;
	bool		found = false;

	InitDirtySnapshot(dirty);
	scan = table_beginscan(rel, &dirty, 0, NULL);
	while (!found && heap_getnext(scan, ForwardScanDirection) != NULL)
		found = TransactionIdIsValid(dirty.xmin) || TransactionIdIsValid(dirty.xmax);
	table_endscan(scan);
	return found;
}

/*
 * Does a buffer still hold the first page of this file?  It takes no pin, so what
 * the caller has read from the buffer counts only if this was true before and after.
 */
bool
tm_buffer_holds(Buffer buffer, RelFileLocator file)
{
	BufferDesc *header = GetBufferDescriptor(buffer - 1);
	BufferTag	tag;
	bool		holds;

	InitBufferTag(&tag, &file, MAIN_FORKNUM, 0);
	pg_read_barrier();
	holds = memcmp(&header->tag, &tag, sizeof(tag)) == 0;
	pg_read_barrier();
	holds &= (pg_atomic_read_u32(&header->state) & (BM_VALID | BM_LOCKED)) == BM_VALID;
	pg_read_barrier();
	return holds;
}
