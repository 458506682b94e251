# A slot overflows into the archive (S101)

2027-01-10

## The problem

A slot moved only with the sync points, and there are none while any node is copied. So one node's copy filled every node's slot. With a limit of 96 MB, a healthy node that was streaming with 66 ms of lag lost its
slot, and began a copy of its own. At the manual's 1,400 bytes a transfer and 5,000 transfers a second, the guide's 10 GB lasts 25 minutes, and a node of 670 GB takes hours to copy. The copied node's own slot filled
just the same, and a copy whose slot is lost starts from nothing. So at that size no copy could ever end.

The slot has three readers, and each must still find every commit above the ledger's head:

- the twin's stream, when sync points go on;
- a rejoin, which lists and undoes the commits that a failover has lost. A failover amid a copy goes back to before the copy, so these are hours of them;
- the new standby's stream, after the way back to a primary that has kept its commits.

## The options

Only the last was built. The others were weighed on paper.

| | Why not |
|---|---|
| 1. Confirm the slot once the twin's spool has the frames | The spool is full after minutes. The rejoin would lose its list. |
| 2. The twin puts its spooled frames into the archive, and confirms those | It does nothing for the copied node, whose stream cannot begin before its snapshots are known, or while the standby is away. Every rule of the spool about holes, windows and pieces would get a third source. The rejoin would trust the other region for its list. And a standby's stolen key could move the slot, which `ship/release.go` exists to prevent. |
| 3. The healthy nodes apply alone, as before the first sync point | Those batches cannot be final, since a failover goes back to the head. History would grow without bound, and a schema change cannot be undone. |
| 4. Archive the raw WAL | It is several times larger, and only a server can decode it, from `pg_wal`. |
| **5. The primary's agent decodes the oldest part of its own log into the archive** | Chosen. |

With 5 the standby's code is unchanged: its spool fills, the stream waits, and later it asks for its next cut as ever. The overflow holds the output plugin's messages, so the copy's filter, the cuts, the signatures and
the samples of sequences all work on it as they do on the slot. It has no notion of a copy, and so also covers a pause, a long outage of the standby, and a statement that fails there.

## The invariant

**The slot passes a commit only once the twin needs it no more, or once a span that holds it is in the archive and recorded in `tidemark.overflow`. A span is removed only once the twin needs it no more, or once it no longer leads to the slot.**

"Needs it no more" is the old rule for the slot, unchanged: the stream has sent it, the ledger covers it, and the twin has confirmed it. So what can be read is the same as with a slot that has no limit.

- **The record is a row on the primary,** committed with the synchronous replica before the slot moves. It lies in the WAL after the commits that it names, so a promoted replica or an older disk never has a record of another log.
  With a listing of the archive in its place, an archive that is away would have looked like a gap, and a gap starts a copy.
- **A span ends where a cut would resume:** at the first commit above a mark, not at the mark. A rejoin after a fork infers from the first record of the log that no lost commit lies before it, and that holds only at such places.
- **Each span has a key of its own, in its row.** The messages have passwords, which auditors must not get, and the twin's credentials reach the same folder. The archive's own keys would have covered neither.
- **A missing object is not a gap.** The twin waits, and `status` says to put it back or to copy. A new copy skips the spans that are older than its snapshot, so it gets past. A rejoin asks for `--discard-unreported`.
- **A stream that lags gives the slot up.** A slot frees WAL only as far as its sender has read, so a stream that waits for a full spool would hold it all. Its successor reads the archive, and takes the slot at the end.

## What else went by the slot's position

We searched for every use of it. These would have gone wrong:

| Use | What would have happened |
|---|---|
| `former_positions` was pruned once the slot had passed a row | A sequence that was restarted during the copy would have lacked its former position, and a restore or a failover to a point before that could have given out ids again. It is not pruned while there is an overflow. |
| A copy that resumes compares the slot with its first snapshot's | It would have started from nothing after each restart. It now compares where the log can be read from. |
| A rejoin, and the report of a node that was being added, check that the slot was not moved | They would have called a whole report incomplete. |
| `verify --deep` decodes from the slot | It already refuses a slot that has passed its sync point. So it cannot run while a node's log has overflowed. |
| A confirmation below the slot's position | Older minor versions of PostgreSQL let it move the slot back. Two parties now confirm, so a lower one is not sent. |

## What it costs

While sync points keep up: one query a second on each primary. From a quarter of `max_slot_wal_keep_size` on, the log is decoded a second time, from a temporary copy of the slot, and compressed into the archive, which may be in
another region. If the twin's stream does not have the slot, the WAL is read a third time to move it. A rejoin's report from the overflow leaves out the large values that an update did not change, as the stream does, and names their columns.

## What a review found

A review by a model, which read the code, found no loss. It found these:

| Find | Outcome |
|---|---|
| Only a primary removed objects without a record. So those of a primary that lost its disk stayed until that cluster was the primary again. The hour between looks also began anew after each error. | Mended: a leader looks in either role, by a timer that lasts as long as its agent. The removal had no test, and has one now. The hourly timer has none. |
| With no archive, `recopy` failed while any other node of the primary was down, since the forecast asked them all. | Mended: such a node is left out of the forecast. |
| A node cannot overflow until its twin's agent has reached the archive once, since that places the mark by which a lost mount is told. | Left, and in the runbook. The agent does so at its start, before the first copy ends. |
| The docs did not say that `verify --deep` refuses, or that the report lacks large unchanged values. | They do now. |
| A span's key could reach the server's log, or a role with `pg_read_all_data`. | Our connections already keep parameters out of the log. That role can read the key, as it can read every table and `pg_authid`. |

## What is left

- An open or prepared transaction still holds the slot's WAL, and so does an agent that is down.
- If the archive is away too, the slot is lost at its limit, as before.
- Whoever can delete a node's objects, such as its twin's machine, can destroy the overflow. That costs a copy, or a rejoin's list. Before, the slot would have been lost in the same stall, at four times that WAL.
- It stops after a week. An object that a crash has left without its record is removed after that time too, unless its node has been removed.
- `status` does not show the overflow. A failure to write it is in the agent's log, and `status` warns at half of the limit as before.
- The refusal without an archive goes by 2 s of WAL and by 35 MB/s. It is not made for the copy that follows a lost slot, since nothing would be gained.
- The secured watermark still stops during a copy. [What else was planned for copies](what-copies-still-lack.md) is not built either.
