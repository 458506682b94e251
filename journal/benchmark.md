# Measuring age

All figures here are from one 32-core machine that other work kept busy. They show that the method works, and are not results.

## Sampling

The definition asks for a sample every 10 ms. A sampler that runs beside a saturated lab is starved exactly when age is worst, and
would need a shared structure of unsafe writes on the path of every commit. Instead both ends only note times: each client its
acknowledgements, the observer its sync points. The samples are computed afterwards. A starved observer then sees a point late,
which can only make the figure worse. A property test compares the computation with the definition written out as three loops.

Only the earliest acknowledgement between two sync points matters, so memory grows with the points and not with the transfers.
That is what lets `merge` take ten minutes of 300,000 a second.

## The peers

The usual measure of their lag is a heartbeat row. That measures the heartbeat's age, which is a different quantity. Here each commit
returns its node's flushed WAL position in the same round trip, and the same code computes age from positions as from timestamps.
At `small`, for 5 s each, logical replication gave p50 45 ms and p99 53 ms, and physical 44 and 55. The floor is 40, so the method
adds at most about 4 ms.

## A wrong guess: that the generator was too dear

A first trial of `local`, with 3 s of warm-up, showed 164 µs of generator and 748 µs of PostgreSQL a transfer, and a commit p50 of
293 ms. I suspected the statements. A profile of one node at 5,000 a second, taken after 9 s, gave about 65 µs and 340 µs, with no
planning among the top entries. The likely cause was the start: each of some hundreds of connections prepares 80 statements, and
PostgreSQL plans each five times before it settles. The load now forces generic plans, uses fewer workers, and warms up for 10 s.

## Generators at `full`

At 65 µs a transfer, 300,000 a second need about 20 cores of generators. This is extrapolated; `merge` has run only on one machine.
