# No client holds the watermark

2027-01-08

**The problem.** No mark passed a prepared part, and an agent looked at one only after a second. So each client that paused amid a commit across nodes stopped the fleet's sync points for 1 to 1.2 s.

**What was built.** After one interval the part's agent asks the home. If that has decided, the agent commits the part. If not, the home promises the least of its clock, its replicated ceiling and every commit in flight,
and only then looks for the decision. The agent raises the part's floor to that, and asks again after each interval. The refusal after a second stays, since it frees the locks.

| Choice | Taken | Not taken |
|---|---|---|
| A slow client that has not decided | A promise | A refusal after 20 ms. Every lost packet would abort a payment. |
| Where a promise is kept | Nowhere. The home's successor starts above its ceiling. | A row on each side, which is two flushes an interval |
| A part that has restarted and forgotten | A client's timestamp must be above the last mark in the log | Above the ceiling at the start. That is a second ahead, and would refuse honest decisions for good. |
| Reading a decision early | It is written again, and expires as ever | `resolve`, which keeps the row for good: 300 rows a second if one of 300,000 commits in 1,000 is slow |
| The client's late `COMMIT PREPARED` | A row from before the agent's commit, with the part's xid and the reign | A row after it, which leaves a moment with neither. Or success for any missing part, which a new primary would give for lost work. |
| Noticing a slow part | One call that sleeps in the server | Listing `pg_prepared_xacts` a hundred times a second |

A client and an agent now often meet at one part, so the client waits for the agent's commit instead of failing. Each home's worker used to have its own connection to the local server, which would have been 59. They now share three.

**The model.** `model/floors.pml` holds in 195,000 states, and fails without each of its four rules.

**What it gains by itself.**

One run of each, of `week` at 1,500 a second on four overloaded cores: p99 age fell from 2,022 to 814 ms, that of the secured watermark from 1,292 to 366, and the time over 1 s from 4 s to none.

**What is left.** A part still holds the marks while its own agent or its home is down, and for a second if it names a home that does not exist. In a large fleet most questions need a new connection to the home, which was not measured.

## An independent review

The promise and the late `COMMIT PREPARED` were read against a slow replica, a restart and the lease's hand-back, with no finding. `paused-clients` at 500 transfers a second had 14 faults and no violation.
