# A checksum that can lose a column

## The problem

A table's checksum was an LtHash of whole rows. So whatever changed the text of every row had to be logged row by row: adding a column with a
default, or dropping one. On 2 million rows either took age to 11 or 12 s. And an update of one number beside a document of 40 kB shipped, hashed, kept
and archived that document twice.

The bytes below were designed together, because a published checksum can never be changed.

## The bytes

**The version belongs to a table.** Markers and roll-ups are as before, and so is the entry of a table that uses nothing new. No ledger is rewritten,
and an old base snapshot restores with new segments. No message and no object of the archive gets a field: a definition travels as the extension's JSON.

**Generations need no bytes.** A table's id is in no hash. A table that is emptied goes on under a new id, and the sum of the old one is thrown away.

**Birth values.** An image has no entry for a column that equals its birth value, so adding the column changes no image. NULL in such a column is
`0x00 N id`; no column has the id 0. The birth value is in the heading, or it could be changed under one checksum. It is hexadecimal in JSON, because a
value need not be valid UTF-8.

**Bindings.** With a binding, the elements of the LtHash are each row's key, and each other entry followed by that key. The key comes last so that a
long value can be hashed as it streams by. An element begins with a column of the binding only if it is a key, so the two kinds cannot be confused.

| Digest | For | Against |
|---|---|---|
| A hash over one hash for each column's sum | It was the first design. | Each seal hashes 2 KiB for each column of each changed table. Every checker holds 2 KiB a column. Adding a column changes the digest, and the empty table has many. |
| One LtHash over all elements (chosen) | A seal costs what it did. The columns' shares are the standby's private notes, which it may forget and compute again. | None found. |

**Distinct keys.** Two rows with one key could exchange a value unseen. The keys are themselves elements, so rows that match a digest have exactly the
keys that the standby had, under a unique index. A restore builds that index again. The auditor's script and the oracle trust no index, and count the keys.

**Unchanged large values.** An update that keeps a row's key has `0x00 L id` in both images for each value of over 512 bytes that it left alone. The
checksum needs no rule for that, since equal entries under one key cancel.

An image's *outline* is the image with every large value so replaced. Nothing is omitted unless the table has a binding and the row's key has no large
value. So wherever a value is omitted, the outline names exactly one row, and readers follow a row by its outline without knowing the key.

| Rejected | Why |
|---|---|
| A prefix with the key on every image that has a large value | It changes whole images too, so older ones must be converted as they are read. |
| A digest of the value in its place | Readers could go on counting equal images, but the primary would print and hash the value each time. |

The primary's tags stay over images as they are shipped.

**A change of binding** keeps the table's id. The standby reads the table once before the statement, computes both forms, and requires the old one to
equal its books. A column that has ever been in a binding is never dropped without its rows being logged. Otherwise a reader that takes it out of
older images could no longer tell their outlines apart.

## Readers of omitted values

| Reader | How it gets the value |
|---|---|
| Apply, undo | From the stored row. If that is deleted and inserted again, it is fetched once more by its TID, so no value is held. |
| Folding | Two changes are joined by outline. The join may carry a value that one of them omitted, so the fold says what the tag then lacks. |
| Reads of the past | History is read forwards. An image waits for the row's next old image that has the value, or for the stored row. |
| Restores | The archive is read backwards. A row waits for an older image. Passes are divided by the key, so that a row's images stay in one. |
| Verification, base snapshots | They need none, since the sums are linear. Only a sketch, or a table with a new binding, asks for whole images. |
| Rejoins, and the primary's side of a verification | They read the log without the option `omit`. |

Reading the past backwards looked simpler at first. But it holds a whole image of every changed row, also in a read of one key.

## Dropped values

`tidemark.rows_at` before a drop must show the column. PostgreSQL only hides its values, so the standby reads them from the rows. Just before anything erases one, it
adds the pair (row with it, row without it) to history, at the drop's own place. Every reader then sees what a logged drop would have given, and an undo leaves the pair alone.

- A rewrite is met where it creates its new heap, and saves all that is left. Setting the files aside would be cheaper, but needs a new id, and only the primary gives those.
  A `VACUUM FULL` on the standby has no primary to ask.
- In a column with a birth value, a hidden NULL could be an old NULL or a row that was written later. The row's `xmin` would tell, until it wraps round. So later rows store the birth value there.
- A statement can drop one column so, and then log the table for another. Those rows must still have the first column, so they are read with the descriptor from before.
- A repair cannot know the dropped values of a row that it puts back, and a primary saves none. After either, `rows_at` refuses the time before the drop.

