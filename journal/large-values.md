# Large values apart from their rows

2027-01-05. [The specification](second-checksum.md) makes a value of over 512 bytes an element of its own. This entry is about how such values travel.

## The problem

An image was a whole row. So `SET n = n + 1` beside a document of 24 MB decoded it, hashed it twice on each side, sent it, read it twice from the standby's TOAST table,
and stored it twice in history and in the archive.

## How a change carries them

| Option | What it would cost |
|---|---|
| Each value as a pair of its own, in the same delta | Apply needs a row and its values together. Every place that cuts a delta (lanes, messages, frames, pieces of the copy, blocks of the archive) would have to keep them together. |
| In place in the image, with `L` for "not carried" | A value's element needs the row's key. The primary's agent has no definitions, and a row over 4 MiB is hashed as it streams by, so a key that comes after the value is too late. |
| **In a prefix of the image: the key, then the carried values** | The key is there twice, about 10 bytes. |

We built only the last. An image says all that is needed to hash it, and two bytes tell whether it has large values, which is all that a narrow row pays. Records, pairs, deltas, the spool, history,
the copy and the archive did not change. A scan always carries every value, so two scans still compare byte for byte.

The first sketch put the key only into each carried value, and nothing in front of an image that omits them all. That failed on paper: a small table keeps its id when its key changes, so a reader of history
cannot take the binding from the table's definition.

## What each consumer needed

- **Folding** matches rows without their values. Where one change carries a value and the next omits it, the value moves to the joined pair's old or new image.
- **Apply** deleted and inserted a row that changed a unique column, and an insert copies a TOAST value. A row that omits values is now updated in place, and only its index entries wait for the last pass.
- **Reads at D** count rows and values apart, and take a value that history does not mention from the live row with that key. A read that wants `owner = 1` skipped the history of other rows. It may now skip only by
  the key, since an update can move a row to another owner and carry nothing.
- **Verification** lists elements and not rows. Updates go on beside a damaged value, because nobody reads it, so a repair that named the whole row would be stale before it was applied. It names the key and the value alone.
- **The restore's sieve** holds a row until an older delta gives its values. A row and its values share a range of hashes, by their key. Anything left over is refused. A proof from the archive used to add the deltas up,
  which cannot see an element that is there 65,536 times, so it now uses the sieve too.
- **The report of lost writes** names the omitted columns. Showing them as null would have invited somebody to write that back.

## When the key changes

A new binding changes the image of each row with a long text. Nothing happens if the table is empty, or if no column that either binding separates can hold 512 bytes. A small table is read, and logged only if it has such a text.
A large one takes a new id with `kept`, and is provisional until both twins have been scanned.

Our first version gave small tables a new id too. The random migrations refused that at once, since they require a small table's past to stay readable.

A restore brings a former generation forward delta by delta for a dropped column. That cannot work for a key: an update may have changed a column of the new key without carrying the values. So the former generation
has a sieve of its own, and its rows come as inserts. A read at a D before such a statement is refused.

## Telling that a value is large without reading it

For `text`, `bytea` and the like the stored size is a lower bound on the text. `jsonb` takes at most 4 bytes for each byte of text, for `[1, 1, 1]` and for `[[[[]]]]`, so over 2,064 bytes is certain. Arrays of the common types
and `tsvector` are certain above 2,560. Any other value is logged and looked at by the decoder, and is then left off the link like the others.

We had assumed that an unchanged value keeps its TOAST pointer. `SET body = body || ''`, and any application that assigns every column, stores it again. The two ways of capturing old rows then gave different streams, which a test caught.
The decoder now compares the stored bytes if the sizes agree.

## What is given up

Apply checks only that the row has an omitted value. A damaged value on the standby used to stop replication at the next update of its row. Now it is found by a scan, or when the value is changed or deleted.
A change of a row's key still carries all of its values. A table with no primary key, or a deferrable one, has no large values.

## Measured

`UPDATE t SET n = n + 1 WHERE id = :id` from `pgbench`, beside a text of hexadecimal noise. One pair of nodes in a lab on a quiet machine of 8 cores; the worst of three runs; all for one update.
"Before" is c8b3554. "After" also captures old rows without `REPLICA IDENTITY FULL`, which is what shrinks the WAL. CPU is that of the standby's backends, and of the standby's agent.

| Beside | A second | WAL, bytes | Link, bytes | History, bytes | Apply, µs | Agent, µs |
|---|---|---|---|---|---|---|
| 64 B, before | 5,000 | 364 | 60 | 154 | 37 | 37 |
| 64 B, after | 5,000 | 332 | 60 | 154 | 30 | 30 |
| 1 KB, before | 5,000 | 2,300 | 567 | 2,072 | 53 | 77 |
| 1 KB, after | 5,000 | 1,300 | 24 | 47 | 32 | 32 |
| 8 KB, before | 1,000 | 8,552 | 4,778 | 16,372 | 318 | 359 |
| 8 KB, after | 1,000 | 380 | 28 | 44 | 116 | 153 |
| 24 MB, before | 1 | 26 million | 50 million | 50 million | 1,204,000 | 643,000 |
| 24 MB, after | 1 | 6,126 | 77 | 34 | 105,000 | 147,000 |

The last figures of CPU looked far too high. They are the fixed cost of 50 batches a second, divided among few updates. In one run each, rows of 64 B cost 106 µs of apply at 1,000 a second, and 79,000 µs at one a second.
Beside 24 MB, two rows took 5,000 updates a second at 26 µs each, though most of those were folded together. Narrow rows are no slower: the best runs before and after were both 29 µs.
