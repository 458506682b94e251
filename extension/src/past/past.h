/*
 * past.h
 *		Reading a table on the standby as it was at an earlier sync point.
 */
#ifndef TIDEMARK_PAST_H
#define TIDEMARK_PAST_H

#include "access/genam.h"
#include "nodes/parsenodes.h"
#include "nodes/plannodes.h"

#include "image/image.h"
#include "image/multiset.h"
#include "node/node.h"

typedef struct TmSpill TmSpill;
typedef struct TmNet TmNet;

typedef struct TmSpillCursor
{
	int			block;
	int			offset;
	bool		has_key;
	uint32		key;
} TmSpillCursor;

typedef struct TmNetCursor
{
	tm_multiset_iterator in_hash;
	TmSpillCursor in_spill;
} TmNetCursor;

/* Yields the live rows that were there at u, then those removed since. */
typedef struct TmPastScan
{
	TmScan	   *live;			/* NULL to yield only the removed rows */
	bool		only_images;	/* the live rows are a holder's, and do not have the table's shape */
	TmNet	   *net;
	bool		live_done;
	TmNetCursor cursor;
	TmBytes		removed;
	int64		repeats;
	StringInfoData scratch;

	/* The current row: in the slot if it is live, and else as an image. */
	TupleTableSlot *slot;
	TmBytes		image;
} TmPastScan;

/* aside.c */
extern void tm_aside_init(void);

/* In batch u: leaves a table empty, and keeps its rows under its present id.  The caller must then end that id. */
extern void tm_set_aside(Relation rel, int64 u);

/* The id that a table had at batch u, at which it must have existed. */
extern int64 tm_id_at(Oid relid, int64 u, Snapshot snapshot);

/* at.c */
extern void tm_refuse_row_security(Oid relid);
extern void tm_check_sessions_rights(Oid relid, int64 d);

/* bound.c */
extern void tm_bound_init(void);
extern void tm_note_session_start(void);
extern void tm_check_bound_type(Oid relid);

/* carried.c */
extern bool tm_is_from_another_reign(Snapshot snapshot);
extern void tm_note_imported_snapshot(void);

/* collations.c */

/* Whether the database uses a collation whose recorded version is not its library's. */
extern bool tm_collations_outdated(void);

/* condition.c */
typedef struct TmFilter TmFilter;

extern List *tm_condition_arguments(Query *query, int number);
extern TmFilter *tm_begin_filter(const char *condition, HeapTupleHeader values, Oid root, Relation member, bool only_leakproof);
extern bool tm_may_pass_filter(TmFilter *filter, TmBytes image);

/* joins.c */
extern void tm_joins_init(void);

/* moment.c */

/* The first row after batch u in one of our tables, by an index on some value and then on u. */
extern HeapTuple tm_first_after(const char *table, const char *index_name, Datum value, int64 u, Snapshot snapshot);
extern int64 tm_oldest_batch(Snapshot snapshot);
extern bool tm_altered_after(Snapshot snapshot, Oid relid);

/* Each raises an error if the past cannot be shown. */
extern void tm_require_standby(void);
extern int64 tm_batch_of_marker(int64 d);
extern void tm_check_batch_readable(int64 u);
extern void tm_check_quarantine(int64 table_id, int64 u);
extern bool tm_snapshot_serves(Snapshot snapshot, int64 u, List *relids);
extern Snapshot tm_fresh_snapshot(int64 u);
extern void tm_check_history_kept(Snapshot snapshot, int64 u);
extern void tm_await_catalogs(int64 u);

/* naming.c */
extern void tm_naming_init(void);
extern void tm_check_schema_name(Oid relid);

/* net.c */
extern TmNet *tm_net_begin(void);
extern void tm_net_add(TmNet *net, TmBytes image, int64 count);
extern TmNet *tm_net_finish(TmNet *net);
extern bool tm_net_is_empty(TmNet *net);
extern int64 tm_net_untaken(TmNet *net);
extern bool tm_net_has_taken(TmNet *net, ItemPointer tid);
extern bool tm_net_take(TmNet *net, TmBytes image, ItemPointer tid);
extern void tm_net_rewind(TmNet *net, TmNetCursor *cursor);
extern bool tm_net_next(TmNet *net, TmNetCursor *cursor, TmBytes *image, int64 *count);

/* omitted.c */

typedef struct TmImageSink
{
	void		(*count) (void *arg, TmBytes image, int64 count);
	bool		(*wants) (void *arg, TmBytes image);	/* may be NULL; is also shown images that omit values */
	void	   *arg;
	bool		takes_cut_values;	/* an omitted value that damage has made small is no error, so that a repair can find it */
} TmImageSink;

extern bool tm_seek_key(IndexScanDesc lookup, TmLayout *layout, TmBytes outline);

/* Counts the images that a table's history above u has added and removed, with the values that it omits. */
extern void tm_read_whole_history(int64 table_id, int64 u, Snapshot snapshot, TmImageSink *sink);

/* past.c */
extern void tm_lacks_added_row(Relation rel);

/* The net of a table's history above u.  It may leave out the images that fail a filter, if there is one. */
extern TmNet *tm_net_since(TmLayout *layout, int64 u, Snapshot snapshot, TmFilter *filter);