## What it gains and costs

One node on four cores that other work shared, so the times are rough. Ranges are over two runs of the old code, and three of the new.

| | Before | After |
|---|---|---|
| Dropping one of 20 columns of 100,000 rows: WAL | 26 MiB | 3 KiB |
| Until a sync point has it | 1.0 to 2.2 s | 0.21 to 0.37 s |
| The same of 400,000 rows: WAL | 117 MiB | 3 KiB |
| Until a sync point has it | 3.3 to 5.5 s | 0.22 to 0.31 s |
| History for an update beside 20 kB | 39,412 bytes | 22 bytes |
| Restoring 500,000 rows of 20 columns | 1.4 to 3.4 s | 3.9 to 4.4 s |
| The command's CPU for that | 0.7 to 0.8 s | 4.6 s |

That last figure was 6.8 s before elements stayed on the stack and lanes were added with AVX2. What is left is mostly BLAKE3's 2 KiB for each value. So on four cores a restore of
narrow values can take up to three times as long, and copies, base snapshots and verifications pay the same. A restore now hashes on up to four cores for each connection.
Half as many lanes would about halve the cost, and also the bits that a forger must match. We kept them.

## What is left

- A large table from before format 2, or one that got its key when it was large, has no binding until it is truncated. Converting it needs a scan under short snapshots that can outlast history.
- Dropping or replacing a large table's key used to be free. It now holds sync points while the standby reads the table.
- After a key was replaced by one of other columns, a restore cannot divide that table's rows with large values among passes. Their outlines are held beyond its limit on memory.
- Repairing a damaged large value needs the row to stay unchanged between two scans.

## The chain of commits, for an exact restore

This was the design. [What was built](any-instant.md) differs a little. An LtHash sees neither timestamps nor the values in between, so it cannot vouch for a state between two sync points.

    commit = H("tidemark commit 1" || 0x00 || u64 timestamp || its records R and S, in the log's order, less those that a savepoint took back)
    link   = H("tidemark link 1" || 0x00 || the link before || commit)
    chain  = roll_up("chain", each node's last link at or below U)
    marker = H("tidemark marker 2" || 0x00 || the fields of version 1, with back_to always present || chain)

- Commits are linked in order of timestamp, and then of their own digests. Frames, pieces, transaction ids and positions in the log are left out,
  because they differ between two readings or two leaders.
- Whether a value is omitted depends only on the log and the definition, so every reading gives the same records.
- A transaction that is shipped while it runs keeps one state of the hash for each open savepoint.
- A node's first link in a reign, and after a copy, follows its node digest at that point. A restore to a commit starts from a sync point, and checks the
  links up to the next one.
- The chain has a field of its own, because the checksum must stay a function of the rows.

## An independent review

Three writers fought over 16 rows with large values, by upserts, `MERGE`, cascades, savepoints and changes of key, for about 35,000 transactions in two runs. A fourth ran large transactions and
concurrent index builds, and in the second run added and dropped a column and replaced the key. Meanwhile came a new copy, a crash of the standby, a failover with a loss, and a rejoin.
Reads of the past, `verify`, ten restores, the auditor's script and `amcheck` all agreed with the primary. Four reads were refused, rightly, since a column's name had passed to another.

Damage was what broke:

- **The agents crashed** as `verify --deep` or `repair` named the damaged rows of a table with no binding and any value of over 512 bytes. The sketch asked such a table for its key. Mended.
- **A busy row with a damaged large value could not be repaired.** The search for rows assumed that a damaged row stops the stream when it changes. The sketch now also has each row's key and large
  values as one item, and the mend of a row that has moved on names only those. That does not follow a damaged primary.
- **Nor did it find a row whose value the damage had made small (N98).** Such a row has no such item, and history's outline no longer led to it. A verification now takes the stored value for the omitted one if the
  rest of the row fits, and one more scan fetches the row by the key that the primary's item gave. A read at D still refuses it.
  At first, two scans at one U found a row both whole and moved, and the checksum refused the double mend.

## An independent review of conditions

History is tested under fixed settings, on the assumption that an immutable expression ignores them. The casts of `bytea` and of floats to text do not. With `bytea_output = escape`,
`WHERE raw::text IN ('old', 'new')` lost the row of the sync point and showed a later one. A part that prints a column is no longer passed on, and the query itself prints a constant.
