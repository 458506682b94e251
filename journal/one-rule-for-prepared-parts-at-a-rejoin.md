# One rule for prepared parts at a rejoin

**The problem.** After a failover, a node of the old primary may hold a prepared part whose home has committed and told the client. Nine bugs lay in the few lines that end such a part: N76, N91,
T9301 to T9304 and T9921 to T9923. `lookUp` asked the home and judged in one go, and gave its verdict as an error and a number that could be 0, negative or `MaxInt64`. Whether that was a guess was
decided elsewhere, by the `WHERE` of an `UPDATE`. So nobody could see that one combination guessed without consent.

**The decision.** `resolver/deposed.go` gathers evidence, and `lookUp` in `resolver/verdict.go` is a pure function of it.

| The home | Verdict |
|---|---|
| is no node, or left by `tidemark retire`, which waits until all its parts have ended | Roll back |
| shows a commit, and has made it durable | Commit |
| has made its refusal durable, on a disk that was checked | Roll back |
| is a member, whose agent may yet find its disk complete | Wait for up to 20 s, and then go by the next rows |
| does not answer, cannot make its answer durable, or has an agent that is late | Wait. With consent, guess. |
| has a disk that is empty, old, or that nobody will check | Stop with `unreported_writes`. With consent, guess. |

The refusal of any configured node that was no member used to be believed from any disk. The first version dropped that, and an independent test showed that a rejoin then asked for consent beside a node that had been
retired in the ordinary way. The enumeration had missed it by letting somebody check such a node's disk, which nobody does. The role record says which nodes left that way, so they are now not asked at all.

The first version asked the operator at once if the home's disk was from an earlier reign. But so is the sound disk of a node that never opened, until it has stepped down a moment later. The enumeration
had no such world, and reading the way back found it. It has one now.

**The check.** `verdict_test.go` enumerates worlds: what the home did, which disk it has, whether its server and its replica run, its membership, whether its disk was checked, the consent,
the patience left, and how the old primary goes on. It derives the evidence from each, and holds the verdict against seven invariants that speak of the world and not of the evidence. The first is
that the halves agree unless a guess is on record. The worlds give all 68 kinds of evidence that can occur. A second test plants six of the old rules, and the invariants reject each.

A Spin model was not written. The races between the home's commit and the question are closed inside `peer_settle`, and have tests on real servers. What went wrong nine times was the table.

**What the check assumes.**

- An old disk has fewer decisions than the node made, but no others. So a durable commit is believed from any disk. That fails only for a disk from a timeline that was abandoned, put back into the very
  server that etcd has as the leader. Demanding a checked disk for commits too would turn every right answer from an old disk into a guess.
- `peer_settle` tells the truth. It does not if a home got an empty disk, was copied, and has been the primary again since: it then claims all earlier reigns. Only a retired node whose report is first
  saved after all that could ask it. This was read, and not shown.

**Cost.** A rejoin beside a home with a lost disk needs `--discard-unreported` if a part happens to be prepared, and takes 20 s longer with or without it.
