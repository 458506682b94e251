# The second specification of the checksum

2027-01-05. This is the design. [The reference](../docs/reference/checksum.md) has the bytes of what is built.

## The problem

The first checksum is a sum over whole rows. Whatever changes the text of every row must therefore send every row, and whatever changes one
column must hash all the others. On 5 million rows, `ADD COLUMN ... DEFAULT` blocked payments for 2 s, wrote 1.2 GB of WAL and stopped sync points for
19 s. Beside a value of 24 MB, `SET n = n + 1` wrote 23 MB of WAL. The checksum also says nothing of names and types, so the signer of a proof can
swap two columns. And it sees no timestamps, so nothing between two sync points can be proved.

An auditor's tools depend on the specification, and it cannot change after the first release. So all of this is designed at once.

## The design

### A table is a multiset of elements

An **element** is a row's image, or one of its large values. A table's sum is the LtHash of its elements, as before. Its count is that of its rows.

A row's image has at most one entry for each column, in rising order of column id. The first line that fits decides.

| The column | Its entry |
|---|---|
| Equals its birth value | None |
| Is NULL | `0x00`, `N`, `uvarint id` |
| Is large | `0x00`, `L`, `uvarint id` |
| Anything else | `uvarint id`, `uvarint length`, the text |

**A birth value** is what the rows that already existed held when the column was added. It is NULL unless the column was added with a default that needed no rewrite.
It is the evaluated text, of at most 512 bytes, and it is kept in the definition of each table that stores rows, and never in `attmissingval`. The standby installs the
shipped text, and never evaluates the default, which may be `txid_current()`. In JSON it is `birth`, in Base64. It never changes within a generation. Equal means equal text. So adding a column changes no element, and an image with no birth values and no large ones is what it always was.

**A value is large** if its text is over 512 bytes, its table's definition has a `binding`, and its column is not part of that. The binding is the list of
the key columns, without `INCLUDE`, of a valid primary key that is not deferrable. It is stored with the table's identity and not read from `pg_index`, since the standby may
build an index later. The primary works it out again after each statement, for every partition. A large value is an element of its own:

    0x00 || "V" || uvarint id || uvarint (length of key) || key || the text

`key` is the row's image with only the binding's columns. An update that changes neither the value nor the key leaves that element alone, so nobody has to read it.
Size is judged by text, because the two sides may store a value differently. The primary may conclude from a TOAST pointer's raw size that the text must
be large, for types where that follows. Otherwise it has to look. The limit is low so that this works for any `jsonb` that is worth storing out of line.
A table with no binding keeps all its values in its images.

LtHash resists a forger only while elements do not repeat much: 65,536 copies of one add up to nothing, and large values are not counted. So a restore, a proof and an auditor must
refuse an element that is taken away more often than it was added, a binding key that comes twice, and an `L` entry without exactly one value.

### A generation is a table id

Sums, folds, history and the archive all add and subtract elements by table id. So when a table's elements change wholesale, the table takes a **new id**, and the old
one is listed as dropped. So nothing can subtract an old image from a new sum. The new definition says where it came from:

    "follows": {"id": "<the former id>", "rows": "none" | "sent" | "kept"}

| `rows` | Statements | The new generation starts with |
|---|---|---|
| `none` | `TRUNCATE` | No rows, and a sum of zero |
| `sent` | Every statement that is not known to keep every text | No rows. They come as inserts in the same transaction. |
| `kept` | `DROP COLUMN`; a change of the binding | The former generation's last rows, imaged under the new definition. Their sum is the **opening sum**. |

`sent` includes changes of type that need no rewrite but change the text (`timestamp` to `timestamptz` under UTC, `cidr` to `inet`), a new column's default in a statement that also
rewrites, and a default of over 512 bytes. In one statement `sent` outranks `kept`. PostgreSQL logs a rewrite's rows before the statement ends, so the new id must be announced first.

Column ids carry over. Birth values do after `kept`, and are NULL again otherwise. A dropped id's sum is discarded, whatever it is, once the changes before the drop have been compared. `DROP TABLE` is just that.
A batch with a schema change is never undone, so no undo crosses a generation.

A table that is small when the statement runs may instead keep its id and have its rows logged, as now. That costs a bounded few milliseconds, and keeps its past readable.

### Until the opening sum is known

After `kept`, the count is still exact, since it carries over. The lanes start from zero, and hold only the changes since. The table is **provisional**, and its digest says so.
If the count is zero at that moment, the opening sum is zero and the table is never provisional. A generation that follows a provisional one with `kept` simply replaces it.

The standby's agent then scans both twins, corrected to one sync point. If they agree, the opening sum is that scan's lanes less the recorded lanes. It is stored with
a later batch. It counts only for its own id, is not compared with the primary's changes, and is undone with its batch. From that batch on the table has an ordinary digest. The opening sum also proves each earlier point of the
generation: the lanes of the rows at that point, less the opening sum, must give its provisional digest. If the twins disagree there is no third digest to say which is right, so the table goes into quarantine, and an operator chooses.
A copy or a resync of the table also ends the provisional state.

