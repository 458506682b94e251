# What 60 nodes showed that 4 did not

The figures are in [the record of those runs](full-size-runs.md). This is how we came to them.

## A rehearsal misled us

Two pairs of 4-core machines held 5,000 transfers a second each, half idle, with a p99 age of 232 ms in one run and 527 ms in the
next. So we started 60 pairs of the same size. They collapsed at once: commits took seconds, and age was 1.5 to 7 s.

The load had changed shape. One generator with a few dozen connections had become twenty, with up to 500 connections to each
server, each of which prepares its own statements. With 12 generators and 156 connections a server, the same machines took the
whole load, but the slowest had no CPU to spare.

## Which stage is slow?

We expected the strict barrier, because 60 nodes wait for the slowest apply. It was not. Nodes spent 10 to 23% of their time
applying, and markers were proposed 150 to 1,100 ms after their U. We then sampled every primary's clock, mark and oldest
prepared transaction:

| Nodes | Mean lag of the mark | Worst lag | Oldest prepared transaction |
|---|---|---|---|
| n0 to n9 | 51 to 136 ms | up to 978 ms | within 20 ms of the worst lag, on every node |
| n50 to n59 | 11 to 38 ms | up to 271 ms | nearly the same |

The lag followed the node's *number*. Clients visit nodes in order, to avoid deadlock, and prepared each as they left it. A low
node thus stayed prepared, and held back its mark, while a higher one waited in the lock queue of a hot account. That queue's head
could itself be prepared and waiting elsewhere.

## The fix, and its price

The client now takes all its locks first, and prepares afterwards. The first node becomes the home. That is four round trips
instead of three, on the tenth of transfers that cross nodes.

| On 4-core primaries | Age p50 | p90 | p99 | Time over 1 s | Committed a second |
|---|---|---|---|---|---|
| Prepare as you go | 406 ms | 1,014 ms | 1,394 ms | 10.4% | 298,425 |
| Prepare last | 311 ms | 548 ms | 1,625 ms | 4.3% | 296,889 |

The body improved and the far tail did not, and machines that were already full committed a little less. These are single runs, and
our own probes were running during both. We kept the change, because a wait for a lock has no bound and a round trip has.

## The tail that remains

On 8-core primaries the median is 252 ms and p90 is 357 ms, but 1.2% of the time is over 1 s. We have not found all of the cause.
On the 4-core machines we caught one node committing nothing for about a second while others stayed prepared for it, and in
other stalls dozens of backends waiting to write WAL. A sync point needs every node, so each machine's worst second is everyone's.
We suspected the clock's ceiling, which also has a period of a second; it was 800 ms ahead in every stall that we sampled. On the
8-core machines a 13 s sample caught no stall at all.

What to try next:

- **Push instead of wait.** A participant could ask the home to promise a timestamp above its present clock, and raise the
  prepared transaction's floor to that. A slow client or a lost packet would then hold back no mark. A stalled home still would.
- New WAL segments are filled with zeros while commits wait, and these servers were too young to recycle any. Preallocate them.
- Give the marker, the WAL sender and the agent priority over the applications' backends.

## The switchover's gap

The handoff itself kept writes closed for 1.8 s. Clients saw up to 9.2 s, because some 20,000 connections, each with a SCRAM
handshake and cold caches, arrived together at machines that could not hold the load even when warm. A standby must be as large as
its primary. The client can now keep its pools to the other servers warm (`Config.Warm`, and `load --warm` in the lab).

We tried that only on two node pairs that shared four cores of a busy machine, at 2,000 transfers a second with up to 97 connections
a node, and without SCRAM. The longest wait for a commit through a switchover was 1,194, 1,670 and 1,366 ms from cold, and 1,059,
1,115 and 942 ms when warm. A warm connection has parsed its statements, but has not planned them or touched the tables' pages.
It is off by default, since it takes connections on every server. It did not close the gap at full size, as the next part tells.

## The second run

We went back with a cheaper client, warm connections, and 6 cores on both sides. We expected both misses to go. Age p99 fell to
610 ms. The gap was 7.9 s, and something new went wrong: 0.4% of transfers failed, and commit p99 was near 10 s.

Transfers began to fail 10 to 15 s into the load. We left it running, with the window where it was. The failures stopped after 80 s, and then
came and went for the whole ten minutes. Lack of CPU was not the direct cause: in one look at the start, n4 used 1.2 of its 6 cores while n18 used 5.
Nearly all errors named nodes below n30. Later, when the same thing followed the failover, we sampled what the clients' backends waited for:

| Node | n0 | n2 | n4 | n7 | n12 | n21 | n30 | n45 | n58 |
|---|---|---|---|---|---|---|---|---|---|
| Waiting for a row lock, of about 380 | 206 | 241 | 247 | 304 | 235 | 145 | 10 | 4 | 1 |

This is the first run's slope again. A transfer across nodes locks an account on the lower node, and keeps it while it waits on the
higher one. Once a hot account has a queue, that wait is long, so queues grow on the nodes below. The load is open loop, so
every worker is then busy and joins a queue, and the state sustains itself. "Prepare last" took this wait out of the sync point's way, which
is why age stayed low. It did nothing for the clients.

