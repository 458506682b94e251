# K217: a replica whose log ended with a segment replayed an old disk's commits

State: mended. Harm: wrong answer. Mechanism: disks, partners and leaders.

2027-01-10. [B401](B401-a-replica-follows-an-old-disk.md) had left it open by reading. An independent test that a model ran saw the replica append the other log, but replay none of it, since the next record's link did not fit.

**How it showed.** A further test pads both logs so that they switch segments at the same byte. The replica then replayed the old disk's next commit on top of its own, and was promoted with a row from each history.
It was shown only on servers that are not enrolled. On an enrolled one the leader must die within one mark of a switch, and the two places must agree by chance, so it is very rare.

**The cause.** PostgreSQL asks for the log from the start of the segment that it needs next. If the replica's log ends just there, nothing arrives that could be compared.

**The mend.** `receiver.c` then asks from the last page of the segment before, compares that, and hands the receiver only what it wanted.

| Option | Verdict |
|---|---|
| Refuse unless that page can be compared | A sound leader may have removed the segment, and its replica could never follow again. |
| Fetch the page over a second connection | It needs a spare WAL sender, and the leader would count it as a replica. |
| **Ask once, and do without if no data comes** | Chosen. |

**The cost.** Such a stream first carries up to 16 MB of the switch's padding. If the leader has removed the segment, the replica logs that error once, and connects again.

**What is left.** Nothing is compared if the other server has removed that segment, or if the next one comes from a WAL archive. Both need the same two coincidences.

**The tests** are `TestAReplicaWhoseLogEndsWithASegmentFollowsNoOtherLog`, and its sibling for a sound leader with and without the segment.
