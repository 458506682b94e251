// Package initcopy makes a standby node's first copy of a primary that is in use.
//
// The copy is not a cut by timestamp. Each table is read under one ordinary snapshot, which is remembered, and the
// stream later leaves out the transactions that the table's snapshot saw. That is exact because of two things that the
// primary makes sure of: a snapshot sees every commit before the slot's position, and sees nothing that a leader move
// could take back.
//
// The standby works through stages, and stores its progress in the same transactions as the work:
//
//	clear   drop what an earlier copy made, create the roles, and store the plan
//	schema  run pg_dump's statements as far as the last table
//	rows    copy the pieces of the tables in parallel, then run the rest: indexes, constraints, grants
//	done    the books are open, and the stream takes over
//
// The primary keeps its snapshot for a while after its twin goes away, so most interruptions cost only the pieces in
// flight. If the snapshot is gone, the unfinished tables start again under a new one. If the schema has changed by then,
// everything does.
//
// Service is the primary's side and Run the standby's.
package initcopy
