// Package schema moves a database's schema from one server to another, for a copy, a refill or a restore.
//
// Dump runs pg_dump, splits its script into steps, and amends those that would not rebuild their object as it is. Describe adds
// the roles. A Loader drops the replicated schemas of the target, stores the steps there, and runs them: first as far as the last
// table, and the rest once the rows are in.
//
// A Fingerprint proves the result by the rows of the catalog, and names each object that the dump could not rebuild. Such an object
// is to be created again on the primary.
package schema
