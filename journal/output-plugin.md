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
  to stop is private. The plugin reads the status line of `postmaster.pid` instead.

## A server that could not shut down

At first the plugin looked for a shutdown only while it held a mark. Then the test of that hung once, on a busy machine. The sender
had not been holding a mark at all. Its sleep between marks showed the same wait event, so the test stopped the server too early.
The sender then waited, as PostgreSQL's do, for its reader to acknowledge the end of the log, and the test's reader never does.

Neither does an agent whose twin is away, or one that is frozen, and the agent turns `wal_sender_timeout` off. So a primary could
not be stopped cleanly during an outage of the other site. Three readers now show it every time: a silent one, one whose socket
is full, and one that answers without acknowledging.

- Having the agent answer from another goroutine would not help when it is frozen, or when the socket is full.
- Having the marker end the senders as it leaves would cut off the last marks of every healthy shutdown.
- So each sender has a timer, and ends itself two to three seconds into a shutdown. The status line alone would also cut the stream
  during a smart shutdown, while sessions still write. So the marker must have left too.

The sleep between marks now shows as `WalSenderWaitForWAL`. A sender in `Extension` is waiting for the replica.
