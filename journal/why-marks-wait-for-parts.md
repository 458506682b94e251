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
