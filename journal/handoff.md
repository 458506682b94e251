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

## The rules in full, as of format 2

The manual gives only what a user needs of these.

### The steps

The record of a handoff lives in etcd. Each move is one compare-and-swap, which the command and every coordinator try to make.

| Move | From | To | When |
|---|---|---|---|
| announce | | `announced` | a switchover is asked for |
| seal | `announced` | `sealing` | a sync point has been published since, and it was at most 0.5 s old or 5 s have passed |
| close | `sealing` | `closed` | every node has reported its seal, its leader has confirmed it to the driver, and the last sync point has passed all their clocks |
| abort | `announced`, `sealing` | `aborting` | the deadline is near, or a table has been put in quarantine |
| choose | none, `announced`, `sealing`, `catching_up` | `closed` | a failover to a chosen point is asked for, or a way out of one that is stuck |
| revoke | none, `announced`, `sealing` | `catching_up` | a failover is asked for |
| leave out | `catching_up` | `catching_up` | the watermark is ahead of the ledger, and a node that joined after it cannot take part |
| narrow | `catching_up` | `catching_up` | the failover is about to give up on a change that fails, and there is a grid line before that change to reach |
| accept | `catching_up` | `catching_up` | an operator adds `--accept-loss` to a failover that is under way |
| accept damage | `catching_up` | `catching_up` | an operator adds `--accept-damage` |
| accept indexes | `catching_up`, `closed`, `swapped` | the same | an operator adds `--accept-outdated-indexes` |
| accept gaps | `swapped` | `swapped` | an operator adds `--accept-short-gaps` |
| accept unarchived | `swapped` | `swapped` | an operator adds `--accept-unarchived` |
| close | `catching_up` | `closed` | the standby has [caught up](../docs/concepts/handoff.md#catching-up), or may fall short, and no table is known to be damaged unless that was accepted |
| swap | `closed` | `swapped` | a switchover: at once. A failover: 6.3 s after the last renewal that could have been, on the driver's own clock |
| finish | `swapped`, `aborting` | `done`, `aborted` | every node of the primary takes writes |

After an abort, no node opens the new epoch until every node refuses the old one. So writes pause for a few round trips to etcd, even if no node had
begun to drain. If a node's agent is away, a coordinator acts for it within about 3 s. If nobody can reach the node, the others wait 6.3 s for its lease to run out.

Every handoff starts a new epoch, an aborted one too. `model/handoff.pml` is the same table for Spin. `make test` searches all its
states at several small sizes, and shows that removing any one safeguard, such as the wait for the lease or either fence, breaks a promise.

### Statistics

`ANALYZE` is not replicated, and autovacuum analyzes the standby's tables as their rows change. The standby's agents add what it leaves out: partitioned tables and parents, new indexes on
expressions, new statistics objects, and indexed columns that have none. That `ANALYZE` gives way to any session that waits for it. A new primary completes what is missing once it takes writes.
A parent of a foreign table is left out.

### Switchover

It is refused unless every leader on both sides answers and has its slot, each node of the standby has its replica, the primary has a coordinator for the way back, every
leader of the standby can decode its own log, and the standby is within 2 s. It is also refused while a
[difference of schemas or roles](../docs/auditing/verifying.md#schemas-and-roles) that `verify` found is still there, or while a transaction that is prepared in another database keeps a standby's
[transaction ids](../docs/start/tools.md#transaction-ids) down. It is aborted if it cannot finish within `--deadline` (60 s). A node that cannot seal keeps the others closed
until then, so choose a deadline that you could bear as an outage.

Transactions that are open when their node seals fail with SQLSTATE 25006. If one has written, and is still open when its server steps
down, its locks would hold up the new standby: it gets the same error, and its connection is closed with it. One that has not written stays open, and cannot write
even if its server becomes the primary again. Commits in flight and prepared transactions finish.
The old primary then takes its checksums from its twin and follows it, with no copy and no scan.

### During migrations

Migrations that never pause can keep the standby behind for ever. So if it is behind, is otherwise fit, and is replaying schema
changes, the command makes new ones wait on those nodes of the primary. It says so, and does it only after a yes, never in a dry run.

- The standby gets `--hold-migrations` to catch up: half the deadline, unless you set it. If it does not, the switchover is refused.
  0 turns the hold off. At least half the deadline is left for the handoff itself.
- The hold lasts until every node has sealed, or the handoff is aborted, and never longer than those two settings together. A schema
  change that was waiting then meets the fence, or goes on. One with a shorter `lock_timeout` has failed by then.
- Other writes do not wait. If one does queue behind a transaction that took locks before its schema change, the hold lets the
  waiting schema changes through, within about 0.2 s, and is taken again. It gives way to a copy too.
- It is a lock on the command's own connection, `tidemark switchover hold` in `pg_stat_activity`. It ends when the command does. If the
  command is frozen or cut off, the server ends it after 5 s.

### Failover

It needs a majority of etcd, and nothing else outside the standby's region. Without a majority it is refused: a lost primary then
looks just like one that is cut off and still taking payments. It is refused too if the standby has never held a sync point.

It is refused if a server of the standby knows more than etcd does, since etcd must then be [rebuilt](../docs/runbooks/lost-etcd.md). If only one node says so,
and another agrees with etcd, its records may be forged. `--accept-loss` then goes ahead without it. If it names another etcd, a later sync point or a time as the primary, add
`--disbelieve NODE`, and only if you know that etcd has not been restored from a snapshot: a true claim of that kind that is passed over can leave two primaries, or use a number twice.

A snapshot of etcd may be from amid a handoff that has ended since. So a coordinator or a command that has connected to etcd anew makes the same comparison before it closes the epoch
or swaps the clusters. A node whose agent has done so, or that needs a refill, asks its cluster for later sync points before it opens. If a forged claim stops
the coordinators, run the failover again with the flags above. The command then finishes it by itself. A switchover that is not yet closed is aborted at its deadline instead.

A primary that hears of the failover refuses new writes at once, but nothing waits for that.

Once begun, it cannot be called off. It reports the sync point: its number, U, D, checksum and time. While the lease is waited out,
the standby [catches up](../docs/concepts/handoff.md#catching-up), and its nodes then undo what they had applied beyond that point. A node that is down does so when it returns, and is fenced until then.
The others open without it.

Before it revokes anything, it asks every node of the standby whether it can reach the point. `--dry-run --json` lists the answers as `ways`.
A node that has moved on to a later sync point while it was asked counts as holding the last one.

| A node | Then |
|---|---|
| holds the point in its tables, or can undo its way back to it | It opens at once. |
| does not, but [the archive](../docs/reference/archive.md) has the point for it | It is restored in place, and takes no writes until that is done. It gets [the passwords of that point](../docs/operating/encryption.md), so revoked ones may come back. In `ways` that is `earlier_secrets`, and `lacks_passwords` says that the archive is too old to have them. |
| has lost its disk, and its [second spool](../docs/reference/archive.md#the-second-copy) leads on from the archive | It is refilled while the standby catches up, and nothing that was secured is lost. `status` says about how long that takes. If its machine is gone, start an empty server and its agent in its place first. |
| can reach it in none of these ways, as in the middle of a copy | The command names the newest point that every node can reach and what that gives up, and exits with 4. `--accept-loss` takes that point if the primary is lost. If the primary is alive, you must name the point with `--point`. If there is none, it is refused. |
| does not answer, and the archive cannot stand in for it | The command waits a sixth of its deadline, and exits with 4. `--accept-loss` goes ahead at the risk of [getting stuck](../docs/concepts/handoff.md). Silence alone never makes it go back. |

It says what it costs: the span from the secured watermark to the primary's last renewal of a lease. That is exact to about a second, and does not grow
while you decide. A primary that is only cut off acknowledges writes for up to one lease more.
