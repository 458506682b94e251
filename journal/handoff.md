# Switchover, failover and rejoin

**The problem.** Three procedures, any of which can be interrupted anywhere, must never leave two primaries, and the planned one
should stop writes for about a second.

## Nobody gives orders

A command that calls each agent in turn would have to remember who has answered, and its successor would have to find out. So the
drivers touch no database. They move two records in etcd, and agents do whatever those call for. A node that was away needs no special
path: it reads the records when it returns.

The first plan had a coordinator take over once the command seemed dead. But every move is a compare-and-swap, so there is nothing to
take over. All coordinators simply drive every handoff, and there is no timeout to tune.

## Two changes to the first plan

Both were reasoned, not tried the other way.

- **Closing the ledger is a step of its own.** The plan was to swap in one transaction that compares the head. But a sealed primary
  goes on logging marks, so the head moves about as often as a round trip to etcd takes, and the swap could lose that race for ever.
  Closing first costs one more commit, 50 to 60 ms in the timelines. It also made the two handoffs one: both swap from `closed`.
- **Writes stop only after the announcement has settled.** A change of the role record restarts every stream, which took 0.5 to 1.2 s.
  Nodes therefore seal on a second record, once a sync point has been published under the first. A standby that is stuck then costs no
  writes at all.

The slot is pinned without moving it. Advancing a slot reads the log since its restart point, and that would lie inside the gap.

## What we measured

`tidemark-lab check`, an 80 ms link, one run each. The machine had 32 cores and a load average of 100 to 300 from other work, so
every time here is an upper bound. The oracle found no violation in any of these runs.

A gap is the longest time between two acknowledged transfers, on the worst node or shard, for each of 20 switchovers. A shard's includes
the time in which the load sent it nothing: at 1,000 a second over 80 shards, we reckon that alone at 0.5 s for the unluckiest.

| `write-gap` | Node: median, worst | Shard: median, worst |
|---|---|---|
| 2 nodes, 80 shards, 1,000 a second | 0.91 s, 1.27 s | 1.62 s, 2.49 s |
| the same, with a synchronous replica each | 0.98 s, 1.38 s | 1.68 s, 2.51 s |
| 4 nodes, 160 shards, 20,000 a second asked for | 1.13 s, 1.63 s | 1.61 s, 3.36 s |

In the last run the machine could commit only 5,063 a second, so it says little about that size at its full rate.

| Scenario | Result |
|---|---|
| `region-loss`, 4 failovers | Every shard had taken a write at most 8.4 s after the command. 6.3 s of that is the lease. A rejoin took at most 6.0 s. |
| `handoff-kills` | 54 kills: 6 victims at each of 9 steps. Each ended with one primary, and no rejoin needed a copy. |
| `cut-off`, with the wait for the lease removed | 1,629 violations, among them writes acknowledged by the old primary after the new one was open. So the check can fail. |

## The model

`model/handoff.pml` has leases, publication and the moves. Spin searches 1.0 million states for two nodes and one handoff, and 2.2
million for one node and three. Two nodes with two handoffs did not finish in 40 s, so `make test` leaves that out. Removing the lease
wait, the token, the check after the flush, the catching up, or the marker's comparison of the role each gives a counterexample. The
model found no bug in the design. It leaves out leader moves within a node, and it is kept in step with the code by hand.

## What went wrong

- The first switchovers lost a second in the fence: see [leases.md](leases.md).
- With `draining`, the resolver finished every prepared transaction at once. That was right when draining meant sealed. After the second
  change above it refused live clients for half a second, while writes were still open. It now waits for the seal.
- A live primary that was failed over went on acknowledging until its lease ended: 5,400 to 8,100 lost transactions at 1,000 a second.
  That was allowed, but needless. A node that hears of the revocation now seals.
- The oracle caught a node that was copied again with a hole in its table of sync points. The old primary never had the markers of its own
  reign, and etcd keeps only the newest. It now fills them in from its twin, in the background.

## The report of lost writes

- **Prepared transactions are finished, not rolled back.** The plan said roll back, since all lie above U. But a client is told of success
  when the home commits, so the report would have lacked the other half of an acknowledged transfer.
- **A transaction across nodes is one line for each node.** We wanted to join them by timestamp. At 300,000 commits a second, two unrelated
  ones often share a microsecond, and a wrong join is worse than none.
- **A node that cannot report stops.** The plan was to copy it again. Its tables may be the only record of acknowledged payments, so that
  now takes `--discard-unreported`.

## The gap at the `local` size

`check --scenario write-gap --nodes 4 --shards 160 --rate 20000` made 20 switchovers and lost nothing. The gap on any shard had a
median of 1.16 s and was 1.76 s at worst; by node, 0.78 s and 1.35 s. The machine was running the test suite too, and committed only
9,109 transfers a second. Alone on the machine, at `8c50a95`, the same command committed 19,576 a second and lost nothing. The gap on any
shard then had a median of 0.70 s and was 0.84 s at worst. At 60 nodes the gap [missed its goal](full-size.md).

## Migrations that keep the standby behind

A switchover is refused while the standby is behind, and one session that replays can always be outrun by several that migrate.
That failed `restore-any-fault` on a starved machine. The operator is about to stop every write, so making schema changes wait
first is the smaller harm. We use the lock that a copy takes.

- **The command holds it, not the agents.** A new step in etcd would need the model, every driver and a way to clean up. A lock on the command's own
  connection dies with it, and the server's idle timeout covers a command that is frozen. Safety does not depend on it, so the model is unchanged.
- **It lasts until every node has sealed.** If it ended when the standby had caught up, a second of new migrations would be replayed inside the gap.
- **It does not wait for the lock.** Each node is held when it can be. So two commands, or a migration across nodes, cannot deadlock with it.
- **It gives way.** A waiting statement has locked nothing yet, but its transaction may have. The holder looks ten times a second at who waits
  behind it, and steps to the back of the queue if that is a payment or a copy. It cannot see such a wait on another node.
- **Only where it helps.** A node is held if its twin is in a batch with a schema change, or had one in its last 2 s of commits. Lag from rows alone holds nothing.

The test builds an index that takes half a second longer on the standby, five times a second. Before, the switchover was refused after 40 s
with the standby 38 s behind. Now it passes, and the new primary has exactly the migrations that were acknowledged.

Once by hand, on a busy machine: 300 payments a second, and nonstop rewrites of a table whose index was made slow on the standby. It was 3.7 s behind and
caught up in 2.9 s. From `sealing` to `done` took 0.42 s, and the slowest of 369 inserts made meanwhile took 23 ms.
