# One way to recover

## The problem

A batch is applied on several connections, so a crash can leave any subset of it behind. The agent, the server, the link and
the coordinator can each fail at any point of a barrier. Other replicators' trackers show what follows from a recovery path
for each case: feeds that hang after a pause, sync points that arrive twice. We wanted few enough paths that every test
exercises all of them.

## Options

These were compared on paper. Only the last was built.

1. **Progress for each lane, and redo.** Each connection stores how far it has come, and a restart replays the same batch,
   skipping what is done. The batch must then be divided in the same way twice, so its bounds and the number of lanes become
   durable state. The spool must be durable too, which puts an fsync on the path of every sync point. A failover needs an undo
   anyway, so this is a second mechanism.
2. **One transaction a batch.** Simple, but one core a node, and a 5 GB transaction becomes one on the standby too.
3. **Undo to the ledger's head, and stream again.** Everything beyond the head is disposable. History, which reads at D need
   anyway, is the undo log.

## What we chose

The third. A restart, a broken link, a damaged frame, a new coordinator and a failover all run `history.Settle`. The code that
a region loss depends on thus runs in every test that kills anything.

What fell out of it:

- The spool needs no fsync, no index on disk and no recovery code.
- Lanes commit without waiting for the disk. Only the seal does.
- The primary's agent has no state at all. Its checksums count from the start of the stream, and the twin counts likewise.
- A coordinator has nothing to rebuild.

## The catch

A node must not undo a batch that is about to be published on the strength of its own earlier report. Hence the order in a
session: take the term, make the coordinator forget the node's seals, wait for any marker in flight, and only then read the head,
in a transaction that also proves that this coordinator still leads. The transcripts `rejoin_forgets_seals` and
`rejoin_during_publication` are those two races.

## What it costs

- A new coordinator restarts every node's stream, and a stalled barrier's spools are then sent again.
- The primary decodes again from its slot's `restart_lsn`. A transaction that has been open for minutes makes that slower.
- A transaction that takes longer to send than the link stays up is never sent. That delays, and loses nothing.

## A wrong turn

The first sketch let each node choose its own batch ends, on a power-of-two grid so that they would often coincide, and run ahead
without limit. Two things ended it. If one primary node died ten minutes before a failover, every other node would have ten
minutes to undo. And a schema change has no undo, so a node that holds one needs all the others to stop at the same U. The
coordinator now names every target, and at most eight are unpublished.
