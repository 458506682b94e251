# A way past a statement that fails

2027-01-04

## The problem

However much is refused on the primary, replay has an open-ended list of ways to fail, since the standby is another machine. The only way on was a copy of the node, during which the whole fleet has no sync points.
And `status` gave PostgreSQL's message, but neither the statement nor the table.

## Options

- **Let the operator change the standby by hand, and skip the statement.** The change would be in no history, so a restore would run the original statement, and fail or differ. It would also commit outside the batch, ahead of its sync point.
- **Send a correction through the primary.** It would arrive behind the statement that blocks the stream.
- **Keep a replacement on the standby, and run it in the statement's place.** Built. History stores the change as it was run, so the archive and restores needed no new code.

A change is named by a hash of its commit time and its text, which is the same at every try. The applier records the failure in a table, and `tidemark replace` accepts only an id that is there and has not been passed.

## The checksums alone do not judge it

We expected them to. But they compare the rows that the *log* changes. A replacement that adds a column with a default, or drops another table, changes rows that no log mentions, and the next sync point would have been wrong.

There is an invariant that serves: a replayed statement changes the image of no row, because the primary logs every such change before or after it. So a replacement runs between two scans of the tables that the change names,
which must agree, and every other table must keep its file and its columns. That costs two scans of a table, once, on a path that is rare. The test tries six bad replacements.
It is a guard against mistakes and not against a hostile operator, who is a superuser anyway: renaming an enum's label would pass it for the tables that the change does not name.

## Not done

A replacement is for one statement on one node. A migration that fails on each of 2,400 shards needs 2,400 of them, so a script. And there is no such way past a *row* that cannot be applied.
