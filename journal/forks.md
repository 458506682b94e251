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
