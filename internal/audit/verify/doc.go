// Package verify checks stored rows against the checksums of sync points, finds the rows that differ, and mends them.
//
// A sync point's checksum comes from the changes that were replicated. A row that rots on disk, or that a superuser
// edits behind the extension, is in no change. So there are three things to compare for each table: the recorded
// digest, the rows that the standby stores, and the rows that the primary stores. Whichever is the odd one out is the
// damaged one.
//
// Neither side is ever stopped at a sync point. Each scans an ordinary snapshot, and takes away the changes above U that
// the snapshot holds: the standby from its history, the primary from its log. That works because everything that is
// computed from the rows is a sum, in which a row can be counted and uncounted in any order.
//
// A deep verification also compares the twins' schemas and roles, as they are now, by the digests of pg_dump's statements.
//
// Run and Repair are the commands' side. Service is the agents'. Only digests cross the link, until one differs.
package verify
