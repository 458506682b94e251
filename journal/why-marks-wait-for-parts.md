# Why marks wait for prepared parts

2027-01-10

**The problem.** On one machine a mark waited 6 to 9 ms for prepared parts. On sixty overloaded machines it waited 85 to 100 ms on the median node, and 240 to 340 on the last. That was the largest share of the age.

**Why, by reading.** A part holds the marks from the start of its PREPARE until its COMMIT PREPARED is logged. That is two flushes, two answers of a partner and two trips to the client. At 500 parts a second a node, one has nearly always just begun at the line,
so a mark waits for a whole life of a part, and not for half. Three things added to that.

1. A home that commits just after a line held its reply for 3 to 5 ms, for the order of commits. Those are the very parts that the mark waits for. [The timekeepers](building-the-timekeeper.md) shorten that hold.
2. A slow part's home was asked once an interval, counted from the PREPARE. But a promise helps only if it is given after the line. So each paused client cost every mark up to a whole interval, and a few of them nearly all of it.
3. If the home had decided, it wrote the decision again to learn that it was durable: a flush and a partner's answer, on the very machine that was slow. The agent then committed the parts one by one, on three connections for all homes, and asked nothing meanwhile.

**What was changed.**

| Change | Notes |
|---|---|
| The home is asked an eighth of an interval after each line | If the promise falls short, it is asked again after a quarter, and then at growing pauses. A client is still left alone for its first interval. |
| A decision is told without a write | The home waits as it does for an application's read, until the replica and the partner have every visible commit, and then checks its lease. If it cannot, it writes as before. This takes effect at `tidemark upgrade`. |
| Parts are committed side by side, and the questions go on | Five connections, and a sixth for raising floors, in place of three. A mark needs only that the commit is logged. The reserve is unchanged: a primary uses none of its four connections for apply. |

**What the first gains by itself.** Two idle servers, with parts whose clients had paused before their decisions. One run each, of 3.6 s; the mean lag of the newest mark in ms, of which half an interval is the grid's own:

| Paused parts | 0 | 1 | 4 |
|---|---|---|---|
| Before | 10.1 | 22.1 | 29.1 |
| After | 10.2 | 14.7 | 14.8 |

The other two have tests, and no measurement. They matter on a large fleet with slow homes, which was not run again. The life of a healthy part is as long as it was.

**Not built.**

- **A floor taken after the PREPARE's flush.** It would take one flush out of the part's life. But the floor is in the ticket, whose hash the PREPARE record stores.
- **A floor in the future.** The home's commit would have to wait for it, with its locks. That moves the delay from the age to the payments.
- **A promise that looks only at the commit in flight for that identifier.** On a slow home it would pass some lines sooner, but the next decided part holds the mark as long.
- **Asking sooner than one interval.** With replicas many healthy parts live 10 ms, and in a large fleet most questions need a new connection.

**What is left.** A part that was decided below a line must be committed before that line's mark, and not before the decision is safe. So a home whose flush takes 100 ms holds every node that has a part with it for that long.
It holds its own mark as long, so no sync point could come sooner.

## A floor that moves until the ticket is out

Later the same day. On sixty real machines the wait was still 53 ms on the median node, and 134 ms on the slowest. There, most of a part's life is its own PREPARE: the flush, the replica and the partner.
But no home can decide before the client has the ticket. So until then the floor now moves up with the grid lines, for twelve at most, and the ticket has the line that it has reached.

What had stood in the way was that the part's number, a hash of the ticket, goes into the PREPARE record.

| Option | Verdict |
|---|---|
| Leave the later floor out of the hash | No. A client could lower it, and a home whose clock is behind would then decide below a mark. That part could never be committed, and any role could stop sync points. |
| The agent rolls back a part whose decision lies below a mark | No. After a restart it cannot tell, and a bug elsewhere would then split a transaction silently. |
| **A series of tickets with one number** | Chosen. Each code is a hash of the code and the floor before. The home takes the remaining steps, and hashes the last ticket. A client can only step forward. That holds no mark wrongly, though on a grid of a second it could let that client use its own ticket twice. |

It costs twelve HMACs on either side, and begins at `tidemark upgrade`, since older homes cannot read the steps. A part that changes the schema keeps its first floor. `model/floors.pml` has the rule, and fails if the floor is not fixed or a ticket can be lowered.

Reading found two more waits. The flight of a `COMMIT PREPARED` held the marks until the replica had answered, though the part's own entry lets them pass once it is logged. And a home's promise waited for the flights of parts, which decide nothing. Both are gone.

**What the three gain together.** Two nodes on four shared cores, with `--local-rtt 2ms --flush 4ms` and 1,500 transfers a second offered, of which 1,150 to 1,430 were committed. Alternating runs of 8 s; the time from a line to its mark on the node that has the parts, in ms:

| | Mean | p99 | Without parts, on the other node: mean |
|---|---|---|---|
| Before; the trace of a third run was unreadable | 44, 63 | 74, 119 | 10, 21 |
| After | 23, 29, 28 | 48, 57, 62 | 9, 16, 12 |

**What is left** is the home's commit and two trips to the client. A line waits for the slowest of the 300 or so that are under way in the fleet. Only shipping parts when they are prepared would remove that, and the standby would then place each by another node's stream.
A mark could also pass a commit as soon as its record is inserted, and save one flush. PostgreSQL has no hook there, and its wait events do not tell that record from a hint's.
