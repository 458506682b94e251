/*
 * hooks.h
 *		The hooks that call on parts from every folder.
 */
#ifndef TIDEMARK_HOOKS_H
#define TIDEMARK_HOOKS_H

/* queries.c */
extern void tm_queries_init(void);

/* shortcut.c: the first and the last step of installing our hooks */
extern void tm_shortcut_begin(void);
extern void tm_shortcut_end(void);

/* transactions.c */
extern void tm_transactions_init(void);

#endif							/* TIDEMARK_HOOKS_H */
