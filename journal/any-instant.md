# Restoring any instant

## The problem

`restore --at` gave the sync point before the time, and said OK (Y5). On a healthy fleet that left out up to 20 ms of commits, and in a stall up to 3 s. Beyond that it refused.
The archive had only folded history, and a checksum sees neither timestamps nor the values in between.

## Where the commits come from

| Option | For | Against |
|---|---|---|
| Archive the spool's frames | They are compressed already. | They hold secrets, overlap, and have rows that savepoints took back. A replica, a promoted node, the outbox and a twin's arrears would each need a second way for them. |
| Give each pair of history its timestamps, and the images that folding removed | It is the smallest, and early apply would write nothing twice. | Lanes lose the order within a commit. Its digest would have to be an LtHash, or a checker would have to sort a transaction of any size. |
| A table of the commits beside history (chosen) | Whatever replicates, undoes, prunes, salvages or archives history does the same for it. | The standby writes each image twice. |

The first two were not built.

## What the archive keeps

Bytes a transfer, from the segments of 75,662 transfers at 2,500 a second on one node, compressed again in each way. All include 49 bytes of markers and books.

| A segment has | Bytes | Compressing, µs |
|---|---|---|
| Folded history, as before | 248 | 2.6 |
| The commits alone | 252 | 2.7 |
| Both, the commits after all deltas | 447 | 4.8 |
| Both, the commits of each sync point beside its deltas (chosen) | 293 | 3.8 |

The third came first, since it looked tidier. Folding saves next to nothing in 20 ms, so the two hold nearly the same images, and Zstandard finds that if they share a block.
A batch of over half a megabyte gains less, and a bulk load takes twice the room.

The commits alone would save another 14%. But format 1, repairs, and history from before there was an archive need deltas anyway, so every reader would have two ways to a sync point.
And a restore reads backwards, which a large transaction's commits do not allow without a file.

## What it costs

One node at 2,500 transfers a second, in five alternating runs of 25 s, on four cores of a busy machine. The first two pairs had the commits after all deltas.

| | Before | After |
|---|---|---|
| Both agents' CPU a transfer, µs | 150, 135, 140, 139, 144 | 154, 154, 148, 148, 154 |
| The standby server's | 111, 100, 112, 101, 113 | 116, 116, 111, 114, 121 |
| Age p50, ms | 113, 103, 134, 111, 125 | 110, 106, 118, 117, 149 |
| Age p99, ms | 183, 172, 197, 166, 211 | 214, 176, 446, 177, 330 |

So it costs about 18 µs a transfer, which is under 1 ms a batch. That cannot explain the two high p99s, but these runs are too noisy to show that age is unchanged.

## The chain

