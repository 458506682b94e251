# What Tidemark costs the primary

## The problem

The goal is a tenth of the peak, and a tenth on commit p99 at half of it. We measured 17 to 29% of the peak. The application's own
backends used 544 CPU seconds for a million transfers, against 445 beside physical streaming, and no function stood out.
[The earlier figures](earlier-figures.md#the-cost-to-the-primary) have the runs of that time.

## The baseline was too slow

The stock side asked for the WAL position after every commit. The peers need that for their age, but an application with no
replicator would not send it. It flattered us, so it went first (c039f92).

## The client's statements

Our client sent six statements for a transfer where the stock one sends four: a `SELECT` before `COMMIT` to pass on its clock, and one
after it, in a transaction of its own, for the timestamp. A statement is dear here even if it does nothing. With some ninety
backends a node, each one starts with cold caches, which is also why the profile is flat.

| Option | Why, or why not |
|---|---|
| Skip `observe` when the node has already shown a later clock | With more than one node, the client's newest reading nearly always comes from another. |
| One function that does both | A function cannot commit, so the timestamp still needs a statement after `COMMIT`. |
| The fast-path call | It is no part of a pipeline in pgx. |
| The timestamp in the command tag | A tag is one of a fixed list, with a count only for some. |
| The timestamp as a `ParameterStatus` | Drivers keep the last value, so a client could not tell a missing answer from an old one. |
| **Parameters on `COMMIT`, and a notice in reply** | Chosen. The protocol lets any statement declare parameters, and hooks see them. PgBouncer passes both on. |

Only the last was built (8baa6df), so the others have no figures. A transfer on one node now takes exactly the stock side's
statements, and one across nodes takes four fewer than before. The documented SQL still works, and the lab's probes still use it.

The danger is a server that does not know the parameters: it ignores them, and a home would commit without its decision. So the
client trusts no server that lacks the setting `tidemark.receipt_format`, and takes a commit without a receipt as unknown.

This machine's speed drifts too much for runs in turn to show a few percent. So four labs ran at once on the same four cores, each at
800 transfers a second. These are the microseconds that the application's backends used for a transfer, in three spans of 8 s:

| Lab | | Over stock |
|---|---|---|
| Stock | 457, 449, 453 | |
| Stock, with `wal_level = logical` and whole old rows | 452, 449, 455 | 0% |
| Tidemark, with the two statements | 530, 561, 535 | 20% |
| Tidemark, with the receipt | 489, 493, 475 | 7% |

Both Tidemark labs ran a build that created WAL segments ahead of need, which may have spared their backends a little. Our library is
1 to 2% of a backend's profile, and nothing else in it stands out.

## Wrong guesses

- **A logical message in each commit.** There is none. The timestamp rides in the commit record.
- **Whole old rows.** They cost the backends nothing that we could measure.
- **That this would bring the peak near the goal.** After the change, one set of runs still gave ratios of 0.67, 0.71 and 0.81, with backends that
  used 12 to 37% more CPU a transfer. So we ran at the peak on a machine that did nothing else, paused the standby's servers, and then
  the WAL senders too. These are transfers a second, each the mean of three slices of 3 s:

  | Run | Tidemark | Standby paused | WAL senders paused too | Stock, at the same three times |
  |---|---|---|---|---|
  | 1 | 16,716 | 16,667 | 17,937 | 17,974, 18,534, 18,454 |
  | 2 | 14,360 | 15,239 | 16,630 | 17,257, 17,514, 19,006 |
  | 3 | 16,017 | 19,329 | 20,904 | 17,778, 17,912, 19,496 |

  With nothing decoded, Tidemark's backends were 0.97 of stock on average, which here still asked for the WAL position. Pausing the
  WAL senders gave 8 to 9% in each run, though stock rose as much between those times in two of them. Pausing the standby, whose cores
  are not the primary's, gave between nothing and a fifth. That is too noisy to prove anything: with the host's other tenants,
  stock alone ranged from 13,499 to 21,905 within one run.
- **That the standby's writes to the same disk were to blame.** With the standby and etcd in memory, the ratios were 0.74 to 0.77,
  against 0.73 to 0.78. About a third of the cost is still not explained. A run with the standby on other machines would settle it.

## The WAL sender and the agent

At 5,000 transfers a second on one node, the agent used 26 µs a transfer and the WAL sender 15, where the backends use about 350.
We were also counting the sender's system calls, which makes `recv` look dearer than it is.

| Agent | Share | WAL sender | Share |
|---|---|---|---|
| Go's scheduler, monitor and collector | 28% | Decoding, with our plugin | 38% |
| Compression | 23% | `recv` after each WAL record | 32% |
| A tag for each table in each interval | 10% | Reading the WAL | 15% |
| Hashing rows | 10% | Sending | 10% |
| Sampling sequences | 6% | | |

The sender slept until the next mark was due. But commits in flight make a mark late, and each commit in that time woke the sender,
whose keepalive then woke the agent. It now sleeps until the mark is logged (1681c98), and so decodes the whole interval after it.
We expect that to add 1 to 3 ms to age, and did not measure it. Two labs ran side by side on the same four cores, at
1,250 transfers a second a node. In milliseconds of CPU for 6 s, three times:

| | Until the mark is due | Until it is logged |
|---|---|---|
| WAL sender | 193, 191, 181 | 164, 153, 144 |
| Agent | 470, 442, 422 | 450, 405, 405 |

Tried, and not kept:

- **Reusing each interval's sums** in place of 2 KiB of garbage a table: 313, 371 and 359 ms against 329, 370 and 372. That is a
  fifth of a percent of the primary, and within the noise.
- **Fewer threads for the agent.** Relative to its WAL sender in the same run, it used 1.77 with eight, 1.66 with two and 1.60 with one.
  The first copy and a verification need the threads more.

Not tried:

- **Our own decoding loop**, without the `recv`. It would gain about 1% of the primary, for [a protocol of our own](output-plugin.md).
- **Hashing or compressing elsewhere.** The checksum means something only because the primary takes it, and the link is the dearer part.
- **Three round trips across nodes.** [Nothing may be prepared while a part waits for a lock](full-size.md).
- **Decoding on a replica**, which would take all of this off the leader. PostgreSQL 15 cannot.
