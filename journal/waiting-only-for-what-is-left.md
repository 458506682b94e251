# Waiting only for what is left of a lease

2027-01-08

**The problem.** Whoever took over waited a whole lease from when it first asked. A planned leader move of 0.9 s stopped a node's writes for 7.2 s. A failover took 7.7 s although the leases had lapsed long before.

All figures here are single runs on four cores of a machine with a load average of 65 to 160. The round trip is 80 ms unless another is given.

## A clean shutdown

| Where the hand-back is kept | Verdict |
|---|---|
| In etcd | A replica's key could write it, and a renewal could land after it. `model/succession.pml` finds two leaders. |
| PostgreSQL's shutdown checkpoint | It has no final clock, so the successor would still wait a second for the ceiling. |
| A message in the log | The successor would have to search the log for it. |
| **A column beside the ceiling, written by the keeper as it exits** | Chosen. The next life's first write clears it. |

The successor skips the wait only if the record names the very life that etcd last allowed a lease. The final clock is read after the ceiling has been lowered, so it is above every mark, promise and commit.
An exiting process cannot be interrupted, so the keeper waits 100 ms at most for its lock. A prepared transaction could otherwise hang the shutdown.

With a round trip of 10 ms, a move of 527 ms then stopped writes for 589 ms. Under 300 transfers a second, while other tests shared the cores, the gap was 1.95 s and age 2.4 s. The move's own time was not taken in that run.

## A crash

Each replica's agent watches its node's renewals, and notes when it first saw the newest. If etcd's verdict names that same one, the wait counts from there. The ceiling is compared with the revision, since a restored etcd repeats revisions.
With a promotion 2 s after the death, the gap was 6.5 s and age 7.2 s.

## A failover

The standby's coordinators read the renewals five times a second (`internal/lease/lookout.go`). A watch would cost less, but could not tell a silent primary from an etcd with no quorum. They keep two spans:

- *Quiet* is how long the newest renewal has been known. It shortens the wait, once etcd has refused further renewals and still shows that one.
- *Watched* is how much of that etcd has answered without a break. It says that the primary is lost.

A command takes only the second from a coordinator. It is the coordinator that swaps early, by its own clock.

| With leases that had lapsed, and the old region cut off | First write after the command |
|---|---|
| Before | 7.7 s |
| The lookout, and a short wait for servers that a coordinator has not heard for 3 s | 2.9 s |
| Each read goes to all members at once. A command had asked the witness, at 120 ms a read. | 2.3 s |
| The plan reads the nearest member alone, for half a second after a quorum has confirmed it | 1.3 s |

We had expected the lookout to do it all. But the plan made some fifteen reads in a row, and waited 3 s for the lost servers to say that they have no fence.
That wait is now 400 ms for a server's first byte, if no coordinator's connection has been answered for 3 s. A server that only the command's machine can reach, and that is slower than that, is no longer asked.

**What is left.** A standby's agent that is away still gets a whole lease to report, and the plan waits for a standby's server that is silent.

## An independent review

- **The short wait let a failover pass a server with no fence.** A command far from the coordinators gave up on one whose first byte took a second, as after one lost packet. It now waits the whole 3 s, unless the coordinator answers it within 10 ms.
  From the standby's site the command took 1.5 s. There, a server that only the command's machine can reach still has only 400 ms.
- `model/succession.pml` also holds with four lives, in 9.4 million states and two minutes. The test keeps three.
- `shortened-waits` at 500 transfers a second had 8 faults and no violation.
- No login was refused or took over a second, with the replica paused or dead, or the partner and every renewer paused. While a replica is away, each login and each question for the primary takes a renewal, which was 0.2 s.
- The hand-back, the lookout and the streams that outlast an announcement were read against late renewals and stalled watches, with no finding.
