# Where rows are encoded and hashed

## The problem

One process decodes a node's log. It encodes the rows, the agent hashes and compresses them, and the twin applies them on four
connections. Which of these limits a drain?

A profile during one gave the WAL sender 0.87 of a core, the primary's agent 1.05, the standby's agent 1.29 and its backends 1.85.

## A wrong guess

The primary's agent hashed and compressed on one goroutine, and used a whole core. So we moved compression to a second one (a77fa96,
removed in 9536783). Side by side, one run each: 61,287 transfers a second against 59,993, for 41 CPU seconds a million in the agents
against 35. No gain.

The WAL sender needs 13 CPU seconds for a million transfers, so it can do about 76,000 a second. For 400,000 that is 5.3 of the 6.5 s
measured, and the time includes starting the agent. It is the ceiling. Its profile is led by the `recv` that it makes after every WAL
record ([output-plugin.md](output-plugin.md)). Encoding is a few percent.

## Hashing in the plugin

Not built, since the profile bounds it. Under steady load, hashing took 0.33% of a machine beside the WAL sender's 1.7%. Moving it
there adds a fifth to the one process that cannot be spread, and saves nothing, as the rows must travel anyway.

## How the plugin batches

`TIDEMARK_TRY=eager` in 929270a writes at every commit, and wakes at every commit. One run each, side by side:

| | At each mark, or 256 KiB | At each commit |
|---|---|---|
| Drain, transfers a second | 61,287 | 33,250 |
| There, link bytes a transfer | 244 | 427 |
| There, agents' CPU seconds a million | 41 | 93 |
| `small`, decoding's CPU seconds a million | 54 | 169 |
| `small`, age p50 in ms | 100 | 105 |

Sending sooner gains no age, because nothing can be applied before the mark.

Batching the writes was not enough. A WAL sender that has caught up is woken by each commit, and sends a keepalive each time. It now
sleeps through the interval (e1e16cf), and the agents collect garbage less often (f63c706). By `perf`, on a 4-core machine at 5,000
transfers a second a node, as shares of the machine:

| | Before | After |
|---|---|---|
| WAL sender | 4.0% | 1.7% |
| Primary's agent | 5.0% | 2.5% |
| Standby's agent | 4.0% | 2.0% |

That build also had SHA-256 for the tags of cuts, at a third of BLAKE3's cost on 2 KiB. We dropped that: it would break the wire
format for about 0.25% of a machine. Collecting less often has a price too: agents now reach about 200 MiB when nearly idle, and in
`dense` a sixth of the primary's agents' time is the kernel clearing pages.
