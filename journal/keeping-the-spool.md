# Keeping the spool, and a failover with two fences

2027-01-04

## The problem

The spool was a buffer that ended with its session, and a failover closed the ledger in its first step. So a lost region cost the
whole age of the last sync point, although the changes were on the standby's disks. On the old code the scenario `held-apply`, with apply held for a
minute, promoted a point that was 63 s old. The new primary then never opened, because the lock that held apply held the promotion too.

A stall of apply is the common kind: a lock, a migration, a server that restarts. Only a stall of the link should cost data.

## What has to be true

1. The frames survive whatever ends a session, and a loss of power, and the loss of the leader's machine.
2. There is a number that says how far that is so, and it never goes back.
3. A failover reaches that number, or asks.

## Checksums that do not count from the start of a stream

This was the first obstacle. A cut carried a hash of all changes to a table *since the stream opened*, and the applier kept the same
running total. That worked because a stream and a session began together. Now a session begins in the middle of a stream, and one
batch can span several. These were compared on paper:

| Option | Why not |
|---|---|
| Store the totals at each stream's start | A stream starts at the spool's end, where nothing has been applied yet. The totals would have to be found later, stored, and copied to the replicas. |
| Start each new stream at the head, and have the primary hash again what it need not send | It needs the standby's server to be up, to give the totals. And the primary hashes the whole backlog again after each break. |
| Restart the totals every second | The applier could no longer fold across seconds, which is what makes a backlog cheap. |
| **A tag that adds up** | Chosen. |

LtHash is linear, so its first eight lanes and its row count are a linear function of the changes too. A cut now carries that for its
own interval, and the applier adds up the cuts of a batch. Both sides lost their running totals, and the primary no longer hashes
2 KiB for each table in each interval. A tag is 20 bytes where it was 16.

The price is that 128 linear bits catch faults, and do not resist a forger. The tag never was what an auditor relies on: that is the
full LtHash in the sync point.

## Streams overlap

The log is not in timestamp order, so the frames before a stream's last cut can hold commits above it. The next stream sends those again.
Cutting the file back does not remove them, and rewriting frames would mean decompressing them. So the index has a window of timestamps
for each frame, and a new stream narrows the windows before it. The same rule lets a replica receive from its leader's spool as if that
were the twin, and a new leader from a replica's.

## Where the watermark lives

| Option | |
|---|---|
| `status` takes the least of what the agents say | It is lost with any one agent, just when a failover needs it. It can go back. |
| Each node writes its own to etcd | 60 nodes at 20 writes a second. |
| The coordinator tells the primary directly | Quickest. But a primary that still has a lease can then hear of a watermark above the one that the failover stopped at, so each node would have to stop acknowledging, durably, first. |
| **The coordinator writes it to etcd, under the role record's revision** | Chosen. The first fence changes that record, so it freezes the watermark in the same step. |

Holding a commit's reply until it is secured can be built on this key as it is, at the price of one commit in etcd for each wait.

The nodes also report to the failover how far they really are. That is for the case of no coordinator: the watermark then stands
still while the spools grow, and a failover that stopped at the watermark would lose what it could have had.

## A transaction larger than the spool

Freeing frames only at publication would make the spool as large as the largest transaction. So frames that lie after the newest cut are
still dropped once applied, if the spool is full. That leaves a *hole*, which the watermark does not pass until the transaction is published.
Damage found at a restart is the same kind of hole, so there is one mechanism for both. During a failover no node offers a target ahead of
its last cut, since the rest of that transaction may never come.

## What the random test found

`TestNoFaultRepeatsOrLosesACommit` breaks streams, restarts sessions, moves the leader, and cuts the power by shortening each file
anywhere after its last sync. It found two mistakes within its first hundred cases. Killing processes in the lab could have shown neither.

- At a restart, a missing first file was taken for one that a sync point had freed. But an unsynced file can vanish while the next one
  stays, and the spool then claimed changes that it never held durably. The folder is now synced before a second file is created.
- A new stream made some old frames worthless, and their file was removed at once. A loss of power then erased the new stream's header,
  which was the only record of why. The spool looked broken, and dropped a cut that it had called durable. Such frames are now kept
  until the cut is published.

## Wrong guesses, found by reading

- A gap in the stream first waited only while sync points kept coming. With another node's apply held, the new copy would then have
  thrown away secured changes. It now waits until they are published, or until the coordinator notes that they never can be.
- We took the end of a new copy's last snapshot for the lowest target that the node can meet. But the node advances alone past that, by
  a whole batch, and cannot go back. A watermark in between could not have been reached.
- After a loss of power the spool can end before the primary's slot does. The primary calls that a gap, and a gap means a new copy. So a gap
  counts only on a stream that began where a session had put it.

## What we measured

All on one machine of 32 cores whose load average was about 120, so only the differences mean much. The round trip was 80 ms.

| `held-apply`, at 1,000 transfers a second | |
|---|---|
| Acknowledged writes lost, in four failovers with the standby 61 to 62 s behind | 36, 153, 188 and 288 ms |
| The longest of those failovers | 9.1 s |
| A failover with the standby in step | 7.6 s |

The commit that made the spool durable against its parent, both running at the same time (`bench --size small`):

| | Before | After |
|---|---|---|
| Age p50, two runs of 25 s | 120 and 129 ms | 119 and 127 ms |
| Age p99 | 208 and 219 ms | 199 and 238 ms |
| The agents' CPU seconds for a million transfers | 449 and 427 | 445 and 416 |
| Draining a backlog of 100,000 transfers | 39,100 a second | 37,700 a second |

So we saw no cost beyond the noise. We did not measure it with replicas on the standby, nor on a disk that is short of syncs. The spool now
really reaches the disk, where it used to stay in a few pages of cache.