It is [the earlier design](a-checksum-that-can-lose-a-column.md#the-chain-of-commits-for-an-exact-restore), with these changes:

- **SHA-256.** Hashing, linking and copying a transfer takes 1.2 to 1.6 µs. BLAKE3 takes 1.3 µs for the hashes alone, and Python has no fast one built in.
- **The standby computes it.** It sees a streamed transaction only with its outcome, or gives up its guess at a savepoint, so no state is kept for savepoints. The primary does not vouch for the chain.
  It signs the frames from which that is made.
- **Secrets are not hashed,** or an auditor could not check the chain, and could test guesses against it.
- **A reign starts from zero.** The new standby does not know the old one's links. A checker tries both starts. That is safe, because the later marker fixes the end, and every commit must lie between the two.
- **Commits are linked at cuts.** At first a batch sorted them all at its seal. But while another node is copied, one batch takes in hours, at 40 bytes a commit.

## Checking rows that nobody has hashed

The archive has each table's digest, and not its lanes, so the digest at an instant cannot be worked out ahead. Hashing the archive first would double a restore's time.
So the check goes the other way. The stored rows' lanes, less the commits up to the instant, must give the earlier digest. With the remaining commits they must give the later one.
Only a table that lost a column or changed its binding in between is hashed from the archive, in both forms.

## Wrong guesses

- The later sync point's sequences looked good enough. But a `RESTART` late in a stall makes it forget how high they were. The samples are kept with the commits.
- The time after a failover's last sync point looked like any other. Restoring it would have said OK without the commits that were lost. Markers now say how long that lasted.

## The way back

After a failover and the way back, an instant in between was restored without the other cluster's commits (Y5c). That course set no `lost_until`, and nor did a rebuild that keeps the earlier of two primaries.
Setting it is not enough. A commit in the new reign's chain ends the lost time, and here the chain begins with the returning cluster's old commits.

| Option | Against |
|---|---|
| Let no commit end the lost time | After any failover from a clock that was ahead, good instants are refused. |
| Clear `has_commits` in those batches | No marker vouches for it, and a node that applies them again in a later reign would not know. |
| A further field in the marker | It is plainer, but changes the hash, the wire, a table and every checker for one bit. |
| Negate `lost_until` (chosen) | The sign needs explaining. |

The returning cluster's last instants before the failover are refused too, since nothing records when the other cluster first committed.
A failover to an earlier point and a forced one already set `lost_until`. `hold --at` looked at the commits only over 3 s after a sync point. It now always does, by the code of `restore --at`.

## What is left

- A node that is copied again has no commits from before its first new sync point. That time is refused ([Y5b](bugs/Y5b-an-instant-before-a-new-copy.md)).

## An independent review

Three faults were mended.

- **The lost time ended by the wrong clock.** With the old primary ten minutes ahead of the failover's driver, `lost_until` was ten minutes short. It is now also a lease beyond the clock in the last renewal.
  That clock is worked out from the ceiling, and is up to 0.9 s low if the server was late in raising that. The ceiling itself would be a strict bound, but would refuse the first idle second of most new reigns.
- **A lost link was noticed only if every other node still had its own.** One that had pruned its batches, or lost its disk too, left a wrong link unmarked, and the archive was called forged.
- **The mark for a lost link was a link,** 32 bytes of 0xFF. A node with no further commit went on publishing it, so every later instant of the whole fleet was refused.

For the last two, a batch that is sealed again keeps the link that it finds, with `link_in_doubt` unless the marker confirms it. The reader, who has every node's links, then decides.
Marking earlier batches at the first mismatch would have raced with the archiver, and a node has no key for the others' links in the archive.
Whoever can rewrite a segment can set that flag and so turn a forgery into a refusal, as clearing `has_commits` always could. Neither gives a wrong restore.

These held, each restored with `--shard` and a time in another zone, and proved, after the node had applied them again from an older disk and found the same link:
rows of 6 MB that were inserted, given another key and updated around schema changes; a column dropped and added again; nested savepoints with a long row and a `TRUNCATE` in a streamed transaction;
rows that moved between partitions; a renamed enum value; a new primary key; a rewrite. An instant under `hold --at` outlived merging and expiry.

The full form of `instants` failed after its restores and its `archive check`. It read the standby at a sync point from before the last lost disk, which only the archive has.
It now loses that disk as the other scenarios do, which also checks that no other node is copied.

| The agents' peak, MiB | Budget | Before | Now |
|---|---|---|---|
| A refill with a row of 150 MB | 512 | | 169 |
| A rejoin with rows of 100 MB | 512 | | 171 |
| `huge-transaction`, short | 512 | | 365 |
| `huge-row`, short | 256 | 216 | 216, 220 |

In `huge-row` the live heap went from 55 to 57 MB. The rest is garbage up to the collector's limit, which was three quarters of the budget, and the program's own pages.
Those runs had four threads. With 32 on the same busy cores the peak was 250 MiB, since 60 MB were allocated during one collection. That does not shrink with the budget, so one of 256 MiB now
gives the collector 144. The peak was then 213 MiB, in one run beside a second lab, with three times the collections. The default budget's limit is as before.
