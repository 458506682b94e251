# The first benchmark measured its own observer

## What we saw

On paper a sync point is about 150 ms old at worst: 20 ms of interval, 40 ms of link, a few of apply, and one or two trips to
etcd. The first `local` runs on a quiet machine gave a p99 of 370, 420 and 417 ms. The medians were stranger: 183, 340 and 337.
The system seemed to have two states.

## Wrong guesses

Nagle's algorithm in the link. etcd's leader in the wrong region. One node's clock running ahead. A marker records when it was
proposed, and that was 60 to 100 ms after U, as planned. But `tidemark points --follow` printed it 200 to 300 ms later still.

## The cause

The follower watched the ledger's head through a channel that kept only the newest value, and filled any gap with a read from
etcd. That read takes longer than the gap between two markers. So after one hiccup there was always a new gap, and the follower
never got back to the fast path.

## The fix

The watch now queues every marker (`store.WatchMarkers`). It is a real fault and not only the benchmark's: anything that follows
sync points would have been as late.

## A gap in a node's listing

The first full run of `reshard` broke `lost-point`: two nodes listed sync point 11,211 and then 11,999. Their cluster had been the
primary for 160 s, and etcd keeps about 2,000 markers. After the switchover each node stored those at once, and fetched the older ones
in the background, oldest first. The check looked in between. No short form has a reign that long. Reading the code showed worse: a
node that became the primary again before it had finished kept the gap for good.

| Option | Verdict |
|---|---|
| Store in order, and the newest last | No read at D until millions of markers have been fetched. |
| Keep the primary's table filled | It costs the primary, and does nothing for a lost disk. |
| **Note each gap where markers are stored, list only what lies above it, and fill newest first** | Chosen. |

There were two fillers, one for former primaries and one for new disks. One is left.

## A coordinator that has ended

Its rival used to wait out the seat's lease, which etcd will not make shorter than 2 s. In `lost-coordinator` the longest recovery was
3.3 s. The rival now keeps a connection to the holder, and frees the seat when that is closed and the next is refused. The longest of 12
was then 1.0 s. Both runs were on a busy machine. A machine that falls silent still costs the lease.
