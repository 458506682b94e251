# Eight ways in which a statement meant something else on the standby

2027-01-08. Each has a test in `extension/tests` that failed before its fix.

| Id | How it showed | The fix | Not chosen |
|---|---|---|---|
| V7 | `tidemark.at` read a table under a name that had meant a view. | Replay notes the names that views, foreign and unlogged tables give up, as it did for partitioned ones. | |
| V8 | After a column moved to a composite type with its fields in another order, `at` gave the payee as the payer. | The past is refused if the new type's fields have other names or places, at any depth. | Refusing after every change of type, which would end reads across `int` to `bigint`. |
| G3 | An index on a function of the time zone found 100 rows before a switchover and none after. | Every index's entry is compared under both settings, and so is whether it has one. | Shipping the writer's settings with each row. |
| V1 | `ALTER c DROP NOT NULL, DROP c` diverged: the standby sets the column to NULL before the statement. `repair` found sound rows, and said OK. | A table is logged as emptied if the change has altered the column that it drops. `repair` fails if it finds nothing and a node stays diverged. | Reading the parse tree, which misses children and event triggers. |
| V6 | `DROP ATTRIBUTE` made two unique values equal. | The primary rebuilt that index anyway, and now checks it. | |
| V10 | A foreign key's trigger was disabled by a name that holds an OID. | Refused. | Translating the name, for a statement that has two plain substitutes. |
| | `DEFAULT nextval(16402)` was accepted, and the standby's 16402 is another object. | Refused if a stored expression has a constant of a type such as `regclass` whose number is in the statement. | Going by the text alone, which would refuse `DEFAULT 16402`. |
| | A dropped role that the standby had to keep stayed a superuser there, and so was the next role of its name. | It loses all but what is local to the standby. | Stripping it when it is made again, which leaves its members their rights meanwhile. |

**The cost.** A row whose index calls an application's function has it called three times instead of two, and a new index of that kind reads its table once more. Other tables pay nothing.

## An independent review

We looked for ordinary schemas that these rules now refuse, and found none. One table had citext, hstore, ltree, cube, isn, seg and PostGIS columns, and 28 indexes on expressions or with predicates, among them
wrappers of `unaccent` with pg_trgm. It was written in another time zone and date style than its owner's. Partition keys called such a wrapper and `ST_Transform`. Up to 180 random `ALTER TABLE` statements of
two to four subcommands, on parents, children and partitions, all replicated. `past/bound.c` and `repair` were only read.

## What these rules had left

| How it showed | The fix | Not chosen |
|---|---|---|
| `REINDEX`, `CLUSTER` or `VACUUM FULL` in another time zone gave the primary other entries than the standby has. | Each of their transactions compares the indexes that it has built (`admit/entries.c`). | Putting the owner's settings in force for the build. There is no hook for each index, and parallel workers would escape it. |
| An index from before `init` had entries that were made under unknown settings. | `init` looks up each row's entry in a B-tree, in one descent. Other kinds must give the same entries under far-apart settings. | Refusing every function that depends on a setting, although most such B-trees are right. |
| `nextval(16402)` in the body of a function drew on another sequence. | Refused if the number is some object's OID, and the words around it use it as one. | Refusing every number that is an OID, which would hit `86400` by chance. |

A body that computes an OID, or reads it from an integer column, cannot be mended (V10b). What a program will compute cannot be told from its text, and a cast from `integer` to `oid` calls nothing that could be watched.
The only way out is to give every object the same OID on both sides, which is physical replication: each server draws OIDs for its own temporary tables and TOAST values too.