extern TmPastScan *tm_past_begin(TmScan *live, TmNet *net);
extern bool tm_past_next(TmPastScan *past);

/* All the rows that a table had at u, under whichever id, less the columns that it has lost since. */
extern TmPastScan *tm_past_of_table(Relation rel, int64 u, Snapshot snapshot);
extern void tm_past_end(TmPastScan *past);

/* planner.c */
extern void tm_planner_init(void);
extern int64 tm_family_digest(List *relids);
extern bool tm_is_call_of(Node *node, const char *name);
extern bool tm_is_call_of_at(Node *node);

/* questions.c */
extern bool tm_ask_agent(bool on_standby, TmReach *must_reach);
extern void tm_ask_for_head(void);
extern bool tm_agent_is_silent_for(int ms);
extern void tm_pause_for_answer(int ms);
extern bool tm_has_log_of_answer(Snapshot snapshot);

/* readers.c */
typedef enum TmReadLease
{
	TM_READ_LEASE_HELD,
	TM_READ_LEASE_DUE,			/* not held, but worth waiting for */
	TM_READ_LEASE_NONE
} TmReadLease;

extern void tm_readers_init(void);
extern int64 tm_present_standing(void);

/* For a leader that is not on the standby side. */
extern TmReadLease tm_leaders_read_lease(void);

/* Any other server needs its agent's word while its node is a member.  That says how far its rows must reach. */
extern bool tm_follows_agent(Snapshot snapshot);
extern bool tm_readers_must_ask(void);
extern TmReadLease tm_followers_read_lease(bool on_standby, TmReach *must_reach);

/* remembered.c */
typedef int64 (*TmFind) (Snapshot snapshot, Oid of);

extern int64 tm_remembered(TmFind find, Snapshot snapshot, Oid of);

/* rewrites.c */
extern void tm_rewrites_init(void);

/* Around the replay of a schema change.  The first is for each table that it defines. */
extern void tm_before_altering(int64 table_id);
extern void tm_after_altering(void);

/* For a type or a function that is about to go, or to print its values otherwise. */
extern void tm_save_values_needing(Oid object);

/* rights.c */

/* Raises an error unless the current role, which may read the table now, also could at batch u. */
extern void tm_check_former_rights(Oid relid, int64 u);

/* For a role that has passed that check: may it have lacked the right at some time in between? */
extern bool tm_rights_may_have_lapsed(Oid relid, int64 u);

extern void tm_note_rights_before(Node *tree, int64 u);
extern void tm_note_rights_after(Node *tree, int64 u);

/* sequences.c */
extern void tm_redirect_sequence_call(FuncExpr *call);
extern void tm_sequences_after_start(QueryDesc *query);

/* permit.c */
extern bool tm_holds_permit(bool on_standby, TmReach *must_reach);
extern int64 tm_permit_is_due_at(int64 now);
extern void tm_permit_set_out(void);
extern void tm_set_permit(const TmPermit *permit);

/* session.c */
extern void tm_session_init(void);
extern bool tm_reads_at_sync_point(void);
extern void tm_redirect_to_sync_point(Query *query);
extern void tm_check_planned_point(QueryDesc *query, bool reads_present);
extern void tm_refuse_present_read(Oid relid);

/* spill.c */
typedef struct TmSpilled
{
	uint32		key;
	int			length;
	int64		count;
	ItemPointerData tid;		/* for the caller; invalid at first */
	char		bytes[FLEXIBLE_ARRAY_MEMBER];
} TmSpilled;

extern TmSpill *tm_spill_begin(void);
extern void tm_spill_add(TmSpill *spill, uint32 key, TmBytes bytes, int64 count);
extern void tm_spill_finish(TmSpill *spill);
extern bool tm_spill_is_empty(TmSpill *spill);
extern TmSpillCursor tm_spill_seek(TmSpill *spill, uint32 key);
extern TmSpilled *tm_spill_next(TmSpill *spill, TmSpillCursor *cursor);
extern void tm_spill_update(TmSpill *spill, const TmSpillCursor *cursor, TmSpilled *entry);

/* way.c */
typedef struct TmWayWatch
{
	int64		began;
	bool		saw_no_conflict;
} TmWayWatch;

extern bool tm_is_in_the_way(TmWayWatch *watch, List *tables);

/* whole.c */

/* The D of the standby's newest sync point, once the server may be read.  It may move the snapshot on. */
extern int64 tm_newest_point(Snapshot snapshot);

/* For whoever reads a relation without the executor.  It may move the snapshot on. */
extern void tm_before_reading(Oid relid, Snapshot snapshot);
extern void tm_whole_start_query(ExecutorStart_hook_type run, QueryDesc *query, int flags);

/* Are the snapshot's rows those of a standby's newest batch, and not a primary's own? */
extern bool tm_shows_applied_rows(Snapshot snapshot);

extern void tm_whole_init(void);

/* young.c */

/* The numbers of the columns that have a birth value, and did not exist at u. */
extern List *tm_columns_born_since(Relation rel, int64 u, Snapshot snapshot);

/* Those for which that holds in any member of a table's family, at any batch that can be read. */
extern List *tm_young_columns(Oid relid);

#endif							/* TIDEMARK_PAST_H */
