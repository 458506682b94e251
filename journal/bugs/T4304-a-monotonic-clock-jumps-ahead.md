# T4304: a monotonic clock that jumps ahead puts commits out of order

2027-01-09. Open; no fix has been tried. The manual admitted it, and [a model's check of old suspicions](../suspects-of-leases-and-fences.md) showed it.

**How it shows.** All the clocks of one node jump 200 ms ahead. A client commits there, and then on another node, and passes no timestamp. The second commit lies some intervals before the first.

**The cause.** A server ignores a step of its wall clock, but trusts its monotonic clock. Until the gossip's next round, nobody holds replies for the difference.

**A fix to try.** The first commit's reply already waits for a reading of the partner's clock. `tm_hear_partners_clock` looks only for a lead of that clock that has grown. It could also notice one that has shrunk, and hold that very reply.

**The test** is `test/known-bugs/T4304-a-monotonic-clock-jumps-ahead`.
