/*
 * keys.h
 *		Finding rows by the keys that their large values are bound to.
 */
#ifndef TIDEMARK_KEYS_H
#define TIDEMARK_KEYS_H

#include "rows/multiset.h"

/* The slot, and whatever the visitor allocates in the current memory context, last until it returns. */
typedef void (*TmKeyVisitor) (TmCounted *key, TupleTableSlot *slot, void *arg);

/*
 * Visits, in no order, the rows whose keys are in the set.  A key is an image
 * of only the binding's columns.  The caller has locked the table, and has the
 * fixed settings in force.
 */
extern void tm_find_by_keys(Relation rel, Snapshot snapshot, tm_multiset_hash *keys, TmKeyVisitor visit, void *arg);

/* The same, but always by reading the whole table. */
extern void tm_scan_for_keys(Relation rel, Snapshot snapshot, tm_multiset_hash *keys, TmKeyVisitor visit, void *arg);

#endif							/* TIDEMARK_KEYS_H */
