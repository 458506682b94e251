# R201: `max_loss` did not cover a retry through `postgres_fdw`

State: mended. Harm: loses data. Mechanism: subscribers and foreign tables.

2027-01-10. Mended.

**Who found it.** An independent test that a model ran. The form with a temporary foreign table was one of its leads from reading, and showed at the first attempt.

**How it showed.** Under `max_loss = 0` with the link cut, a payment through a foreign table had an unknown outcome. Its retry was told "duplicate key" or "paid before" at once, and a failover lost the payment. Reading a foreign view that writes, or writing a temporary foreign table, was acknowledged with no wait at all.

**The cause.** An answer that may show an earlier commit waited for the newest commit of its own server, and the payment was on another. The other server's session does not have the setting. And neither the view nor the temporary table was a write here.

**The fix.**

- Once a transaction has used a foreign table or `dblink`, such an answer waits for the present clock. That is late enough, since the other node holds its own answer until every clock has passed the grid line below its commits. A row that is routed to a foreign partition can fail before the extension hears of it, so any session in which the wrapper has connected counts.
- Under the setting, a transaction that has sent no write asks its foreign servers before they commit. If one of this deployment has written, or has run a volatile function (`tidemark.could_write`), the transaction commits as a write. A server with the library of 0.4.0 cannot tell the latter, and counts.
- The standby cannot vouch for what a foreign server has shown, and refuses such an answer.

**The options.** These were reasoned about, and not built. Counting every read of a foreign table as a write needs no question, but would make plain reads cross the link and fail while it is cut. Passing the setting to the other server needs no new question either. But a wait that fails there reaches the client as an error of the wrapper, which says "failed" of a commit whose outcome is unknown.

**The cost.** Only under `max_loss`. A transaction that reads a foreign table asks each server up to four queries, of three round trips each. `BEGIN READ ONLY` halves that. Not measured.

**The tests.** `TestARetryThroughAForeignTableWaitsForTheWatermark` and `TestMaxLossCoversEveryWayToWriteThroughTheWrapper`, which failed before the fix.
