# N58e: a deposed server whose lease is in doubt still reports that it takes writes

2027-01-06. This bug is open. It is a part of what [N58b](N58b-a-pause-that-only-the-wall-clock-shows.md) leaves.

**How it shows.** A primary is frozen with its monotonic clock until after a failover, and wakes with its wall clock right. For the rest of its lease, up to 6 s, libpq's `read-write` takes it for the primary.
A write there waits until the lease ends, and is refused. None is acknowledged, but a client that only reads gets the old primary's rows meanwhile.

**The cause.** The checks of a write ask both clocks. The report to libpq and `tidemark.state()` ask only the monotonic one.

**What is left to try.** No fix has been built. The report could ask both, but a step of the true primary's wall clock would then turn new clients away until the next renewal.
