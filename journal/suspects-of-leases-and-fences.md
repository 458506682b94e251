# Suspects among leases, partners, fences and clocks

2027-01-09. Models had gathered these suspicions by reading. Each was tried on the real programs in a small lab, once unless it says otherwise.

## Shown and mended

| Suspicion | Entry |
|---|---|
| A deposed leader goes on acknowledging. | [T3201](bugs/T3201-a-deposed-leader-acknowledges-on.md) |
| A partner's last note from format 2 is ignored. | [T4301](bugs/T4301-a-note-from-before-the-upgrade.md), shown by a unit test only |
| A partner may share its server's machine or zone. | [T4302](bugs/T4302-a-partner-beside-its-server.md), shown by a unit test only |
| A report has a new field before format 3. | [T4303](bugs/T4303-a-report-that-format-2-cannot-read.md) |
| A spent ticket can pass. | [T4701](bugs/T4701-a-spent-ticket-decided-again.md), by other work |

## Shown and marked

| Suspicion | What happened |
|---|---|
| A monotonic clock that jumps breaks the order of commits. | [T4304](bugs/T4304-a-monotonic-clock-jumps-ahead.md) |
| A pause that also changes the partner is missed. | In one try of two the first commit after it was out of order, which is C10c. The second commit was in order both times. |
| `commit_awaits_renewal` does not cover `nextval` in an open transaction. | A woken old primary gave a value, and acknowledged no commit. It is part of N58. |

## Not shown

| Suspicion | What was tried |
|---|---|
| A statement passes the fence before it has a transaction id. | An insert slept through a switchover. Its session was ended, and neither side has the row. |
| A clean start and stop without the library makes a short disk whole. | T1005's case with that step. The disk was refused. |
| A replica that is not listed hides a loss. | See [T103](bugs/T103-a-consumer-passed-for-the-replica.md). The listed one was refused. |
| Two forced failovers overtake each other for ever, or leave two writers. | Both were repeated after each error. They got in each other's way, and succeeded at their second and third tries, after about two minutes. The old region returned, and acknowledged nothing. In an earlier try it was only cut off, with a hook `fence` that did nothing, and went on writing, as a false word allows. |
| A stale `lease_lapsed` hides a short disk, so the advised `unfence` loses commits. | A lapsed primary lost its power and came back with an old disk, with its partner down. `status` dropped the lapse and named the disk. That was `old_disk`; the try did not reach `disk_unconfirmed`. |
| A restored etcd lets the primary go on writing, and those writes are lost. | It acknowledged 51 writes in 10 s, while `status` said `stale_etcd`. The standby took none, and in the end had them all. |
| T1002 returns if the round trip is long beside the lease. | Its case at 320 ms, twice. Every failover was refused. In the run that was looked into, the primary acknowledged no write, though `status` said that it took them. A shorter lease and the automatic failover were not tried. |
| The way back has no way on while a partner is silent. | It is refused, and names the partner. Once that ran on an empty disk, the failover asked for `--discard-unreported`, and opened at the last sync point. The runbook now says so. |
| A reader sees a commit whose reply is held, and its own commit falls before that. | 1,074 such pairs, with one wall clock 200 ms ahead. None was out of order. The code does not rule it out, and the manual still says so. |

## Not tried

- **A machine is taken back together with its memory.** The lab cannot do that. By the code it is the same life, gets its next lease, and has lost its commits unnoticed. It is now among the known issues.
  A fix to try is to refuse a renewal whose position lies below what etcd or the partner has heard of that life, and to note that on the disk.
- The hook `fence` hits the true primary after its command was paused.
- Two sites that were said to be down return during a rebuild's wait.
- A server is frozen between a renewal and its reply.
- Members of etcd with old disks form a quorum while all who know better are silent.
- A background worker keeps row locks through a step-down.
- T1005 through a real Patroni.
- A stolen machine or partner.
