/*
 * registry.h
 *		Access to the extension's own tables, for the files of rows/.
 */
#ifndef TIDEMARK_REGISTRY_H
#define TIDEMARK_REGISTRY_H

#include "access/htup.h"
#include "storage/itemptr.h"
#include "storage/lockdefs.h"

#include "tables/tables.h"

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
	ItemPointerData tid;		/* invalid if not stored yet */
	TransactionId xmin;
} TmIdentity;

/* The OID of one of the extension's tables or indexes. */
extern Oid	tm_own_relid(const char *name);

/* A column of tidemark.node as it is now.  False if not enrolled. */
extern bool tm_node_column(const char *name, Datum *value);
extern bool tm_only_row_column(const char *table, const char *name, Datum *value);

/* These read the latest rows, or the historic ones while decoding. */
extern TmIdentity *tm_identity_of(Oid relid);
extern TmIdentity *tm_identity_by_id(int64 id);
extern List *tm_identities(bool only_sequences);

extern void tm_identity_store(TmIdentity *identity);
extern List *tm_ancestors(Oid relid);
extern void tm_log_old_rows(Oid relid);

/* Has the extension been created in this database?  The log may reach back to before that. */
extern bool tm_has_registry(void);

/* sequence.c */
extern bool tm_replaced_position(Oid relid, int64 *value, bool *called);
extern bool tm_present_position(Oid relid, int64 *value, bool *called);

/* former_positions.c */
extern void tm_keep_position(int64 id, int64 value, bool called);

/* historic.c */
extern HeapTuple tm_historic_row(Relation tables, AttrNumber column, Oid relid);

/* publications.c.  Raises an error if one would make the table refuse updates. */
extern void tm_check_publications(Oid relid);
extern void tm_publications_init(void);
extern void tm_fields_init(void);

/* When a table that already existed last joined or left this parent. */
extern void tm_note_regrouping(List *parents, int64 u);
extern int64 tm_last_regrouping(Oid parent);

#endif							/* TIDEMARK_REGISTRY_H */
