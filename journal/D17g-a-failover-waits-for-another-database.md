# D17g: a failover stays closed for a transaction that is prepared in another database, and its plan does not warn

2027-01-05. This bug is open.

**How it shows.** A transaction is left prepared in a database that Tidemark does not replicate, and a switchover makes that server a standby. A failover back leaves the node closed beyond
the promised 15 s, and its plan does not name the transaction. The node opens once an operator has ended it.

**The cause.** Since [D17f](D17f-prepared-in-another-database.md) such a transaction is in the way of the raise of transaction ids that a promotion needs. Only a switchover checks for it beforehand.

**No fix has been tried yet.** A failover's plan could make the switchover's check, and refuse with the transaction's name before anything is fenced. An operator would still have to end it,
since Tidemark cannot know whether to commit it.
