// Package resync brings a standby node to its twin's rows when the log cannot, by sending only what differs.
//
// The primary names a timestamp U, from which its log can be read. The twins then go through the tables in rounds:
//
//	tally    each scans its tables, the primary as they were at U, and files a 63-bit key for each row in a bucket on disk
//	compare  for each bucket of a table whose sums differ, the primary sends cells of an endless sketch until the standby can
//	         list the keys that only one of them has, or sees that most do
//	fetch    each scans again: the primary sends the rows that the standby lacks, and the standby finds those that must go
//
// The standby only stages those rows, and checks that they lead to the primary's sums. Its tables stay at their last batch, so a
// failover can use them at any time. The applier then makes the difference the start of an ordinary batch (history.Bridge).
// Schema changes in the gap are replayed from the primary's tidemark.recent_changes.
//
// An interruption costs one round. Service is the primary's side and Run the standby's.
package resync
