# Indexes and validation without a pause

2027-01-08

## The problem

The standby replays a statement inside a batch, and no node's sync point is published until that is done. So an index build or a validation on one shard stopped the
fleet for a time that grew with the table.

## Validation

| Way | Verdict |
|---|---|
| Wrap the heap's methods, so that a scan returns nothing | An earlier attempt did this. It patches PostgreSQL, and a rewrite's scan looks the same. |
| Rewrite each statement, as for checks | It cannot reach what PostgreSQL writes for itself: the foreign keys that an attach clones, and the default partition's new bounds. |
| **Skip the foreign key's query in the executor's hook, and lend the table a check that implies everything** | Chosen. It covers `NOT NULL`, primary keys, attaches and new partitions alike. |

`CHECK (false)` implies nothing to PostgreSQL's prover. `tableoid = ANY ('{}')` does, being an OR without arms. Its first name was the one that PostgreSQL chose, and a
statement that added a constraint of that name failed on the standby. Bounds that sort text are still validated, since that scan is what shows that the twins' libraries disagree.

## Builds

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When to build | While the primary does, which waits at its end | After the commit, as the earlier attempt did. A failover then inherits an unbuilt unique index, and must refuse writes. |
| How the twin hears | It asks for the list of builds in progress | A message in the log. That needs a second message for a failed build, a way back for the answer, and is lost to a new leader. A list is simply read again. |
| How the index gets the file | Two rows of `pg_class` exchange it, and the spare is marked dead | Dropping the spare and passing `oldNode`. The drop locks the table exclusively, so each build would end the standby's reports on it. Renaming the spare would keep the column names of its printed definition. |
| Which statements retire a spare | Those that do not list its build as in progress | Guessing from the parse tree which tables a statement needs. The primary's lock already says so exactly. |

A spare that calls an application's function is also retired by any statement that could replace the function. Each new session retires all, so undo and promotion never meet one, and the build starts again.

The price is that the statement takes longer on the primary, by the time that the twin starts later and the trip back. Builds under 0.1 s do not wait.

## Figures

One node, a round trip of 80 ms, 300 updates a second on the table. Each is one run on a busy machine, in ms. The age leaves out the trip to etcd's quorum.

| Statement | Rows | Before: its time; highest age | After |
|---|---|---|---|
| `CREATE UNIQUE INDEX CONCURRENTLY` | 1 million | 1,198; 863 | 2,041; 164 |
| | 4 million | 4,273; 5,246 | 6,462; 130 |
| A foreign key and `SET NOT NULL` | 1 million | 1,406; 1,544 | 1,188; 121 |
| | 4 million | 6,763; 7,144 | 3,486; 130 |

`REINDEX`, plain or concurrent, and `VACUUM FULL` kept age at 81 to 120 ms at both sizes, and needed nothing.
