# A restore reads the archive once, and keeps the rows' order (Q74)

2027-01-10

## The problem

A restore remembers a hash of each row that has changed since the base snapshot. When they did not fit into `--memory`, it gave up half of them and read the whole route again for those. That memory is divided among
the nodes. With 3 million changed rows, 34 MiB took 77.5 s, and 1 GiB took 40.9 s. 100 million would have needed about 256 passes. And one process did all nodes.

## The options

| | Verdict |
|---|---|
| Keep a local copy of the archive | It saves the downloads, and none of the passes. |
| Write the images of the half that is given up to a file, and sift that later | Sequential, but most of the base snapshot goes through the disk, several times over. It mixes the rows, too. |
| bbolt, which is in the program | Its transactions hold their pages in memory. Not tried. |
| **Move the hashes into a hash table in a mapped file** | Chosen. It takes 43 to 64 bytes a row, and the rows come out in the same order whatever the memory. |

`restore --node` restores one node, so each can have its own machine, with all of `--memory` and that machine's page cache.

**The order.** The largest table was divided among lanes by its rows' hashes, and the loads went to any connection. A table that has a BRIN index or is clustered now has one lane, and its loads are stored one after the other,
as in [a copy](the-speed-of-a-copy.md). That goes by the dump from which the restore starts, since the lanes are fixed before any table exists.

## What is left

- The file is read at random. If it is much larger than the machine's free memory, each row of the base snapshot costs a read of the disk. That is not measured.
- What is remembered of rows with large values stays in memory, and can still cause more passes.
- Rows that changed after the base snapshot come first, the newest batch first. An index that was made after the dump does not count.
- A restore that format 3 began goes on in passes, since its loads were numbered by them.
