# The epoch after an abort

2027-01-05

An aborted switchover gives the same primary a new epoch. Each node took it at its next renewal, so a node that had not drained went on accepting the old epoch after
another had opened the new one. That breaks the promise that a stale epoch is refused. [The same fault in `rebuild`](faults-in-pairs.md) made us suspect it. A test that pauses one node's
agent and aborts from `announced` showed it at the first try. It is not peculiar to `announced`: an abort from `sealing` is usually caused by a node that has not drained.

| Option | Verdict |
|---|---|
| Keep the epoch if the abort comes from `announced` | Writes would not pause at all. But it does nothing for `sealing`, and handoff records, reports and the order of role records all rest on one handoff for each epoch. |
| Accept every epoch of the present reign | It would redefine the promise, and a client could no longer tell that a handoff was tried. |
| A further step in the handoff, before the abort | It needs another change of the role record to stop the renewals of a node that is away, and each such change restarts replication. |
| **Hold back the new epoch's first leases** | Chosen. The abort already makes etcd refuse renewals in the old epoch. |

Whoever renews a server's lease first makes the server refuse the old epoch, and says so in etcd. It asks for a lease once every node has said that or has drained, or some node has opened, or
the longest lease has passed on its own clock (`internal/role/lease/reopen.go`). Coordinators renew leases too, so a dead agent does not cost the whole wait.

The price is that an abort from `announced` now pauses writes, which it did not: for a few round trips, or for one lease if a node cannot be reached. The same node would have kept the others closed until
the deadline had it gone a moment later.

`model/handoff.pml` has the rule, and a promise that two nodes of a cluster are never writable in different epochs. Without the rule Spin finds it broken.
