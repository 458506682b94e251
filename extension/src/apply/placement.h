/*
 * placement.h
 *		Notes the applied rows that this server would look for in another partition.
 */
#ifndef TIDEMARK_PLACEMENT_H
#define TIDEMARK_PLACEMENT_H

#include "utils/relcache.h"

extern bool tm_library_chooses_partition(Relation rel);
extern void tm_note_misplaced(int64 table_id, Oid relid);
extern bool tm_holds_misplaced(Oid relid);

#endif							/* TIDEMARK_PLACEMENT_H */
