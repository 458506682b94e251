// Package scan reads what tables hold at one sync point, and keeps no snapshot or lock open for long.
//
// An old snapshot keeps PostgreSQL from pruning the rows that are updated most, and keeps CREATE INDEX CONCURRENTLY
// waiting. So a table is read in pieces. Each is a range of pages under a snapshot of its own, and the caller rests
// between them. An update moves a row to another page, so the pieces show some rows twice and miss others.
//
// That can be put right afterwards, because no element occurs twice in a table with a key. Meanwhile the scan follows the
// table's changes: in the log on a primary, and in history on a standby.
//
//   - An element that no change names has stayed on its page, and was seen exactly once if the table holds it.
//   - Any other was there at the first piece's snapshot exactly if its first change after that removes it. A file of
//     fingerprints says how often the pieces showed it.
//   - A large value moves with its row although the update does not name it. Such rows are fetched again by their keys.
//
// This gives the table as it was at the first piece's snapshot. The changes between that snapshot and the sync point
// are then made or taken back.
//
// A table without a key may hold an element many times, and nothing says which of the copies a change has met. As long as
// it only gains rows, its pieces leave out those that the first piece's snapshot did not see. Once it loses one, it is read
// again under one snapshot, at full speed.
package scan