Were the warm connections to blame? No: without them, 16 workers a node committed 88% of the load. With 8 workers, the same machines
took all of it and none failed ([figures](full-size-runs.md#the-second-run)). Fewer workers bound the queue on a hot row. Those are single
windows of 30 s. We had kept 16 because it worked on 8 cores; we should have tried both before the window.

What we do not know:

- Whether PostgreSQL alone queues like this on these machines. We ran no such control, and cannot say how much is Tidemark's cost or the new client's.
- What the switchover's gap is with healthy clients. The handoff closed writes for 2.0 s. `reconcile` gives only the longest gap of a whole load, and
  a load with no handoff at all had one of 7.5 s. We did not repeat the switchover with 8 workers, so the target stands as missed.

Age was over 1 s six times in the window. Five of them ended as an agent finished an abandoned prepared transaction, which it does after a
second. Probably its client had run out of time between preparing and committing. A process on each server that woke every 50 ms was never
100 ms late, so whole machines did not stall.

The machine that lost power took 32 s to recover, against 11 s for the whole outage in the first run. Of that, 28 s was PostgreSQL replaying WAL. Every sync
point waits for it, so a standby node without a replica wants frequent checkpoints.

## Where the gap went

Before a third run we went through the second's logs and its CPU counters, second by second. Writes were closed for 2.0 s, and clients saw
up to 7.9 s. There were three things in it.

**Writes stopped too early.** The nodes had sealed within 0.14 s. The next 1.5 s were the standby catching up. The announcement restarts every
stream, so we waited for one sync point before sealing. But that first point was over a second old: the restart was outside the
gap, and the backlog that it left was inside. With two nodes the backlog is too small to notice. Now the seal waits for a point that is at most 0.5 s
old, or for 5 s. It is only a matter of time, so the model is unchanged.

**Most of the rest was the queue for locks, not the handoff.** The new primaries were at 5.5 of 6 cores at first. Ten seconds on, the low-numbered ones
were at 1 to 3 cores while transfers timed out on them, and a high-numbered one stayed at 5. That is the slope of the steady window again. We see no
sign of the client's search or of the leases in it: a first lease came 0.1 s after the swap, and generators were busy within a second.

**Our own remedy hurt the other side.** For five seconds the *former* primaries were at 3 to 6 cores, with no load. Every client was
making its warm connections to them, 300 to a server, while each had to read its log to become the standby. Age reached 5.1 s. The client now
opens them one by one. With one node pair, one client and 193 connections, their backends took about 1.0 core for 5 s before, and 0.3 for longer after.

We had suspected cold plans. A warm connection has parsed its statements, and PostgreSQL then plans each five times before it keeps a plan. On
that one pair, at 5,000 a second, the new primary's backends used 4.2 cores in the first second and were back at 2.3 after 6 s. With
`plan_cache_mode = force_generic_plan` it was 3.6 cores and 4 s. The gaps were 0.5 and 0.4 s. So plans cost some CPU and make no long gap, and we left the load as it was.

We tried to get the queue on one machine. We ran 8 pairs with one shard each on six cores, in memory, at 4,000 a second with a threefold burst of 2 s. These are
single runs, and the machine's other cores were busy.

| Workers a node | 30 | 120 | 240 |
|---|---|---|---|
| Tidemark: level with the schedule after the burst began, within | 5 s | 10 s | 15 s, and 35 transfers failed |
| Tidemark: committed a second in the first 5 s, from cold | 3,998 | 3,241 | 1,807 |
| PostgreSQL alone: level within | 5 s | 5 s | 5 s |
| PostgreSQL alone: from cold | 3,998 | 3,998 | 3,023 |

More workers make it worse. PostgreSQL alone did better, but it had the cores that the standby otherwise takes, and a simpler client. With 12 pairs on a
busy disk, both collapsed at any number of workers. So we still cannot say how much of the queue is Tidemark's.

## The third run

With those two changes and 8 workers, writes were closed for 0.56 s instead of 2.0, and no generator saw a gap over 1.6 s. The seal waited 3.4 s for a fresh
point, and the standby then needed 0.3 s to reach the last commit. In the next 4 s no former primary averaged over 1.5 cores. Three things changed at once, and so did the
machines, so we cannot share out the credit for the gap.

Age was over 1 s for 6.5 s around the switchover. The announcement's restart of every stream is still there; it has only left the gap.

**We missed the p99 again, by 28 ms,** with healthy clients and a median of 217 ms. It was not CPU: no primary passed 4.8 of 6 cores in those moments. No machine's
timer was 100 ms late. This time we laid each machine's count of TCP retransmissions beside the age.

| Seconds into the window | 47 | 50 | 225 | 242 | 307 | 355 | 471 | 495 |
|---|---|---|---|---|---|---|---|---|
| Highest age, ms | 1,218 | 1,264 | 1,367 | 2,020 | 1,243 | 1,599 | 2,498 | 1,229 |
| Most retransmissions of one machine in a second | 69 | 47 | 24 | 4 | 53 | 11 | 81 | 133 |

Ten or more in a second happened only 74 times in all, over 120 machines and 604 s, and always on a primary. Most of the other times, age rose to between
0.6 and 1 s. At 50, 471 and 495 s, generators had their longest gaps on the very nodes that were retransmitting. At 471 s an agent finished the window's only abandoned
transaction, whose home was that node. So we think that the machines' tunnels lose packets in bursts. TCP then waits 0.2 s, and twice as long
each time after. A client that waits so between preparing and committing holds back a mark, and so every sync point. We did not
capture packets, so we cannot tell that from a loss on the stream itself, and the one at 242 s is not explained.

If it is right, the tail belongs to the worst of some 12,000 connections, and "push instead of wait" above is the remedy. It is not built.

**A mistake of ours** cost the record of the later faults: the generators' files were too large for the last copy, and we released the machines in the same
batch of commands, before reading its answer. The rehearsal's files had been small. Print each verdict as it comes.
