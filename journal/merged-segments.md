# Merged segments

2027-01-08

**Problem.** A segment every 5 s is 604,800 objects a node in 35 days. Listing one node took 605 requests and 15 CPU seconds, and a failover allows 15 s for the fleet.
Reading the code showed a second cost that does not even need age: a plan read the index of every segment since the base, which is up to 17,280 a node, or a million requests for 60 nodes.
A hold had a third: it keeps one object of markers for each segment that expires after it, for good.

**Options.** The figures are arithmetic, but for the last row's.

| Option | Why not, or what it gives |
|---|---|
| An index object that replaces listing | It can disagree with the objects. A failover would believe in a segment that has been deleted. |
| Only seek: list from the base that is needed | By itself it ends the growth with age: at most 18 pages a node, not 605. The million reads stay, and a folder cannot seek. |
| One level, 64 segments an object | 270 objects a day, so 20,000 requests for a plan |
| One level, 1,024 an object | Up to 1,023 plain segments wait, so 60,000 requests |
| Rewrite segments into one long one | The merging agent would sign what a thief may have written, and would have to decrypt rows. |
| **Two levels of 32, with the segments unchanged, and seeking** | At most about 90 requests a node. By itself, merging leaves one page a node for each 59 days. |

The price of two levels is that each byte is written three times. At 5,000 transfers a second and 343 bytes each, a node writes 3.4 MB/s more and reads 6.9. A backlog is copied only once. What that does to sync point age was not measured.

**Measured** with `tidemark-lab aged-archive` on SeaweedFS: [the figures](earlier-figures.md#an-archive-of-35-days). The old code was not run on such an archive, since it would take 36 million objects.
With `--keys`, making it costs 90 CPU seconds a node, and was stopped at 15 nodes. Four plans at once for those took the reader 5.7 to 7.4 CPU seconds. Other work shared the four cores, at a load average of 200,
and the six wall times were 2.1, 5.9, 15, 19, 31 and 43 s. The start of a restore was not measured with keys.

**One rule makes it safe.** An object is deleted only after one of a *higher* level has been read back, and has the same bytes. So two agents cannot delete each other's copies, and a reader that looks at the levels in
rising order cannot miss a segment. That is why each level has its own folder: one listing is not atomic. Comparing bytes, and not only signatures, keeps a thief who may write but not delete from having an honest agent delete.

**Wrong guesses.**

- The contents were to come first. Two agents' signatures differ in length, so an object that was deleted and written again by a slow agent would have had other offsets. At the end they also hold the upload back until every block has been checked.
- The contents were to hold the schema changes. An honest agent would then have signed a thief's statements, and a restore runs those before it reads the segments. They now only say which segments have any.
- An agent was to delete a merged object that failed its reading back. One with stale trust files could then delete what another had just relied on.
- Readers were to prefer a merged object to its sources. They prefer the sources, as they did any shorter segment, so a planted object spoils nothing while those exist.
- The test that damages each place of an object found that bytes between the last segment and the contents went unnoticed.

**Left.** A store that refuses deletion stays as slow to plan on as it was, and only the agent's log says so. Nobody merges a node that was retired under format 1. A restore of an old sync point lists from there to the end, which is one page for each 59 days.

## An independent review

Two readers that were built at the same time did not allow for merging or for the short listing. Both are mended.

- `verify_instant.py` looked for merged objects in folders that do not exist, and so failed every sound instant that had been merged.
- The salvage of a promoted node's arrears listed only from the newest base snapshot. Once the twin had taken one beyond the gap, it found no start, and gave those sync points up in silence.

A build that merges three segments at a time, after a second, held under load through eight kills, a revoked signer and a change of authority. `archive check` found a merged object
that was cut short, and one that was removed. Seven of nine lab tests of forks, copies, retirement, expiry and lost disks passed with it. The test of expiry assumes that a hold keeps only its own segment, and not
the merged object around it. The test of a node's credentials met a race that has nothing to do with merging: a salvage came before the failover's refill, and took no earlier markers. It now does, which adds
the reading of `retention.history` of markers to each salvage. That cost was not measured. The salvage then forgot to record where those markers begin, so an audit would have missed the removal of the oldest; an older test caught that. Two archivers at once, and a restore that reads while its objects move, were only read.

**A store that refuses deletion, under load.** Segments, holds, a switchover and restores go on. Merging stops after one object, as meant: to go on would store every byte three times, for good. But a refused expiry
shared its pause with base snapshots, so the first one after a new copy could wait five minutes. Each now has its own.
