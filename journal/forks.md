# Failing over to an earlier point

2027-01-04

**The problem.** A standby node lost its disk, and then the primary's region died. `failover` went to the ledger's head without a warning, though that node could
not reach it and the archive had a whole point 4 s older. With the old region back intact, `rejoin` hung and every other command was refused. There was also no way
to go back to before a bad `DELETE`.

## What the ledger says

| Way | Why not, or why |
|---|---|
| Shorten the ledger | Its numbers have been seen, and may be in signed proofs. They would be used again. |
| Leave the ledger, and let the role record name an older base | Numbers, U and the base are taken to rise together in the archive, in verification, in pruning and in a session's recovery. An auditor would see no fork. |
| Append a record with the older point's checksum, just above the head | It is a true sync point: the rows after one transaction that undid the rest. The base is still the head, so all that code stays as it is. |

I chose the third, and built only that. The record's U and D come from the head and not from a clock, since the new primary's clock starts above them and the driver may be a laptop.

No segment leads to the record, so the new standby takes a base backup. A route that jumped the fork would save that, but expiry, holds and `archive check` would all have to know that
a later point depends on segments before the fork. A fork should be rare, and a base is taken daily anyway.

## How the old primary gets back

Its slot has moved on with the sync points, so its log shows only what lies above the head. Copying it again would cost the whole fleet for a fork of a few seconds. So each node
copies the history that it is about to undo, in one `INSERT ... SELECT`, and the twin fetches that in its rejoin. The same rows are the report. They are net changes between two sync points,
because that is all that history has. In `bad-delete` the failover took 10.4 s from a living primary, and the rejoin 3.5 s with no copy.

A node without that history leaves a hole: its twin's tables are the only record of those writes, and the rejoin asks before it copies. Holding the slot back until the archive has a point would
close the hole, at the price of tying the primary's WAL to the archive. I did not try it.

## A failover that is stuck

The check cannot rule it out: a disk can go just after it, and an operator may go ahead while a node is down. Opening no node until all are ready would avoid it, but then one server that is
rebooting keeps 59 closed. So there are two ways out. Going back keeps the old primary's commits above the head, so its nodes undo nothing, and their twins read on from their own positions, where the
usual check for a gap applies. That is sound only if no node has undone anything, so `rejoin` waits for every node to open, and the two exclude each other by compare-and-swap. Starting again uses the stages of a
rejoin on the nodes that had opened.

A node that is silent never makes the search go further back. Otherwise a reboot at the wrong moment would throw away published commits.

## What Spin found

`model/fork.pml` has 473,635 states. It found one thing that I had not thought of. After a fork that is stuck, the operator could start again from a *later* point, which a node that had not opened
still held. That node could open between the check and the revocation, and give the point up. Starting again now only goes further back.

## Not wiping

A gap in the stream used to empty the node at once, and the copy could then wait for hours behind the very transaction that had cost the slot. Now the node keeps its tables until the archive
holds its last point or an operator asks, and in any case until the twin has a snapshot.

PostgreSQL cannot restart decoding in the middle of a transaction that has written, so nothing but its end lets the slot move. Raising the limit would risk the primary's disk. So the agent ends
a session that is idle and holds half of the limit. My first scenario only took a transaction id, and the slot moved on regardless: a transaction holds it only once it has written to the log. The guard
would have ended that one for nothing, so it now also requires that the slot really is that far behind.

A WAL sender is given up on when neither its position nor its process has moved for 10 s. A timeout on silence alone would restart the replay of a large transaction for ever. `pg_terminate_backend` does not
end a process that a signal has stopped, so the extension wakes it first. In `hung-sender` sync points were fresh again after 12.2 s.

## The rules in full, as of format 2

The manual gives only what a user needs of these.

### Going back to an earlier point

