# A second spool, on a partner

2027-01-08

## The problem

The secured watermark is a minimum over the nodes, and only a node's leader received. So one dead standby machine stopped it for the whole fleet: for 31 s of a 30 s death, and for 35 s with one replica.
If that machine never returned and the primary's region was lost too, a failover went back to the archive's last point. It lost published sync points (U1c), and all that the node's spool had secured.
The [deposits with the twin](two-copies.md) could help with neither, since they were in the region that is lost. They also let a stolen standby key put false segments into the archive.

## The options

Only the last was built. The others were weighed on paper.

| | The watermark goes on | Disk and region lost together | Why not |
|---|---|---|---|
| 1. The twin sends to a neighbour only once the leader is silent, from where its slot is | After it has read the archive's lag again, 5 to 7 s of log | Lost | It mends half of the problem, and the slot could pass nothing while the archive is away |
| 2. A replica's agent takes the stream | Only with a replica | Only with a replica | A second mechanism beside the one that other nodes need |
| 3. Two streams from the twin | At once | Kept | Twice the decoding on the primary, and twice the link |
| 4. A partner copies the leader's spool, which keeps frames until they are archived | After a new stream has started | Kept | Every rule of the spool about room, holes and large batches would have two floors. An agent would read up to 32 GiB before it received again. |
| 5. As 4, but the leader keeps those frames in a second spool of its own | The same | Kept | It writes the compressed stream once more, unsynced |

With 5 the spool's code is unchanged, and the leader and the partner run the same code. A second spool has no lineage but the reign. It starts only where a copy's filter has ended, so it continues any
tables of the node: an old disk, a promoted replica, or a restore.

## The rules, and why

- **The seal waits for the partner's receipt, and the slot for its sync.** To wait for the sync too would add up to 40 ms to every sync point. It would cover only a loss of power on the partner at the moment at which both the
  node's disk and the primary's region are lost.
- **No batch waits for itself.** If no partner can take frames, the primary's log is the second copy as before, and only published batches count against its bound.
- **The twin decides who has the stream.** The leader shows every 100 ms that it is alive, and names its partners. Had the partner decided, one that was stolen or cut off from the leader could have taken the stream again and again.
  An appointment in etcd would have added a write across regions to each change. A call for a copy withdraws the names.
- **A partner stands in only while it is grounded.** Without a base snapshot or a replica its frames lead nowhere if the machine never returns, and the watermark would overstate.
- **Coordinators are the last candidates.** A fleet of one node has no neighbour. And without a coordinator nothing is published or secured, so there is a candidate whenever one is needed.
- **Records and tags are sealed, and samples of sequences are not.** A relay has to read those to pass on the newest of each. The twin's word already covers the whole frame.
- **A salvage no longer ends in a copy,** unless the archive lacked the secrets. A copy needs the primary, and during one nothing is secured.
- **A rebuild's bound on the lost watermark counts the partners.** It used to rest on one agent of each node having reported at least as much.
- **A failover still refuses a node that is silent.** It could fence and wait for an empty machine. But the operator may prefer to open the other nodes at once, and the refusal now says what that loses.

## Wrong guesses

- We deleted the deposits whole. But a second spool gives sync points back only through a standby, so a node that was promoted during an outage of the archive had the only copy of hours of them. Its twin now *fetches* those segments, from the
  address in the configuration. No agent accepts a segment from a caller.
- Without a partner, we at first allowed a node one unarchived batch at a time, and deleted the bounds on the log. `full-spool` stopped for good: a full `state_dir` stops both the second spool and the archiver.
- The leader at first named only partners that were grounded. A machine that died within 100 ms of its first base snapshot then had nobody who might stand in.
- The report of unapplied changes read only a node's own spool. After a failover with `--accept-loss` past a dead machine, it lacked all that the partner had secured.
- A row that was larger than the spool's disk stopped sync points for good. Its frames were dropped before the leader had copied them, and the seal waited for a partner that lacked nothing it had been offered.
- A salvage on a new machine waited for an archive that it could read, because it could not write its mark there.

