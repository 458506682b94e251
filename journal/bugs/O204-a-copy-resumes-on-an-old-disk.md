# O204: a copy resumed on an old disk, and kept rows that the primary lacked

State: mended. Harm: wrong answer. Mechanism: copies.

2027-01-10. Found by an independent test that a model ran, on c840de6a.

Amid the copy of a node that was being added, its primary rebooted with an older disk. The copy went on under a new snapshot and kept the tables that it had finished. Every later sync point had 101 rows where the primary had 2, under a healthy status.

**The cause.** A stream goes on only at the mark on which the twin's position rests. A copy has no such mark, and its resumption asked only whether the slot had moved forward. A promoted replica that lags, or an old disk that
an operator has accepted, does the same to any copy. So refusing a joining node's writes ([K200](K200-a-joining-node-takes-writes-without-a-lease.md)) hides the case, and is not the fix.

| Option | Verdict |
|---|---|
| Store a mark from after each snapshot, and look for it in the log | A resumption has no stream, so it would have to read the log up to there. And the first cuts after a copy rest on marks from before its snapshot. |
| Store the server's life and its position in the log, and ask `tidemark.lives` | Needs no new table, but a machine that is reverted with its memory keeps its life, and its log grows again. |
| **The primary commits a row for each snapshot, and the twin names its last one** | Chosen. A disk that has the row has all that the snapshot saw. |

The others were only reasoned about. The twin already stored each snapshot's random handle, so only the primary needed a table, `tidemark.lent_snapshots`. Each new snapshot is checked against the last, so the last stands for all.
If the primary lacks it, an unfinished copy starts from nothing, and the stream after a finished one stops as `forked`.

**A wrong guess.** The first fix named a snapshot by its clock, because a node's clock never gives a reading twice. Its test passed six times, and then failed in the first whole run. A server that starts goes on from its disk's ceiling,
which lies ahead of the time. So two runs from one disk can read the very same clock, and the new snapshot passed for the lost one.

**What it cost.** One commit for each snapshot, and one query when a stream starts within a copy's overlap. It needs format 5. A handle says by its form whether it was recorded, since a twin that named an earlier one would otherwise stop for no reason.

The tests are `TestTheCopyStartsAgainIfThePrimaryReturnsWithADiskFromBeforeItsSnapshot` and `TestAStreamDoesNotGoOnFromACopyWhoseSnapshotThePrimaryLacks`.
