# A failover that catches up as far as it can

2027-01-05

**The problem.** P6 says that secured commits survive a failover unless an operator accepts their loss. In three cases the failover lost
commits that it could have kept, and each time the operator's consent made that look right. Each has a test in
`internal/role/handoff/catchup_test.go`, which lost the row in question before the change.

1. A node was being added. Every sync point waited for its copy, so the others could not apply their spools.
2. `--accept-loss` was passed because the primary was alive. An agent that was away for two leases then cost all that was not yet applied.
3. A statement or a row failed on the standby. All that shared its batch was given up, and after a backlog a batch is up to 32 MB.

## A node that is being added

**Retire it at the first fence, and apply all that the others have.** This was the first idea, and it is wrong. Once the node has a lease
it takes part in transactions, and shards move to it. The others' spools then hold halves of transfers. We saw this by reading, and did not build it.

**Leave it out, and stop at the watermark.** The watermark cannot rise while a member has no copy, so it dates from before the node joined,
and nothing at or below it involves that node. That is not so if the copy ended and the watermark rose before a sync point came. So the
watermark now records the revision of the role record under which it rose, and only a node that joined after that can be left out. It is left
out only if it cannot take part, since more is kept with it. It stays a member until the swap, so a rebuild in between loses no node.

## The two consents

The flag had to keep its meaning, since scripts use it. We added a narrower one, `--leave-living-primary`, and made the old one
reluctant. The handoff's record notes whether the plan showed any loss but the living primary. If it did not, an obstacle gets the whole deadline.
Repeating the command does not widen that consent, because scripts repeat it. The price is up to a minute without writes when a node of the standby
really is gone and the plan did not show it.

The deadline also used to cut short a standby that was only slow. Now it ends the catching up only after 15 s without a sync point.
A single batch that takes longer, such as a large index build, still looks like a standstill. `--deadline` is the remedy for that.

## A change that fails

**Let the node offer less.** The barrier never withdraws a target, so this needed a new message to the coordinator. It would also
have published up to the failure on every ordinary day, which nobody had asked for.

**Let the handoff aim lower.** The limit that a left-out node needs serves here too. A node reports the line at which it failed, and the handoff
sets the limit just before it would give up. A statement has a timestamp, so one step is enough. Rows are folded before they are applied, so
their line is found by halving: a minute of backlog takes at most 12 steps, each of which restarts the sessions.

`model/handoff.pml` does not have the two new moves. Neither changes when the second fence may close without consent.

## The rejoin after a fork with a lost disk

A drill ended with no standby: after a node of the standby lost its disk, the failover went back 1.3 s, and `rejoin` stopped with
`unreported_writes`. The `unreachable-point` scenario knew this, and accepted it. The cause is that the primary let go of its log at
publication, while a published commit was on the standby's disk alone until the next segment of the archive. Once that disk was gone, nothing
could list or undo those commits.

We thought of comparing the old primary's tables with a restore of the promoted point, and did not build it: it costs a restore of the whole
node, and gives rows but no transactions. Instead the standby now confirms a position only once it is archived. An archive that is away must
not harm the primary, so the delay is bounded: by three times `archive.every`, a minute, and 256 MB of WAL. A stream that starts again reads
that much more log. We have not measured that.

A flat 256 MB was too much. With `max_slot_wal_keep_size` at 512 MB and an open transaction, the `forgotten-transaction` scenario lost its slot.
So the delay is also bounded by a 64th of that setting.

The scenario now requires a rejoin with no consent, and has the oracle judge its report. That showed something we had not foreseen. The node
reports single transactions from its log, and the others report folded batches, so a transfer's two legs have different timestamps. Folding the
exact ones too would throw away what a reconciler most wants, so the guide says so, and the oracle holds each leg to the rule for its kind.