## Numbers

Each is one run at 1,000 transfers a second, with two nodes and no replica, on four cores of an overloaded machine. Nothing was compared by alternating runs.

| `dead-machine-failover`, after a change of partner | Highest age of the watermark | The failover lost | From the empty machine's start to its end |
|---|---|---|---|
| The machine is dead for 4 s | 0.87 s | 44 ms | 11 s |
| For 60 s | 0.76 s | 14 ms | 8.5 s |

The cost while all is well was not measured. The compressed stream is encrypted once, written twice more and sent once within the region, and each cut takes one call.

## What is left

The first two have since been [largely mended](bugs/U1c-a-disk-that-the-archive-still-needs.md).

1. **A disk that is lost before the node's first base snapshot (U1c).** The rows of those sync points are on one disk. The copy would have to write them to the archive as they arrive, and so wait for the archive.
2. **A node that has been promoted or retired** has the only usable copy of what it owes for 2 s, and for as long as its twin is away too. A restore would have to apply frames.
3. While a second spool is full, a node with no replica counts its own disk alone as secured, as it always did, and `status` says so. The other choice is to stop the watermark when the archive has been away for hours.
4. If the node and its partner both lose their disks while the archive is away, the twin lacks the sync points of about 2 s, or of the time that a hanging archive takes to fail.
5. A stolen partner can say that it has frames and throw them away. No check can tell that from a disk that fails a moment later.
6. The time that `status` gives for a refill goes by bytes at a fixed rate.

## An independent review

What broke, and was mended. The tests are in `internal/role/handoff/standin_test.go`.

- **A salvage gave up published sync points if the partner was away for a moment.** The twin's slot had passed them on that partner's word, the gap counted as final, and the copy made the partner throw them away. It now waits, as for the archive.
- **Losing the node's and the partner's disks cost every sync point of an outage of the archive.** The twin now fetches a standby's segments too, while its archive fails and it has no replica.
- **A failover said that a node had lost its spool, and asked for `--accept-loss`,** if the node had just come back and its partner had all the rest. The plan now counts that, and names a partner that is silent. The node's reported reach,
  which was frozen after 200 ms, may now rise as far as the watermark.
- **`--accept-loss` took a refill of over 5 s for an obstacle,** and gave up all that the partner had secured, although the node needed the same refill afterwards. This one was found by reading, and its test was not seen to fail.
- **The report of unapplied changes could be written amid a refill,** and then lacked the names of the newest tables.
- **`status` did not say when one disk counted as secured.** It has `secured_alone` now.

What held: a leader that is paused and returns, and one that is killed, each amid an open transaction in pieces; a refill during a failover across `TRUNCATE` and `DROP COLUMN` of large tables; and such a refill with TLS off.

## A promoted cluster secured for the primary that it had deposed

`etcd-before-failover` failed once, because a sync point fell between its snapshot of etcd and its kill. An agent of the old primary then knew more than the restored etcd, and `status` rightly advised
`rebuild` where the scenario waits for `unfence`. With the kill first, four runs of four broke `lost-secured` instead. The first guess was that `status` had mixed an old role record with the rebuilt ledger's head. The record
showed otherwise: in the restored etcd itself the watermark rose, by 20 or 40 ms in three runs, and in the fourth along with the clock, for ten seconds.

Once the restored etcd's revisions had caught up, the promoted cluster's watches gave it the old role record. Each duty refused it, since the server's pins are later. But receiving needs no server, on purpose, and
the second spools are kept for 30 s after a failover. So leaders fetched their frames back, partners stood in for leaders that seemed silent, and both reported. No commit was at stake, since the old primary was fenced. After an `unfence`
on a false word there would have been.

