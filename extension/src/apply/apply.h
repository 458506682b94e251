/*
 * apply.h
 *		Storing deltas in the standby's tables, and undoing them from history.
 */
#ifndef TIDEMARK_APPLY_H
#define TIDEMARK_APPLY_H

#include "access/skey.h"
#include "utils/relcache.h"

#include "image/image.h"

/* An index by which old rows can be found. */
typedef struct TmWay
{
	Oid			index;
	int			rank;
	bool		unique;			/* among all rows, where no key is NULL */
	bool		immediate;
	bool		partial;
	bool		finds_nulls;
	int			nkeys;
	int		   *key_columns;	/* positions in the layout */
	ScanKey		keys;
} TmWay;

/* What a table's indexes mean for apply.  It is cached with the layout. */
typedef struct TmAccess
{
	TmWay	   *ways;			/* the most promising first */
	int			nways;
	bool		exact;			/* the first finds every row, and never two */
	bool	   *guarded;		/* by position: in a unique or exclusion index */
} TmAccess;

typedef struct TmPair
{
	TmBytes		old;
	TmBytes		new;
	uint64		place;			/* roughly where its key is in the index */
} TmPair;

typedef enum TmApplyMode
{
	TM_APPLY,
	TM_TAKE_BACK,				/* applies the inverse */
	TM_LOAD,					/* a table being filled has no free space worth a map */
	TM_LOAD_UNCHECKED,			/* the caller will hash the stored rows itself */
	TM_REPLACE,					/* locks out readers; see files.c */
} TmApplyMode;

/* access.c */
extern TmAccess *tm_access(Relation rel, TmLayout *layout);
extern TmPair *tm_pairs_in_key_order(TmLayout *layout, TmBytes delta, bool inverse, int *count);

/* Sets up a search for equal values in column i of a B-tree.  Gives that column's position in the layout. */
extern int	tm_prepare_key(ScanKey key, TmLayout *layout, Relation index, int i);

/* apply.c */

/* The fixed settings must be in force. */
extern void tm_apply_delta(int64 table_id, TmBytes delta, TmApplyMode mode);

/* dropped.c */

/* Before a column is dropped by the schema change at (u, step). */
extern void tm_note_dropped_column(Relation rel, int32 column_id, int64 u, int32 step);

/* Has a scan's images show the hidden values of the columns that were dropped after batch u. */
extern void tm_show_dropped_columns(TmScan *scan, int64 u);

/*
 * Values that were saved from a damaged table may lack those of some rows.  So a repair casts doubt on them, once
 * none is hidden any more, and a reader that would return them is then refused.
 */
extern void tm_doubt_saved_values(Relation rel);
extern void tm_require_dropped_values(int64 table_id, Relation rel, int64 u, Snapshot snapshot);

/* For whoever deletes or replaces rows, under the fixed settings.  The first gives NULL if the table hides no values. */
typedef struct TmSaver TmSaver;
extern TmSaver *tm_begin_saving(Relation rel);
extern void tm_save_dropped_values(TmSaver *saver, TupleTableSlot *old);
extern void tm_blank_dropped_values(TmSaver *saver, TmRow new);
extern void tm_end_saving(TmSaver *saver);
extern void tm_lose_dropped_values(Relation rel, TmSaver *saver);

/* If this is false, all values must be saved before a row is stored. */
extern bool tm_can_blank_dropped_values(Relation rel);
extern void tm_save_all_dropped_values(Relation rel, TmForm *form);

/* files.c: for a delta that replaces every row.  The table must be locked against all others, and the fixed settings in force. */

/* Empties the table and its indexes if it holds exactly the delta's old rows.  If false, nothing has changed. */
extern bool tm_discard_old_rows(Relation rel, TmBytes delta);
extern bool tm_renew_files(Relation rel);
extern void tm_swap_storage(Oid first, Oid second);
extern void tm_log_truncation(Relation rel);

/* Builds each index anew from the table. */
extern void tm_build_indexes(Relation rel);
extern void tm_build_some_indexes(Relation rel, List *indexes);

