# R204: a restarted leader confirmed a subscribed row that no replica had

State: mended. Harm: loses data. Mechanism: subscribers and foreign tables.

2027-01-10. Mended.

**Who found it.** An independent test that a model ran.

**How it showed.** A subscription's worker committed a row while the node's replicas were away, and waited. The leader restarted. Its new worker resumed behind that commit and confirmed it to the publisher, with no lease and no replica. The leader was then lost, and its successor went on with the next row.

**The cause.** A worker's start counted as an answer about earlier commits only under `tidemark.max_loss`.

**The fix.** It always counts. The worker starts only once the server holds a lease, and the replica and a second machine have every visible commit. The lease is needed besides the usual wait: a restarted server knows of no listener before its first lease, so on a node without replicas that wait is empty. `tidemark.stale_reads` does not excuse a worker.

**The cost.** A worker that starts before the first lease fails, and PostgreSQL starts it again after `wal_retrieve_retry_interval`, 5 s by default. Its first write would have failed in the same way. The failure comes before the part that `disable_on_error` covers.

**The test.** `TestASubscriptionConfirmsNothingThatTheReplicaLacks`, which failed before the fix.
