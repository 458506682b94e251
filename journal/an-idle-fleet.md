# An idle fleet publishes less often

**Replaced** by [spacing the marks](spacing-the-marks.md).

**The problem.** Each sync point is three commits on a standby node: the seal, the proposal and the marker. At 50 a second, an idle node used 149 transaction ids a second, and wrote 4.4 GB of WAL a day.

| Option | Verdict |
|---|---|
| Store each marker together with the next proposal | It saves a third, on five nodes, and delays every read at the newest D. Not built. |
| Let a node with no changes seal nothing | It would help a quiet node in a busy fleet too. But reads, the archive and a rebuild all expect a batch at each sync point. Not built. |
| Wait until the nodes offer 100 ms more | A failover's last cuts would then never be published. |
| **Rest for 100 ms after each target, once the checksum has stood still for a minute** | Chosen. |

Resting after each proposal gave only 62 ids a second, since the next target had often been named by then.

**What it gains by itself.** 31 transaction ids a second, and 0.9 GB a day, over 15 s on one node. A fleet in which any row changes gains nothing.

**The cost.** The first write after an idle minute is published up to 100 ms later.
