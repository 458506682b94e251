// Package restore brings a sync point back from the archive, into an empty cluster.
//
// It does not replay history. It works out which row images are left at the sync point, outside the database, and stores
// each of those once. So a row that changed a million times costs one insert, and a migration costs no rewrite. Each
// node goes through these stages, and stores its progress in the same transactions as the work:
//
//	schema  create the base's schema, and replay the schema changes since on the empty tables
//	rows    load the rows on several connections, with no index in use; index and hash each table once it is full
//	check   create all that is left of the schema, and hash the stored rows of every table that still needs it
//	done    the hashes give the marker's checksum, so the node may be used
//
// Until then the target is enrolled as a standby, so its fence refuses writes.
package restore
