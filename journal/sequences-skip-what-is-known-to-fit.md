# A sequence skips only what is known to fit, and the trials run ahead of time

2027-01-08

**The problem.** Four bugs came of one query, which worked out a failover's gaps as each node opened, while nobody could write.

| Bug | What happened |
|---|---|
| V4 | A domain's default, a late-bound name or forced row security hid an `lpad`. The failover exited 0, and invoices shared numbers. |
| V2 | The gap passed the last sub-partition, or a child's `CHECK`. Every insert failed. |
| V3 | A trial read a foreign partition in the lost region. The node never opened. |
| V9 | A trial that wanted one row read whole tables under row security. The node opened late. |

The query listed shapes that limit a sequence, and took everything else for "no limit", a failed trial too. It had been extended four times.

**What is safe when nothing is known.** No gap at all. The lost primary would have given out just those values next, so they fit, and none is in the data. Only the values of lost
transactions can repeat. A gap buys that lesser promise at the risk of the greater one, so it needs evidence.

**The options.**

| Option | Why not |
|---|---|
| Add the four shapes | The fifth is as easy to find. |
| Store each sequence's limit in the background | It is stale after any schema change, and the last ones are applied only after the fence. Every `bigserial` that came in a backlog would be unknown. |
| Try out at the opening, with a time limit | A connection to a frozen host cannot be cancelled in PostgreSQL 15, and the limit is paid in the gap in writes. |
| Keep a node closed for a trial that came after the fence | A migration in the last second would turn a failover into an outage, for a consent that nobody could have given. |

**The choice** (`internal/history/headroom`). The catalogs are read at the opening, as before, and yield limits and *trials*. The values are followed from column to column, so that a check on a generated
column of a partition is no case of its own. A trial's outcome is stored under a hash of its queries, so it cannot go stale: another schema asks another question. The standby's agent answers the open
ones every few seconds, and a plan does before it revokes anything. A trial that fails leaves no gap, and needs consent. One that came too late leaves no gap, and is named.

A refill makes new tables, so it ends with the trials, for 5 s at most. That is after the fence, as is the rest of the refill, which builds indexes and so runs the application's code anyway.

**Wrong guesses.** The old guess for a function's sequence, room up to 32,767, was itself unsafe: `lpad(n, 3)` makes duplicates of 2,062. The guess now ends before the values gain a digit. And a `CHECK`
that gives NULL for a row of NULLs has passed in PostgreSQL's eyes, but has shown nothing: a strict function that always failed was taken for "no limit" that way.

**The cost.** On one server, with a `CHECK` on every tenth of its `bigserial` tables, on a busy machine:

| Sequences | The first trials | A later look in the background | The opening's move |
|---|---|---|---|
| 100 | 42 ms | 38 ms | 11 to 19 ms |
| 10,000 | 2.5 s | 1.7 s | 0.9 to 1.2 s |

The agent rests fifty times as long as a look took, from 2 s to a minute, and holds one more connection.

**What is left.** A limit that holds only for rows that the sample lacks, a hole among the passing values that the search steps over, a trigger that stores the value in another table, and whatever a client does with it.
A failover now asks for `--accept-short-gaps` in cases where it used to go ahead blindly. `status` says so beforehand.

**Tests.** `TestASequenceSkipsOnlyWhatIsKnownToFitWhereverItsValuesGo`, `TestAnOpeningRunsNoTrialAndTrustsNoOutcomeOfAnotherSchema`, and the scenario `objections`.

## An independent review

**A late trial gave out lost values unasked.** A `bigserial` with `CHECK (id > 0)` whose trial was missing at the opening went on with 2, and the failover exited 0. Before this change it skipped its whole gap. Any new
function has the same effect on every trial that calls one, since it changes their keys. The opening now runs the missing trials on a connection that it abandons after 5 s, and moves the sequences again. What is still untried
needs consent, as a failed trial does. That replaces the refill's own trials. An opening with no missing trial does no more than before. Missing trials now run before renewals, so that a slow one cannot starve them.

**A trigger that formats the value for another table** got the whole gap, and `lpad` then made duplicates. A row trigger that passes the column to `lpad`, `to_char` or `right` now makes the room a guess. Counting every trigger
that stores the value was rejected: each audited table would skip a handful of values, and need consent.

**Left open then,** and mended below: a limit for rows outside the sample (V2b), a narrower column behind a trigger (V2c), and a guess of a million or more (V4b).

**What held.** A trial that slept for 10 s under its table's lock kept a replayed schema change waiting for about 2 s. Apply then ended its session, as it does any reader's.

**Tests.** `TestASequenceWhoseTrialComesAfterTheFenceSkipsItsGapOrAsksForConsent`, and three more shapes in `TestASequenceSkipsOnlyWhatIsKnownToFitWhereverItsValuesGo`.

