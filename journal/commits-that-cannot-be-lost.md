# Commits that cannot be lost

## The problem

A failover loses what lies above the secured watermark. In one run of `max-loss-takeover`, a region that was cut off went on acknowledging 200 transfers a second for the rest of
its lease, and 1,164 were lost. No commit could ask for more. PostgreSQL's synchronous replication would give it, but holds the locks for the trip.

The figures are single runs, most of them of `bench --max-loss --for 8s --warmup 8s --rate 300`, with a link of 80 ms, in memory, on four cores of a machine whose load was near 170.

## Where the reply waits

| Option | Verdict |
|---|---|
| In the commit callback | It holds the locks. Not built. |
| After the locks, as the wait for the partner does | A procedure of 100 commits would wait 100 times, or 14 s. Not built. |
| At the socket's flush | PostgreSQL sends its own buffer when it is full, without a flush, so a large result would carry the completion out. |
| **At the flush, with a buffer of ours** | That procedure took 155 ms. A session that never asks keeps PostgreSQL's own functions. |

PostgreSQL flushes an error where it is raised, before the abort. A procedure whose second commit fails is then still in flight, and holds back the mark that its first commit waits for. So an
error is flushed after the abort. It cannot be left for the next flush: a pipelined client may wait for it without sending `Sync`.

A retry must not get round the wait. A write that changes nothing has a timestamp already. A function that finds its work done, and a unique violation, have none. To give them the present
clock would make every volatile function wait, and fail with a cut link. So they wait only for the highest commit of the server that has had to wait. With a bound of 5 s there is none.

## What releases it

| Option | Wait | Verdict |
|---|---|---|
| The twin's or the coordinator's word | About 95 ms, by arithmetic | A failover catches up to what etcd holds, so every standby node would have to stop acknowledging durably before the second fence, and one that is away would block it. A stolen key could overstate. `model/maxloss.pml` finds the loss. |
| **The watermark in etcd** | 144 ms | The first fence freezes it already. |
| Only what two machines of the standby hold | The same | After a switchover, `secured_alone` lasted about 3 s, and every such commit would have been refused. With no archive and no replica it could never be used. |

So the promise was at first that of the watermark. That was [a bug](bugs/T2502-max-loss-rests-on-one-disk.md), and replies now wait for the last two together.

A deposed primary goes on watching etcd. Its successor's sync points lie above the commits that were left behind, and so does the record of a fork, which even has the old epoch. The agent passes on neither.

## The floor

Half an interval of the grid is 10 ms, the link 40, etcd's quorum from the standby's site 40, and the way back 40. That is 130 ms, before any sync or computing. Two round trips are 160.
With a grid of 20 ms, a link of under about 40 ms cannot have that goal.

| Median, in ms | With the timers | At every cut |
|---|---|---|
| On one node | 144 | 147 |
| Across nodes, with the Go package | 147 | 152 |
| Across nodes, in plain SQL, with no other load | 158 | |
| While a server of the standby is frozen | 237 | 146 |
| In the first seconds of a lab, which we put down to etcd's leader not having moved yet | 191 | |

While the standby is in step, the sync points carry the watermark, and are near the floor. Once apply lags, four timers lie in its way: the pause between syncs, the leader's question to
its partner, its report to the coordinator, and the coordinator's write. So while clients wait, each step follows the last at once, and a write to etcd does not wait for the one before. Each compares the record
that its predecessor leaves. That gains nothing in step, and takes about twice the syncs and up to 50 more writes to etcd a second, so it runs only while the primary's agents touch a key to ask for it.
A node whose only second copy is a replica's spool still asks that every 40 ms.

One hot row with 32 clients had 224 commits a second, and 12.1 under synchronous replication.

The home's reply waits for a watermark that its own prepared parts hold back, until agents commit them after an interval. The Go package is told the timestamp in a notice first, and commits them at once.

## Costing nothing until it is used

To pass the watermark on takes a call for each sync point on every node. So the agent sleeps in ten short calls a second until a transaction asks. The first such commit waits for its first answer
before it commits: 317 ms in place of 144.

## When the watermark stops

A commit is refused once the watermark is older than its bound, and than 2 s. That is just above an election in etcd. With a bound of 2 s or more no commit ever waits, so a cut link leaves none
unknown: `bounded-loss` lost 4,996 ms of a bound of 5,000, with no unknown outcome.

A suspension could simply turn the setting off. Instead it only turns a refusal into a warning, so commits are protected again as soon as the watermark is fresh, whoever has yet to end the record.
A server holds it like a lease, since a stale watch would otherwise keep it for ever.

The setting is no objection to a failover. It would withhold every automatic one from the fleets that need it most. Nor does a failover suspend it unasked: the operator says so beforehand, with `failover.suspend_max_loss`.

## What went wrong

- Our own connections at first set `tidemark.max_loss = off` at login. The library of format 1 reserves the prefix, and would have refused the connections of `tidemark upgrade`.
- The agent first slept for a second in each call, and so held a snapshot five times as long as any other of ours, on servers that never ask too.
- The short form of `max-loss` first missed its planted bug, with one failover from a living primary and one kill. Neither loses what has left the primary. It now always begins with a cut.
- `status` read the watermark after the agents had answered, so a spool could seem to have lost frames.

## An independent review

Three faults were found and mended.

- **With 0 on the database, one commit across nodes in plain SQL stopped all writes for good.** Our logins from other machines are not internal, and their functions are volatile. So the agent's question to the home
  waited for the watermark, which waited for the part that the agent asked about. A coordinator's calls for a lease waited likewise. The checks had set only 5 s on a database, and at that no commit waits.
- A retry was answered at once if it found its row on another node than the home. A finding now also waits for the newest prepared part that the server has committed, since no part knows whether its home waits.
- So was a retry through a function whose `SET` clause alone had the setting. Only a write had noticed that clause.

A restored database keeps its default of the setting, and so refuses those writes until it is enrolled or that is reset. We left that, and the hint now names the way out. To drop the default would
acknowledge unprotected commits unasked, also after the next `init`.

These held, in one run each:

- `forced-failover`, `interrupted-force`, `lost-etcd`, `lost-slot`, `paused-standby`, `dead-machine-failover`, `held-apply-leader` and `leader-moves`, with protected transfers added.
- The recipe for PgBouncer, with 0 on the database. No client got an error. The longest transaction took 4.3 s, at a load near 200.
- Deferred triggers, `NOTIFY`, a parallel query after the commit, and a concurrent index build. A procedure that raises a notice between its commits waits at each.
- Kills and losses of power, of the primary's region and of all sites. Protected writes were back within 5 s, with no operator.

Eight runs of `max-loss` with fresh seeds had 64 failovers, 16 for each kind of loss, and no violation. Of 23,171 protected transfers, 2,453 lay within half a second of a failover.