Asking the server would not do: it may be down, and a coordinator that keeps a spool has none. Having the coordinator ask the standby's agents would add 1.5 s to each election in which a machine is dead. So each
process stores the newest reign that it has heard of, and reports nothing under an earlier one. That is one small synced write for each handoff.

## A failover that was planned just as a refill ended

`dead-machine-failover`, seed 4042525187, was once refused with "n0 has lost its spool". The plan had found the node's tables, so it expected no refill, and then found no spool, so it expected no fetch either. A node with tables and no
spool now counts as fetching from the ledger's head. That was read from the logs; the window is a fraction of a second.

## An independent review of those two

A process remembered only the last identity of etcd. After a rebuild, as in a forced failover, a record from the etcd before it passed for a new deployment's, once the process had restarted. The former identities are
now kept too. A reign never falls under one identity, and `init` and `rebuild` draw new ones, so we found no way in which the memory stops securing wrongly. `TestANodeWithTablesAndNoSpoolYetIsExpectedToFetch` covers the forecast.

## The rules in full, as of format 2

The manual gives only what a user needs of these.

### The second spool

Each standby node has a *partner* in its region: the next node's agent, or else a coordinator. The leader seals each frame with the node's key, and
both keep it until the archive has its commits (`internal/standby/second`).

- **A seal is reported once the partner has its frames,** and the primary's slot passes them once it has synced them. If no partner can take them,
  the slot stays until the archive has them, and sync points wait before that costs the primary much.
- **A partner that is silent for 300 ms is replaced.** The next gets all that the archive lacks from the leader's copy. The former is dropped only after that.
- **A partner stands in for a leader that is silent for 300 ms.** The twin decides that, and sends it sealed frames (`ship.Relief`). The partner then tells the
  coordinator what is secured. It does so only while its spool is *grounded*: a base snapshot or a replica leads to its first frame.
- **A lost disk is refilled** from the archive and the second spool, also during a failover or after its swap. That needs nothing of the primary.

### The second copy

Until the archive has a commit, the node's *partner* keeps it in a second spool. That is the agent of the first server of the next node, or of the one after, or else
a coordinator of the same cluster. The rows in it are sealed with the node's key. No sync point is published before the partner has its commits, and the primary's slot
does not wait for the archive.

The leader keeps the same frames, for the next partner. Each copy takes up to `agent.second_spool_mib` in `state_dir`, and at most a quarter of the room on its disk.
When there is no more room, a node with no synchronous replica holds sync points back until the archive has caught up (`awaits_archive`).
If no partner takes frames for another reason, the slot waits for the archive, and sync points wait once it keeps a sixteenth of `max_slot_wal_keep_size` for that.
Changes are still received and secured meanwhile, until the node's own spool is full. Writes on the primary go on, and a handoff does not wait.
While the archive fails a node with no replica, its twin also fetches the segments every 2 s, as far as `agent.second_spool_mib` goes, and delivers them later.

### Salvage

A standby node that comes back with an empty disk, or with one that is older than the primary's slot, restores the archive's last sync point into its own
server. It applies the later ones from the second spool, or else from the primary's log, and then follows as before. `status` shows the stage `salvage`.
No sync point is published meanwhile, but the secured watermark goes on. A failover waits for the node, and loses nothing.

If the archive has no base snapshot for those sync points, the node is copied, undoes the changes since the first of them, and goes on from there. If the schema has changed, it moves the rows through the archive into the old schema, which it left with its twin after its copy.

A node that has been promoted or retired keeps its second spool until its last sync points are archived. If it loses its disk first, give it an empty server.
A retired node salvages them at once, and a promoted one when it is a standby again.

The agent waits for an archive that is away, and for a silent partner if the primary's log no longer has those commits (`awaits_archive`). `tidemark recopy --accept-unarchived` ends a salvage, and gives up the sync points that it has not reached.
The agent gives them up itself, logs an error and copies the node, only if nothing has their commits, or after three failures of another kind. `archive list` then shows the gap.
It also copies a node whose secrets the archive lacked.
