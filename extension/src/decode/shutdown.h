/*
 * shutdown.h
 *		Keeps our WAL senders from holding up a shutdown.
 */
#ifndef TIDEMARK_SHUTDOWN_H
#define TIDEMARK_SHUTDOWN_H

extern bool tm_server_is_stopping(void);
extern void tm_watch_for_shutdown(void);
extern void tm_stop_watching_for_shutdown(void);

#endif							/* TIDEMARK_SHUTDOWN_H */