With 46 s of 3,000 transfers a second in the spools, `status` expected 4.3 s of catching up. The last sync point was published about 3 s
after the server resumed. That estimate used the assumed rate of 10 MiB of records a second, since the node had never had a backlog.

## What it costs, and what is left

- A failover that has anything to catch up needs a coordinator in the standby, and every node. Before, it needed only etcd.
- The first fence cannot be taken back. If the standby then cannot catch up, nothing takes writes until an operator mends it or consents.
- The slot is still confirmed only at publication. A stream that starts again behind a long stall makes the primary read its WAL from
  the slot's position, and the watermark waits for that.
- A frame that passes its checksum but holds a wrong row, as from bad memory on the primary, used to be cured by the next stream. Now it
  stays in the spool, and the node stays `diverged` until it is copied again. We preferred that to dropping secured changes on a guess.
- The time that catching up will take is estimated from bytes. It knows nothing of an index that has to be built.

## The rules in full, as of format 2

The manual gives only what a user needs of these.

### The spool is kept

Receiving is apart from sessions (`session.Receiver`). It goes on while PostgreSQL is down, locked or paused, and while there is no
coordinator. A stream that breaks starts again from the spool's last cut, and the twin must show the very mark that closed it.

- **Streams overlap.** The log is not in timestamp order, so a stream's frames hold commits above its last cut, and the next stream
  sends those again. Each frame therefore counts for a window of timestamps, and a new stream narrows the windows before it.
- **It is synced in the background,** at most every 40 ms, or at each cut while clients wait. Applying does not wait for that. After a crash or a loss of power, the
  agent reads the files again and keeps every frame up to the first that is torn. A damaged frame is fetched again.
- **Frames are freed at publication,** not when they are applied, because a new session undoes what is not published.
- **Replicas have a copy.** The agent of each replica of a standby node receives from its leader's spool. A leader that finds
  a longer spool on another server of its node, as after a leader move, takes the rest from there.
- **A gap in the stream waits its turn.** A node that must be copied again first waits until the secured watermark has been published,
  unless another node's copy has already put that out of reach.
- **The secured watermark** is the least, over the nodes, of the newest cut that is synced: on the leader, and on a replica or the partner.
  The coordinator writes it to etcd under the role record's revision, and only what etcd holds is shown. So it never goes back, and a
  failover's first fence freezes it. While the standby is in step the sync points are as new, and nothing more is written.

### Catching up

A failover has two fences. The first ends the leases, and freezes the secured watermark. The standby then applies what is in its
spools and publishes sync points as usual, while the last lease runs out. The second fence ends the sync points, and the last
one is promoted. A standby that is in step has caught up long before the lease is over, so this costs it no time.

Before it changes anything, the command says how much there is to apply and about how long that will take. The estimate goes by
bytes, at the rate at which each node last worked off a backlog, so a schema change that builds an index takes longer. Catching up
may take until `--deadline`, which by default is a minute, or three times the estimate if that is more. It needs a coordinator in
the standby, and every node's agent and leader. They may restart or move meanwhile.

| What is in the way | What happens |
|---|---|
| A session on the standby holds a lock that apply or the promotion needs | It is ended after `agent.reader_patience`. |
| A schema change is prepared, and waits for its sync point | It is rolled back and applied again, like any other batch. |
| A spool is full | The watermark had stopped there. The failover reaches it, and loses what was still in the primary's WAL. |
| A transaction is larger than the spool, or had crossed only in part | It was not secured. The failover stops just before it. |
| A statement fails on the standby, a table has diverged, or all of a node's spools are lost | If apply has met it already, the command exits with 4 and changes nothing. If not, the failover begins and waits. Mend the cause, or pass `--accept-loss`, which keeps all up to the last grid line before the change that fails. |
| A node has just been copied again, and no sync point covers it yet | No row is lost once the watermark has moved again, since the failover catches up past the copy. But the sync points that it publishes on the way need a base snapshot, so the command exits with 4 at once. With `--accept-loss` it goes ahead, and that node opens once it has stored one. With `--accept-unarchived`, then or later, it opens at once, and those sync points can never be restored. |
| A node has stored no base snapshot since its copy | The command waits for half of its deadline, and then exits with 4 and changes nothing. With `--accept-unarchived` it goes ahead at once. No row is lost, but the sync points since the copy can never be restored. |
| A node is being added | The command asks for `--accept-loss`. The other nodes then catch up to the watermark without it, and it is retired. |
| A table turns out to be damaged while the standby catches up | The failover waits, and the command exits with 4. Run it again with `--accept-damage`. `handoffs` keeps the list. |
| The C library or ICU has changed under a node's indexes | The command exits with 4 and changes nothing. A node that could not be asked stays closed. [Build them again](../docs/auditing/verifying.md#schemas-and-roles), or pass `--accept-outdated-indexes`. |
| A transaction that is prepared in another database keeps a node's [transaction ids](../docs/start/tools.md#transaction-ids) down | The command exits with 4 and changes nothing. End it, or pass `--accept-closed-nodes` to open the other nodes first. |
| A node's server does not answer | The command waits a little for it, and then exits with 4 and changes nothing. |
| An agent is down, a node is slow, or there is no coordinator | The failover begins and waits. At the deadline the command exits with 4. |

After such an exit **no cluster takes writes**: the leases are gone, and the standby is still catching up. It is promoted as soon as it
has, without a further command. To stop waiting, run the command again with `--accept-loss`.

`--accept-loss` never skips the catching up. It lets the second fence close below the watermark at the deadline, or once the lease is
over and a node's agent is away or has been unable to apply for 5 s. A refill counts as applying, so give it a `--deadline` that is long enough.
