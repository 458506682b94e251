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
