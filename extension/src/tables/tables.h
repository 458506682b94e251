/*
 * tables.h
 *		Table identities, row images, apply and history.
 *
 * registry.c	the table tidemark.tables, and which relations belong in it
 * definition.c	an identity as JSON, and binding a local relation to one
 * publications.c	column lists, which cannot go with full old rows
 * layout.c		the cache of how each table's columns map to an image
 * fields.c		empties that cache when a composite type gains a field
 * code.c		the application's code that storing a row can call
 * encode.c		rows to images
 * decode.c		deltas to images, and images to rows
 * extremes.c	reads the two values that PostgreSQL writes and does not read
 * scan.c		whole tables to deltas
 * sequence.c	sequence positions
 * former_positions.c	where a sequence stood before a restart or a drop
 * plugin.c		the output plugin
 * decoders.c	what it and other plugins are shown of our messages and commits
 * historic.c	how it reads tidemark.tables
 * continuity.c	proof that its slot skips no commit
 * savepoints.c	works round a flaw in PostgreSQL's decoder
 * spill.c		and its slowness with many subtransactions
 * shutdown.c	keeps it from holding up a shutdown
 * pieces.c		a long value in pieces
 * multiset.c	counting equal images
 * term.c		the apply term
 * access.c		which index finds old rows, and in what order
 * apply.c		one delta into one table
 * placement.c	notes a row that this server would look for in another partition
 * fit.c		makes a row and its index entries fit, as they did on the primary
 * history.c	apply and undo, with the history that links them
 * moment.c		which batch a read of the past means, and whether it may
 * past.c		a table as it was at an earlier batch
 * at.c			the SQL functions that read the past
 * planner.c	lets those reads use indexes
 *
 * This header is what the rest of the extension may call.  None of these
 * functions checks privileges.  docs/reference/formats.md has the layouts.
 */
#ifndef TIDEMARK_TABLES_H
#define TIDEMARK_TABLES_H

#include "nodes/pg_list.h"
#include "utils/jsonb.h"
#include "utils/relcache.h"
#include "utils/snapshot.h"

#include "compat.h"

/* The table_id of a history row that holds a schema change. */
#define TM_SCHEMA_CHANGE_ID 0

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

/* The definition of a tracked relation. */
extern Jsonb *tm_definition(Oid relid);

/*
 * On the standby: gives the local relation of that name the definition's
 * identity and column ids.  u is the batch that does so, or 0 outside one.
 * From it, reads of the past learn when the table appeared or changed parents.
 */
extern Oid	tm_bind(Jsonb *definition, int64 u);

/* Removes an identity, if it exists.  u is as for tm_bind. */
extern void tm_forget(int64 id, int64 u);

/*
 * Encodes every row that a tracked table itself holds in the snapshot, as
 * deltas of about 1 MiB that remove the rows or add them.  The caller has
 * locked the table.
 */
typedef void (*TmDeltaSink) (const char *delta, int length, void *arg);
extern void tm_scan_deltas(Relation rel, Snapshot snapshot, bool remove,
						   TmDeltaSink sink, void *arg);

/*
 * Puts the settings that images are defined under in force, until the result
 * is passed to tm_restore_settings or the (sub)transaction aborts.
 */
extern int	tm_fix_settings(void);
extern void tm_restore_settings(int level);

/*
 * Enters the gate with the role and the settings that suit the functions in a
 * table's indexes.  Pass the result to tm_gate_leave.
 */
extern int	tm_enter_code_of(Relation rel);
extern int	tm_enter_keys_of(Relation partition);
extern void tm_check_rights_to_code(Relation rel);

/* A string as UTF-8 from which the standby will get the same bytes, or NULL if there is none. */
extern const char *tm_exact_utf8(const char *string);

/* If set, this is called before each delta is applied. */
extern void (*tm_before_delta) (int64 table_id, const char *delta, int length);

/* Holds the apply term until the transaction ends, or raises TM001. */
extern void tm_hold_term(int64 term);

/* Adds a row to tidemark.history. */
extern void tm_store_history(int64 u, int32 step, int64 table_id, bytea *delta);

#endif							/* TIDEMARK_TABLES_H */