## The three that were left

**V2b, a limit for rows outside the sample.** A larger sample cannot help, since the row that the limit binds may not exist yet. A constraint is now cut at `AND`, `OR` and `NOT`, and each part that names only the
sequence's column is tried alone. While no such part turns against a row, no row is refused that was accepted. `id <> parent` and `id > parent` are known to set no bound. Any other part that mixes the value with another
column makes the room a guess. Calling every constraint on two columns a guess was rejected: `CHECK (id <> parent_id)` is on most trees.

**V2c, a narrower column behind a trigger.** Running the trigger was rejected, because it may send mail or write to a foreign table. Its text is read instead. `NEW.id` in an `INSERT` or `UPDATE` is followed into that column,
so an audit table of `bigint`s costs nothing. Any other use makes a guess, at the narrowest column that the trigger or its callees write.

**V4b, a large guess.** Every guess that cuts the gap short now needs consent. The gap grows between the plan and the opening, so the plan looks a minute ahead, and so does `status`.

**What no look at the database can find.** Two deployments with the same catalogs and rows can differ in a client, or in the library behind a trigger in C, that keeps the value in 16 bits. One needs no gap and the other needs the whole.
The only way out is to ask for consent to every sequence, which would say nothing. A true `MAXVALUE` tells them apart.

**Tests.** 23 more shapes in `TestASequenceSkipsOnlyWhatIsKnownToFitWhereverItsValuesGo`, and `TestAGuessNeedsConsentHoweverManyValuesItLeaves`.

## The rules in full, as of format 2

The manual gives only what a user needs of these.

### Sequences

Sequences skip ahead, because clients have seen values that the lost transactions drew. The gap is a million values for each second between U and the
opening, but at most a sixteenth of what the sequence is known to have left. One that gave out more than its gap can repeat a lost value. It never repeats one that is in the data.

Tidemark follows the values from each default, domain and owning column, on through partitions, children, foreign keys, generated columns, and the `INSERT`s and `UPDATE`s of triggers and rules.

| What takes the values | What is left ends |
|---|---|
| The sequence itself, a column's type, partitions by ranges at any level | At the bound. With no column of numbers, the values are taken to fill an `integer` while they fit in one. |
| A `CHECK`, an index on an expression, other partition keys, a default or generated column such as `'INV-' \|\| lpad(nextval('s')::text, 6, '0')`, a function that is one such expression | Where a **trial** finds a value that fails, no longer fits or loses digits. |
| Any other function, a view that calls `nextval`, a trigger that reads the value and sets another column, or passes it to `lpad`, `to_char` or `right` | By a guess: before the values would gain a digit or double. |
| An expression that computes with the value and another column, such as `CHECK (id < top)` | By the same guess. |
| A trigger that passes the value through a variable or a call | By a guess: at the narrowest column that it or its functions write, or type that they name. |
| A trial that fails for the very next value, as when it needs a session's setting or a foreign table | At once. The sequence skips nothing. |

The standby's agents run the trials in the background, as the table's owner, within seconds of a schema change. A failover runs those that are missing before it revokes anything.
The opening looks up their outcomes. A limit that binds only some rows, as in `CHECK (kind <> 'old' OR id < 100000)`, counts for all.
What a client, or a trigger in another language than PL/pgSQL, does with a value is not seen.

**A failover is refused** if a guess or a failed trial leaves less than the gap would be a minute from now, until you pass `--accept-short-gaps`. A node that could not be asked, and finds such a sequence as it opens, stays closed
until you run the command again with that flag. To end the doubt beforehand, give the sequence its true `MAXVALUE` of at most nine digits. If only functions name it, `OWNED BY` a column of numbers does too.
To choose the gap yourself, run `setval` on the node's leader in the standby, with `tidemark.internal` on, and then pass the flag.
A trial that arrives only while the standby catches up, or with a restore from the archive, is run as the node opens, for 5 s at a time. If it fails or does not end, the node needs the flag too.

Every sequence with less than the whole gap is named before the failover begins, and by `--dry-run --json` as `gaps`. A node that cannot answer within 3 s is named instead, and each agent logs its own
as it opens. `tidemark doctor` names those with less than a minute's gap.

A sequence that was restarted, or has gone round its cycle, goes on from there. One that `setval` moved back does too, except after a failover to a
server that has itself been further as the primary. If the failover loses or undoes the restart or the `setval`, the sequence goes on from before that, with or without `CYCLE`.
It may also do so if the failover promotes the first sync point after that restart or `setval`, which only skips values.
A switchover leaves no gap: each sequence stands just where it stood.
In a new reign a session forgets the values that it had cached, and with them `currval` and `lastval`.
