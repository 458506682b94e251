# Whose word a handoff and a sync point rest on

2027-01-05

[A review](../evidence/stolen-keys.md) left three places where one key or one machine had the last word.

## A drain

**The problem.** A switchover closed on the seals in etcd, and the key of a primary's agent can write its node's. In a lab, the server went on
acknowledging updates, the switchover reported success, and the new primary lacked them all.

| Option | Why not, or why |
|---|---|
| Wait out the lease, as a failover does | It adds 6 s to every pause. |
| Ask the leader once its report has come | It adds a round trip. The server's clock has also moved on by then, and so has the goal. |
| Let each driver call `drain` | Five drivers would each commit on every server, inside the pause. |
| `drain` records its clock, and drivers leave a question waiting in the server | Chosen. The answer leaves within 4 ms of the drain's commit, while the agent's report still has to pass through etcd. |

Only the last was built. Its effect on the pause was not measured, because the machine was too busy for that. The report is still needed, since it
keeps a successor that lacks the seal from getting a lease. The same key can name its node's leader, so drivers ask every server, and go by the
highest timeline. What is left is a deposed server that is up while no driver can reach its successor.

A driver that has no answer from some leader does not stop the writes. Otherwise a wrong password would cost a whole deadline of them.

The coordinator had also believed an agent at the barrier when the server refused its login, so that a wrong password would not stop
replication. A test published a digest of zeros that way. A wrong password now stops sync points.

## The digest

**The problem.** The primary's word covered U and no content. The first idea was to sign a hash of each cut, and have the coordinator compare it
with one that the standby reports. That adds nothing: a thief repeats the hash, and the coordinator cannot tie it to the digest. For that the primary
would have to keep the sums of whole tables, or a node's digest would have to add up as a table's does. **So a stolen leader's machine can still
report any digest.**

But an honest leader could be made to. It takes frames from its replica's spool, and checked them only against the checksums in those same frames. In a lab,
a replica's key removed a commit together with its checksums, and a sync point was published without it.

- The word now covers each frame's records and cuts. The cuts alone would not do: their checksums are too short to resist a forger, and cover no schema change.
- The word covers where the stream began, and its filter. We had missed at first that a thief can ask the twin for a stream that lacks commits, and have it signed.
- It is checked when a frame comes from another server, and not when it is applied. So it costs the apply path nothing, and a change of authority cannot
  spoil what a spool already holds.
- Each frame is signed alone. A running hash would break, because a spool skips frames and drops records when it relays.
- The start in the log is not checked during a failover. By reading, two honest streams can disagree on it, and a refusal could then lose secured commits.

| Measured, on a busy machine | |
|---|---|
| Signing a frame with an empty cut | 59 µs; it had been 49 µs |
| Signing a frame with 32 KiB of records and 160 tables | 104 µs, or 0.5% of a core at 50 a second |
| Checking a signature, on a replica's agent | 89 µs |

A frame with no cut had no word, and now has one, of about 650 bytes.

## A claim to know more

**The problem.** One forged row on a standby's server stopped every handoff for as long as that server answered.

A majority cannot overrule it, because one node may truly be the only one that has heard of a handoff. A setting in the configuration would have to reach every
machine in an emergency, and would outlive it. So `--disbelieve` is a flag, and the refusal offers it only when a single node makes the claim.

The test found more than it was written for. A claim with no record behind it passed the rebuild's check for a second word. The rebuild fenced the primary, and the
same claim then kept it from resuming. The old refusal had advised exactly that rebuild.
