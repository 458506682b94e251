# An oracle that can be trusted

## The problem

Tidemark proves its sync points with checksums, but both sides of that proof are our code and come from one stream. A transaction
that decoding skips agrees on both. So something else must say what the snapshot at U is, from what clients were told alone.

## Choices

**Transfers that commute.** The snapshot at U is then a sum over the transfers with a timestamp at or below U, and the oracle needs
no model of locks or isolation. That looks weak, because a sum ignores order. It is not: the standby stores whole rows, not
differences. If two writes to an account got their timestamps in the wrong order, a sync point between them shows a balance that no
sum gives.

**Unknown outcomes.** The usual ways are to leave such rows out of the comparison, or to search over the possible outcomes. The first
blinds the check exactly where faults hit, and under Zipf 0.99 it would soon excuse every busy account. The second is exponential.
Instead each transfer writes a ledger row with its id. The snapshot's own ledger says whether it happened, and the oracle holds the
snapshot to that: the other leg, both balances, every later snapshot, and the primary at the end. No row is ever excused.

**Read during the run, judge afterwards.** Reading all sync points at the end would be simpler, but live history serves only the
present reign, and a read in the midst of a recovery is the interesting one. Judging during the run would need the outcome of
transfers that are still in flight. So a sampler saves whole snapshots, and `Judge` is a pure function of a folder. That also lets
the tests spoil one correct story in over thirty ways, and demand exactly the expected rules each time.

**What a stale write is.** "The old primary acknowledged after the new one did" is wrong, because a reply can be slow. The rule uses
only the order that a client can prove: a transfer that was *sent* after the other side acknowledged one must not commit. It needs
no server's clock. That was the whole rule at first, and it missed the case that matters most: a statement that is sent in time,
waits in a frozen server, and runs when that wakes. Its commit timestamp shows when it ran, so that is now checked too, less the
most that any clock is seen or known to have run ahead. What remains unseen is a commit that was stamped before the freeze and
flushed after it. From outside that looks like a slow reply, so only a test inside the server can tell.

**Routing by ranges that live in the shard.** With `account % shards` a split could not move rows without a second source of truth.
Each shard states its range in a replicated table, so one transaction moves rows and ownership, the oracle can check at every sync
point that each account has exactly one owner, and a client that is behind gets an error from the statement itself.

**No deadlock between nodes.** Locking the lower account first is not enough. A transfer that has prepared on one node and waits for
a pooled connection to another can be blocked by transfers that hold all of those and wait for its lock. So both connections are
taken before any lock.

## Does it catch real bugs?

Two bugs were planted in a scratch copy of the extension, one at a time.

| Planted | Scenario | Result |
|---|---|---|
| A lease that does not run out | `frozen-primary` | 7,295 `stale-write`. The first were sent before the freeze, so only the rule on timestamps saw them. |
| A mark that ignores prepared transactions | `steady` | Publication stopped at sync point 8, which fails the scenario. No wrong sync point was read. |

## First runs

On a machine that other work kept busy, so the times mean little. None had a violation.

| Scenario | Seed | Faults | Sync points read | Unknown outcomes | Longest recovery |
|---|---|---|---|---|---|
| `steady` | 3784445131 | 0 | 208 | 0 | |
| `kills` | 1 | 117 | 205 | 261 | 3.2 s |
| `random`, before it had handoffs | 1 | 32 | 133 | 28 | 3.8 s |
| `random`, for 3 minutes | 5 | 30 | 126 | 59 | 7.1 s |
