# Searching in the console, and what it said of failovers

## Finding a sync point by time

etcd has only the newest markers. The rest are in the servers' tables and the archive, and all three are read by number.

| Option | Outcome |
|---|---|
| Read on to the head, as `verify` does | It proves the marker, but a day has 4 million. The page names `verify --point` for that. |
| A query by time for each source | Three more ways to read the ledger, for one page. |
| Steps that double, and then bisection, one marker a read | Built first. Each read from a server opens a connection. Across a link of 80 ms, a time 20 s back was not found within 1.5 s, and a day would take about 44 reads. |
| **Guess from the rate, and read 200 markers around the guess** | Chosen. Every third look bisects, since stalls and rebuilds spoil the guess. |

An answer is given only if the next marker was seen too, and follows it. So a pruned stretch gives "not found", and never an earlier point. The console runs one search at a time.

## Finding a shard

The page has every name already. The first version redrew the matches only with a fresh state. On an overloaded machine a poll timed out while a name was typed,
and Enter took a match of its first letters. The matches now follow the text in any case.

## Compared with `status`

- "Automatic: on" was shown during a pause, with objections, and when etcd's configuration forbids it. It begins in none of these. `status --all` made the same promise in the first and the last.
- Objections were bare codes, with no flag, reason or hint. The reasons of a withheld failover were not redacted.
- A time to catch up was promised while a node could not pass some change.
- Nodes with only one copy of what is secured, and refills, were not shown.
