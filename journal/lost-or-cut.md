# A lost primary, or a cut link

2027-01-04

**The problem.** With the link cut, `status` in the standby's region said "0 of 3 nodes writable" while the primary was committing, and
`failover` did not warn. Somebody who followed the runbook lost 9,873 transactions. With the primary really dead, `status` said "start the
agent", and the alert led to a page that opened with "Writes are not affected". Both came from judging the primary by whether it answered.

**The choice.** A primary that can commit must renew its leases in etcd, and each renewal writes a key. Every site with a quorum can see that.

| Way | For | Against |
|---|---|---|
| Compare a time in the renewal with the caller's clock | One read | A wrong clock on either machine calls a living primary lost, which is the dangerous mistake |
| Tie a key to one of etcd's own leases | One read, and no wall clock | A second kind of renewal, which could disagree with the one that fences |
| Watch the key's revision | No wall clock, and nothing new is written | It takes time |

I chose to watch. The first two were only weighed, not built. Clocks may shorten the watch of `status` to 1.5 s, but only after a round of renewals has been missed
too. If a server answers with a fresh lease, there is no watch.

**The watch costs a failover nothing.** A lease runs from before its renewal. So if nothing was renewed from some instant until the
revocation, every lease has ended one lease after that instant, and the watch counts towards the wait. The command reads the revisions once more after
the revocation, through Raft. Without that second reading Spin finds two primaries. In `lost-or-cut` the whole failover took 7.2 s, 3 s of it watching.

**Wrong guesses.**

- I first had `status` say "lost" after half a lease, as `failover` decides. The random check then caught it saying so, in a partition of 4 s, of a primary that was still
  committing on the rest of its lease. It now waits the lease out. So the first `status` after a loss takes up to 6 s.
- I took "renews" for "is well" when refusing a repeated `failover`. A replica that has just been promoted waits 6.3 s for its first lease, so with one node a well
  primary renewed nothing, and the repeat went ahead. A fresh sync point now counts too.
