/*
 * shortcut.h
 *		The first and the last step of installing our hooks: see shortcut.c.
 */
#ifndef TIDEMARK_SHORTCUT_H
#define TIDEMARK_SHORTCUT_H

extern void tm_shortcut_begin(void);
extern void tm_shortcut_end(void);

#endif							/* TIDEMARK_SHORTCUT_H */
