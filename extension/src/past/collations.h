/*
 * collations.h
 *		Whether the C library or ICU has changed under this database.
 */
#ifndef TIDEMARK_COLLATIONS_H
#define TIDEMARK_COLLATIONS_H

/* Whether the database uses a collation whose recorded version is not its library's. */
extern bool tm_collations_outdated(void);

#endif