| While a table is provisional | Rule |
|---|---|
| Sync points | Go on. Each still proves that the standby made exactly the primary's changes, to rows that were proved equal up to the statement. |
| A switchover or a failover | Is allowed. The flag passes to the new standby with the sums, and it starts the scan again. |
| A rejoin | Cannot prove the table by its digest. It stays in quarantine, and so cannot be promoted, until the scans of both twins agree. If they do not, an operator chooses. |
| A base backup | Waits for the opening sum. |
| A read at a D before the statement | Is right or is refused. It never gives NULL for a dropped column. |
| A restore | Works the rows out from the former generation, and checks those against `origin`. It checks the changes since against the lanes, which proves the result with no opening sum. |
| A proof | Says that the table's contents are not proved. It could carry the opening sum only together with the ledger's record of it, or a signer could choose one to fit any rows. |

### Digests

    rows  = H(lanes || u64 count)                                               as before
          = H("tidemark provisional 2" || 0x00 || origin || lanes || u64 count)  while the table is provisional
    table = H("tidemark table 2" || 0x00 || rows || shape)

`origin` is the former generation's last `rows`, so a provisional digest still commits to the contents. `shape` hashes the table's id and parents, and each column's id, name, type,
birth value and part in the binding. Schemas, nodes and the fleet roll up as before, but over **every** table that stores rows, empty or not.

Constraints, indexes, views, functions, grants, roles and the insides of types are not in `checksum`. Their text differs harmlessly between servers, and hashing a whole catalog at each statement would make cheap
statements dear. Each side computes a digest of these **objects** from its own catalog, normalised, in the background. A difference is shown, and blocks a switchover but not sync points.

### The chain of commits

    commit = H("tidemark commit 2" || 0x00 || its records, in log order)
    chain  = H("tidemark chain 2" || 0x00 || the chain before || u64 timestamp || commit)

Commits are linked in the order of their timestamps, and then of the log, so the chain depends neither on the grid nor on batches. Only rows and schema changes are hashed, and no framing. A row is
its table's id, its old and new images, and the large values that it removes and adds, by column id, however it was captured or shipped. A schema change is the primary's own bytes, so secrets
must travel beside it and not in it. What a rolled-back savepoint did is left out, and a commit with no records has no link. The primary computes the hashes, and the standby checks them.

Each promotion epoch starts its chains from the hash of its first record. An operator's replacement of a statement, and an opening sum, each add a link of their own. Where a node's rows change with no
commits to show for it, as in a copy, a resync or a repair, the chain starts again from `H("tidemark break 2" || 0x00 || u64 U || the node's digest)`, and no instant between the sync point before and U can be restored.
The chain is part of a batch's record, and is undone with it. Commits must be kept unfolded until they are archived.

The nodes' chains roll up into a field `commits` of the sync point, beside `checksum`, and the record's hash covers both. A restore to an instant applies the archived commits up to that timestamp
to the sync point before, and proves them by the chain of the sync point after. Of the later commits it needs only the timestamps and hashes.

## What the review changed

Someone who had not written the first draft read it against PostgreSQL before anything was built. It had these faults.

- A provisional digest covered no contents at all, and a signer could have chosen an opening sum to fit any rows. Hence `origin`, and the rule for proofs.
- A rejoin checked only a provisional table's count, so it could have published, and let us promote, a table that had missed an update.
- Nothing bound a table's id to its name, so archived commits could be restored into the wrong one of two like tables. Detaching a partition changed no digest.
- We had assumed that only a rewrite changes a value's text. Three changes of type do so without one, and a default that is added beside a rewrite leaves no missing value.
- The chain hashed the stream's framing, which moves when a stream restarts, and had a link for each interval, which made the grid part of the specification.
- Large values are not counted, so they could be forged by repeating them.

We did not take its advice to hash the fields of composite types into `shape`: renaming a field would then have to find and redefine every table that stores the type.

## What the shape caught at once

With a table's parents in its digest, the oracle found a sync point whose checksum it could not reproduce. A concurrent detach of a hash partition had never sent the partition's new
definition, because PostgreSQL calls no hook for it, and so proofs had named a parent that was gone. Other partitions were sent only by the luck of gaining a constraint. The extension's tests now
compare the stream's definitions with the catalog after every statement.

## What else we weighed

**One element for each cell,** bound to the key, with a sum for each column. It is the tidiest answer: dropping a column drops its sum, there is no opening sum and no provisional state, and large values need no rule.
But an element costs 2 KiB of hash output whatever its size, so a row of ten columns costs ten times as much to insert, verify, copy and restore, on every day, to save a scan on the day that a column is dropped. An update would also no
longer prove the columns that it left alone. Tables with no key would need whole rows anyway. We did not build it.

**A hash of each large value inside the image.** The checksum would stay a sum over rows. But an update that leaves the value alone needs that hash, which PostgreSQL does not store, so it would have to read the value.

**A generation number beside the table's id.** Every map and index that is keyed by table id would need the pair, and one that was missed would subtract an old image from a new sum in silence.
