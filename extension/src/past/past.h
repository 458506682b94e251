/*
 * past.h
 *		Reading a table as it was at an earlier sync point, and keeping a plain read current.  For the latter, begin with plain.c.
 */
#ifndef TIDEMARK_PAST_H
#define TIDEMARK_PAST_H

#include "access/xact.h"
#include "executor/executor.h"
#include "nodes/parsenodes.h"

#include "image/image.h"
#include "image/multiset.h"
#include "node/node.h"

/* Yields the live rows that were there at u, then those removed since. */
typedef struct TmPastScan
{
	TmScan	   *live;			/* NULL to yield only the removed rows */
	bool		only_images;	/* the live rows are a holder's, and do not have the table's shape */
	tm_multiset_hash *net;
	bool		live_done;
	tm_multiset_iterator iterator;
	TmCounted  *removed;
	int64		repeats;
	StringInfoData scratch;

	/* The current row: in the slot if it is live, and else as an image. */
	TupleTableSlot *slot;
	TmBytes		image;
} TmPastScan;

/* Whether a server has the word that it needs before it shows rows: see readers.c. */
typedef enum TmReadLease
{
	TM_READ_LEASE_HELD,
	TM_READ_LEASE_DUE,			/* not held, but worth waiting for */
	TM_READ_LEASE_NONE
} TmReadLease;

/* Tells whether a snapshot must not be read with. */
typedef bool (*TmFlaw) (Snapshot snapshot);

/* What we note in a snapshot: see tm_settle_snapshot(). */
#define TM_SNAPSHOT_SETTLED		1
#define TM_SNAPSHOT_CURRENT		2

/* aside.c */
extern void tm_aside_init(void);

/* In batch u: leaves a table empty, and keeps its rows under its present id.  The caller must then end that id. */
extern void tm_set_aside(Relation rel, int64 u);

/* The id that a table had at batch u, at which it must have existed. */
extern int64 tm_id_at(Oid relid, int64 u, Snapshot snapshot);

/* bound.c */
extern void tm_bound_init(void);
extern void tm_note_session_start(void);
extern void tm_check_bound_type(Oid relid);
extern List *tm_former_schemas_of_roles(void);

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

/* current.c */
extern bool tm_is_follower(void);
extern TmReadLease tm_read_lease(void);
extern bool tm_is_stale(Snapshot snapshot);
extern bool tm_lacks_markers(Snapshot snapshot);
extern bool tm_was_current(Snapshot snapshot);
extern void tm_note_current(Snapshot snapshot);
extern void tm_note_transaction_current(void);

/* late.c */
extern bool tm_may_lack_prepared_batch(Snapshot snapshot);
extern bool tm_may_lack_unstored_marker(Snapshot snapshot);
extern bool tm_applier_is_committing(Snapshot snapshot);
extern bool tm_replay_may_be_committing(void);

/* moment.c */

/* The first row after batch u in one of our tables, by an index on some value and then on u. */
extern HeapTuple tm_first_after(const char *table, const char *index_name, Datum value, int64 u, Snapshot snapshot);
extern int64 tm_oldest_batch(Snapshot snapshot);
extern bool tm_altered_after(Snapshot snapshot, Oid relid);

/* Each raises an error if the past cannot be shown. */
extern int64 tm_batch_of_marker(int64 d);
extern void tm_check_batch_readable(int64 u);
extern void tm_check_quarantine(int64 table_id, int64 u);
extern bool tm_snapshot_serves(Snapshot snapshot, int64 u, List *relids);
extern Snapshot tm_fresh_snapshot(int64 u);
extern void tm_check_history_kept(Snapshot snapshot, int64 u);
extern void tm_await_catalogs(int64 u);

/* moving.c */
extern uint64 tm_snapshot_moves;

extern void tm_pin_snapshot(QueryDesc *query);
extern void tm_settle_snapshot(Snapshot snapshot, bool reads_rows);
extern void tm_settle_import(void);
extern bool tm_can_move(Snapshot snapshot);
extern void tm_await_sound(Snapshot snapshot, List *tables, TmFlaw has_flaw, int patience_ms);
extern void tm_get_past(Snapshot snapshot, List *tables, TmFlaw has_flaw, int patience_ms);
extern void tm_move_to_latest(Snapshot snapshot);

/* naming.c */
extern void tm_naming_init(void);
extern void tm_check_schema_name(Oid relid);

/* needs.c */
typedef struct TmReads
{
	List	   *tables;			/* the replicated ones, as they are now */
	bool		past;
	Oid			listing;		/* the view of sync points, or InvalidOid */
} TmReads;

extern TmReads tm_reads_of(PlannedStmt *plan);
extern List *tm_lasting_relations(PlannedStmt *plan);
extern bool tm_calls_foreign_function(PlannedStmt *plan);
extern bool tm_workers_may_read(PlannedStmt *plan);
extern bool tm_uses_applications_schema(PlannedStmt *plan);
extern bool tm_is_replicated_table(Oid relid);
extern bool tm_holds_lasting_rows(Oid relid, char kind);
extern bool tm_schema_may_be_replicated(Oid schema);

/* omitted.c */

typedef struct TmImageSink
{
	void		(*count) (void *arg, TmBytes image, int64 count);
	bool		(*wants) (void *arg, TmBytes image);	/* may be NULL; is also shown images that omit values */
	void	   *arg;
	bool		takes_cut_values;	/* an omitted value that damage has made small is no error, so that a repair can find it */
} TmImageSink;

/* Counts the images that a table's history above u has added and removed, with the values that it omits. */
extern void tm_read_whole_history(int64 table_id, int64 u, Snapshot snapshot, TmImageSink *sink);

