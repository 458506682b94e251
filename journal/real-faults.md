# Judging machines that really fail

**The problem.** Every rule had been judged on one machine. There a kill leaves the page cache, the link loses no packet, and only
PostgreSQL's clock can be set. So nothing had tried "what is confirmed survives a loss of power". The run at full size compared
ledgers afterwards, but read no sync point row for row.

## Who does what

The check's scenarios signal processes, and cannot reach another machine's. We weighed three ways, and built only the last.

| Option | Why not, or why |
|---|---|
| The check drives the machines, over SSH or a daemon | Cutting power needs the hypervisor, so the lab would be tied to one provider. |
| The check only records, and a person also runs the handoffs | The oracle needs each handoff's start and end on the clock that times the transfers. `tidemark handoffs` has the product's own times, and the faults step those clocks. |
| **The check is the operator, and faults come from outside** | It needs no channel to anything. It finds leaders by asking the servers. |

Since it is not told of a lost region, it needs a rule for failing over. Waiting until writes have stopped would never try the wait for
the lease. So it fails over when no node has more than half of its lease left. Under a one-way partition the old primary then goes on
committing during the failover: those rejoins listed 3,598 and 5,941 transactions, against 71 and 83 after a region lost power.

## What it found

Two runs gave no wrong answer, with 29 losses of power and 3 destroyed machines. The evidence has the figures of later ones.

The run before those failed, and the unsynced write was the lab's own. It kept each node's leader in a small file, written and
renamed but never synced. After all 15 machines lost power, that file was empty on two, and their replicas followed nobody. The
same code had passed on one machine, where such a file cannot be lost.

Two things came of that:

- The node refused to open with no replica, as it should. But its agent waited in silence, and `status` pointed at etcd. It took a
  look at `pg_stat_activity` to find the cause. `status` now says `no_replica`.
- The verdict had 206,067 violations, of which one was the cause. A failover that never ends is not in the record, so all that the
  two open nodes took counted as stale. We left that. It errs towards failing, and only in a run that has failed already.

A replaced machine took 35 s to come up. With one replica its node commits nothing meanwhile, and no sync point is published. The
age reached 59 s. Switchovers in that time were refused, and went through afterwards.
