# Unknown is never "no": the archive, the copy and the checks

These are the places in `internal/archive`, `initcopy`, `audit/verify` and `standby/session` where a failure, a silence or an empty answer let the work go on. They come from the testers' bugs, and from a search for
errors that are dropped or only logged. That is not a reading of every line.

## Changed

| Place | It took | Now |
|---|---|---|
| The quarantine's guard | A failed examination for a clean table | It examines it again (T605) |
| A waiting stream | An old measure of the disk for the present | It measures again (T906) |
| `whyTryAgain` | A missing, damaged or untrusted object, or a silent partner, for lost data | It waits for an operator (T306) |
| `Preserve` and its callers | Any error for damage | Only a read that fails four times is damage |
| `Voucher.Vouch` | An empty folder for the archive | It demands the signpost (T611) |
| `keepChain` | An untrusted segment for a damaged one | Expiry stops |
| `OpenAuthority` | A folder without `ca.crt` for a new deployment | It refuses (T603) |
| `View.Check` | Objects that it did not list for sound | It follows each hold (T601) |
| `inspect` | A database without tables for empty | It refuses (T606) |
| `outlinesOf` | A file that does not open for none | The salvage waits |
| `missedPoints` | etcd's markers for all, in a failover | It asks the other nodes (T2005) |
| `survey` | A rebuilt etcd's silence for an unused archive | The note is renewed (T2002) |

## Safe as they are

| Place | Why |
|---|---|
| `Flush` times out | `Preserve` then writes the outbox. |
| The notes of a base snapshot or a scan are lost | The work is done again, and its sums are checked. |
| `requirePublished` and `Choice.Published` with a silent etcd | A second copy and a restore must not depend on etcd. Objects are signed, and the command says that it did not compare. |
| A restore cannot place its hold | If the point expires meanwhile, the restore fails. |
| `RequireSigned` cannot read the base | Every reader checks signatures itself. |
| A failed `Release`, `DiscardParts` or `Drop` | Something needless is kept until it expires. |

## Left

The first three were [taken up again](a-report-is-whole-by-its-records.md#the-leads-that-were-tried-with-it), and the first is mended as [K216](bugs/K216-a-failover-passed-over-sync-points.md).

| Place | What can happen |
|---|---|
| `missedPoints` after 20 s, in a failover | Sync points whose markers nobody gave are passed over. Outside a failover [the node now asks](bugs/B600-a-salvage-passed-over-markers.md). |
| `promotedAt` cannot read the marker before a fork | A node that was promoted and lost its disk salvages only through the fork's point. |
| `describeFork` cannot follow the archive | The sync points between a fork and the next migration are logged as lost. |
| An outline cannot be left with the twin | A lost disk before the base snapshot may then cost sync points (U1c). |
| A dump is not loaded on trial | A flaw of `pg_dump` that is not known yet shows only in a restore or a drill. |