`--point N` or `--at TIME` promotes an earlier sync point, as after [a bad `DELETE` or `DROP`](../docs/runbooks/bad-statement.md). The whole fleet goes
back, so every later commit is given up, and that needs `--accept-loss`. A node undoes its history, which reaches back for `retention.history`.
History cannot undo a schema change, so a node that has had one since is restored from the archive. So is a node whose history starts later.
A node that has tables first rehearses that restore, rows and indexes included, in one transaction that it rolls back. That takes longer than the restore itself,
a lock for every object, old and new, and free space: 128 MiB and twice the database's size, now or at the sync point, whichever is more.
It is stopped if the disk of the tables or of the WAL gets down to those 128 MiB. If the rehearsal fails or cannot be completed, the node keeps its tables, stays
closed and says why. Mend the cause, or run `SET tidemark.internal = on; INSERT INTO tidemark.waived_rehearsals VALUES (N)` on that server, where N is the sync point.
The node then gives up its tables first, and is left empty if the restore fails. A waiver that is given before the failover also saves the rehearsal's time.
The point must cover the same nodes as there are now.

This is a **fork**. The ledger is never shortened, because its numbers have been seen and may be in proofs. The failover appends one record,
whose `back_to` names the earlier point and whose checksum is that point's. It reads as a sync point after one transaction that undid everything
in between. In the command's JSON, `point` is the earlier point and `fork` is that record.

| What | After a fork |
|---|---|
| The sync points that were given up | They stay listed. `restore` and `proof` give what they held when they were published. A node waits up to 10 s for the archive before it undoes them. |
| Later sync points | They follow the record, and can be restored once the new standby has taken a base backup, which it starts at once. |
| Timestamps and sequences | They go on above those of the last sync point that was given up. |
| The writes that were given up | Each node copies that history into `tidemark.abandoned` before it undoes anything. `tidemark lost-writes FILE` lists it, and needs nothing from the old primary. |
| The old primary | `rejoin` gets that history from the twins, so it needs no copy. |

History holds the net change to each row between two sync points, and not single transactions. So in a report these lines have `"folded": true`,
the timestamp of their sync point, and no `lsn` or `xid`. A node can save only the history that it has. If it had lost its disk, its twin reads the
commits from its own log, which it keeps until the archive has them. If a replica or a second spool had them, that is for at most three times `archive.every`, a minute, 256 MB, or a 64th of
`max_slot_wal_keep_size`. Those lines are single transactions, so the other part of a transaction across nodes is then in the first folded line of its node at or
after that timestamp. If the log does not reach back to the point either, the old primary's tables are the only record of some writes, and `rejoin` stops to ask
before it copies that node. `lost-writes` then
writes what is known, names that node, and exits with 4.

### A failover that is stuck

A node can still turn out to lack the point: it was down when you went ahead, or it lost its disk a moment later. It then stays fenced, and
`status` says `HANDOFF STUCK`. If it gets its disk back, or a replica that holds the point, or the archive, it opens. Otherwise there are two ways out.
Each is a failover of its own, which fences the nodes that did open, and needs `--accept-loss` for what they have committed since.

| Command, after a failover from east to west | Needs | Keeps | Gives up |
|---|---|---|---|
| `tidemark failover --to east` | Every node of east, with its own disk | All that east ever committed, also above the last sync point | What west committed. `rejoin` lists it. |
| `tidemark failover --to west --point N` | A point that every node of west can reach. `--dry-run` without `--point` names the newest. | Sync point N | All after N, and what west committed. `lost-writes` lists what west had. |

`rejoin` is refused until every node of the new primary has opened, so that the first way stays open. The same two commands lead out of a switchover
that is stuck.

To start again, a node that opened undoes its commits from its own log. If the log cannot show them all, the node stays fenced with `unreported_writes`.
Save what you need, and run the command again with `--discard-unreported`. The node is then restored from the archive.

### The new primary is lost before the old one follows

Until the old primary has followed the new one, nothing that the new one commits crosses the link. `tidemark failover --to east --accept-loss` gives
all of that up, and `rejoin` lists it if west comes back. It is refused while every node of west is alive, or while a node of east does not answer.

| East | Then |
|---|---|
| has undone none of its commits, as after a switchover, before a rejoin, or while its rejoin waits for `--discard-unreported` with nothing undone | It goes on with all that it had committed, also above the last sync point. A node opens once its prepared transactions have ended as their homes decided. |
| was in the middle of its rejoin | Every node starts from the last sync point, from its tables or from the archive. A node that has not undone its own commits yet loses them unlisted, so that needs `--discard-unreported` too. `lost-writes` lists what the other nodes had undone. |

`model/fork.pml` checks the fork and both ways out with Spin, and shows that each of ten safeguards is needed.
