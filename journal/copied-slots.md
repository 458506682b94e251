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

## A slot without its WAL

A base backup has no WAL from before its own checkpoint, and Patroni copies the slot to it all the same. After a promotion the stream
failed with SQLSTATE 58P01 for ever. `wal_status` does not say `lost` of such a slot: PostgreSQL works that out from positions, and from
what it has itself removed since it started.

| Way to find out | Verdict |
|---|---|
| The SQLSTATE | It is that of any missing file, the plugin's library included. A wrong guess costs a copy of a node. |
| The message | It is translated. |
| The SQLSTATE, and then a look at `pg_wal` | Sound, but each reader of the slot would need it, and a copy would first run to its end on a slot that cannot be read. |
| **Look at `pg_wal` whenever the slot's position is asked for** | Chosen. Every user of the slot already knows what to do with a lost one. |

Reading those users showed two more victims. A standby's agent could not move such a slot on, and said so only at the debug level, so
WAL would have piled up until the next handoff met the same error. And a `rejoin` would have retried for ever.

The look must never be wrong in the costly direction. A segment counts as there under any timeline. The end of the log is read before
the folder. And a finding counts only if `restart_lsn` is the same after the listing as before, since a checkpoint may remove what a
moving slot has just let go of. A stale file of another timeline could hide a missing one. We know of no way to get there.

**Not paying a copy.** The leader still has that WAL, because its own slot needs it. So the replica's agent fetches it, as it does the
snapshot, and only from the timeline that the replica follows. The replica takes a file only if it has replayed beyond it and the header
names that position and system. It marks the file as archived: an `archive_command` that refuses duplicates would otherwise fail for
ever after a promotion. The scenario `slot-without-wal` promotes with and without that agent, and on the standby's side.
