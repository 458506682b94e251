# Where the witness goes

2027-01-10

**The question.** A sync point counts once a second site has it, so its age includes the round trip from the standby to the nearest other member of etcd. What does a nearer witness gain, and what does it cost? `bench --witness-rtt` moves it along the line between the regions.

`bench --size small --for 12s`, in turn, on four cores of a busy machine, with 80 ms between the regions. No run had a violation, and commit p50 was 1.4 to 1.7 ms in all.

| Round trip from the standby | Age p50, ms | Age p99, ms |
|---|---|---|
| 4 ms | 65, 73, 66 | 95, 104, 86 |
| 40 ms | 101, 108, 102 | 111, 128, 142 |
| 76 ms | 144, 145, 142 | 173, 156, 172 |

So the median follows the round trip one to one. The gain turns into an equal loss when the roles are switched, which is the last row.

The other price was not measured, and follows from the quorum. A witness that can fail together with the standby's region stops the primary's writes when it does. One that can fail with the primary's leaves only a forced failover.
So the manual advises the site nearest to the usual standby that shares no fate with it.
