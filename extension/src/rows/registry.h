/*
 * registry.h
 *		Access to the extension's own tables, for the files of rows/.
 */
#ifndef TIDEMARK_REGISTRY_H
#define TIDEMARK_REGISTRY_H

#include "access/htup.h"
#include "storage/itemptr.h"
#include "storage/lockdefs.h"

#include "rows/image.h"

/* A row of tidemark.tables. */
typedef struct TmIdentity
{
	int64		id;
	Oid			relid;
	bool		is_sequence;
	int			natts;
	int32	   *column_ids;		/* by attnum - 1; 0 for a dropped column */
	int32		last_column_id; /* the highest ever used */
	List	   *binding;		/* column ids, rising; see schema/binding.c */
	List	   *parents;		/* OIDs of all ancestors */
	int64		since;			/* the batch that created it here, or 0 */
	TmBytes		births;			/* those that are not NULL, laid out as an image */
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

/* The table that holds the files of a discarded id, or InvalidOid.  Its name is this prefix and the id. */
#define TM_HOLDER_PREFIX "aside_"
extern Oid	tm_set_aside_relid(int64 id);
extern bool tm_holds_files_set_aside(Oid relid);

/*
 * For an id that began after batch u: did its table exist then, under another?
 * If so, "holder" is the table that has that id's files, now locked, or InvalidOid.
 */
extern bool tm_generation_at(int64 id, int64 u, Oid *holder);

extern void tm_identity_store(TmIdentity *identity);
extern void tm_add_birth(TmIdentity *identity, int32 column_id, TmBytes text);	/* in rising order of id */
extern bool tm_births_fit(int bytes, int natts);
extern List *tm_binding_of_key(Relation rel, TmIdentity *identity);
extern List *tm_ancestors(Oid relid);

/* Has the extension been created in this database?  The log may reach back to before that. */
extern bool tm_has_registry(void);

/* historic.c */
extern HeapTuple tm_historic_row(Relation tables, AttrNumber column, Oid relid);

/* fields.c */
extern void tm_fields_init(void);

/* When a table that already existed last joined or left this parent. */
extern void tm_note_regrouping(List *parents, int64 u);
extern int64 tm_last_regrouping(Oid parent);

#endif							/* TIDEMARK_REGISTRY_H */
