# One table of checks for status, the dry run and the handoff

2027-01-08

**The problem.** `status` was healthy and `failover --dry-run` exited 0, and the failover was then refused (Y4). The checks were calls in a closure of 214 lines, some before the dry run's exit and some
after it, and each ended the command. An operator in an outage learned of one flag per attempt, and each attempt took seconds. A node whose batches failed with an error that was on no list was not
an obstacle at all, so the failover revoked the leases and stuck (V5). Nor was a node without its synchronous replica, which can never open.

**The options.**

| Option | Why not |
|---|---|
| `status` runs a dry run | It connects to every server, takes ten round trips, watches the leases for seconds, and needs an operator's login. |
| The handoff trusts what the agents have found | That is seconds old, and there is none when an agent is down, which is when failovers happen. |
| The coordinator evaluates the table, and stores the result in etcd | One more record and writer, and it is stale in just the same way. |

**The choice.** The table is a pure function of `Facts` (`internal/role/handoff/checks.go`). A command gathers them from the servers. Each standby leader's agent runs the same inspection in the background, and
adds the result to the answer that `status` asks for anyway. So `status` makes two more requests to etcd, beside the others, and none to a server, whatever the size of the fleet. The flags are one value,
`fleet.Consent`, from the command line to the record in etcd, whose fields keep their names.

**Decisions within it.**

- A dry run beside a living primary does not fail for that. Otherwise no rehearsal could ever pass without `--accept-loss`, which would hide the real losses.
- Objections do not change the verdict. Several pass by themselves within seconds, as after every switchover, and `status --check` would flap.
- An agent that is away is an objection in `status` only. The real failover begins and waits for it, as it did, since the agent may be back before the lease has run out.
- Any error of the server that ends three batches in a row counts as an obstacle. The list of known codes stays only for finding the grid line before a failing change.
- The cost is the last renewal's ceiling less the secured watermark. The ceiling lies up to a second ahead of the node's clock, and a renewal is up to a second old, so the figure is good to about a second.

**Statistics** (Q2) are the other thing that a new primary needs beforehand. Replicating `ANALYZE` would put it on the path of the sync points, and copying `pg_statistic` would ship values under no checksum.
So the standby's agent analyzes what autovacuum never does (`internal/standby/statistics`), and cancels that within 20 ms of any session's waiting for it.

**Tests.** `TestARefusalGivesAllObjectionsAndAFlagOverrulesOnlyItsOwn`, `TestStatusForetellsEachObjectionWithItsFlag`, and the scenario `objections`, which spoils the standby at random and requires that `status`,
the dry run and the failover name the same flags, and that the first attempt with just those succeeds.

## An independent review

Each refusal and consent of the old closure was compared with the table, by reading: fences, the unwatched primary, dissent, unreported commits, damage, collations, partitions, schemas, prepared transactions, losses, gaps and the three
checks of the archive. None is lost, and all are made again after a prompt or a catching up. A forced dry run without a quorum made none of them ([Y4b](bugs/Y4b-a-forced-dry-run-made-no-checks.md)).

Since `status` accepts one schema on every node, nothing warned any more that the Go client sent such a shard's writes to whichever node had answered last. It now asks the claimants again for as long as a move can take, and then refuses
(`TestAShardThatTwoNodesHaveIsRefused`). A new client waits up to a second for a second node's list. The claim of a silent node lapses, so a shard that has moved off a dead node stays usable.
