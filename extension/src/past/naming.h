/*
 * naming.h
 *		Keeps the names in a call of tidemark.at() current.
 */
#ifndef TIDEMARK_NAMING_H
#define TIDEMARK_NAMING_H

#include "nodes/nodes.h"

extern void tm_naming_init(void);
extern void tm_check_schema_name(Oid relid);

/* planner.c */
extern bool tm_is_call_of_at(Node *node);

#endif							/* TIDEMARK_NAMING_H */
