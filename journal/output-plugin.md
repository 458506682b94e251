# The output plugin

## The problem

One process decodes a node's log, so it is the ceiling in a burst. An early trial showed that sending row by row was the main
cost of `pgoutput`.

## What we did

Records gather across transactions, and leave at a mark or at 256 KiB. Integers, booleans, text and timestamps are written
without their output functions. A column that an update left alone is copied from the old image, which also fills in the TOAST
values that the log omits.

## Numbers

`BenchmarkRowsDecode`: 200,000 transfers of two updates and an insert, with full old rows. One run, on a shared machine with a
load of about 10.

| Reader | Transactions a second |
|---|---|
| `test_decoding`, through SQL | 93,000 |
| `tidemark`, through SQL | 187,000 |
| `tidemark`, through a WAL sender and a socket | 97,000 |

We expected batching to close the gap between the last two. It did not. The profile of the WAL sender has 47% of all samples in
the kernel, 21% in the server and 2% in our library, and the kernel's share is led by `recv`. The sender polls its socket for a
reply after every WAL record, and a plugin cannot turn that off. So a faster encoder would gain next to nothing.

To get the other half we would have to run the decoding loop in a function of our own, with a protocol of our own for confirming.
The full benchmark asks 5,000 transactions a second of a node, so we left it.

## Two traps

- Nothing lets a plugin write when a SQL call ends, so buffered records would be consumed and lost. Through SQL it sends at each
  commit.
- A fast shutdown waits for WAL senders. One that holds a mark for a dead replica would hang it, and the flag that tells a sender
  to stop is private. While it waits, the plugin reads the status line of `postmaster.pid` about once a second.