/* finder.c: tm_access must have been called for the layout. */
typedef struct TmFinder TmFinder;
extern TmFinder *tm_begin_finder(Relation rel, TmLayout *layout, Snapshot snapshot);
extern void tm_seek(TmFinder *finder, TmBytes *texts);
extern TupleTableSlot *tm_next_candidate(TmFinder *finder);
extern bool tm_has_searched_a_key(TmFinder *finder);
extern bool tm_should_prefetch(int rows);
extern void tm_prefetch_row(TmFinder *finder);
extern void tm_end_finder(TmFinder *finder);

/* fit.c */

/* The length of a row's values, were none of them compressed or kept outside the page. */
extern Size tm_raw_length(Relation rel, TmRow row);

/* Replaces values by smaller forms of themselves.  If it gives false, only tm_insert_squeezed can store the row. */
extern bool tm_shrink_row(Relation rel, TmRow row);
extern void tm_insert_squeezed(Relation rel, TupleTableSlot *slot, CommandId command, int options);

/* For the primary: could a row of this table be too wide even for that, and is this one? */
extern bool tm_may_be_too_wide(Relation rel);
extern bool tm_is_too_wide(Relation rel, TmRow row);

/* Runs something that makes index entries.  If one is too large, it undoes all but the entries so far, and gives false. */
extern bool tm_entries_fit(void (*action) (void *), void *arg);

/* The same, but it then tries the other method of compression. */
extern void tm_with_either_compression(void (*action) (void *), void *arg);

/* Builds an index anew and marks it valid, with either method for each entry.  That is slow. */
extern void tm_fill_index(Oid index, bool unchecked);

/* PostgreSQL's reindex_index, or tm_fill_index if that fails on a large entry. */
extern void tm_rebuild_index(Oid index, bool unchecked, char persistence);

/* history.c */

/* If set, this is called before each delta is applied. */
extern void (*tm_before_delta) (int64 table_id, const char *delta, int length);

/* Adds a row to tidemark.history. */
extern void tm_store_history(int64 u, int32 step, int64 table_id, bytea *delta);

/* Passes each delta of one table from the batches above u, oldest first. */
extern void tm_read_history(int64 table_id, int64 u, Snapshot snapshot, TmDeltaSink sink, void *arg);

/* placement.c */
typedef struct TmBounds TmBounds;
extern bool tm_places_by_library(Oid parent);
extern TmBounds *tm_begin_bounds(Relation rel);
extern bool tm_is_within_bounds(TmBounds *bounds, TupleTableSlot *row);
extern void tm_end_bounds(TmBounds *bounds);
extern void tm_note_misplaced(int64 table_id, Oid relid);
extern bool tm_holds_misplaced(Oid relid);

/* spares.c */
typedef enum TmSpareStage
{
	TM_SPARE_EMPTY,
	TM_SPARE_FILLED,			/* apply keeps it up to date, but it may lack older rows */
	TM_SPARE_COMPLETE,
	TM_SPARE_RETIRED,			/* or gone */
} TmSpareStage;

extern List *tm_guesses(char relkind);
extern List *tm_spares(bool retired);
extern char *tm_choose_spare_name(int64 build, Oid schema);
extern int64 tm_build_of_spare(Oid spare);
extern void tm_mark_as_spare(Oid index);
extern TmSpareStage tm_stage_of_spare(Oid spare);
extern void tm_set_stage_of_spare(Oid spare, TmSpareStage stage);
extern void tm_await_builder(Oid spare);
extern void tm_retire_spare(Oid spare);
extern void tm_lock_spares(void);
extern void tm_lock_as_builder(Oid spare);
extern HeapTuple tm_index_row(Oid index);
extern void tm_store_index_row(HeapTuple row);

/* term.c */

/* Holds the apply term until the transaction ends, or raises TM001. */
extern void tm_hold_term(int64 term);

#endif							/* TIDEMARK_APPLY_H */
