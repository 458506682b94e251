# A standby node applies without its replica

**The problem.** A seal was a synchronous commit. So one dead machine of a node with one replica stopped the whole fleet's sync points for as long as it was away: the leader waited for its replica, or the promoted replica for its
old leader. With the leader dead for 10 s, age reached 17.8 s.

| Option | Verdict |
|---|---|
| Ask for two replicas a node | It worked, at 2.8 s, and costs half as many machines again. |
| Clear `synchronous_standby_names` | It belongs to the failover tool, and would also let through what is in no stream. |
| Never wait for the replica | Every promotion would then be a stale one, and with the primary lost too, one slow replica could cost published sync points. |
| **Commit locally, wait up to 250 ms, and then go on until the replica has caught up** | Chosen. A stale promotion takes two faults. |

**What it gains by itself.** `bad-hour` at the size `small` and 500 transfers a second, on four cores of a busy machine, one run each. Highest age:

| Event | Before | After |
|---|---|---|
| The leader dies, and its replica is promoted 2 s later | 17.8 s, away for 10 | 3.3 s |
| The replica dies, and returns empty | All its absence | 0.5 s |

With one node and frozen machines, which reset no connection, D less the previous U reached 0.3 s for a replica, and 1.0 s for a leader whose replica is promoted at once. A planned move also gave 1.0 s, of which PostgreSQL took 0.3.

**What the first design overlooked.**

- A promoted server that lacks the head was refused while its old leader was silent, since it might be an old backup ([R3](bugs/R3-an-empty-server.md)). The leader now notes in etcd from which batch it is solo. A server that has that batch is the true replica.
  The note is written in the background, because without it the old rule holds.
- A stale replica may hold a batch that its leader later took back, and that reaches past a published U. Settling at the head would keep it, and that sync point could then be neither read nor archived there. A session now settles below the first sync point
  that has no batch. An old disk had the same flaw.
- etcd trims the markers that every leader has stored, 40 s back. A solo node now reports what its replica has.
- A replica that died just after a switchover's checks used to stall it into an abort. With solo nodes it would have promoted a node that cannot open. So nothing goes solo during a switchover.
- A promoted server cannot know by itself that it is stale. Refusing reads until an agent says so would tie them to etcd for good, so they wait for that for 10 s at most.

**Proposals** do not wait either, or no sync point could be published. Their second machine is the coordinator, which stores each before it sends it. A stale replica's retracted proposal is adopted by a rebuild only if no coordinator, and no other of the first five nodes, has its rival.

**The cost.** One more call to the server for each batch and each proposal, and at most one more read of etcd as a session starts. While a node is solo, its twin's slot keeps up to 256 MiB more.

## An independent review

- **Stale reads.** A promoted replica gave older rows after 10 s without an agent, and at once if it had restarted, since only shared memory knew of the promotion. `tidemark.sync_points` was never held back.
  The agent now stores the timeline on which it compared the server with the ledger. On any other timeline a read waits for 10 s and is then refused. Only a promoted server thus depends on etcd, and only once.
- **Nobody added up a batch that was sealed again.** A test that gave the stale replica one more row saw it seal published sync points with that row. A marker has only the fleet's checksum, so the node asks the others for their digests, and
  compares before it seals. Keeping the digests in the coordinator would lose them at each election, and in etcd would add 2 kB to each marker of 60 nodes. If a node does not answer, the check is left out with a warning.
- **A repair could land in the wrong batch.** Its order reached the replica, but not the batch that made it, and a session made it in its first batch, published or not. That commit now waits for the replica,
  and a published batch gets only the repairs that it had.

What held: a `TRUNCATE`, a concurrent index, a new and a dropped column and large transactions among the missed batches gave the old leader's digests and reads (`TestAStaleReplicaSealsOnlyWhatWasPublished`).

## Two promotions to one timeline

A promoted replica now publishes at once. If it died before the node's other replica had followed it, that one got the same timeline number, lacked the ledger's head, and was refused for good, even with
a synchronous replica. The rule for equal timelines now excuses the batches that were applied solo, as the rule for a later timeline does.

## One rule for every server that may be behind

The timeline in `tidemark.pins` caught a promotion, but not an old disk, which brings its own pins back. A replica that had stopped replaying and a deposed leader were not caught either.

| Option | Why not, or why |
|---|---|
| Store the incarnation in the pins too | A replica cannot write them. And the session wrote them, so every restart would have made reads wait for a coordinator. |
| Keep the head in shared memory, told by the agent | Chosen. No disk can bring it back. A leader costs one read of etcd for each duty, and a replica four a second. The pins only say whether an agent is to be expected, so a retired or removed node is still read. |
| A lease for reading | See below. |

**What cannot be mended (N99).** Take a running server whose agent hears nobody. In one history etcd and the rest are down, nothing is published, and its rows are the newest, which is when an operator needs them most.
In the other it is only cut off, and sync points go on through another server of its node. It sees the same in both, so it either answers in both or refuses in both. To refuse takes a lease for reading. Every standby would then be
unreadable whenever etcd is, and each lost replica or leader would hold the fleet's sync points back for a lease, 2 s where it is now 250 ms. A server whose agent is dead is in the same place.
A read at a given sync point is right in both histories: the server either has that marker, with the batch before it in the same log, or refuses. We have since [paid for the lease](bugs/N99-a-standby-that-is-cut-off-was-still-read.md), though not for the wait.

**Digests.** The comparison of a batch that is applied again was left out if another node took over a second. It now waits, which costs nothing: no new sync point can be published without that node either.
It was still left out if that node answered, and had lost the digest too. See the last section.

**What a review of this rule found.** A restored database, both sides of a forced failover, and a replica were read as before. Two cases were not: a standby that restarts while etcd has no quorum, and one that
missed `remove --without-standby`, for good. Neither can know that its disk is current, so both still refuse. The error's hint and the runbook now lead to the statement that lifts the rule.

## When no other node has the digest (N99b)

A node's digest follows from the one before and the stream, and the stream's checksums are always compared. So a batch that is applied again can differ only where a repair or a copy came between.

| Option | Verdict |
|---|---|
| Refuse whenever the sum cannot be made | Both nodes would be copied again after every loss of two leaders. |
| Each node's digest in the marker | 1.9 kB a marker at 60 nodes and 16 kB at 500, which is 4 and 35 GB of ledger a day, sent to every node. |
| Seal first, and compare once the other node has too | A schema change cannot be taken back, and a mismatch would not say which node is wrong. |
| **Note the digest in etcd before the first batch after a repair or a copy is published** | Chosen. One write for each of those, and nothing else changes. |

The node waits until that very batch is published, since the coordinator may pass over a target. That showed another flaw: a repair in a batch that was passed over was left out when the node applied the next sync point again.

A rebuild keeps the notes. **What is left:** etcd has lost them, the node's disk has gone back to before the repair, and another node's has too. The node then sees just what it would see had there been no repair.
We thought that only one of the first three options could do more. [A flag in the marker](bugs/N99b-every-note-of-a-repair-was-gone.md) does.