/* overtaken.c */
extern void tm_overtaken_init(void);
extern void tm_overtaken_on_transaction(XactEvent event);
extern bool tm_has_waited(void);
extern void tm_note_parsed(void);
extern void tm_note_waited(void);
extern void tm_forget_schema_changes(void);
extern bool tm_is_overtaken(void);
extern PlannedStmt *tm_plan_again(PlannedStmt *first, const char *text, ParamListInfo params, Snapshot snapshot);

/* "failure" is the message of the error that this one replaces, or NULL. */
extern void tm_refuse_overtaken(const char *failure);

/* past.c */
extern void tm_lacks_added_row(Relation rel);

/*
 * The net of a table's history above u: how many more times each
 * image is in the table now than it was then.
 */
extern tm_multiset_hash *tm_net_since(TmLayout *layout, int64 u, Snapshot snapshot);

/* The same, but it may leave out the images that fail a filter, if there is one. */
extern tm_multiset_hash *tm_filtered_net(TmLayout *layout, int64 u, Snapshot snapshot, TmFilter *filter);

extern TmPastScan *tm_past_begin(TmScan *live, tm_multiset_hash *net);
extern bool tm_past_next(TmPastScan *past);

/* All the rows that a table had at u, under whichever id, less the columns that it has lost since. */
extern TmPastScan *tm_past_of_table(Relation rel, int64 u, Snapshot snapshot);
extern void tm_past_end(TmPastScan *past);

/* plain.c */
extern void tm_plain_init(void);
extern bool tm_is_reader(void);
extern void tm_plain_start_query(ExecutorStart_hook_type check, ExecutorStart_hook_type run, QueryDesc *query, int flags);
extern void tm_refuse_unfilled(Oid relid);

/* For whoever reads a relation without the executor.  It may move the snapshot on. */
extern void tm_before_reading(Oid relid, Snapshot snapshot);

/* planner.c */
extern void tm_planner_init(void);
extern int64 tm_family_digest(List *relids);
extern bool tm_is_call_of_at(Node *node);

/* questions.c */

/* What late.c keeps for one statement of the client, or for a transaction with one snapshot. */
typedef struct TmArrival
{
	TransactionId prepared;		/* the last batch that had been prepared when the statement came, if any */
	bool		lists_points;	/* it reads tidemark.sync_points, with a snapshot that could be moved on */
	int64		sealed;			/* no later batch had been sealed when it came; 0 until that is known */
	XLogRecPtr	replaying;		/* the end of the record that was being replayed once it had reached the head */
} TmArrival;

extern TmArrival *tm_arrival(void);
extern bool tm_ask_agent(bool on_standby, TmReach *must_reach);
extern bool tm_ask_for_head(int64 *head);
extern bool tm_agent_is_silent_for(int ms);
extern void tm_pause_for_answer(int ms);
extern bool tm_has_log_of_answer(Snapshot snapshot);

/* readers.c */
extern void tm_readers_init(void);
extern int64 tm_present_standing(void);

/* For a leader that is not on the standby side. */
extern TmReadLease tm_leaders_read_lease(void);

/* Any other server needs its agent's word while its node is a member.  That says how far its rows must reach. */
extern bool tm_follows_agent(Snapshot snapshot);
extern bool tm_readers_must_ask(void);
extern bool tm_has_joined_barrier(void);
extern TmReadLease tm_followers_read_lease(bool on_standby, TmReach *must_reach);

/* refiled.c */
extern Oid	tm_first_refiled(Snapshot snapshot, List *relids);
extern void tm_refuse_refiled(Snapshot snapshot, List *relids);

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
extern void tm_redirect_inlined_sequence_calls(PlannedStmt *planned);
extern void tm_sequences_after_start(QueryDesc *query);

/* shown.c */
extern bool tm_on_standby(void);
extern bool tm_is_restored(void);
extern bool tm_is_rejoining(Snapshot snapshot);
extern bool tm_keeps_lost_writes(Snapshot snapshot);
extern bool tm_is_being_filled(Snapshot snapshot);
extern bool tm_is_torn(Snapshot snapshot);
extern int64 tm_newest_batch(Snapshot snapshot);
extern int64 tm_newest_marker(Snapshot snapshot);
extern TransactionId tm_applier_of_newest_batch(Snapshot snapshot);

/* Are the snapshot's rows those of a standby's newest batch, and not a primary's own? */
extern bool tm_shows_applied_rows(Snapshot snapshot);

/* unknown.c */
extern void tm_unknown_at_login(void);

/* permit.c */
extern bool tm_holds_permit(bool on_standby, TmReach *must_reach);
extern int64 tm_permit_is_due_at(int64 now);
extern void tm_permit_set_out(void);
extern void tm_set_permit(const TmPermit *permit);

/* way.c */
typedef struct TmWayWatch
{
	int64		began;
	bool		saw_no_conflict;
} TmWayWatch;

extern bool tm_is_in_the_way(TmWayWatch *watch, List *tables);

/* waits.c */
#define TM_READER_POLL_MS		2
#define TM_BRIEF_PATIENCE_MS	1000
#define TM_CATCH_UP_PATIENCE_MS 10000

extern bool tm_catch_up(Snapshot snapshot, List *tables, TmFlaw is_behind, int patience_ms);
extern void tm_require_current(Snapshot snapshot, List *tables, TmFlaw is_behind, Oid relid);
extern bool tm_server_catches_up(int patience_ms);
extern void tm_refuse_stale(Oid relid);

/* young.c */

/* The numbers of the columns that have a birth value, and did not exist at u. */
extern List *tm_columns_born_since(Relation rel, int64 u, Snapshot snapshot);

/* Those for which that holds in any member of a table's family, at any batch that can be read. */
extern List *tm_young_columns(Oid relid);

#endif							/* TIDEMARK_PAST_H */
