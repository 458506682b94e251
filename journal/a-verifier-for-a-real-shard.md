# An independent verifier for a real shard

**Problem.** `verify_shard.py` would have needed about 21 hours for a shard of 17 GB, and more once each value of a table with a binding became an element of its own.
It also kept every key in memory, to show that they are distinct. The goal is an hour on four cores, which is 4.7 MB a second.

An element takes 32 compressions of BLAKE3. With 20 narrow columns the goal needs about 19 million of them a second.

| Option for BLAKE3 | Compressions a second on one core | Verdict |
|---|---|---|
| Python's long integers, with many elements side by side | about 0.3 million, by a count of operations | Too slow. It stays, for one element at a time, as the fallback and as the check of the C. |
| NumPy | 5 to 8 million, by the same count | Just enough, and a dependency. Not built. |
| A verifier in Go | | It would be tempted to use Tidemark's BLAKE3, and the documented command is a script. |
| 130 lines of C, compiled when the script starts (chosen) | 65 million, measured | The C knows nothing of rows. All of the specification is in Python, once. |

Python then became the cost, at several calls for each value. It now takes 1 MiB of `COPY`'s output at a time, and works on a column of it in one comprehension. Columns whose type can hide nothing are selected as they are.
Keys go through `sort`, which spills to files. Asking the server for `count(DISTINCT)` would have compared by the type's equality, and not by the bytes that are hashed.

`scripts/audit-speed 20 500000` gave 36.9 MB a second on four cores of a machine at a load of 180. [The figures](audit-speed.md#the-independent-verifier) have later runs.

## An instant

No marker has the checksum of an instant. The first idea was to add the commits to each table's lanes at the earlier sync point, but the archive's books have only the hash of those lanes.
So the verifier goes the other way. It has the restored rows' lanes, takes the earlier commits out, and must get the earlier digest. It adds the later ones, and must get the later digest. Either would do, which
matters when a statement discards values with no record: a `TRUNCATE` after the instant would make an emptied table pass, so that side does not count. With such statements on both sides within one interval,
nothing ties the rows but the rows of the earlier sync point, which the script did not have (Y5d).

| Option | Verdict |
|---|---|
| Put the dropped column's lanes into the proof | Unsound. Lanes add up, so a signer could choose them to fit any rows. |
| Hash the table's checksum at each such statement into the chain of commits | It changes the chain, and that checksum would rest on the standby's word alone. |
| Read the archive's base snapshot and segments in Python | That is a second restore program. |
| **Read the earlier rows from a second restore, `--before`** | Chosen. They are checked against the marker, so that restore need not be trusted. |

The script leaves out the columns that are gone by the instant, fills in the values that updates omit, and hashes under the instant's key. Without the flag it names the sync point to restore.
