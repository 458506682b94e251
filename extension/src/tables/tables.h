/*
 * tables.h
 *		Which relations are replicated, the identity that each has on both sides, and the positions of
 *		sequences.
 *
 * None of these functions checks privileges.
 */
#ifndef TIDEMARK_TABLES_H
#define TIDEMARK_TABLES_H

#include "access/htup.h"
#include "nodes/pg_list.h"
#include "storage/itemptr.h"
#include "storage/lockdefs.h"
#include "storage/bufmgr.h"
#include "utils/jsonb.h"
#include "utils/relcache.h"
#include "utils/snapshot.h"

#include "tidemark.h"

/* The table_id of a history row that holds a schema change. */
#define TM_SCHEMA_CHANGE_ID 0

/* A row of tidemark.tables. */
typedef struct TmIdentity
{
	int64		id;
	Oid			relid;
	bool		is_sequence;
	int			natts;
	int32	   *column_ids;		/* by attnum - 1; 0 for a dropped column */
	int32		last_column_id; /* the highest ever used */
	List	   *parents;		/* OIDs of all ancestors */
	int64		since;			/* the batch that created it here, or 0 */
	bytea	  **births;			/* by attnum - 1: the text of its birth value, or NULL */
	List	   *binding;		/* column ids, in rising order: see binding.c */
	List	   *ever_bound;		/* those of this binding and of all before it */
	ItemPointerData tid;		/* invalid if not stored yet */
	TransactionId xmin;
} TmIdentity;

/* binding.c: for an identity whose column ids are up to date.  True if that changed it. */
extern bool tm_refresh_binding(TmIdentity *identity, Relation rel, bool is_new);

/* former_positions.c */
extern void tm_former_positions_init(void);
extern void tm_keep_position(int64 id, int64 value, bool called);
extern void tm_former_positions_on_transaction(XactEvent event);

/* historic.c */
extern HeapTuple tm_historic_row(Relation tables, AttrNumber column, Oid relid);
extern bool tm_historic_row_is_replaced(Relation tables, AttrNumber column, Oid relid);

/* logged_setval.c */
extern void tm_note_setval(Oid sequence, int64 value, bool called);
extern void tm_note_unnamed_setval(void);
extern void tm_setval_on_transaction(XactEvent event);

/* made.c */
extern void tm_made_init(void);
extern void tm_list_made_tables(void);

/* publications.c */

/* Raises an error if one would make the table refuse updates. */
extern void tm_check_publications(Oid relid);
extern void tm_publications_init(void);

/* registry.c */

/* Is this schema replicated? */
extern bool tm_schema_in_scope(Oid namespace);
extern bool tm_schema_name_in_scope(const char *name);

/* Is this a permanent ordinary table, or a sequence that is not temporary, in a replicated schema? */
extern bool tm_in_scope(Oid relid);

/* A relation's identity, or 0.  It outlives a drop, until tm_forget. */
extern int64 tm_table_id(Oid relid);

/* The relation that has an identity, or InvalidOid. */
extern Oid	tm_table_relid(int64 id);

/*
 * On the primary: gives a relation an identity if it has none, an id to each
 * new column, and full old rows.  Call it again after any change to the
 * relation.  It writes and locks only if there is something to change.
 */
extern int64 tm_track(Oid relid);

/* Gives an identity another id, and changes nothing else of it. */
extern void tm_renumber(int64 id, int64 next);

/* The table that holds the files of a discarded id, or InvalidOid.  See past/aside.c. */
extern Oid	tm_holder_of(int64 id);
extern bool tm_lock_holders(LOCKMODE mode, bool wait);

/* As tm_identity_of, but for such a table it gives the discarded identity. */
extern TmIdentity *tm_identity_of_rows(Relation rel);

/* Removes an identity, if it exists.  u is as for tm_bind. */
extern void tm_forget(int64 id, int64 u);

/* The OID of one of the extension's tables or indexes. */
extern Oid	tm_own_relid(const char *name);

/* A column of tidemark.node as it is now.  False if not enrolled. */
extern bool tm_node_column(const char *name, Datum *value);
extern bool tm_only_row_column(const char *table, const char *name, Datum *value);
extern bool tm_only_row_column_in(Snapshot snapshot, const char *table, const char *name, Datum *value);

/* These read the latest rows, or the historic ones while decoding. */
extern TmIdentity *tm_identity_of(Oid relid);
extern TmIdentity *tm_identity_by_id(int64 id);
extern Relation tm_open_registry(void);	/* with AccessShareLock */
extern List *tm_identities(bool only_sequences);

/* While decoding: did the relation have an identity before the transaction, which that changes or removes at some point? */
extern bool tm_historic_identity_is_replaced(Oid relid);

extern void tm_identity_store(TmIdentity *identity);
extern List *tm_ancestors(Oid relid);
extern void tm_log_old_rows(Oid relid);

/* Has the extension been created in this database?  The log may reach back to before that. */
extern bool tm_has_registry(void);

/* When a table that already existed last joined or left this parent. */
extern void tm_note_regrouping(List *parents, int64 u);
extern int64 tm_last_regrouping(Oid parent);

/* sequence.c */
extern bool tm_replaced_position(Oid relid, int64 *value, bool *called);
extern bool tm_present_position(Oid relid, int64 *value, bool *called);

/* setval.c */
extern void tm_setval_init(void);

/* size.c */
extern void tm_size_init(void);
extern bool tm_is_small_table(Oid relid);
extern bool tm_nothing_is_small(void);

/* touched.c */
extern List *tm_locked_for_writing(void);
extern int64 tm_begin_round(void);
extern bool tm_is_touched_since(Oid relid, int64 round);
extern void tm_touched_on_transaction(XactEvent event);

/* unchanged.c */
typedef struct TmPageMarks
{
	Oid			file;
	BlockNumber pages;
	XLogRecPtr *lsns;
	uint64		sum;
} TmPageMarks;

extern TmPageMarks tm_no_page_marks(Relation rel);
extern void tm_mark_page(TmPageMarks *marks, Relation rel, BlockNumber page);
extern TmPageMarks tm_page_marks(Relation rel);
extern bool tm_has_open_changes(Relation rel);
extern bool tm_buffer_holds(Buffer buffer, RelFileLocator file);

#endif							/* TIDEMARK_TABLES_H */
