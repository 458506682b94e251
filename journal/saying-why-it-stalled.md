# Saying why sync points stalled

2027-01-10

**The problem.** An operator had a stall of 6 s, was told "The cause is not known", and found no record of it afterwards. `status` diagnoses only the present, and did not know what a long batch was doing.

## Who keeps the record

| Option | Verdict |
|---|---|
| Work the spells out from the ledger | It has their times, but no causes, and a day is 4 million markers. |
| The console | It need not be running. |
| Each agent notes its own slow work, and the command collects that | A dead node cannot tell, and a second diagnosis would disagree with `status`. |
| A file on each coordinator | The standby's coordinators change at a handoff, and two would have to be merged. |
| **The publishing coordinator asks what `status` asks, and stores the spell in etcd** | Chosen. |

A fresh fleet is asked nothing. In a stall the looks come 250 ms apart at first, then half as far apart as the stall is long, and at least every 30 s: an hour takes about 130.
A look asks every server, and the fleet may be stalled because it is overloaded. The time before each look counts for what it found, and the cause with the most is kept.
A spell can end before the first look. It is then blamed by the coordinator's trace of its slowest sync points.

## Which statement

The primary's `pg_stat_activity` was the first idea. But a stall begins when the statement has committed, and its session has then moved on. The standby's applier knows for a fact what it spends its time on.
So it keeps a timesheet for each batch: by schema change, or by the table that has most of a chunk. For rows it knows only the kind of the change. The primary's text is used while the holdup is upstream and a long writer is still running.

Viewers can read etcd, and a statement's constants are row values. A lexer that replaces constants must agree with the server about backslashes, which depends on a setting. So the text is simply cut before its first constant, operator or comment.
A model's review showed that a bare word can be a value, as in `SET app.tenant = acme`, and that a statement in another database's encoding failed the whole look. Both are mended.

## Wrong guesses

These showed on real labs, after the tests had passed.

- A rewrite of a column was blamed on `INSERT`, since its rows travel as inserts and take nearly all the time. They now count for their statement.
- A standby site that was cut off was recorded as "no coordinator was publishing". The one that had seen the cause had lost its election, and could not store it. Now every coordinator of the standby looks once a stall has outlasted an election, and whichever is elected stores what it saw.
- On a starved machine, spells that had ended queued up for their look, and were blamed on a lock that came later. One that is over is now blamed only by the trace of its own sync points.

**What is left.** A stall in which every coordinator was restarted has only that as its cause. One that outlasts a failover is blamed on the handoff if the wait for the rejoin is the longer part. A `rebuild` loses the record.

## The console

[The search](searching-in-the-console.md) is back as it was built. A click opened another sync point's proof because the table moved on under the pointer, so it now rests while the pointer is on it.
A site that is cut off is named, both from inside and from a machine that still reaches it. A region that has just died shows as "stalled" until the look at it ends, and no longer as "no answer".
