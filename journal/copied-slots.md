# A slot that skips commits

**The problem.** While the lab's leader moves were built, a plain slot reader lost one commit in 1 of 4 runs. The replica had been
given the slot's `state` file and nothing else, which is what Patroni does. Decoding starts at `restart_lsn` from a snapshot in
`pg_logical/snapshots`. Without that file PostgreSQL waits for a new consistent point, and skips every commit before it, even
beyond the confirmed position. It logs nothing about that.

Our anchor check did not cover it. If the consistent point falls between the resume position and the anchor mark, the mark is seen
and the commits before it are not. Both checksums come from that one stream, so they would agree. If it falls after the anchor,
the stream is called a fork, which is never mended by itself.

**Options.**

| Option | Why not, or why |
|---|---|
| The stream must begin with the commit at the resume position | That commit can be the skipped one or not by luck of order, and a new reign or copy has no such commit. |
| Ask whether the builder's start position has moved | It moves only for a skipped commit. A skipped anchor mark would still look like a fork. |
| **Also refuse any record at or after `from` that is read before the builder is consistent** | Chosen. It covers the stream, the rejoin's report and the audit's copy of the slot, all in the plugin. |

The origin filter is the one callback that comes before anything is kept or sent, so the check sits there, and ends once it passes.

**A second hole, found by reading the source.** If a *later* snapshot is there, as after `pg_rewind`, PostgreSQL takes it up in the
middle of running transactions and decodes the rest of them. The start position does not move, so the check above would pass.
The plugin now forbids restoring any snapshot when the slot's own is missing. A snapshot saved at a shutdown checkpoint is still
restored; only a prepared transaction can span that, and we have no test of it.

**Not paying a copy.** A gap is safe but costs a copy of the node. The window is short while the twin confirms, since the keeper logs
running transactions every 0.9 s. It stays open for as long as the twin is away. So the replica's agent fetches the one missing file
from its leader. The scenario `bare-slot-copy` promotes with and without that agent.

**What we missed.** The first run without the agent found the gap, and then copied the node again and again. A copy starts where the
slot is, and that slot could not be read from there. The primary's agent now drops a slot that refuses a position it has not passed.
