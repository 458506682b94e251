# PostgreSQL 16 to 18, and what they showed of 15

The extension had a few version guards that no compiler had seen. We built 16.15, 17.11 and 18.6 from source, with assertions,
which Debian's 15 does not have. The extension did not compile. Most of the difference was names and
arguments, and is now in `extension/src/compat.h`. Four things were behaviour:

- 16 tells only summarizing indexes of some updates. Apply passes that on.
- 17 hides the flag that keeps a slot from [trusting a later snapshot](copied-slots.md). There we replace the snapshot builder.
- 17's `SET EXPRESSION` rewrites rows, so it logs the table as any such statement does.
- 18's virtual columns have no stored value, and would read as null at a sync point. They were refused at first.

## The assertions

**Ours.** A home wrote its decision with no snapshot. The row is too short for TOAST, so no harm had come of it. It has one now.

**`pgoutput`'s.** It asserts that no commit has the origin in which we [carry the timestamp](commit-path.md). We knew that. A release
build passes it, so we took it out of the builds that we test with.

**The decoder's.** One seed of the random schema changes tripped a check that a catalog row keeps its command number. The row's place
had been used twice in one transaction: first in a savepoint that was rolled back, then, after a vacuum, for real. We took this for a
harmless assertion, because three attempts to get a wrong row out of Debian's 15.20 failed. That was a wrong guess: 15.20 has a fix.
On 15.18, `test_decoding` printed `(1, 7, 9)` as `(1, 7)`. Our plugin lost the column too, and the standby stored the row without it.
Both checksums come after the decoder, so they would have agreed. Only a deep verification could have shown it.

We could have required 15.20. But fleets run older minor releases for years, and 16.15, 17.11 and 18.6 lack the fix too. So the
plugin corrects the decoder's table before each transaction (`extension/src/rows/savepoints.c`). That relies on the first three
fields of a private struct, which are the same in all four versions. `TestSchemaChangeInThePlaceOfOneThatWasRolledBack` fails on
15.18 without it. The decoder's two assertions come before our callback, so they are out of our test builds as well.

Later, both were mended where they had been taken out: [a wrapper round the decoder](messages-without-a-database.md) hides the origin from
`pgoutput`, and removes a place's earlier records before the decoder reads them, so the private struct is no longer needed either.

## Supporting them as 15 is

**The build.** conda-forge's `pg_config` names a compiler that is not installed, one of its warnings, and a header that glibc dropped in 2.26.
The Makefile falls back to `cc`, asks it about each warning, and supplies that header last in the search. Objects lie in a folder for each
installation, and `bin/extension/built-for` tells the lab whose servers to start. A server must also find our control file with nothing installed.
Debian has `extension_destdir`, and 18 has `extension_control_path`. For the rest the lab copies `postgres` into a tree of links. Wrong guess: that
this would be enough, since PostgreSQL is relocatable. conda-forge's is not, so the copy also gets the folder's name written into it.

The extension's 422 tests then had 19 failures on 18, after the mends below that came from reading the source. In 18 of them the test assumed 15.
In the other, a local superuser's `GRANT` of a role stopped the standby.

### Virtual generated columns

| Option | Why not |
|---|---|
| Compute the value into each image | The decoder would run expressions, one that fails would stop it for good, and `ADD COLUMN` and `SET EXPRESSION` would log every row. |
| Take it as an ordinary column that is always NULL | It is not always: a rewrite for another reason can store a value there, which no update keeps current. And it may be `NOT NULL`. |
| Treat it as dropped, with no id | Nothing would say when it came, or that it took another column's name. `at()` would have to refuse all the time before an `ADD COLUMN`. |
| **An id, but in no image** | Chosen. Checksums, bindings, birth values, apply, the archive and proofs never meet it. Adding, altering or dropping one logs no row, whatever the table's size. |

A definition lists them apart, as `virtual_columns`. `at()` computes them, under the reader's settings, because printing a float is "immutable".
It refuses a sync point from before a change of the expression or type. Keeping former expressions would need the former columns that they read, too.
Wrong guess: that a partition's own expression counts. PostgreSQL uses that of the table which the query names, and a test that compared with the primary showed it.
Nine seeds of 900 random steps, with virtual columns and 18's constraints added for that run only, left the twins equal and `at()` right.
Left over: `rows_at()` has no expressions, and leaves these columns out. For a row from history `at()` computes every virtual column, so an expression that fails for it fails a query that did not ask for that column.

### The rest

- **18 refuses `UPDATE` and `DELETE`** on a published table with `REPLICA IDENTITY FULL` and an unpublished generated column. We impose that identity, so any publication
  would have stopped such writes. Refusing the combination, as for column lists, would forbid `FOR ALL TABLES` beside any virtual column. We tell the relation cache that it is fine, as it was on 17.
  Left over: an upsert through a parent whose partition alone is published, and an invalidation between our hook and the executor's check. Both give PostgreSQL's error, and write nothing.
- **From 16 on a subscriber** calls `pg_get_publication_tables()` in a select list, where our condition on its scan does not reach. The planner now puts a wrapper there.
- **17 builds indexes under a bare search path.** A function that needs a path still works for `INSERT`, so a primary can hold rows that no copy or restore could index. Inside the gate we put the owner's
  path back when a function is loaded. A check hook on the setting would be simpler, but could not tell PostgreSQL's change from a function's own `SET` clause.
- **`NOT NULL` has a name** on 18, which the standby now adopts. `RENAME CONSTRAINT` fails when a child's differs from its parent's, so the catalog is written directly.
- **A key `WITHOUT OVERLAPS`** has a GiST index, which apply could not search. It read the whole table for each delta, and for each row with an omitted value. It now searches by the constraint's own operators.
- **From 16 on a membership belongs to its grantor.** The role through which we lend rights became the grantor, and could not be dropped. Giving such grants to the first superuser would make the borrower's later
  `REVOKE` miss, silently. So the borrower gets the right itself, by a row that is written and deleted directly. The cost: while it lacks that right on the standby, `pg_dumpall` there finds no order for that grant, and fails (P16).
  A role that exists on both sides is given to its creator, `createrole_self_grant` travels with `CREATE ROLE`, and a disabled role loses the gifts of every grantor.
- **From 16 on a child's column cannot be generated if its parent's is not.** That broke the mould by which a copy keeps a child's order of columns.
- `allow_alter_system = off` would keep the agent from setting the fence's switches. `init` and `doctor` now say so.

Needed nothing: `NOT ENFORCED` (but for an orphaned check in a copy), identity on partitions, the new forms of `MERGE`, `RETURNING OLD`, `MAINTAIN` and the builtin locale provider.
Asynchronous I/O ran only with 18's default, `io_method = worker`.

## An independent review

[Mended since](bugs/P16b-a-creator-gained-a-standbys-role.md): a role with `CREATEROLE` could create a role whose name only the standby has, and so gain its rights there, such as `pg_read_server_files` (P16b).
Also [open](../docs/known-issues.md): a copy on 18 stops at a child's `NOT NULL` whose name has a space (P18b), and some statements act differently on twins of two versions (P18c).
