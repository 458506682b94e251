# A node joins once it has caught up (N50, T4714)

2027-01-10

## The problem

`init` made a new node a member first, and every sync point then waited for its copy: hours, for a node of 670 GB. The goal was an age of at most 1 s while a node with 2 GB is added.

## The options

| | Verdict |
|---|---|
| 1. A third state in the role record: a member that no sync point covers | [The earlier guess](what-copies-still-lack.md). About 150 places read the list of members, and each would have had to learn whether it means this one. The record would change twice. |
| 2. Such a node has a lease, but is on a list of its own | Fewer places, but a switchover would fence it and leave it behind. |
| 3. The coordinator leaves a member out for as long as its marks say that it has had no part in the fleet | Every sync point would still wait for that node's primary. |
| **4. Copy it, and let it follow, before it is in the record at all** | Chosen. A handoff, a pause, an upgrade and a rebuild know nothing of it, and need not. |

We had taken 4 for impossible, since a node without a lease has no guard against an old disk. That was wrong twice over. Its agent is admitted as any other, which compares the disk with what the machine remembers.
And a stream starts only at the very mark on which the twin's position rests.

## How it works

- `init` enrols both servers with `joining` set, and waits. Their agents copy the node and apply its stream, with no coordinator. Each batch is final at once, and the slot follows.
- **Its batches must not pass for parts of the sync points that have the same U.** Readers already leave out the batches below a copy's `ready_at`. So that is the end of time until the node's first session as a member,
  which sets it just above the ledger's head and its own last batch. From there on it is a copy that has just ended, and nothing else had to change.
- The stream is filtered by the copy's snapshots up to `ready_at`, and those have 32 bits. So they are blanked once the node has passed them.
- Once the twin is within a second, `init` arms the primary and changes the record, as before.
- **Until a sync point covers it, the node takes no part in transactions across nodes.** The sync points that go on meanwhile would otherwise hold halves. That also closes [T4714](bugs/T4714-an-instant-while-a-node-is-added.md).

`--join-now` is the former way. The fault tests of a member that no sync point covers now pass it, and are otherwise unchanged. That state still lasts for a moment in every join.

## What went wrong on the way

- A standby that came back with a disk from before it had joined was first treated as having a gap. It then waited for ever to apply a spool that did not fit its tables. It is now taken for an empty disk, and salvaged.
- **Not everybody left out the batches below `ready_at`.** The archiver took the new node's first base snapshot at a sync point that had not covered it, which would have made those points look forged. An ordinary copy never
  has a batch at such a U, so nothing had needed the check. Our tests passed, and we saw it in a log. The digests that other nodes ask for had the same flaw.
- Pruning took the batch that opens the books, by which a failover knows that there is no base snapshot yet. It also took the schema changes since the copy, from which that snapshot gets its schema. Without them it needs
  a dump, and a shard's move just after the join would have left the first sync points without one. Below `ready_at`, pruning now keeps both.
- The new column broke every lease after an upgrade from format 3. A row from before it does not store the column, and the extension read that as null. We had run no test of the upgrade; the whole suite found it.
- After a reboot of its machine the new primary was never admitted, since nobody could vouch for its disk, and `unfence` knows only members. Its disk is now taken as it is, unless its own machine or the stream shows it to be old.
- Our test expected the primary to take writes after a restart. It does not, and must not: an image of its disk from that time would take writes after any later handoff.

## What was measured

**The goal is missed at the join itself.** `scripts/join-age` with small tables, an 80 ms link and four cores of a busy machine gave 1,840 and 1,692 ms there, and at most 427 ms during the copy.

We blamed the new node's lease, the handshakes of its stream, and its timekeepers. Taking the first two out of the way gave 1,657, 1,673 and 1,546 ms. By the code, what bounds it is a chain of about fourteen round trips: the change of the
record, the stream's restart, a batch alone, the outline for the twin, the note on its base snapshot, the note on its first digest, and the ledger.

A review by a model, which read the code, found no loss. It found that a handoff and a restore of an instant did not name the node that they leave out, that `init` could discard the only copy after a failover,
and that the stream's own guard had no test. Those are mended.

## What is left

- The change of the record still restarts every stream and session.
- A handoff amid the copy leaves the node behind, and its copy starts again after the way back.
- `max_loss` must still be suspended for `init`, although only the join itself stops the secured watermark.
