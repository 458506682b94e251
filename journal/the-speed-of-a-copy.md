# The speed of a copy, and the order of its rows (Q74)

2027-01-10

## The problem

An earlier trial copied 6 million rows in 28 to 33 s on three cores, where `pg_dump -j4` and `pg_restore -j4` took 20 s. The copy was bound by CPU, and a fifth of that was hashing: each row was hashed whole on both
sides, only to check the transfer, and once more for the table's checksum. The goal was 1.5 times the tools' speed.

The workers also shared each table, and took its new pages in turns. So every range of pages had rows from four distant places, and a query by a BRIN index read 10 to 25 times the pages that it read on the primary (Q74).

## What was changed

- **A piece's digest is now the XXH3-128 of its bytes.** It is there to catch faults, as the unkeyed checksum of rows was. Only the standby hashes rows, and once. The plan says which digest is used, and names the new one
  from format 4 on, since the former release knows only the old.
- **A table with a BRIN index, or one that is clustered, is stored by one worker,** piece after piece, so its rows keep their order exactly. Such tables go before the other large ones, which are stored beside them.

## What was measured

**The goal is missed.** `scripts/copy-speed 2000000 1` ran once after the change, on four cores of a busy machine, with the lab in memory. The tools and the copy take turns, and the copy counts from the order to its first sync point.

| Turn | The tools | The copy | The copy's speed over theirs |
|---|---|---|---|
| 1 | 5.7 s | 12.3 s | 0.47 |
| 2 | 6.5 s | 6.7 s | 0.98 |
| 3 | 5.6 s | 6.9 s | 0.81 |

We do not know why the first was slow. The lab's first base snapshot may still have been under way. The earlier trial's 0.6 was of another job, so these figures do not show what the change gained.
A comparison of the two commits on a quiet machine gave nothing: we made its job too large, and every run timed out. The profile is now flat, and the table's checksum is its largest part, at 15 to 20%.

## The options for the order

| | Verdict |
|---|---|
| One worker for every table | A node with one large table would be copied on one core. And four tables would be unfinished at any time, all of which start again when the snapshot is lost. |
| Each load reserves a run of pages | PostgreSQL 15 extends a table by one page for whoever asks, so we would have to place each row ourselves. |
| The workers take turns at one stream | The unit of resuming is a transaction of one worker. |
| **One worker where an index rests on the order** | Chosen. |

We also wrote, and took out again, asking for an ordered table's next piece while the one before is stored. The later read could get the table's lock first, a migration could queue behind it, and the earlier read
behind that. The later read would then wait for its turn for ever, and the table's users with it.

## What is left

- Other tables are still mixed within the four pieces that are under way, of up to 128 MiB each. A BRIN index that is made later, on the promoted standby, suffers from that.
- A restart of the primary's agent or server still costs the unfinished tables.
- A copy's stream starts at the slot. With [an overflow](the-slots-overflow.md) that is at most about a quarter of `max_slot_wal_keep_size` before the snapshot, and no nearer.
