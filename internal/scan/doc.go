// Package scan reads all the rows of some tables, and keeps no snapshot or lock for long.
//
// An old snapshot keeps PostgreSQL from pruning the rows that are updated most, and keeps CREATE INDEX CONCURRENTLY waiting. A lock keeps a
// migration waiting, and payments behind that. So a table is read in pieces, each a range of pages, and between them the Reader lets go of
// its locks and renews its snapshot.
//
// An update may move a row from a page that has been read to one that has not, or the other way. So a renewal looks again at those of the
// pages behind it that were written meanwhile, with both snapshots at once. It takes back the rows that have left, and adds those that have
// arrived. What has been counted is thus always exactly what the present snapshot sees on those pages, and in the end in the whole table. That
// needs no key, and holds whoever wrote the rows.
//
// A rewrite moves every row, and some schema changes alter the rows' images without writing them. The scan then fails with Interrupted.
// See journal/short-snapshots.md.
package scan
