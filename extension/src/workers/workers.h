/*
 * workers.h
 *		The background workers, and the watch that they keep on other sessions.
 *
 * The keeper loads the node and renews the clock's ceiling.  The marker logs resolved marks.
 * From PostgreSQL 18 on, a third keeps the slot from timing out.
 */
#ifndef TIDEMARK_WORKERS_H
#define TIDEMARK_WORKERS_H

#include "tidemark.h"

/* hand_back.c */
extern void tm_hand_back(int code, Datum arg);

/* idle_slot.c */
extern PGDLLEXPORT void tm_idle_slot_main(Datum arg);

/* keeper.c */
extern PGDLLEXPORT void tm_keeper_main(Datum arg);

/* lives.c */
extern void tm_find_end_of_last_life(void);

/* lock_waits.c */
extern void tm_lock_waits_init(void);
extern void tm_release_waiters(void);
extern void tm_lock_waits_on_transaction(XactEvent event);

/* logins.c */
extern void tm_logins_init(void);
extern void tm_skip_login_triggers(XactEvent event);

/* marker.c */

/* The microseconds until the mark after this one is due; negative if it is late. */
extern int64 tm_until_next_mark(int64 resolved);

/* Is this the last mark that the running server has logged? */
extern bool tm_is_newest_mark(int64 resolved);

/* Has the worker that logs marks ended?  A signal handler may ask. */
extern bool tm_marker_has_left(void);

extern PGDLLEXPORT void tm_marker_main(Datum arg);

/* smart_shutdown.c */
extern void tm_let_smart_shutdown_end(void);
extern void tm_smart_shutdown_before_query(void);

/* stride.c */
extern void tm_stride_note_delay(int64 delay);
extern void tm_stride_choose(int64 grid, int64 span);

#endif							/* TIDEMARK_WORKERS_H */
