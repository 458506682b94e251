# K5: a disk went back to just before a commit that only its client knew of

2027-01-05

**How it showed.** The link was cut, a commit was acknowledged, and the server came back with its disk as it was just before. It got a lease, and went on without that commit.

**The cause.** Every witness that admission asked was on another machine, and none had heard of the commit. We had argued that nothing could tell this from an ordinary crash. That assumed
that the disk is all that the machine has. When a volume is replaced, or storage fails over and loses its cache, the machine keeps running.

**The fix.** Before a server acknowledges a commit or a `PREPARE`, it stores the record's position in a segment of shared memory that outlasts the server (`extension/src/commit/acknowledged.c`).
Its next life compares that with where its recovery ended, and notes the result on the disk, so that a second start does not pass and the right disk does. A disk that is short is refused as `old_disk`.

**Test.** `TestADiskThatLacksAnAcknowledgedCommitIsKnownToHoweverOftenItStarts`.

**Cost.** One atomic store in each commit, and 1 MiB in `/dev/shm` for all servers of a system user. A container needs a `/dev/shm` that outlasts it. `tidemark.lives` has a new column.

## What is left cannot be mended (K5b)

Let the machine restart as well, or go back as a whole. Compare the run in which it lost its power at that earlier moment and the client never wrote. Its disks, its memory, etcd, the standby and every
agent are the same in both, because the commit left the machine only towards its client. Whatever refuses the first run refuses the second, which is an ordinary loss of power. So the only cures are
an operator's consent after every such restart, or a second machine that hears of each commit before the client does. The second is a synchronous replica, which Tidemark supports: promote it.
